// Stories of payrolls.

import type * as kestrel from "../../src/index.js";
import { briefly, day, fails, order, type Scene, type Stories, same, to } from "./scene.js";
import { txOf } from "./transactions.js";

const sheet = (...amounts: number[]): kestrel.Payroll => ({
  name: "wages",
  rows: amounts.map((n) => ({ to, amount: BigInt(n) })),
});
/** Has so many rows of 1, in three steps by default. */
const large = (length = 2500, name = "wages"): kestrel.Payroll => ({
  name,
  rows: Array.from({ length }, (_, i) => ({ to, amount: 1n, reference: BigInt(length - i) })),
});
const count = (paid: boolean[]) => paid.filter(Boolean).length;
const total = async (s: Scene) => (await s.amounts()).reduce((sum, amount) => sum + amount, 0n);

/** Lets only the second step enter, and returns the others. */
async function begin(s: Scene, payroll = large()): Promise<kestrel.Payment[]> {
  const steps = await s.lost((options) => s.wallet.payPayroll(payroll, options));
  await s.enter(...steps.splice(1, 1));
  return steps;
}

export const payrolls: Stories = {
  async "a payroll pays once, from any device, in any order and spelling, with no history"(s) {
    const { state, fees, needed } = await s.wallet.preview(sheet(20, 10));
    same([state, fees, needed], "unpaid,2,32");
    same(
      (await Promise.all([s.wallet.payPayroll(sheet(20, 10)), s.open().payPayroll(sheet(10, 20))])).map(({ paid }) => paid),
      "true,true,true,true",
    );
    await s.forget();
    same((await s.open().payPayroll({ ...sheet(10, 20), name: "wages " })).earlier, "true");
    await fails(s.open().payPayroll({ ...sheet(10, 20), placed: s.placed }), /^KeyReused/);
    await s.wallet.pay(order(3));
    await s.paid("10,20,3");
  },

  async "of two sheets with one name only one pays, though the other is on its way or only committed"(s) {
    const late = await s.lost((options) => s.wallet.payPayroll(sheet(10, 30), options));
    s.cluster.anchorHeld = true;
    await fails(s.open().payPayroll(sheet(10, 31), briefly(3000)), /^Unsettled/);
    s.time.after(5000, () => Object.assign(s.cluster, { anchorHeld: false }));
    await fails(s.open().payPayroll(sheet(10, 32)), /^KeyReused/);
    await s.enter(...late);
    await s.paid("10,31");
  },

  async "another run sends only the steps that are missing"(s) {
    await begin(s);
    const { state, paid, owed, needed } = await s.wallet.preview(large());
    same([state, count(paid), paid[1000], owed, needed], "open,1000,true,1500,1500");
    s.cluster.posted.length = 0;
    same(count((await s.open().payPayroll(large())).paid), "2500");
    same([s.cluster.posted.length, await total(s)], "2,2500");
  },

  async "a payroll outlasts a reset, a node that loses it, and slow blocks, and is not posted again and again"(s) {
    s.cluster.mostInBlock = 1;
    s.time.after(2500, () => s.cluster.reset(0));
    await s.wallet.payPayroll(large(9000));
    same([s.cluster.posted.length <= 27, await total(s)], "true,9000");
  },

  async "a long payroll has at most 64 steps waiting"(s) {
    s.cluster.ledger.deposit = 100_000n;
    await s.enter();
    same((await s.lost((options) => s.wallet.payPayroll(large(65_000), options))).length, "64");
    same(count((await s.wallet.payPayroll(large(65_000))).paid), "65000");
  },

  async "a payroll gets through a proxy that takes only short posts"(s) {
    s.cluster.mostBodyBytes = 100_000;
    await s.wallet.payPayroll(large(5000));
    same(await total(s), "5000");
  },

  async "a payroll needs no node that is down"(s) {
    s.cluster.nodes[0].down = true;
    await s.wallet.payPayroll(sheet(10));
  },

  async "a payroll that the balance does not cover pays no row"(s) {
    await fails(s.wallet.payPayroll(sheet(99_990, 9)), /^NoFunds.*needs 100001 with its fees, and the wallet has 100000/);
    same(s.cluster.posted.length, "0");
    s.cluster.anchorHeld = true;
    await s.wallet.pay(order(99_000), "committed");
    await fails(s.wallet.payPayroll(large()), /^NoFunds/);
    await s.paid("99000");
  },

  async "like rows and an empty sheet are refused"(s) {
    await fails(s.wallet.payPayroll(sheet()), /^RangeError.*no rows/);
    await fails(s.wallet.payPayroll(sheet(5, 6, 5)), /^RangeError: rows\[2\] may be the same debt/);
    await fails(
      s.wallet.payPayroll({
        name: "a",
        rows: [
          { to, amount: 1n, reference: 7n },
          { to, amount: 1n },
        ],
      }),
      /same debt/,
    );
    await s.wallet.payPayroll({ ...sheet(5, 6, 5), payDuplicates: true });
    await s.paid("5,5,6");
  },

  async "a cancel ends the rows that have not paid for good, and frees their money"(s) {
    const others = await begin(s);
    const { state, paid } = await s.open().cancelPayroll(large());
    same([state, count(paid)], "cancelled,1000");
    same((await s.open().cancelPayroll({ name: "wages" })).paid.length, "0");
    await s.enter(...others);
    await fails(s.wallet.payPayroll(large()), /^Cancelled/);
    same([await total(s), s.cluster.ledger.head.balance], "1000,97997");
  },

  async "a correction pays each row once, however often it is run and under whichever name"(s) {
    const others = await begin(s);
    const corrected = large(4000);
    await fails(s.wallet.payPayroll(corrected), /^KeyReused/);
    const rest = await s.open().rest(corrected);
    same([rest.name, rest.rows.length], "wages/rest,3000");
    await s.enter(...others);
    await begin(s, rest);
    same((await s.open().rest(corrected)).name, "wages/rest");
    await fails(s.open().rest(large(2200)), /^(PayrollChanged|Corrected)/);
    await fails(s.open().rest(large(4001)), /^Corrected.*"wages\/rest"/);
    const last = await s.open().rest(large(4001, "wages/rest"));
    same([last.name, last.rows.length], "wages/rest/rest,2001");
    await s.wallet.payPayroll(last);
    same((await s.wallet.payPayroll(await s.open().rest(large(4001, "wages/rest")))).earlier, "true");
    await fails(s.open().rest(corrected), /^Corrected.*"wages\/rest\/rest"/);
    same(await total(s), "4001");
    const { state, paid, corrections, correcting } = await s.open().preview(large());
    same([state, count(paid), corrections, correcting], "cancelled,2500,wages/rest,wages/rest/rest,true");
  },

  async "a correction on its way pays nothing after a cancel of either name, however often it is repeated"(s) {
    for (const [name, cancelled] of [
      ["may", "may"],
      ["june", "june/rest"],
    ] as const) {
      await s.wallet.payPayroll({ ...sheet(1), name });
      const correct = async (options = {}) => s.open().payPayroll(await s.open().rest({ ...sheet(1, 5), name }), options);
      const late = await s.lost(correct);
      await s.open().cancelPayroll({ name: cancelled });
      await s.enter(...late);
      await fails(correct(), /^Cancelled/);
      await fails(s.open().rest({ ...sheet(1, 5), name: `${name}/rest` }), /^NoOrder/);
    }
    await s.paid("1,0,1,0");
  },

  async "a dated payroll stays cancelled by an order's cancel with its name and date"(s) {
    const payroll = { ...sheet(5), placed: s.placed };
    await s.open().cancel({ key: "wages", placed: s.placed });
    await s.later(2 * day);
    same((await s.wallet.preview(payroll)).state, "cancelled");
    await fails(s.wallet.payPayroll(payroll), /^Cancelled/);
    await s.forget();
    await fails(s.wallet.payPayroll(payroll), /^NeedsArchive/);
    await s.wallet.payPayroll({ ...sheet(6), placed: new Date(s.time.now) });
    await s.paid("0,6");
  },

  async "a correction that leaves no row stops an earlier one"(s) {
    await s.wallet.payPayroll(sheet(1));
    const wrong = await s.wallet.rest(sheet(1, 5));
    const late = await s.lost((options) => s.wallet.payPayroll(wrong, options));
    same((await s.open().rest(sheet(1))).rows.length, "0");
    await s.enter(...late);
    await s.paid("1,0");
  },

  async "a cancel ends a correction that the last release has signed past a cancelled name"(s) {
    await s.wallet.payPayroll(sheet(1));
    await s.wallet.cancelPayroll({ name: "wages/rest" });
    const late = await s.lost((options) => s.wallet.payPayroll({ ...sheet(5), name: "wages/rest/rest" }, options));
    for (let i = 0; i < 3; i++) await s.open().cancelPayroll({ name: "wages" });
    await s.enter(...late);
    await s.paid("1,0,0");
  },

  async "a cancel ends a correction that has begun"(s) {
    await begin(s);
    const others = await begin(s, await s.open().rest(large(4000)));
    const { corrections, correcting } = await s.open().cancelPayroll({ name: "wages" });
    same([corrections, correcting], "wages/rest,false");
    await s.enter(...others);
    await fails(s.wallet.payPayroll(await s.open().rest(large(4000, "wages/rest"))), /^Cancelled/);
    same(await total(s), "2000");
  },

  async "a correction keeps a row that has paid, and one of two equal rows pays no third time"(s) {
    await s.wallet.payPayroll({ ...sheet(5, 5, 10), payDuplicates: true });
    await fails(s.wallet.rest(sheet(5, 5, 11)), /^PayrollChanged.* has paid 10 to/);
    await fails(s.wallet.rest(sheet(5, 10)), /^PayrollChanged.* has paid 5 to/);
    await s.wallet.payPayroll(await s.wallet.rest(sheet(20, 5, 10, 5)));
    await s.paid("5,5,10,20");
  },

  async "a correction does not take a sheet that lost for the one that paid"(s) {
    const [loser] = await s.lost((options) => s.wallet.payPayroll(sheet(10), options));
    await s.wallet.payPayroll(sheet(20));
    s.cluster.nodes[0].lying = true;
    s.cluster.lie = (_, [status, said]) => [status, { ...(said as object), transaction: loser && txOf(loser)?.bytes }];
    await s.wallet.payPayroll(await s.open().rest(sheet(10, 20)));
    await s.paid("20,10");
  },

  async "a correction needs a payroll that has begun, and all of its paid steps"(s) {
    await s.wallet.payPayroll(large());
    await fails(s.wallet.rest(large(2500, "wagse")), /^NoOrder/);
    await s.wallet.cancelPayroll({ name: "wagse" });
    await fails(s.wallet.rest(large(2500, "wagse")), /^NoOrder/);
    s.cluster.nodes[0].lying = true;
    s.cluster.lie = (_, [status, said]) => [
      status,
      { ...(said as object), postings: (said as { postings?: [] }).postings?.slice(2) },
    ];
    same((await s.open().rest(large(2501))).rows.length, "1");
    s.cluster.prune();
    await fails(s.open().rest(large(2501)), /^NeedsArchive/);
  },
};
