// Stories of a book that is lost, old or one of several, and of nodes that have forgotten.

import type * as kestrel from "../../src/index.js";
import type { Use } from "./ledger.js";
import { briefly, day, fails, minute, order, type Scene, type Stories, same, to } from "./scene.js";

/** Plays a story with an order that has no date, and then with one that has. */
const bothWays = (
  story: (s: Scene, debt: (n: number) => kestrel.Order & { key: string }) => Promise<void>,
  name: string,
): Stories => ({
  [name]: (s) => story(s, order),
  [`${name}, if it is dated`]: (s) => story(s, s.dated),
});

const eitherWay: Record<string, Parameters<typeof bothWays>[0]> = {
  async "a lost book does not pay again what only a node that is down holds"(s, debt) {
    s.cluster.replay([await s.lose(debt(1))]);
    s.cluster.nodes[0].down = true;
    await s.later(minute);
    await s.open().pay(debt(1), "final");
    await s.paid("1");
  },

  async "a second device does not pay again what a reset has revoked, and the first goes on"(s, debt) {
    s.cluster.anchorHeld = true;
    await s.wallet.pay(debt(1), "committed");
    s.cluster.nodes[0].stranded = s.cluster.ledger.copy();
    s.cluster.reset(0);
    s.cluster.anchorHeld = false;
    await s.time.pass(3000);
    const { id } = await s.open().pay(debt(1), "final");
    s.cluster.nodes[0].stranded = undefined;
    await s.wallet.pay(debt(2), "final", briefly(5000));
    same((await s.wallet.pay(debt(1), "final")).id, id);
    await s.paid("1,2");
  },

  async "nor what a reset is about to carry"(s, debt) {
    s.cluster.anchorHeld = true;
    await s.wallet.pay(debt(1), "committed");
    s.cluster.resetAndCarry();
    s.cluster.anchorHeld = false;
    await s.open().pay(debt(1), "final");
    await s.paid("1");
  },

  async "an order that another book has paid meanwhile is not paid by a resume"(s, debt) {
    await s.lose(debt(1));
    await s.later(minute);
    await s.open().pay(debt(1), "committed");
    same(
      (await s.wallet.resume("final")).map(({ state }) => state),
      "paid",
    );
    await s.paid("1");
  },

  async "other terms are refused by name on another device, and the book takes the ledger's"(s, debt) {
    await s.open().pay(debt(1), "final");
    await fails(s.wallet.pay({ ...debt(1), amount: 2n }, "final"), /^KeyReused.*"k1" is already an order of 1 /);
    same((await s.wallet.pay(debt(1), "final")).status, "final");
    await s.paid("1");
  },

  async "a cancel and an overdraft hold for every device, even once they are pruned"(s, debt) {
    await s.open().cancel(debt(1));
    await s.open().pay(debt(500_000), "final");
    s.cluster.ledger.deposit = 500_000n;
    for (const prune of [false, true]) {
      if (prune) s.cluster.prune();
      await fails(s.open().pay(debt(1), "final"), /^Cancelled/);
      same((await s.open().pay(debt(500_000), "final")).reason, "insufficient_funds");
    }
    await s.paid("0");
  },

  async "a paid order whose terms are pruned is neither paid again nor called paid"(s, debt) {
    await s.open().pay(debt(1), "final");
    s.cluster.prune();
    await fails(s.wallet.pay(debt(1), "final"), /the ledger has paid this order.*name an archive/);
    await s.states("unverified");
    s.cluster.nodes[2].first = 1;
    same((await s.wallet.pay(debt(1), "final")).status, "final");
  },

  async "what the ledger has forgotten is found in an archive, or refused"(s, debt) {
    for (let n = 1; n <= 7; n++) await s.open().pay(debt(n), "final");
    await s.forget();
    for (const n of [1, 8]) await fails(s.wallet.pay(debt(n), "final"), /no node shows all.*name an archive/);
    Object.assign(s.cluster.nodes[2], { first: 1, down: true });
    await fails(s.wallet.pay(debt(8), "final"), /ask again once http:..n2.* answers/);
    await fails(s.wallet.waiveUnseen(briefly(5000)), /nothing was waived/);
    s.time.after(5000, () => Object.assign(s.cluster.nodes[2], { down: false }));
    for (const n of [8, 1]) await s.wallet.pay(debt(n), "final");
    await s.paid("1,2,3,4,5,6,7,8");
  },

  async "an archive that leaves a row out is not believed"(s, debt) {
    for (const n of [1, 2]) await s.open().pay(debt(n), "final");
    await s.forget();
    Object.assign(s.cluster.nodes[0], { first: 1, lying: true });
    s.cluster.lie = (url, [status, said]) => {
      const { payments } = said as { payments?: unknown[] };
      return [status, /orders\/\d/.test(url.pathname) ? {} : { ...(said as object), payments: payments?.slice(0, 1) }];
    };
    await fails(s.wallet.pay(debt(3), "final"), /no node shows all/);
    await s.paid("1,2");
  },

  async "nor is one that gives the proof of another order with the same terms"(s, debt) {
    await s.open().pay(debt(1), "final");
    await s.forget();
    const { ledger, nodes } = s.cluster;
    Object.assign(nodes[0], { first: 1, lying: true });
    s.cluster.lie = (url, truth) =>
      /orders\/\d/.test(url.pathname) ? [200, { proof: ledger.inclusion(ledger.uses[0] as Use) }] : truth;
    await s.wallet.pay({ ...debt(1), key: "next month" }, "final");
    await s.paid("1,1");
  },

  async "an intact book needs no archive, after a reset, a carry, a void and a slow anchor"(s, debt) {
    await s.wallet.pay(debt(1), "final");
    await s.wallet.cancel(debt(9));
    for (const [n, reset] of [
      [2, () => {}],
      [3, () => s.cluster.resetAndCarry()],
    ] as const) {
      s.cluster.anchorHeld = true;
      await s.wallet.pay(debt(n), "committed");
      reset();
      s.cluster.anchorHeld = false;
      await s.time.pass(3000);
      s.cluster.reset(1);
      await s.forget();
    }
    s.cluster.anchorDelayMs = 600;
    await s.open(s.texts).pay(debt(4), "final");
    await s.states("paid,cancelled,paid,paid,paid");
    await s.paid("1,0,2,3,4");
  },
};

export const devices: Stories = {
  ...Object.assign({}, ...Object.entries(eitherWay).map(([name, story]) => bothWays(story, name))),

  async "a dated order needs no history, and a key that a wallet made repeats from anywhere"(s) {
    await s.open().pay(order(1), "final");
    await s.forget();
    const { key, id } = await s.open().pay({ to, amount: 2n }, "final", briefly(4000));
    same((await s.open().pay({ key, to, amount: 2n }, "final")).id, id);
    await s.paid("1,2");
  },

  async "two devices that take turns need no history while the table lasts"(s) {
    const other = s.open();
    for (let n = 1; n <= 6; n++) {
      await (n % 2 ? s.wallet : other).pay(order(n), "final");
      await s.later(day / 3);
      s.cluster.prune();
    }
    await fails(s.wallet.pay(order(2), "final"), /the ledger has paid this order/);
    await s.paid("1,2,3,4,5,6");
  },

  async "a browser that loses its data at any step pays nothing again"(s) {
    await s.wallet.pay(order(1), "final");
    await s.later(2 * day);
    await s.wallet.pay(order(2), "final");
    const backup = new Map(s.texts);
    for (const name of backup.keys()) if (name.includes("-orders")) backup.delete(name);
    await s.wallet.pay(order(3), "final");
    for (let steps = 1; steps < 25; steps++) {
      let taken = 0;
      const texts = new Map(backup);
      const wallet = s.open(texts, async () => void (++taken === steps && texts.clear()));
      for (const n of [3, 1]) same((await wallet.pay(order(n), "final")).status, "final");
    }
    await s.paid("1,2,3");
  },

  async "a cancel pays nothing if an older book is put back meanwhile"(s) {
    await s.wallet.sign(order(1));
    const backup = new Map(s.texts);
    s.cluster.stalled = true;
    const cancelling = s.wallet.cancel("k1");
    await s.time.pass(1000);
    for (const [name, text] of backup) s.texts.set(name, text);
    for (const node of s.cluster.nodes) node.restart();
    await s.time.pass(10_000);
    s.cluster.stalled = false;
    same((await cancelling).state, "cancelled");
  },

  async "an undated order reads a large table in parts"(s) {
    await Promise.all([1, 2, 3, 4, 5].map((n) => s.open().pay(order(n), "final")));
    await s.time.pass(2000);
    s.cluster.prune();
    for (const node of s.cluster.nodes) node.mostRecords = 2;
    await s.wallet.pay(order(6), "final");
    for (const n of [1, 2, 3, 4, 5]) await fails(s.wallet.pay(order(n), "final"), /^NeedsArchive: the ledger has paid/);
  },

  async "a waiver gives up nothing that the table still has"(s) {
    await s.open().pay(order(1), "final");
    await s.later(2 * day);
    await s.open().pay(order(2), "final");
    await s.time.pass(2000);
    s.cluster.prune();
    same(await s.wallet.waiveUnseen(), "1");
    await fails(s.wallet.pay(order(2), "final"), /^NeedsArchive: the ledger has paid/);
    await s.wallet.pay(order(3), "final");
    await s.paid("1,2,3");
  },

  async "nor a lapsed order of this book"(s) {
    await s.lose(order(1));
    await s.later(21 * minute);
    await s.wallet.resume("final");
    await s.open().pay(order(1), "final");
    await s.forget();
    same(await s.wallet.waiveUnseen(), "1");
    await fails(s.wallet.pay(order(1), "final"), /^NeedsArchive/);
    await s.paid("1");
  },

  async "a resume finds that another device has paid a lapsed order"(s) {
    await s.lose(s.dated(1));
    await s.later(21 * minute);
    for (let looks = 0; looks < 2; looks++) await s.wallet.resume("final");
    await s.states("lapsed");
    await s.open().pay(s.dated(1), "final");
    await s.wallet.resume("final");
    await s.states("paid");
  },

  async "a waiver lets new orders through, but not one that this book had sent"(s) {
    await s.lose(order(3));
    await s.enter(await s.lose(order(1)));
    await s.forget();
    await fails(s.wallet.pay(order(2), "final"), /^NeedsArchive/);
    same(await s.wallet.waiveUnseen(), "1");
    await s.wallet.pay(order(2), "final");
    await fails(s.wallet.pay(order(1), "final"), /^Unsettled.*name an archive/);
    s.cluster.nodes[2].first = 1;
    for (const n of [1, 3]) await s.wallet.pay(order(n), "final");
    await s.paid("1,2,3");
  },
};
