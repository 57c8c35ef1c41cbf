// Stories of a key that earlier releases have paid from, or still do.

import * as kestrel from "../../src/index.js";
import { formerPayrollKeyOf } from "../../src/transaction.js";
import version4 from "../testdata/10d83d2.json" with { type: "json" };
import version3 from "../testdata/bc27dc4.json" with { type: "json" };
import { payer } from "./ledger.js";
import { briefly, byNonce, day, fails, order, plainly, type Scene, type Stories, same, to } from "./scene.js";

interface Exported {
  orders: { id: string; state: string; payment?: { nonce: string } }[];
  nonces: string[];
}

async function exported(s: Scene, texts: Record<string, string>): Promise<Exported> {
  const update: kestrel.Store["update"] = async (name, change) => same(change(texts[name]), texts[name] ?? "");
  const names = async (prefix: string) => Object.keys(texts).filter((name) => name.startsWith(prefix));
  await fails(kestrel.exportBook(s.client(), payer, { update }), /^TypeError.*names/);
  return JSON.parse(await kestrel.exportBook(s.client(), payer, { update, names }));
}

const gist = ({ orders }: Exported) => orders.map(({ id, state, payment }) => `${id} ${state} ${payment?.nonce ?? "-"}`);

/** The book was written by that release. */
async function isExportedWhole(s: Scene, { texts }: typeof version3): Promise<void> {
  same(gist(await exported(s, texts)), "k1 paid 1,k3 cancelled 2,k500000 dropped 3,k9 unsent -,k2 open 4,k4 open 5,k5 open 6");
}

export const former: Stories = {
  async "a dated order that the last release has ended is not paid again"(s) {
    await s.enter(s.plainly(s.dated(1)), s.plainly(s.dated(2), "void"), s.plainly(s.dated(500_000)));
    const { status, payment } = await s.wallet.pay(s.dated(1));
    same([status, payment?.amount], "final,1");
    await fails(s.wallet.pay(s.dated(1, { amount: 2n })), /^KeyReused.* of 1 to /);
    await fails(s.wallet.pay(s.dated(2)), /^Cancelled/);
    same((await s.wallet.pay(s.dated(500_000))).reason, "insufficient_funds");
    s.cluster.prune();
    same((await s.wallet.pay(s.dated(500_000))).status, "dropped");
    same(s.cluster.posted.length, "0");
  },

  async "nor does the last release's payment enter after the transaction or its cancel"(s) {
    await s.wallet.pay(s.dated(1));
    await s.wallet.cancel(s.dated(2));
    await s.enter(s.plainly(s.dated(1)), s.plainly(s.dated(2)), plainly(order(1), s.placed));
    await s.paid("1,0");
  },

  async "a key with a past makes only dated orders until it has migrated"(s) {
    await s.enter(s.plainly(order(1)));
    for (const call of [
      s.wallet.pay(order(1)),
      s.wallet.pay(order(2)),
      s.wallet.cancel(order(1)),
      s.wallet.outcome(order(1)),
    ].map((call) => fails(call, /^MustMigrate/)))
      await call;
    await fails(s.wallet.payPayroll({ name: "a", rows: [{ to, amount: 1n }] }), /^MustMigrate/);
    await fails(s.wallet.pay(s.dated(1)), /^KeyReused/);
    await s.wallet.pay(s.dated(3));
    await s.migrate([order(1)], [order(4)]);
    await s.forget();
    same((await s.open().pay(order(1))).earlier, "true");
    await fails(s.open().pay(order(1, { amount: 2n })), /^KeyReused/);
    await fails(s.open().pay(order(4)), /^OldOrder/);
    await s.open().pay(order(2));
    await s.paid("1,3,2");
  },

  async "a plain payment that beats a key's first lasting order keeps that out, also after the migration"(s) {
    const lost = await s.lose(order(1));
    await s.enter(byNonce(0, order(1)));
    await s.migrate([order(1)]);
    await s.enter(lost);
    await s.wallet.pay(order(1));
    await s.paid("1");
  },

  async "a key that pays by nonce signs nothing, and then no order from before its conversion"(s) {
    await s.enter(byNonce(0, order(1)));
    await fails(s.wallet.pay(s.dated(1)), /^MustMigrate/);
    await fails(s.wallet.pay({ key: s.wallet.newId(), to, amount: 1n }), /^MustMigrate/);
    await s.enter(s.plainly(order(0, { reference: 1n }), "conversion"));
    await s.time.pass(10_000); // A made ID is dated a little early.
    await s.wallet.pay({ key: s.wallet.newId(), to, amount: 2n });
    await fails(s.wallet.pay(s.dated(1)), /^OldOrder/);
    await fails(s.wallet.cancel(s.dated(1)), /^OldOrder/);
    await s.paid("1,0,2");
  },

  async "a node from before the migration neither refuses a new order nor lets an old payroll pay"(s) {
    const payroll = { name: "wages", placed: s.placed, rows: [{ to, amount: 5n }] };
    const unused = s.cluster.ledger.copy();
    await s.enter(s.plainly(order(1)));
    const unmigrated = s.cluster.ledger.copy();
    await s.migrate([], [formerPayrollKeyOf(payer, "wages", BigInt(s.placed.getTime() / 1000))]);
    for (const [n, stale] of [unused, unmigrated].entries()) {
      s.cluster.nodes[0].stranded = stale;
      await fails(s.open().payPayroll(payroll, briefly(30_000)), /^OldOrder/);
      await s.open().pay(order(2 + n));
    }
    await fails(s.wallet.rest(payroll), /^OldOrder/);
    s.cluster.nodes[0].stranded = undefined;
    await s.paid("1,2,3");
  },

  async "an old dated order is not paid again with a near date or a likely spelling, though next month's is"(s) {
    for (const [n, key] of ["k1", "k2 ", "cafe\u0301"].entries()) await s.enter(s.plainly(s.dated(n + 1, { key })));
    const again = () => s.open().pay(order(1, { placed: new Date(s.time.now) }));
    await fails(again(), /^KeyReused.*another date or spelling/);
    await s.later(2 * day);
    await fails(s.open().pay(s.dated(2, { key: "k2 " })), /^KeyReused/);
    await fails(s.open().draft(s.dated(3, { key: "caf\u00e9" })), /^KeyReused/);
    await again();
    await s.paid("1,2,3,1");
  },

  async "a correction pays no debt of an earlier release again"(s) {
    const debt = order(100);
    await s.enter(s.plainly(debt));
    await s.migrate([debt]);
    await fails(s.wallet.rest({ name: debt.key, rows: [{ to, amount: 100n }] }), /^OldOrder/);
    const payroll = { name: "june", rows: [{ to, amount: 5n }] };
    await s.wallet.payPayroll(payroll);
    // Its book turns up, and may have paid the row that is added.
    await s.migrate([], [formerPayrollKeyOf(payer, "june", 0n)]);
    await fails(s.wallet.rest({ ...payroll, rows: [...payroll.rows, { to, amount: 6n }] }), /^OldOrder/);
  },

  async "an old payroll whose name was signed as it was given does not pay again"(s) {
    await s.migrate(
      [],
      ["January ", "fe\u0301vrier"].map((name) => formerPayrollKeyOf(payer, name, 0n)),
    );
    for (const name of ["January ", "f\u00e9vrier"])
      await fails(s.wallet.payPayroll({ name, rows: [{ to, amount: 5n }] }), /^OldOrder/);
  },

  "a book of version 3 is exported whole, and not changed": (s) => isExportedWhole(s, version3),
  "so is one of version 4": (s) => isExportedWhole(s, version4),

  async "so are its shelved orders and the first release's claims, but not what it only settled or forwarded"(s) {
    const name = `${s.cluster.ledger.genesis.chainID}/${payer}`;
    const [claimed, settled, recalled] = [0, 1, 2].map((nonce) => byNonce(nonce, order(1)));
    const entry = (key: string, state: string, more = {}) => ({ ...order(1, { key }), reference: 0n, state, ...more });
    const orders = [
      entry(`auto-${"a".repeat(16)}`, "paid", { payment: settled }),
      entry("recalled", "cancelling", { payment: recalled, recalled: true }),
    ];
    const forward = { ...claimed, to: payer, amount: 0n, reference: 0x666f7277617264n };
    const texts = {
      [name]: { claims: [{ payment: claimed, sent: true }], orders, strangers: [settled] },
      [`${name}.1`]: entry("shelved", "cancelled"),
      [`${name}-orders`]: [{ key: "refused", closed: false }],
      [`${name}-orders.2`]: entry("padded ", "paid", { payment: forward }),
      [`${name}-orders.3`]: entry("refused", "recorded", { withdrawn: true }),
    };
    const book = await exported(s, Object.fromEntries(Object.entries(texts).map(([name, text]) => [name, kestrel.toJSON(text)])));
    same(gist(book), `auto-${claimed?.signature.slice(0, 32)} open 0,recalled open 2,shelved cancelled -`);
    await fails(exported(s, { [name]: "{" }), /is damaged/);
  },
};
