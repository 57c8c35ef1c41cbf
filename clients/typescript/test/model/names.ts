// Stories of one ID in several spellings, and with several dates.

import { briefly, day, fails, minute, order, type Stories, same, to } from "./scene.js";

export const names: Stories = {
  async "every spelling of a key is one order"(s) {
    for (const key of ["f\u00e9vrier", "fe\u0301vrier", " f\u00e9vrier\u00a0\n"])
      same((await s.open().pay(order(1, { key }))).key, "f\u00e9vrier");
    await s.wallet.cancel({ key: "k2 " });
    await fails(s.wallet.pay(order(2)), /^Cancelled/);
    await fails(s.wallet.pay(order(1, { key: "a\nb" })), /^RangeError.*control characters/);
    await fails(s.wallet.pay(order(1, { key: "a\ud800" })), /^RangeError/);
    await s.paid("1,0");
  },

  async "an order with no key is refused, and a made one repeats it from anywhere"(s) {
    const keyless = { id: "a", to, amount: 1n } as never;
    for (const call of ["pay", "withdraw", "draft"] as const) await fails(s.wallet[call](keyless), /^RangeError.*needs a key/);
    await s.wallet.pay({ key: s.wallet.newId(), to, amount: 1n });
    const { key } = await s.wallet.pay({ key: s.wallet.newId(), to, amount: 1n });
    await s.open().pay(order(1, { key }));
    same((await s.open().cancel(key)).state, "paid");
    await s.paid("1,1");
  },

  async "a made ID with a slip is refused, and a caller's key may start like one"(s) {
    const { key } = await s.wallet.pay({ key: s.wallet.newId(), to, amount: 1n });
    const slips = [key.slice(0, 15), key.slice(0, 19), key.slice(1), key.toUpperCase(), `"${key}"`, key.replace("-", "")];
    for (const slip of [...slips, key.slice(0, -1) + (key.endsWith("a") ? "b" : "a")]) {
      await fails(s.wallet.pay(order(1, { key: slip })), /^RangeError.*checksum/);
      await fails(s.wallet.cancel({ key: slip }), /^RangeError.*checksum/);
    }
    await fails(s.wallet.pay(order(1, { key, placed: new Date(s.time.now - minute) })), /^RangeError.*not the date/);
    await s.wallet.pay(order(2, { key: "auto-loan" }));
    await s.wallet.pay(s.dated(3, { key: "auto-2027-01" }));
    await s.paid("1,2,3");
  },

  async "a key that paid with a date is refused without, or with another"(s) {
    await s.wallet.pay(s.dated(1));
    const before = s.cluster.posted.length;
    await fails(s.open().pay(order(1)), /^KeyReused.*with a date/);
    await fails(s.open().pay(order(1, { placed: new Date(s.time.now) })), /^KeyReused.*with another date/);
    await fails(s.open().cancel(order(1)), /^KeyReused/);
    same(s.cluster.posted.length, String(before));
    await s.paid("1");
  },

  async "a key that paid with no date is refused with one, for ever"(s) {
    await s.wallet.pay(order(1));
    await s.forget();
    await fails(s.open().pay(order(1, { placed: new Date(s.time.now) })), /^KeyReused.*with no date/);
    await s.paid("1");
  },

  async "so is one whose first date is only committed, or reverted, or on its way"(s) {
    const again = (n: number) => s.open().pay(order(n, { placed: new Date(s.time.now) }), "final", briefly(20_000));
    s.cluster.anchorHeld = true;
    await s.wallet.pay(s.dated(1), "committed");
    await fails(again(1), /^Unsettled/);
    s.cluster.resetAndCarry();
    s.cluster.anchorHeld = false;
    await fails(again(1), /^KeyReused/);
    const late = await s.lose(s.dated(2));
    await again(2);
    await s.enter(late);
    await s.paid("1,2");
  },

  async "the loser of a race for an ID can't enter once the table has forgotten the winner"(s) {
    const loser = await s.lose(order(1, { placed: new Date(s.time.now + 20_000) }));
    await s.wallet.pay(s.dated(1));
    s.cluster.ledger.tableSize = 1;
    await s.later(30_000);
    await s.enter(loser);
    await s.paid("1");
  },

  async "a debt that recurs pays under the same key after a day"(s) {
    await s.wallet.pay(s.dated(1));
    await s.later(30 * day);
    await s.wallet.pay(order(1, { placed: new Date(s.time.now) }));
    await s.paid("1,1");
  },

  async "a cancel with a wrong date does not pass for the right one"(s) {
    await s.wallet.pay(s.dated(1));
    await fails(s.wallet.cancel(order(1, { placed: new Date(s.time.now) })), /^KeyReused/);
    await fails(s.wallet.cancel("k1"), /^TypeError.*placed/);
    same((await s.wallet.cancel(s.dated(1))).state, "paid");
    await s.wallet.cancel(order(2, { placed: new Date(s.time.now) }));
    await fails(s.wallet.pay(s.dated(2)), /^KeyReused/);
    await s.paid("1,0");
  },

  async "one node's word that an ID is taken is not believed"(s) {
    await s.wallet.pay(s.dated(1));
    let stamp: unknown;
    s.cluster.nodes[0].lying = true;
    s.cluster.lie = (_, [status, said]) => {
      stamp ??= (said as { stamp?: unknown }).stamp;
      return [status, { ...(said as object), stamp }];
    };
    await fails(s.open().pay(order(1)), /^KeyReused/);
    await s.open().pay(order(2));
    await s.paid("1,2");
  },
};
