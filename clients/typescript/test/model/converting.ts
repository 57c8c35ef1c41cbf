// Stories of a key that has paid by nonces.

import verdicts from "../../../../client/testdata/verdicts.json" with { type: "json" };
import { digest } from "../../src/digest.js";
import * as kestrel from "../../src/index.js";
import { type Facts, verdictOn } from "../../src/verdict.js";
import version4 from "../testdata/10d83d2.json" with { type: "json" };
import version3 from "../testdata/bc27dc4.json" with { type: "json" };
import { payer } from "./ledger.js";
import { briefly, byNonce, fails, minute, order, type Scene, type Stories, same, to } from "./scene.js";

const nameIn = (s: Scene) => `${s.cluster.ledger.genesis.chainID}/${payer}`;

function release(s: Scene, book: object): void {
  s.texts.set(nameIn(s), kestrel.toJSON({ version: "4", ...book }));
}

const entry = (n: number, state: string, payment?: kestrel.Payment, more = {}) => ({
  ...order(n),
  reference: 0n,
  state,
  payment,
  ...more,
});

/** The book was written by that release, and the payments are those that had entered the chain. */
async function opensWhole(s: Scene, released: typeof version3): Promise<void> {
  for (const [name, text] of Object.entries(released.texts)) s.texts.set(name, text);
  await s.enter(...released.payments.map(kestrel.parsePayment));
  await s.states("paid,cancelled,dropped,held,sent,sent,signed");
  await s.wallet.resume("final");
  for (const n of [1, 2, 4, 5, 500_000]) await s.wallet.pay(order(n), "final");
  await fails(s.wallet.pay(order(3), "final"), /^Cancelled/);
  await fails(s.wallet.pay(order(9), "final"), /^Held.*nonce 0/);
  await s.wallet.pay(order(9, { ifHeld: "skip" }), "final");
  await s.wallet.pay(order(1, { key: "new" }), "final");
  same(s.cluster.ledger.uses.flatMap(({ paid, payment }) => (paid && payment.amount) || []).sort(), "1,1,2,4,5,9");
  same(s.texts.get(nameIn(s)), Object.values(released.texts)[0] ?? "");
}

export const converting: Stories = {
  async "the verdicts are the Go wallet's"() {
    for (const [name, { want, ...facts }] of Object.entries(verdicts))
      same(`${name}: ${verdictOn(facts as Facts)}`, `${name}: ${want}`);
  },

  async "a key converts once, and says so first"(s) {
    await s.enter(byNonce(0, order(1)));
    let told = 0;
    await s.wallet.pay({ to, amount: 1n }, "final", { onConverting: () => same(s.cluster.ledger.uses.length, String(++told)) });
    await Promise.all([2, 3].map((n) => s.open().pay(order(n), "final", { onConverting: () => told++ })));
    same(told, "1");
    same(s.cluster.ledger.uses.length, "5");
  },

  async "the gap before a revoked payment is closed"(s) {
    await s.enter(byNonce(0, order(1)));
    s.cluster.replay([byNonce(2, order(2))]);
    for (const node of s.cluster.nodes) node.revokedNonce = 2n;
    await s.wallet.pay(order(3), "final");
    await s.paid("1,0,2,0,3");
  },

  async "a long one is closed at once"(s) {
    await s.enter(byNonce(0, order(1)));
    s.cluster.replay([byNonce(41, order(2))]);
    for (const node of s.cluster.nodes) node.revokedNonce = 41n;
    const began = s.time.now;
    await s.wallet.pay(order(3), "final");
    same(s.time.now - began < 20_000, "true");
    await s.paid(`1,${"0,".repeat(40)}2,0,3`);
  },

  async "also at nonce 0"(s) {
    s.cluster.replay([byNonce(1, order(2))]);
    for (const node of s.cluster.nodes) node.revokedNonce = 1n;
    await s.wallet.pay(order(3), "final");
    await s.paid("0,2,0,3");
  },

  async "but not on one node's word"(s) {
    await s.enter(byNonce(0, order(1)));
    s.cluster.nodes[0].revokedNonce = 2n;
    await s.wallet.pay(order(3), "final");
    await s.paid("1,0,3");
  },

  async "a nonce payment that beats the conversion is found"(s) {
    await s.enter(byNonce(0, order(1)));
    s.cluster.anchorHeld = true;
    await s.enter(byNonce(1, order(2)));
    s.time.after(4000, () => Object.assign(s.cluster, { anchorHeld: false }));
    same((await s.wallet.pay(order(2), "final")).payment.nonce, "1");
    await s.paid("1,2,0");
  },

  async "so is one that beats a new key's first order"(s) {
    await s.lose(s.dated(1));
    await s.enter(byNonce(0, order(1)));
    same((await s.wallet.pay(s.dated(1), "final")).payment.nonce, "0");
    await s.paid("1,0");
  },

  async "one that the conversion strands is paid as an order"(s) {
    await s.enter(byNonce(0, order(1)));
    const hidden = byNonce(1, order(2));
    await s.wallet.pay(order(2), "final");
    await s.enter(hidden);
    await s.paid("1,0,2");
  },

  async "with no book, a like payment holds an order until its caller rules"(s) {
    await s.enter(...[0, 1].map((nonce) => byNonce(nonce, { amount: 1n })), byNonce(2, { amount: 2n, reference: 7n }));
    await fails(s.wallet.pay(order(1), "final"), /^Held.*nonce 1.*1 older, from nonce 0/);
    await fails(s.wallet.pay(order(1, { ifHeld: "skip", accept: byNonce(2, { amount: 2n }) }), "final"), /^Held/);
    same((await s.wallet.pay(order(1, { ifHeld: "skip" }), "final")).payment.nonce, "1");
    await s.wallet.pay(order(1, { key: "another", ifHeld: "pay" }), "final");
    await fails(s.wallet.pay(order(1, { key: "a third", ifHeld: "skip" }), "final"), /^Held/);
    await fails(s.wallet.pay(order(2), "final"), /^Held.*nonce 2/);
    await s.states("paid,paid,held,held");
    await s.paid("1,1,2,0,1");
  },

  async "a payment that was signed for an order closes it, whatever is asked"(s) {
    await s.enter(byNonce(0, order(1)));
    same((await s.open().cancel(order(1))).state, "paid");
    await s.open().pay(order(1, { ifHeld: "pay" }), "final");
    await s.paid("1,0");
  },

  async "an order that a nonce payment may have paid is voided, but not called cancelled on any device"(s) {
    await s.enter(byNonce(0, { amount: 1n }), byNonce(1, { amount: 2n }));
    for (const debt of [order(1), s.dated(2)]) {
      for (let tries = 0; tries < 2; tries++) await fails(s.wallet.cancel(debt), /^Held/);
      await fails(s.open().pay(debt, "final"), /^Held/);
      await fails(s.open().pay({ ...debt, ifHeld: "pay" }, "final"), /^Cancelled/);
      same(
        (await s.open().pay({ ...debt, ifHeld: "skip", accept: (await s.wallet.order(debt.key))?.match }, "final")).status,
        "final",
      );
      same((await s.wallet.cancel({ ...debt, ifHeld: "pay" })).state, "cancelled");
    }
    await s.paid("1,2,0,0,0");
  },

  async "a payment that was signed for an order's key holds it, even on other terms"(s) {
    await s.enter(byNonce(0, order(1)));
    await fails(s.wallet.pay(order(1, { amount: 2n }), "final"), /^Held.*nonce 0/);
  },

  async "an old copy of a released book does not resume an order whose nonce a void has taken"(s) {
    release(s, { orders: [entry(1, "sent", byNonce(0, order(1)))] });
    await s.enter(byNonce(0, { amount: 0n }));
    same(
      (await s.wallet.resume("final")).map(({ state, outcome }) => `${state} ${outcome?.reason}`),
      "lapsed replaced",
    );
    await s.paid("0,0");
  },

  async "pruned nonce payments hold only the orders that they may have paid, until they are waived"(s) {
    await s.enter(byNonce(0, order(1)), byNonce(1, order(9)));
    s.cluster.prune();
    await fails(s.wallet.pay(order(1), "final"), /^Held: 2 of this key's.*name an archive/);
    await s.wallet.pay(order(2, { placed: new Date(s.time.now) }), "final");
    same(await s.wallet.waiveUnseen(), "2");
    await s.wallet.pay(order(3), "final");
    await s.paid("1,9,0,2,3");
  },

  async "more nonce payments than can be compared hold an order too"(s) {
    await s.enter(...Array.from({ length: 1030 }, (_, nonce) => byNonce(nonce, { amount: 2n })));
    await fails(s.wallet.pay(order(1), "final", briefly(10 * minute)), /^Held: 30 of this key's/);
    same(await s.wallet.waiveUnseen(), "30");
    await s.wallet.pay(order(1), "final");
  },

  async "a waiver covers no nonce payment that comes after it, nor does one of the last release"(s) {
    await s.enter(byNonce(0, order(1)));
    same(await s.wallet.waiveUnseen(), "0");
    await s.enter(byNonce(1, order(2)));
    for (const wallet of [s.wallet, s.open(new Map([[`${nameIn(s)}-nonces`, '{"waived":true}']]))])
      same((await wallet.pay(order(2), "final")).payment.nonce, "1");
  },

  async "one nonce payment closes one order, even of two that accept it at once"(s) {
    const accept = byNonce(0, { amount: 1n });
    await s.enter(accept);
    const skips = ["a", "b"].map((key) => s.open(s.texts).pay(order(1, { key, ifHeld: "skip", accept }), "final"));
    same((await Promise.allSettled(skips)).map(({ status }) => status).sort(), "fulfilled,rejected");
    await s.wallet.pay(order(1), "final");
    await s.paid("1,0,1");
  },

  async "a salt among many equal payments may be chance, so its order is held"(s) {
    await s.enter(...Array.from({ length: 30 }, (_, nonce) => byNonce(nonce, { key: `week ${nonce}`, amount: 1n })));
    await fails(s.wallet.pay(order(1, { key: "week 3" }), "final"), /^Held.*nonce 3\)/);
    same((await s.wallet.pay(order(1, { key: "week 3", ifHeld: "skip" }), "final")).payment.nonce, "3");
    same(kestrel.kindOf((await s.wallet.pay(order(1, { key: "week 4", ifHeld: "pay" }), "final")).payment), "order");
  },

  async "a payment that a released book only settled is still its own order's"(s) {
    const [paid, stranded] = [byNonce(0, order(1)), byNonce(1, order(2))];
    const outcome = await s.client().settle(paid, "final");
    const filed = (letter: string) => ({ key: `auto-${letter.repeat(16)}` });
    const orders = [entry(1, "paid", paid, { ...filed("a"), outcome }), entry(2, "sent", stranded, filed("b"))];
    release(s, { orders, strangers: [paid, stranded], known: [[0n, 1n]] });
    await s.wallet.resume("final");
    for (const n of [1, 2]) await s.wallet.pay(order(n), "final");
    await s.paid("1,0,2");
  },

  "a book of version 3 opens whole, and is not changed": (s) => opensWhole(s, version3),
  "so does one of version 4": (s) => opensWhole(s, version4),

  async "a released book that is whole needs no archive, and knows its shelved orders"(s) {
    const payments = [1, 2].map((n) => byNonce(n - 1, order(n)));
    const client = s.client();
    const shelved = entry(1, "paid", payments[0], { outcome: await client.settle(payments[0] as kestrel.Payment, "final") });
    s.cluster.anchorHeld = true;
    const outcome = await client.settle(payments[1] as kestrel.Payment, "committed");
    s.cluster.anchorHeld = false;
    await s.forget();
    for (const book of [{ known: [[0n, 1n]] }, { version: "3" }]) {
      s.texts.clear();
      release(s, { ...book, orders: [entry(2, "sent", payments[1], { outcome })] });
      s.texts.set(`${nameIn(s)}.${digest("k1")}`, kestrel.toJSON(shelved));
      await s.wallet.pay(order(1, { key: `next month ${Object.keys(book)}` }), "final");
      for (const n of [1, 2]) same((await s.wallet.pay(order(n), "final")).payment.nonce, String(n - 1));
    }
    // Only a store that lists its names can show a book of version 3 what it has shelved.
    s.texts.delete(`${nameIn(s)}-nonces`);
    const update: kestrel.Store["update"] = async (name, change) => void s.texts.set(name, change(s.texts.get(name)));
    await fails(new kestrel.Wallet(client, kestrel.signerOf(payer), { update }).pay(order(3), "final"), /^Held: 1 of/);
    await s.paid("1,2,0,1,1");
  },

  async "a repeat puts a released book's cancel on the ledger"(s) {
    await s.enter(byNonce(0, order(9)));
    release(s, { orders: [entry(1, "cancelled")] });
    same((await s.wallet.cancel("k1")).state, "cancelled");
    await fails(s.open().pay(order(1), "final"), /^Cancelled/);
  },

  async "so does the first payment"(s) {
    await s.enter(byNonce(0, order(9)));
    release(s, { orders: [entry(1, "cancelled")] });
    s.texts.set(`${nameIn(s)}.${digest("k4")}`, kestrel.toJSON(entry(4, "cancelled")));
    for (const n of [2, 3]) await s.open(s.texts).pay(order(n), "final");
    await fails(s.open().pay(order(1), "final"), /^Cancelled/);
    await fails(s.open().pay(order(4), "final"), /^Cancelled/);
    await s.paid("9,0,2,0,0,3");
  },

  async "an order that overdrew by nonce is ended for every device, by its cancel or the next payment"(s) {
    const amounts = [500_001, 500_002, 500_003, 500_004, 500_005];
    const payments = amounts.map((n, nonce) => byNonce(nonce, order(n)));
    await s.enter(...payments);
    const outcomes = await Promise.all(payments.map((payment) => s.client().settle(payment, "final")));
    const left = (n: number, i: number) =>
      i < 2 ? entry(n, "dropped", payments[i], { outcome: outcomes[i] }) : entry(n, "sent", payments[i]);
    release(s, { orders: amounts.map(left) });
    const isEnded = (n: number) => fails(s.open().pay(order(n), "final"), /^Cancelled/);
    for (const n of [500_001, 500_003]) await s.wallet.cancel(`k${n}`).then(() => isEnded(n));
    await s.wallet.resume("final");
    await s.wallet.cancel("k500004").then(() => isEnded(500_004));
    for (const n of [1, 2]) await s.open(s.texts).pay(order(n), "final");
    for (const n of [500_002, 500_005]) await isEnded(n);
    same((await s.wallet.pay(order(500_002), "final")).status, "dropped");
    await s.paid("0,0,0,0,1,0,0,2");
  },

  async "a store that can't list the older cancels pays nothing new until it can"(s) {
    await s.enter(byNonce(0, order(9)));
    release(s, { orders: [entry(1, "dropped")], shelved: 1n });
    s.texts.set(`${nameIn(s)}.${digest("k4")}`, kestrel.toJSON(entry(4, "cancelled")));
    const update: kestrel.Store["update"] = async (name, change) => void s.texts.set(name, change(s.texts.get(name)));
    await fails(new kestrel.Wallet(s.client(), kestrel.signerOf(payer), { update }).pay(order(2), "final"), /^TypeError.*names/);
    await s.wallet.pay(order(2), "final");
    await fails(s.open().pay(order(4), "final"), /^Cancelled/);
  },

  async "a released order whose fate is pruned is not paid again"(s) {
    const payment = byNonce(0, order(1));
    await s.enter(payment);
    s.cluster.prune();
    release(s, { orders: [entry(1, "sent", payment)] });
    await fails(s.wallet.pay(order(1, { ifHeld: "pay" }), "final"), /^Unsettled.*nonce 0 has paid; name an archive/);
    await s.paid("1,0");
  },

  async "a resume pays a released order only if its payment had not expired, and finishes its cancels"(s) {
    await s.enter(byNonce(0, order(9)));
    const expired = byNonce(1, order(1));
    await s.later(21 * minute);
    const [sent, cancelling, recalled] = [2, 3, 4].map((n) => byNonce(n, order(n)));
    const orders = [entry(1, "sent", expired), entry(2, "sent", sent), entry(3, "cancelling", cancelling)];
    release(s, { orders: [...orders, entry(4, "cancelling", recalled, { recalled: true })] });
    await s.wallet.resume("final", briefly(30_000));
    await s.states("lapsed,paid,cancelled,paid");
  },
};
