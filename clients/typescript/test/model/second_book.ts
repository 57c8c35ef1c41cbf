// Stories of a book that is lost, old or one of two, each played on the model's cluster.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import released from "../../../../client/testdata/bc27dc4/typescript.json" with { type: "json" };
import * as kestrel from "../../src/index.js";
import { briefly, fails, order, type Scene, same } from "./cases.js";
import type { ModelNode } from "./cluster.js";
import { idOf, payer } from "./ledger.js";

const first = (s: Scene) => s.cluster.nodes[0] as ModelNode;

/** Leaves a book of version 3 that has shelved 50 orders, and that marks another device's payment of 1 as compared. */
async function shelveWithAFalseMark(s: Scene): Promise<void> {
  const other = s.open();
  await Promise.all(Array.from({ length: 100 }, (_, i) => s.wallet.pay(order(i + 2), "final")));
  await s.wallet.pay(order(102), "final");
  await s.time.pass(3000);
  s.cluster.prune();
  await other.pay(order(1, { ifHeld: "pay" }), "final");
  const name = `${s.cluster.ledger.genesis.chainID}/${payer}`;
  const { orders, shelved } = JSON.parse(s.texts.get(name) ?? "");
  same(shelved, "50");
  const marks = { floor: "102", compared: "102", own: [], unseen: "0" };
  s.texts.set(name, JSON.stringify({ version: "3", orders, shelved, voids: [], freed: [], strangers: [], ...marks }));
}

/** Leaves k2 behind a gap at a node that is down, after a payment of 9 that any node shows. */
async function waitAtADeadNode(s: Scene): Promise<void> {
  await s.wallet.pay(order(9), "final");
  for (const n of [1, 2]) await s.lose(order(n));
  await hideAtADeadNode(s);
}

async function hideAtADeadNode(s: Scene): Promise<void> {
  const payment = (await s.wallet.order("k2"))?.payment as kestrel.Payment;
  first(s).pool.set(payment.nonce, payment);
  first(s).down = true;
}

/** A copy of the book from before a nonce's use must hold k2, which the book then left at a node that is down. */
async function putBackAfter(s: Scene, useNonce: () => Promise<unknown>): Promise<void> {
  await s.wallet.pay(order(5), "final");
  const backup = new Map(s.texts);
  await useNonce();
  for (const n of [1, 2]) await s.lose(order(n));
  await hideAtADeadNode(s);
  await fails(s.open(backup).pay(order(2), "final"), /^Held: another book may have used the key.*n0/);
}

/** Leaves k2 sent and at no node, has another device pay it, and demands that a call does not pay it again. */
async function paidMeanwhile(s: Scene, call: () => Promise<unknown>, paid: string): Promise<void> {
  for (const n of [1, 2]) await s.lose(order(n));
  await s.open().pay(order(2), "committed");
  await call();
  await s.wallet.pay(order(2, { ifHeld: "skip" }), "final");
  await s.paid(paid);
}

/** Repeats k2 while only one node is up. */
async function repeatAtOneNode(s: Scene): Promise<void> {
  for (const node of s.cluster.nodes.slice(1)) node.down = true;
  await fails(s.wallet.pay(order(2), "final", briefly(20_000)), /^Unsettled/);
  for (const node of s.cluster.nodes) node.down = false;
  Object.assign(s.cluster, { anchorHeld: false, stalled: false });
}

function goOffline(s: Scene, ms: number): void {
  for (const node of s.cluster.nodes) {
    node.down = true;
    s.time.after(ms, () => Object.assign(node, { down: false }));
  }
}

export const secondBook: Record<string, (s: Scene) => Promise<void>> = {
  async "a payment that was skipped for one order holds the one that it was signed for"(s) {
    const { payment } = await s.open().pay(order(1), "final");
    await fails(s.wallet.pay(order(1, { key: "retyped", ifHeld: "skip" }), "final"), /^Held/);
    await s.wallet.pay(order(1, { key: "retyped", ifHeld: "skip", accept: payment }), "final");
    await fails(s.wallet.pay(order(1), "final"), /^Held: another order was skipped/);
    await s.wallet.pay(order(1, { ifHeld: "skip", accept: payment }), "final");
    await s.paid("1");
    await s.wallet.pay(order(1, { key: "next month" }), "final");
    await s.paid("1,1");
  },

  async "a book that the last release wrote opens whole"(s) {
    for (const [name, text] of Object.entries(released.texts)) s.texts.set(name, text);
    for (const payment of released.payments.map(kestrel.parsePayment)) first(s).pool.set(payment.nonce, payment);
    await s.time.pass(60_000);
    await s.states("paid,cancelled,dropped,held,sent,sent,signed");
    await s.wallet.resume("final");
    for (const n of [1, 2, 4, 5, 500_000]) await s.wallet.pay(order(n), "final");
    await fails(s.wallet.pay(order(3), "final"), /^Cancelled/);
    await fails(s.wallet.pay(order(9), "final"), /^Held.*nonce 0/);
    await s.wallet.pay(order(9, { ifHeld: "skip" }), "final");
    await s.wallet.pay(order(1, { key: "new" }), "final");
    await s.paid("9,1,0,2,4,5,1");
  },

  async "an old book with shelved orders drops its false marks, and knows its own payments"(s) {
    await shelveWithAFalseMark(s);
    await fails(
      s.wallet.pay(order(1), "final"),
      /^Held: the chain has a like payment \(nonce 101\) that this book doesn't know;/,
    );
    await s.wallet.pay(order(2, { key: "next month" }), "final");
  },

  async "it holds its orders while its store can't list them"(s) {
    await shelveWithAFalseMark(s);
    const unlisting = s.open(s.texts, undefined, false);
    await fails(unlisting.pay(order(1), "final"), /^Held.*nonce 101.*50 more can't be compared/);
    await s.wallet.pay(order(2, { key: "next month" }), "final");
  },

  async "a lost book signs nothing while a node that may have its payment is down"(s) {
    await waitAtADeadNode(s);
    const office = s.open();
    await fails(office.pay(order(2), "final"), /^Held: another book may have used the key.*n0/);
    first(s).down = false;
    await fails(office.pay(order(2), "final"), /^Held.*nonce 2/);
    first(s).down = true;
    await office.pay(order(3), "final");
  },

  async "so does a new one, since a lost one may have sent the account's first payments"(s) {
    for (const n of [1, 2]) await s.lose(order(n));
    await hideAtADeadNode(s);
    const office = s.open();
    await fails(office.pay(order(2), "final"), /^Held: another book may have used the key.*n0/);
    first(s).down = false;
    await office.pay(order(2, { ifHeld: "skip" }), "final");
    await s.paid("0,2");
  },

  async "but only in its first hour, for an order with a key"(s) {
    first(s).down = true;
    await s.wallet.pay({ to: order(9).to, amount: 9n }, "final");
    await s.time.pass(3_700_000);
    await s.wallet.pay(order(1), "final");
    await s.paid("9,1");
  },

  async "so does an old copy that lacks only a void"(s) {
    await putBackAfter(s, () => s.lose(order(9)).then(() => s.wallet.cancel("k9")));
  },

  async "or only an overdraft"(s) {
    await putBackAfter(s, () => s.wallet.pay(order(500_000), "final"));
  },

  async "or only a void that is not anchored"(s) {
    await putBackAfter(s, () => {
      s.cluster.anchorHeld = true;
      return s.wallet.pay({ to: payer, amount: 0n }, "committed");
    });
  },

  async "a book's own void and overdraft make it wait for no node"(s) {
    await s.lose(order(9));
    first(s).down = true;
    await s.wallet.cancel("k9");
    await s.wallet.pay({ to: payer, amount: 0n }, "committed");
    for (const n of [500_000, 1]) await s.wallet.pay(order(n), "final");
    await s.paid("0,0,1");
  },

  async "a book is not held by its own expired payment, which a node still lists"(s) {
    await s.lose(order(1, { expirySeconds: 6 }));
    const dead = (await s.wallet.order("k1"))?.payment as kestrel.Payment;
    await s.time.pass(15_000);
    const coffee = await s.wallet.sign(order(7));
    s.cluster.anchorHeld = true;
    first(s).pool.set(coffee.nonce, coffee);
    await s.paid("7");
    s.cluster.stalled = true;
    first(s).pool.set(dead.nonce, dead);
    for (const key of ["k1", "next month"]) await s.wallet.sign(order(1, { key }));
    await s.states("signed,signed,signed");
    await s.wallet.settle(dead, "final");
    first(s).down = true;
    await s.wallet.sign(order(1, { key: "the month after" }));
  },

  async "an order that another book has paid meanwhile is not sent again by its repeat"(s) {
    await paidMeanwhile(s, () => fails(s.wallet.pay(order(2), "final"), /^Held/), "2,0");
  },

  async "nor by a later order"(s) {
    await paidMeanwhile(s, () => s.wallet.pay({ to: order(7).to, amount: 7n }, "final"), "2,0,7");
  },

  async "nor by a resume"(s) {
    await paidMeanwhile(s, () => s.wallet.resume("final"), "2,0");
  },

  async "nor by a repeat that begins offline"(s) {
    const repeat = () => {
      goOffline(s, 11_000);
      return fails(s.wallet.pay(order(2), "final"), /^Held/);
    };
    await paidMeanwhile(s, repeat, "2,0");
  },

  async "nor by a resume that begins offline"(s) {
    const resume = () => {
      goOffline(s, 6000);
      return s.wallet.resume("final");
    };
    await paidMeanwhile(s, resume, "2,0");
  },

  async "nor by a repeat that only one node answers"(s) {
    s.cluster.anchorHeld = true;
    await paidMeanwhile(s, () => repeatAtOneNode(s), "2,0");
  },

  async "nor once the other payment is final there"(s) {
    await paidMeanwhile(s, () => s.time.pass(3000).then(() => repeatAtOneNode(s)), "2,0");
  },

  async "nor while a reset is about to carry it"(s) {
    s.cluster.anchorHeld = true;
    const repeat = () => {
      s.cluster.resetAndCarry();
      s.cluster.stalled = true;
      return repeatAtOneNode(s).then(() => s.time.pass(3000));
    };
    await paidMeanwhile(s, repeat, "2,0");
  },

  async "nor once the other payment is pruned"(s) {
    for (const n of [1, 2]) await s.lose(order(n));
    await s.open().pay(order(2), "final");
    await s.time.pass(3000);
    s.cluster.prune();
    await fails(s.wallet.pay(order(2), "final"), /^Held.*can't be compared/);
    await s.lose(order(3, { ifHeld: "pay" }));
    await s.wallet.pay(order(3), "final");
    await s.paid("2,0,3");
  },

  async "nor if its own was committed, and then revoked"(s) {
    s.cluster.anchorHeld = true;
    const oldFork = s.cluster.ledger.copy();
    for (const n of [1, 2]) await s.wallet.pay(order(n), "committed");
    s.cluster.reset(0);
    for (const node of s.cluster.nodes) node.restart();
    s.cluster.anchorHeld = false;
    await s.open().pay(order(2), "final");
    first(s).stranded = oldFork;
    s.cluster.posted.length = 0;
    await fails(s.open(s.texts).pay(order(2), "final"), /^Held/);
    same(s.cluster.posted.filter(({ amount }) => amount).length, "0");
    await s.paid("2,0");
  },

  async "an order that was signed in spite of another book's payment is sent again"(s) {
    await s.open().pay(order(2), "committed");
    await s.lose(order(2, { ifHeld: "pay" }));
    await s.wallet.pay(order(2), "final");
    await s.paid("2,2");
  },

  async "one node answers at once for an order that is committed on its fork"(s) {
    s.cluster.anchorHeld = true;
    await s.wallet.pay(order(1), "committed");
    for (const node of s.cluster.nodes.slice(1)) node.down = true;
    await s.wallet.pay(order(1), "committed", briefly());
  },

  async "one node is enough to send an order again in a short call"(s) {
    await s.lose(order(1));
    for (const node of s.cluster.nodes.slice(1)) node.down = true;
    await s.wallet.pay(order(1), "committed", briefly(8000));
  },

  async "a node that is left behind keeps no gap open"(s) {
    for (const n of [1, 2]) await s.lose(order(n));
    const [lost, waiting] = await s.wallet.unsettled();
    const [, other, behind] = s.cluster.nodes as [ModelNode, ModelNode, ModelNode];
    behind.stranded = s.cluster.ledger.copy();
    behind.pool.set(0n, lost as kestrel.Payment);
    other.pool.set(1n, waiting as kestrel.Payment);
    await s.time.pass(3000);
    await s.open().pay(order(2, { ifHeld: "skip" }), "final");
    await s.paid("0,2");
  },

  async "a lost book goes on once a hidden payment has expired by the ledger's time"(s) {
    await waitAtADeadNode(s);
    const office = s.open();
    await fails(office.pay(order(2), "final"), /^Held/);
    s.cluster.anchorHeld = true;
    await s.time.pass(3_700_000);
    await fails(office.pay(order(2), "final"), /^Held/);
    s.cluster.anchorHeld = false;
    await s.time.pass(3000);
    await office.pay(order(2), "final");
    first(s).down = false;
    await s.paid("9,2");
  },

  async "a skip passes a lost book's payment that the nodes have lost too"(s) {
    await s.lose(order(1));
    for (const n of [2, 3]) await fails(s.wallet.pay(order(n), "final", briefly()), /^Unsettled/);
    const office = s.open();
    await fails(office.pay(order(3), "final"), /^Held.*nonce 2/);
    for (const node of s.cluster.nodes) node.restart();
    await office.pay(order(3, { ifHeld: "skip" }), "final");
    await s.paid("0,0,3");
  },

  async "a skip voids none of another device's payments that only wait for a block"(s) {
    s.cluster.stalled = true;
    for (const n of [1, 2, 3]) await fails(s.wallet.pay(order(n), "final", briefly()), /^Unsettled/);
    const office = s.open();
    await fails(office.pay(order(3), "final"), /^Held.*nonce 2/);
    s.time.after(20_000, () => Object.assign(s.cluster, { stalled: false }));
    await office.pay(order(3, { ifHeld: "skip" }), "final");
    await s.paid("1,2,3");
  },

  async "nothing is waived while a node that may be an archive is down"(s) {
    await s.open().pay(order(1), "final");
    await s.time.pass(3000);
    s.cluster.prune();
    first(s).down = true;
    await fails(s.wallet.waiveUnseen(), /nothing was waived.*n0/);
    [first(s).down, s.cluster.first] = [false, 1];
    await fails(s.wallet.pay(order(1), "final"), /^Held.*nonce 0/);
  },

  async "over a thousand waiting payments hold only their like, and only until they expire"(s) {
    const expires = BigInt(Math.floor(s.time.now / 1000) + 600);
    for (let nonce = 5n; nonce < 1010n; nonce++) {
      const unsigned = { from: payer, to: order(1).to, amount: nonce, nonce, expires, reference: 0n, signature: "" };
      const signature = bytesToHex(await kestrel.signerOf(payer).sign(hexToBytes(idOf(unsigned))));
      first(s).pool.set(nonce, { ...unsigned, signature });
    }
    await fails(s.wallet.pay(order(5), "final"), /^Held.*nonce 5\)/);
    await s.wallet.pay(order(1), "final");
    await s.time.pass(610_000);
    await s.wallet.pay(order(5), "final");
    await s.paid("1,5");
  },
};
