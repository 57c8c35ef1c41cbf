// Stories of keys that are spelled in more than one way, or mistyped.

import shared from "../../../../client/testdata/wallet.json" with { type: "json" };
import { digest } from "../../src/digest.js";
import { isMistyped, secondOf } from "../../src/entry.js";
import { Identity } from "../../src/identity.js";
import { toJSON } from "../../src/shapes.js";
import { idOf, payer, sign } from "./ledger.js";
import { byNonce, day, fails, minute, order, type Scene, type Stories, same, to } from "./scene.js";

const [composed, decomposed] = ["f\u00e9vrier", "fe\u0301vrier"];

/** Signs an order as the last release did, with no look at its spelling. */
function asGiven(s: Scene, key: string, amount: bigint) {
  const unsigned = new Identity(payer, key, secondOf(s.placed)).payment({ to, amount, reference: 0n }, secondOf(s.placed));
  return { ...unsigned, signature: sign(payer, idOf(unsigned)) };
}

/** Leaves the store with padded orders that the last release signed, and whose posts were lost. */
function leftOpen(s: Scene, ...amounts: number[]) {
  const name = `${s.cluster.ledger.genesis.chainID}/${payer}-orders`;
  const lost = amounts.map((n) => ({
    ...s.dated(n, { key: `k${n} ` }),
    reference: 0n,
    state: "sent",
    payment: asGiven(s, `k${n} `, BigInt(n)),
  }));
  for (const entry of lost) s.texts.set(`${name}.${digest(entry.key)}`, toJSON(entry));
  s.texts.set(name, toJSON(lost.map(({ key }) => ({ key, closed: false }))));
  return lost;
}

export const spelling: Stories = {
  async "every spelling of a key is one order"(s) {
    for (const key of [decomposed, composed, `${composed} `, `\t${decomposed}\r`])
      await s.open().pay(s.dated(1, { key }), "final");
    await s.open().cancel(s.dated(2, { key: "k2 " }));
    await fails(s.open().pay(s.dated(2), "final"), /^Cancelled/);
    await s.enter(asGiven(s, "k2 ", 2n));
    await s.paid("0,1,0,0,0,0");
  },

  async "what the last release paid under another spelling is found"(s) {
    await s.enter(asGiven(s, decomposed, 1n), asGiven(s, "k1 ", 1n));
    for (const key of [composed, decomposed, "k1 "]) {
      await s.open().pay(s.dated(1, { key }), "final");
      same((await s.open().cancel(s.dated(1, { key }))).state, "paid");
    }
    await s.paid("1,1,0,0");
  },

  async "so is a nonce payment with the salt of another spelling"(s) {
    await s.enter(byNonce(0, order(1, { key: decomposed })), byNonce(1, order(2, { key: "k2 " })));
    await s.wallet.pay(order(1, { key: composed, ifHeld: "pay" }), "final");
    await s.wallet.pay(order(2, { key: "k2 ", ifHeld: "pay" }), "final");
    await s.paid("1,2,0");
  },

  async "what it left open is neither resumed nor cancelled past the plain spelling"(s) {
    const lost = leftOpen(s, 1, 2);
    await s.open().pay(s.dated(1, { key: "k1 " }), "final");
    same((await s.wallet.cancel("k2 ")).state, "cancelled");
    same(
      (await s.wallet.resume("final")).map(({ state }) => state),
      "paid",
    );
    await s.wallet.pay(s.dated(1, { key: "k1 " }), "final");
    await s.enter(asGiven(s, "k2", 2n), ...lost.map(({ payment }) => payment));
    await s.paid("0,1,0,0");
  },

  async "what it left open is not repeated after a cancel, and is found without its padding"(s) {
    const lost = leftOpen(s, 1, 2).map(({ payment }) => payment);
    await s.enter(...lost.slice(1));
    await s.wallet.pay(s.dated(2), "final");
    await s.open().cancel(s.dated(1));
    await fails(s.wallet.pay(s.dated(1, { key: "k1 " }), "final"), /^Cancelled/);
    await s.enter(...lost);
    same(await s.wallet.pending(), "");
    await s.paid("2,0,0");
  },

  async "what it has on its way from another device pays no second time"(s) {
    for (const wallet of [s.wallet, s.wallet, s.open()]) await wallet.pay(s.dated(1, { key: decomposed }), "final");
    await s.enter(asGiven(s, decomposed, 1n));
    same((await s.open().cancel(s.dated(1, { key: decomposed }))).state, "paid");
    await s.paid("0,1");
  },

  async "an order that another device has only forwarded stays pending"(s) {
    leftOpen(s, 1);
    await s.open().sign(s.dated(1, { key: "k1 " }));
    for (const _ of [1, 2])
      same(
        (await s.wallet.resume("final")).map(({ state }) => state),
        "lapsed",
      );
    await s.wallet.pay(s.dated(1, { key: "k1 " }), "final");
    await s.paid("0,1");
  },

  async "a mistyped key of the wallet's own is refused"(s) {
    for (const [key, want] of Object.entries(shared.mistyped)) same(`${key} ${isMistyped(key)}`, `${key} ${want}`);
    const { key } = await s.wallet.pay({ to, amount: 1n }, "final");
    await s.open().pay(order(1, { key }), "final");
    for (const length of [15, 19])
      await fails(s.open().pay(order(1, { key: key.slice(0, length) }), "final"), /^RangeError.*checksum/);
    const slip = order(1, { key: key.slice(0, -1) + (key.endsWith("a") ? "b" : "a") });
    await fails(s.wallet.pay(slip, "final"), /^RangeError.*checksum/);
    await fails(s.wallet.cancel(slip), /^RangeError.*checksum/);
    await s.paid("1");
  },

  async "a caller's own key may be the first word of one and the time"(s) {
    for (const _ of [1, 2]) await s.open().pay(order(1, { key: `auto-${Math.floor(s.time.now / 1000)}` }), "final");
    await s.paid("1,1");
  },

  async "a key that paid with a date is refused without, on any device"(s) {
    await s.open().pay(s.dated(1), "final");
    await fails(s.wallet.pay(order(1), "final"), /^KeyReused/);
    await s.states("");
    await s.wallet.pay(s.dated(1), "final");
    await s.states("paid");
    s.cluster.prune();
    await fails(s.open().pay(order(1), "final"), /^KeyReused/);
    await s.paid("1");
  },

  async "even if that order converted the key"(s) {
    await s.enter(byNonce(0, order(9)));
    const placed = new Date(s.time.now);
    await s.later(15 * minute);
    await s.open().pay(order(1, { placed }), "final");
    await fails(s.wallet.pay(order(1), "final"), /^KeyReused/);
    await s.paid("9,0,1");
  },

  async "or is only committed"(s) {
    await s.later(minute);
    s.cluster.anchorHeld = true;
    await s.open().pay(order(1, { placed: new Date(s.time.now) }), "committed");
    await fails(s.wallet.pay(order(1), "committed"), /^KeyReused/);
    await s.paid("1");
  },

  async "or is reverted by a reset"(s) {
    const payment = asGiven(s, "k1", 1n);
    for (const node of s.cluster.nodes) node.reverted = [{ payment, receipt: { status: "reverted" } }];
    await fails(s.wallet.pay(order(1), "final"), /^KeyReused/);
    await s.enter(payment);
    await s.paid("1");
  },

  async "or was paid in NFD, or after this book's payment expired"(s) {
    await s.enter(asGiven(s, decomposed, 1n));
    await fails(s.wallet.pay(order(1, { key: composed }), "final"), /^KeyReused/);
    await s.lose(order(2));
    await s.later(21 * minute);
    await s.open().pay(order(2, { placed: new Date(s.time.now) }), "final");
    await fails(s.wallet.pay(order(2), "final"), /"k2" is already an order/);
    await s.paid("1,2");
  },

  async "a repeat that is dated by the clock is refused, and a debt that recurs is paid"(s) {
    const now = () => ({ placed: new Date(s.time.now) });
    for (const first of [order(1, now()), order(2)]) await s.open().pay(first, "final");
    await s.later(minute);
    for (const n of [1, 2]) await fails(s.wallet.pay(order(n, now()), "final"), /^KeyReused/);
    await s.later(60 * minute);
    await s.wallet.pay(order(1, now()), "final");
    await s.paid("1,2,1");
  },

  async "it is refused though the first order converted the key"(s) {
    await s.enter(byNonce(0, order(9)));
    await s.later(minute);
    await s.open().pay(s.dated(1), "final");
    await fails(s.wallet.pay(order(1, { placed: new Date(s.time.now) }), "final"), /^KeyReused/);
  },

  async "and though only one node has its undated payment"(s) {
    await s.open().pay(order(1), "final");
    for (const archive of s.cluster.nodes) {
      s.cluster.prune();
      archive.first = 1;
      await fails(s.open().pay(s.dated(1), "final"), /^KeyReused/);
    }
  },

  async "so is an order whose first try was lost"(s) {
    for (const lost of [order(1), s.dated(2)]) await s.lose(lost);
    for (const other of [s.dated(1), order(2)]) await s.open().pay(other, "final");
    for (const lost of [order(1), s.dated(2)]) await fails(s.wallet.pay(lost, "final"), /^Unsettled.*is already an order/);
  },

  async "nor is it sent by a resume"(s) {
    await s.lose(s.dated(1));
    await s.open().pay(order(1), "final");
    await fails(s.wallet.resume("final"), /^Unsettled.*is already an order/);
    await s.later(21 * minute);
    same((await s.wallet.resume("final"))[0]?.state, "lapsed");
    await s.paid("1");
  },

  async "nor repeated with no date, once it has paid under a midnight"(s) {
    await s.later(60 * minute);
    await s.lose(order(1));
    await s.open().pay(order(1, { placed: new Date(s.time.now - (s.time.now % day)) }), "final");
    await fails(s.wallet.pay(order(1), "final"), /^Unsettled.*is already an order/);
  },

  async "and though the link is slow"(s) {
    await s.open().pay(s.dated(1), "final");
    await s.later(minute);
    for (const node of s.cluster.nodes) node.delayMs = 2000;
    for (const archive of s.cluster.nodes) {
      s.cluster.prune();
      archive.first = 1;
      await fails(s.open().pay(order(1, { placed: new Date(s.time.now) }), "final"), /^KeyReused/);
    }
  },

  async "a date is refused while the anchor is down"(s) {
    s.cluster.anchorHeld = true;
    await s.open().pay(order(1), "committed");
    s.cluster.anchorDown = true;
    await fails(s.wallet.pay(s.dated(1), "committed"), /^KeyReused/);
    await s.paid("1");
  },

  async "and after an outage that ends during the call"(s) {
    await s.wallet.pay(s.dated(2), "final");
    await s.open().pay(order(1), "final");
    for (const node of s.cluster.nodes) node.down = true;
    const refused = fails(s.wallet.pay(s.dated(1), "final"), /is already an order/);
    await s.time.pass(5000);
    for (const node of s.cluster.nodes) node.down = false;
    await refused;
    await s.paid("2,1");
  },

  async "wherever in a try that ends"(s) {
    await s.wallet.pay(s.dated(99), "final");
    for (let n = 1; n <= 40; n++) {
      await s.open().pay(order(n), "final");
      for (const node of s.cluster.nodes) node.down = true;
      const refused = fails(s.wallet.pay(s.dated(n), "final"), /is already an order/);
      await s.time.pass(5 * n);
      for (const node of s.cluster.nodes) node.down = false;
      await refused;
    }
  },

  async "a near date is refused though only one node has its payment"(s) {
    await s.open().pay(s.dated(1), "final");
    await s.later(minute);
    for (const archive of s.cluster.nodes) {
      s.cluster.prune();
      archive.first = 1;
      await fails(s.open().pay(order(1, { placed: new Date(s.time.now) }), "final"), /^KeyReused/);
    }
  },

  async "a key that the last release paid with padding is refused without"(s) {
    const undated = new Identity(payer, "k2".padEnd(32), 0n).payment({ to, amount: 2n, reference: 0n }, secondOf(s.placed));
    await s.enter(asGiven(s, " k1", 1n));
    await s.enter({ ...undated, signature: sign(payer, idOf(undated)) });
    await fails(s.wallet.pay(s.dated(1), "final"), /^KeyReused.*" k1"/);
    await fails(s.wallet.pay(order(2), "final"), /^KeyReused.*"k2 {30}"/);
    same((await s.wallet.pay(s.dated(1, { key: " k1" }), "final")).status, "final");
    await fails(s.open().pay(s.dated(1), "final"), /^KeyReused/);
    await s.paid("1,2");
  },

  async "a cancel says that its key has paid with another date"(s) {
    for (const paid of [s.dated(1), order(2), s.dated(3)]) await s.open().pay(paid, "final");
    await s.lose(s.dated(4));
    await s.open().pay(order(4), "final");
    for (const slip of [order(1), s.dated(2), "k4", "k4"]) await fails(s.wallet.cancel(slip), /^PaidOtherwise/);
    s.cluster.prune();
    await fails(s.open().cancel(order(3)), /^PaidOtherwise.*placed at/);
    same((await s.wallet.cancel(order(5))).state, "cancelled");
    same(await s.wallet.pending(), "");
    await s.paid("1,2,3,4,0,0,0,0,0");
  },

  async "a cancel with a wrong date does not bar the right one"(s) {
    await s.wallet.cancel(order(1, { placed: new Date(s.time.now - 60_000) }));
    same((await s.wallet.cancel(s.dated(1))).state, "cancelled");
    await fails(s.open().pay(s.dated(1), "final"), /^Cancelled/);
  },
};
