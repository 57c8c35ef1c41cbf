// Stories that once ended in a wrong payment, each played on the model's cluster.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { ensure } from "../../src/errors.js";
import { expiryOf } from "../../src/expiry.js";
import { digest } from "../../src/hashes.js";
import * as kestrel from "../../src/index.js";
import { Cluster } from "./cluster.js";
import { payer } from "./ledger.js";
import type { Time } from "./time.js";

const to = digest("bob");
export const order = (n: number, more: Partial<kestrel.Order> = {}) => ({ key: `k${n}`, to, amount: BigInt(n), ...more });
export const briefly = (ms = 1000) => ({ signal: AbortSignal.timeout(ms) });

export function same(got: unknown, want: string): void {
  ensure(String(got) === want, `got ${got}, want ${want}`);
}

export async function fails(call: Promise<unknown>, cause: RegExp): Promise<void> {
  const got = await call.then(kestrel.toJSON, String);
  ensure(cause.test(got), `got ${got}, want ${cause}`);
}

export class Scene {
  readonly cluster: Cluster;
  readonly texts = new Map<string, string>();
  readonly wallet: kestrel.Wallet;
  #clients = 0;

  constructor(readonly time: Time) {
    this.cluster = new Cluster(time, 100_000n);
    this.wallet = this.open(this.texts);
  }

  /** Opens a tab, or with texts of its own another device. Its store runs the hook after each step. */
  open(texts = new Map<string, string>(), hook = async (_name: string) => {}, lists = true): kestrel.Wallet {
    const update: kestrel.Store["update"] = async (name, change) => {
      texts.set(name, change(texts.get(name)));
      await hook(name);
    };
    const names = async (prefix: string) => [...texts.keys()].filter((name) => name.startsWith(prefix));
    const client = new kestrel.Client(this.cluster.config(this.#clients++));
    return new kestrel.Wallet(client, kestrel.signerOf(payer), lists ? { update, names } : { update });
  }

  /** Leaves an order that may have been sent, and that no node has. */
  async lose(order: kestrel.Order): Promise<void> {
    this.cluster.stalled = true;
    await fails(this.wallet.pay(order, "final", briefly()), /^Unsettled/);
    for (const node of this.cluster.nodes) node.restart();
    this.cluster.stalled = false;
  }

  /** Checks the amounts that the chain has paid, once anything that was on its way has arrived. A void is 0. */
  async paid(amounts: string): Promise<void> {
    await this.time.pass(5000);
    same(
      this.cluster.ledger.uses.flatMap(({ paid, payment }) => (paid ? [payment.amount] : [])),
      amounts,
    );
  }

  async states(want: string): Promise<void> {
    same(
      (await this.wallet.orders()).map(({ state }) => state),
      want,
    );
  }
}

/** Has a reset undo k2 above an expired payment, cancels it, and demands that the gap stays until k2 expires. */
async function cancelRevoked(s: Scene, commit: (owed: kestrel.Order) => Promise<unknown>): Promise<void> {
  s.cluster.anchorHeld = true;
  await s.wallet.pay(order(1, { expirySeconds: 10 }), "committed");
  await commit(order(2, { expirySeconds: 200 }));
  await s.time.pass(15_000);
  s.cluster.reset(1);
  s.cluster.anchorHeld = false;
  await fails(s.wallet.cancel("k2", briefly(20_000)), /^Unsettled/);
  await fails(s.wallet.pay(order(3), "final", briefly(20_000)), /^Unsettled/);
  await s.paid("");
  await s.wallet.pay(order(3), "final", briefly(300_000));
  same((await s.wallet.cancel("k2")).state, "cancelled");
}

export const cases: Record<string, (s: Scene) => Promise<void>> = {
  async "a restored anchor is believed again, unless it has lost a final block or its fork"(s) {
    const { cluster } = s;
    const [{ ledger }, client] = [cluster, new kestrel.Client(cluster.config(9))];
    const refused = () => fails(client.fork(briefly()), /second history/);
    cluster.reset(1);
    await s.time.pass(5000);
    cluster.anchorHeld = true;
    await client.fork();
    cluster.history = "restored";
    ledger.anchored--;
    await refused();
    ledger.anchored++;
    ledger.fork--;
    await refused();
    ledger.fork++;
    const { header } = ledger.final;
    const { tip } = header;
    header.tip = { ...tip, id: digest("another batch") };
    await refused();
    [header.tip, cluster.anchorHeld] = [tip, false];
    await s.time.pass(5000);
    same(await client.fork(briefly()), "1");
  },

  async "no call closes the gap below a cancelled order that a reset owes"(s) {
    await cancelRevoked(s, (owed) => s.wallet.pay(owed, "committed"));
  },

  async "even if only the nodes know that it was in a block"(s) {
    await cancelRevoked(s, async (owed) => {
      await fails(s.wallet.pay(owed, "final", briefly(12_000)), /^Unsettled/);
      s.cluster.reverted = s.cluster.ledger.uses.map(({ id }) => id);
    });
  },

  async "a reset that a restore has lost is forgotten"(s) {
    await s.wallet.pay(order(1), "final");
    s.cluster.stalled = true;
    s.cluster.ledger.fork++;
    await fails(s.wallet.pay(order(2), "final", briefly()), /^Unsettled/);
    s.cluster.ledger.fork--;
    Object.assign(s.cluster, { history: "restored", stalled: false, anchorHeld: true });
    await s.wallet.pay(order(2), "committed");
  },

  async "short calls fill a gap that one of them left"(s) {
    await s.lose(order(1));
    for (let i = 0; i < 6; i++) await fails(s.wallet.pay({ to, amount: 2n }, "final", briefly()), /^Unsettled/);
    await s.paid("1,2,2,2,2,2,2");
  },

  async "a key pays once, and only on its first terms"(s) {
    const results = await Promise.all([s.wallet, s.wallet, s.open(s.texts)].map((w) => w.pay(order(1), "final")));
    for (const node of s.cluster.nodes) node.down = true;
    results.push(await s.wallet.pay(order(1), "committed"));
    same(new Set(results.map(({ id, status, key }) => `${id} ${status} ${key}`)).size, "1");
    await fails(s.wallet.pay(order(1, { amount: 2n }), "final"), /^KeyReused.*an order of 1 /);
    await fails(s.wallet.pay(order(1, { key: `auto-${"1".repeat(32)}` }), "final"), /only a wallet makes/);
    await s.paid("1");
  },

  async "a caller's key may start as the wallet's do"(s) {
    for (const _ of [1, 2]) await s.wallet.pay(order(1, { key: "auto-loan-2027-01" }), "final");
    await s.paid("1");
  },

  async "an order whose cancel has not ended is not called cancelled"(s) {
    s.cluster.anchorHeld = true;
    await s.wallet.pay(order(1), "committed");
    await fails(s.wallet.cancel("k1", briefly()), /^Unsettled/);
    await fails(s.wallet.sign(order(1)), /^Unsettled.*cancel has not ended/);
  },

  async "a record from before the book holds what another device has paid"(s) {
    await s.open().pay(order(1), "final");
    s.texts.set(`${s.cluster.ledger.genesis.chainID}/${payer}`, '{"floor":"1","claims":[]}');
    await fails(s.wallet.pay(order(1), "final"), /^Held.*nonce 0/);
  },

  async "an order that was never signed leaves only when it is asked for"(s) {
    s.cluster.loss = 1;
    await fails(s.wallet.pay(order(1), "final", briefly()), /^GaveUp/);
    await fails(s.wallet.pay({ to, amount: 2n }, "final", briefly()), /^GaveUp/);
    s.cluster.loss = 0;
    await s.wallet.resume("final");
    await s.wallet.pay(order(3), "final");
    await s.states("recorded,cancelled,paid");
    same((await s.wallet.cancel("k1")).state, "cancelled");
    await fails(s.wallet.pay(order(1), "final"), /^Cancelled/);
    await s.paid("3");
  },

  async "a refused order is not paid by another call once the wallet is funded"(s) {
    s.cluster.ledger.deposit = -100_000n;
    await s.time.pass(3000);
    const calls = [1n, 2n].map((amount) => fails(s.wallet.pay({ to, amount }, "final"), /^Refusal: unknown_sender/));
    await Promise.all(calls);
    s.cluster.ledger.deposit = 100n;
    await s.wallet.pay(order(3), "final");
    await s.paid("3");
  },

  async "a cancel wins the nonce of a payment that no node has"(s) {
    await s.lose(order(1));
    s.cluster.posted.length = 0;
    same((await s.wallet.cancel("k1")).state, "cancelled");
    same(s.cluster.posted.filter(({ amount }) => amount > 0n).length, "0");
    await s.wallet.pay(order(2), "final");
    await s.paid("0,2");
  },

  async "a cancel stops the call that is paying"(s) {
    s.cluster.stalled = true;
    const paying = fails(s.wallet.pay(order(1), "final"), /^Cancelled/);
    await s.time.pass(1000);
    const cancelling = s.open(s.texts).cancel("k1");
    s.cluster.posted.length = 0;
    await s.time.pass(20_000);
    same(s.cluster.posted.filter(({ amount }) => amount > 0n).length, "0");
    s.cluster.stalled = false;
    await Promise.all([paying, cancelling]);
    await s.paid("0");
  },

  async "a cancel that comes too late says so"(s) {
    await s.wallet.pay(order(1), "committed");
    same((await s.wallet.cancel("k1")).state, "paid");
    await s.paid("1");
  },

  async "an order that expired is paid only if it is asked for again"(s) {
    await s.lose(order(1, { expirySeconds: 4 }));
    await s.lose(order(2, { expirySeconds: 4 }));
    await s.time.pass(10_000);
    await s.wallet.resume("final");
    await s.states("lapsed,lapsed");
    await s.wallet.cancel("k1");
    same((await s.wallet.pay(order(2), "final")).status, "final");
    await s.paid("2");
  },

  async "a payment behind one that expired does not wait long"(s) {
    await s.lose(order(1, { expirySeconds: 6 }));
    await s.lose(order(2));
    await s.time.pass(8000);
    await s.wallet.pay(order(2), "final", briefly(10_000));
    await s.paid("0,2");
  },

  async "a payment that was signed and lost in a crash is not paid, and holds up no other"(s) {
    await s.wallet.sign({ to, amount: 1n });
    const wallet = s.open(s.texts);
    same(await wallet.unsettled(), "");
    await wallet.resume("final");
    const again = await wallet.sign({ to, amount: 1n });
    await fails(wallet.settle(again, "final", briefly(8000)), /waiting for a payment with nonce 0/);
    await wallet.settle(again, "final", briefly(15_000));
    await s.paid("0,1");
  },

  async "an old, cut or lost book holds what the chain has paid"(s) {
    await s.wallet.pay(order(1), "final");
    const old = new Map(s.texts);
    await s.wallet.pay(order(2), "committed");
    const cut = new Map([...s.texts].map(([name, text]) => [name, text.slice(0, -9)]));
    await fails(s.open(cut).pay(order(2), "final"), /is damaged/);
    for (const wallet of [s.open(old), s.open()]) {
      await fails(wallet.pay(order(2), "final"), /^Held.*nonce 1/);
      same((await wallet.pay(order(2, { ifHeld: "skip" }), "final")).payment.nonce, "1");
    }
    await s.open().pay(order(2, { ifHeld: "pay" }), "final");
    await s.paid("1,2,2");
  },

  async "paying one held order anyway does not free the others"(s) {
    for (const n of [1, 2]) await s.open().pay(order(n), "final");
    await s.time.pass(3000);
    s.cluster.prune();
    await fails(s.wallet.pay(order(1), "final"), /^Held/);
    await s.wallet.pay(order(3, { ifHeld: "pay" }), "final");
    await fails(s.wallet.pay(order(1), "final"), /^Held/);
    await s.wallet.cancel("k1");
    await s.wallet.pay(order(4, { ifHeld: "pay" }), "final");
    await fails(s.wallet.pay(order(2), "final"), /^Held/);
    same(await s.wallet.waiveUnseen(), "2");
    await s.wallet.pay(order(5), "final");
    await s.paid("1,2,3,4,5");
  },

  async "a cancel posts no payment that has expired only by a clock too little wrong to be set right"(s) {
    await s.lose(order(1, { expirySeconds: 10 }));
    const expires = Number(expiryOf((await s.wallet.order("k1"))?.payment ?? { expires: 0n }));
    await s.time.pass(expires * 1000 + 300 - Date.now());
    s.time.skewMs = 900;
    s.cluster.posted.length = 0;
    await s.wallet.cancel("k1");
    same(s.cluster.posted[0]?.amount, "0");
  },

  async "a cancel does not clear the way for a payment whose void was refused"(s) {
    await s.lose(order(1));
    await fails(s.wallet.pay(order(2), "final", briefly()), /^Unsettled/);
    for (const node of s.cluster.nodes) node.busy = true;
    await s.wallet.cancel("k2", briefly(20_000)).catch(() => {});
    for (const node of s.cluster.nodes) node.busy = false;
    await Promise.all([s.wallet.cancel("k2"), s.wallet.pay(order(1), "final")]);
    await s.paid("1,0");
  },

  async "a rival is remembered after the nodes have pruned it"(s) {
    await s.lose(order(1));
    await s.open().pay(order(1), "final");
    await s.wallet.resume("final");
    await s.time.pass(3000);
    s.cluster.prune();
    await fails(s.wallet.pay(order(1), "final"), /^Held.*nonce 0/);
  },

  async "a held order is told of older payments too"(s) {
    const rent = (key: string) => order(1, { key });
    const lost = s.open();
    for (const key of ["january", "february"]) await lost.pay(rent(key), "final");
    await fails(s.wallet.pay(rent("retyped"), "final"), /^Held.*nonce 1.*1 older.*nonce 0/);
    await s.time.pass(3000);
    s.cluster.prune();
    await lost.pay(rent("march"), "final");
    await fails(s.open().pay(rent("january"), "final"), /^Held.*nonce 2.*2 more can't be compared/);
  },

  async "a nonce that a reset has freed is compared again"(s) {
    s.cluster.anchorHeld = true;
    await s.open().pay(order(1), "committed");
    await s.wallet.sign(order(2));
    s.cluster.reset(0);
    for (const node of s.cluster.nodes) node.restart();
    await s.open().pay(order(3), "committed");
    await fails(s.wallet.pay(order(3), "committed"), /^Held.*nonce 0/);
  },

  async "tabs that sign at once take different nonces"(s) {
    const tabs = [1, 2, 3].map((n) => s.open(s.texts, () => s.time.pass(500)).sign(order(n)));
    same((await Promise.all(tabs)).map(({ nonce }) => nonce).sort(), "0,1,2");
  },

  async "a store that fails after it has saved a payment leaves it unsettled"(s) {
    const failing = s.open(s.texts, async (name) => ensure(!s.texts.get(name)?.includes('"sent"'), "the disk failed"));
    await fails(failing.pay({ to, amount: 1n }, "final"), /^Unsettled.*the disk failed/);
  },

  async "an order that is paid and shelved while another tab looks for it is not recorded again"(s) {
    let others: Promise<unknown> | undefined;
    const payMany = async () => {
      await Promise.all(Array.from({ length: 100 }, (_, i) => s.wallet.pay(order(i + 1), "final")));
      await s.wallet.pay(order(101), "final");
    };
    const slow = s.open(s.texts, async (name) => {
      if (name.includes(".")) others ??= payMany();
      await others;
    });
    same((await slow.pay(order(1), "final")).status, "final");
    same(s.cluster.ledger.uses.length, "101");
  },

  async "pruning strands no order that was committed, and otherwise names the archive"(s) {
    await s.wallet.pay(order(1), "committed");
    s.cluster.stalled = true;
    await fails(s.wallet.pay(order(2), "final", briefly()), /^Unsettled/);
    s.cluster.stalled = false;
    await s.time.pass(5000);
    s.cluster.prune();
    same((await s.wallet.pay(order(1), "final")).status, "final");
    await fails(s.wallet.pay(order(2), "final", briefly(1000)), /^Unsettled: [^\n]*only an archive/);
    await fails(s.open().pay(order(2), "final"), /^Held: 2 of/);
    s.cluster.first = 1;
    same((await s.wallet.pay(order(2), "final")).status, "final");
    await s.paid("1,2");
  },

  async "an archive settles what was held for pruned payments"(s) {
    for (const n of [1, 2]) await s.open().pay(order(n), "final");
    await s.time.pass(3000);
    s.cluster.prune();
    for (const n of [1, 3]) await fails(s.wallet.pay(order(n), "final"), /^Held: 2 of/);
    s.cluster.first = 1;
    await fails(s.wallet.pay(order(1), "final"), /^Held.*nonce 0/);
    same((await s.wallet.pay(order(1, { ifHeld: "skip" }), "final")).payment.nonce, "0");
    await s.wallet.pay(order(3), "final");
    await s.paid("1,2,3");
  },

  async "two devices take turns, and pay at once"(s) {
    const other = s.open();
    for (const n of [1, 2, 3, 4]) same((await (n % 2 ? s.wallet : other).pay(order(n), "committed")).reason, "undefined");
    const both = await Promise.all([s.wallet, other].map((wallet) => wallet.pay({ to, amount: 5n }, "final")));
    same(
      both.map(({ status }) => status),
      "final,final",
    );
    await Promise.allSettled([s.wallet, other].map((wallet) => wallet.pay(order(6), "final")));
    await s.paid("1,2,3,4,5,5,6");
  },

  async "a wrong clock is set right by the nodes"(s) {
    for (const minutes of [-25, 120]) {
      s.time.skewMs = minutes * 60_000;
      same((await s.wallet.pay({ to, amount: 1n }, "final")).status, "final");
    }
  },

  async "a busy node gets the nonce that it asks for, and its rest"(s) {
    await s.lose(order(1));
    for (const node of s.cluster.nodes) node.busy = true;
    await s.wallet.pay(order(2), "final");
    same(s.cluster.hasty, "0");
    await s.paid("1,2");
  },

  async "a payment that a node gives up is posted again at once"(s) {
    s.cluster.stalled = true;
    const paying = s.wallet.pay(order(1), "final");
    await s.time.pass(1000);
    for (const node of s.cluster.nodes) node.pool.clear();
    await s.time.pass(500);
    ensure(
      s.cluster.nodes.some((node) => node.pool.size),
      "no node has it",
    );
    s.cluster.stalled = false;
    await paying;
  },

  async "old orders leave the book's text, and still pay once"(s) {
    const all = Array.from({ length: 110 }, (_, i) => order(i + 1));
    for (let round = 0; round < 2; round++) {
      await Promise.all(all.map((order) => s.wallet.pay(order, "final")));
      await s.wallet.pay({ to, amount: 1n }, "final");
    }
    same((await s.wallet.orders()).length, "52");
    same(s.cluster.ledger.uses.length, "112");
    same((await s.wallet.cancel("k1")).state, "paid");
    await fails(s.wallet.pay(order(1, { amount: 2n }), "final"), /^KeyReused/);
  },

  async "more payments from elsewhere than can be compared can be waived"(s) {
    const lone = { from: payer, to, amount: 1n, expires: 2n ** 32n - 1n, reference: 0n };
    const { genesis } = s.cluster.ledger;
    const client = new kestrel.Client(s.cluster.config(99));
    for (let nonce = 0n; nonce < 1003n; nonce++) {
      const id = client.idOf({ ...lone, nonce, signature: genesis.chainID.repeat(2) });
      const signature = bytesToHex(await kestrel.signerOf(payer).sign(hexToBytes(id)));
      s.cluster.nodes[0]?.pool.set(nonce, { ...lone, nonce, signature });
    }
    await s.time.pass(3000);
    await fails(s.wallet.pay(order(2), "final"), /^Held: 3 of/);
    await s.wallet.pay(order(2, { ifHeld: "pay" }), "final");
    await s.wallet.waiveUnseen();
    await s.wallet.pay(order(3), "final");
    await fails(s.wallet.pay(order(1), "final"), /^Held.*nonce 1002/);
  },
};
