// Stories of resets, pruning, wrong clocks and cancels, each played on the model's cluster.

import { emptyBook, take } from "../../src/book.js";
import { expiryOf } from "../../src/expiry.js";
import * as kestrel from "../../src/index.js";
import { lacking } from "../../src/ranges.js";
import { briefly, fails, order, type Scene, same } from "./cases.js";
import type { ModelNode } from "./cluster.js";
import { payer } from "./ledger.js";

const first = (s: Scene) => s.cluster.nodes[0] as ModelNode;
const bookName = (s: Scene) => `${s.cluster.ledger.genesis.chainID}/${payer}`;

async function prune(s: Scene): Promise<void> {
  await s.time.pass(5000);
  s.cluster.prune();
}

/** Leaves k1 lost on its way, and k2 waiting behind it at the nodes, with a cancel that reached none. */
async function cancelBehindAGap(s: Scene, expirySeconds: number): Promise<void> {
  await s.lose(order(1, { expirySeconds }));
  await fails(s.wallet.pay(order(2), "final", briefly()), /^Unsettled/);
  s.cluster.loss = 1;
  await fails(s.wallet.cancel("k2", briefly()), /^Unsettled/);
  s.cluster.loss = 0;
}

export const faults: Record<string, (s: Scene) => Promise<void>> = {
  async "a second device signs nothing during a reset"(s) {
    s.cluster.anchorHeld = true;
    for (const n of [1, 2]) await s.wallet.pay(order(n), "committed");
    s.cluster.stalled = true;
    s.cluster.resetAndCarry();
    s.time.after(8000, () => Object.assign(s.cluster, { stalled: false, anchorHeld: false }));
    const office = s.open();
    // Signed at once, the repeat would get the first nonce that the carry leaves free.
    const others = [3, 4].map((n) => office.pay(order(n), "final"));
    await Promise.all([...others, fails(office.pay(order(2), "final"), /^Held/)]);
    await s.paid("1,2,3,4");
  },

  async "a node on the old fork hides no payment"(s) {
    s.cluster.anchorHeld = true;
    await s.wallet.pay(order(1), "committed");
    first(s).stranded = s.cluster.ledger.copy();
    s.cluster.reset(0);
    for (const node of s.cluster.nodes) node.restart();
    await s.open().pay(order(2), "committed");
    s.cluster.anchorDelayMs = 600;
    await fails(s.open(s.texts).pay(order(2), "committed"), /^Held.*nonce 0/);
    s.cluster.anchorHeld = false;
    await s.time.pass(3000);
    await fails(s.open(s.texts).pay(order(2), "committed"), /^Held.*nonce 0/);
    await s.states("lapsed,held");
  },

  async "no balance comes from a fork that the anchor has ended"(s) {
    s.cluster.anchorHeld = true;
    await s.wallet.pay(order(1), "committed");
    for (const node of s.cluster.nodes) node.stranded = s.cluster.ledger.copy();
    s.cluster.reset(0);
    await fails(new kestrel.Client(s.cluster.config(9)).account(payer, briefly(5000)), /of fork 1/);
  },

  async "a lost book sees the payments that wait"(s) {
    s.cluster.stalled = true;
    for (const n of [1, 2]) await fails(s.wallet.pay(order(n), "final", briefly()), /^Unsettled/);
    await fails(s.open().pay(order(2), "final", briefly(5000)), /^Held.*nonce 1/);
  },

  async "a payment that waits only at a slow node holds an order, and a skip fills its gap"(s) {
    for (const n of [1, 2]) await s.lose(order(n));
    first(s).pool.set(1n, (await s.wallet.order("k2"))?.payment as kestrel.Payment);
    first(s).delayMs = 2000;
    const office = s.open();
    await fails(office.pay(order(2), "final"), /^Held.*nonce 1/);
    await office.pay(order(2, { ifHeld: "skip" }), "final");
    await s.paid("0,2");
  },

  async "a reset and pruning hold no order of an intact book"(s) {
    await s.wallet.pay(order(1), "committed");
    await s.time.pass(3000);
    s.cluster.reset(1);
    await prune(s);
    await s.wallet.pay(order(2), "final");
    await s.states("paid,paid");
  },

  async "nor does a carry and pruning"(s) {
    s.cluster.anchorHeld = true;
    await s.wallet.pay(order(1), "committed");
    s.cluster.resetAndCarry();
    s.cluster.anchorHeld = false;
    await prune(s);
    await s.wallet.pay(order(2), "final");
    await s.states("paid,paid");
  },

  async "nor a slow anchor"(s) {
    s.cluster.anchorDelayMs = 600;
    await s.wallet.pay(order(1), "committed");
    await prune(s);
    await s.open(s.texts).pay(order(2), "final");
    await s.states("paid,paid");
  },

  async "nor a void or an order that a later payment sent"(s) {
    await s.wallet.sign(order(1));
    await s.lose(order(2));
    await s.wallet.pay(order(3), "committed");
    await prune(s);
    await s.open(s.texts).pay(order(4), "final");
    await s.states("lapsed,paid,paid,paid");
  },

  async "nor a void or an order that an earlier payment let in"(s) {
    await cancelBehindAGap(s, 1200);
    s.cluster.stalled = true;
    await fails(s.wallet.pay(order(3), "final", briefly(8000)), /^Unsettled/);
    s.cluster.stalled = false;
    await s.open(s.texts).pay(order(1), "final");
    await prune(s);
    await s.open(s.texts).pay(order(4), "final");
    await s.states("paid,cancelled,paid,paid");
  },

  async "nor its own payments, however many follow another device's"(s) {
    await s.open().pay(order(1), "final");
    const own = await s.wallet.pay({ to: order(2).to, amount: 2n }, "final");
    const book = emptyBook();
    for (let nonce = 1n; nonce < 2000n; nonce++) {
      const payment = { ...own.payment, nonce };
      book.orders = [{ ...payment, key: "", state: "sent", payment }];
      take(book, s.cluster.ledger.genesis.chainID, { ...own, payment });
    }
    same(lacking(book.known, 2000n), "0,1");
    await s.wallet.pay(order(3), "final");
  },

  async "a keyed order costs the same calls however many before it are not anchored"(s) {
    s.cluster.anchorHeld = true;
    await Promise.all(Array.from({ length: 60 }, (_, i) => s.wallet.pay(order(i + 1), "committed")));
    s.cluster.requests = 0;
    await s.open(s.texts).sign(order(61));
    same(s.cluster.requests < 15, "true");
  },

  async "a node that may be an archive is waited for, and then named"(s) {
    await s.open().pay(order(1), "final");
    await prune(s);
    first(s).down = true;
    await fails(s.wallet.pay(order(2), "final"), /^Held.*once http:..n0/);
    s.time.after(5000, () => {
      [first(s).down, s.cluster.first] = [false, 1];
    });
    await s.wallet.pay(order(2), "final");
  },

  async "a rival with a spoilt signature is not kept"(s) {
    await s.lose(order(1));
    await s.open().pay(order(1), "final");
    const decided = s.cluster.ledger.decided.bind(s.cluster.ledger);
    s.cluster.ledger.decided = (payment) => {
      const truth = decided(payment) as { status: string; proof: { inclusion?: { rival?: kestrel.Payment } } };
      const inclusion = truth?.proof.inclusion;
      if (inclusion?.rival) inclusion.rival = { ...inclusion.rival, signature: "0".repeat(128) };
      return truth;
    };
    await s.wallet.resume("final");
    const { payment } = await s.wallet.pay(order(1, { ifHeld: "skip" }), "final");
    same(payment.signature, String(s.cluster.ledger.uses[0]?.payment.signature));
  },

  async "an order closes when a reset has undone its account"(s) {
    s.cluster.ledger.deposit = -100_000n;
    await s.time.pass(3000);
    Object.assign(s.cluster, { anchorHeld: true }).ledger.deposit = 100n;
    await s.time.pass(2000);
    await s.wallet.pay(order(1, { expirySeconds: 6 }), "committed");
    s.cluster.reset(0);
    for (const node of s.cluster.nodes) node.restart();
    s.cluster.anchorHeld = false;
    await s.time.pass(10_000);
    same((await s.wallet.cancel("k1")).state, "cancelled");
  },

  async "a book of the last release forgets what it never saw"(s) {
    await s.open().pay(order(1), "final");
    await s.wallet.pay(order(2), "final");
    const { orders, floor } = JSON.parse(s.texts.get(bookName(s)) ?? "");
    const marks = { compared: "2", own: [], unseen: "0", missed: [] };
    s.texts.set(
      bookName(s),
      JSON.stringify({ version: "3", orders, floor, shelved: "0", voids: [], freed: [], strangers: [], ...marks }),
    );
    await fails(s.wallet.pay(order(1), "final"), /^Held.*nonce 0/);
    await s.wallet.pay(order(2, { key: "again" }), "final");
  },

  async "a fast proxy's clock makes no cancel send its payment"(s) {
    await s.lose(order(1, { expirySeconds: 30 }));
    s.cluster.dateAheadMs = 45_000;
    same((await s.wallet.cancel("k1")).state, "cancelled");
    await s.paid("0");
  },

  async "nodes that are gone have no say in the time"(s) {
    const config = s.cluster.config(9);
    const nodes = [...config.nodes, "n0.spare", "n1.spare"];
    const client = new kestrel.Client({ ...config, nodes });
    s.cluster.dateAheadMs = 3_600_000;
    await client.account(payer);
    s.cluster.dateAheadMs = 0;
    first(s).down = true;
    await s.time.pass(120_000);
    await client.account(payer);
    same(client.chain.nodes.now() - BigInt(Math.floor(s.time.now / 1000)) < 5n, "true");
  },

  async "a store that fails after resume has sent leaves the order unsettled"(s) {
    await s.lose(order(1));
    let steps = 0;
    const failing = s.open(s.texts, async (name) => {
      if (s.texts.get(name)?.includes('"paid"') && steps++ > 1) throw new Error("the disk failed");
    });
    await fails(failing.resume("final"), /^Unsettled.*the disk failed/);
  },

  async "a void outlives its payment"(s) {
    s.cluster.stalled = true;
    await fails(s.wallet.pay(order(1, { expirySeconds: 3600 }), "final", briefly()), /^Unsettled/);
    await fails(s.wallet.cancel("k1", briefly()), /^Unsettled/);
    const [paid, voided] = [s.cluster.posted[0], s.cluster.posted.at(-1)] as [kestrel.Payment, kestrel.Payment];
    same([voided.amount, expiryOf(voided) >= expiryOf(paid)], "0,true");
  },

  async "a later payment releases no order whose void was refused"(s) {
    await cancelBehindAGap(s, 1200);
    for (const node of s.cluster.nodes) node.busy = true;
    await fails(s.wallet.pay(order(3), "final", briefly(20_000)), /^Unsettled/);
    for (const node of s.cluster.nodes) node.busy = false;
    await s.wallet.pay(order(3), "final");
    await s.paid("1,0,3");
  },

  async "nor does one that takes the nonce below it"(s) {
    await cancelBehindAGap(s, 10);
    await s.time.pass(12_000);
    await s.wallet.pay(order(3), "final");
    await s.paid("3,0");
  },

  async "a cancel sends no earlier order"(s) {
    await cancelBehindAGap(s, 1200);
    await fails(s.wallet.cancel("k2", briefly(20_000)), /waiting for a payment with nonce 0/);
    await s.wallet.cancel("k1");
    await s.paid("0,0");
  },
};
