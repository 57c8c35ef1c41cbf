// The seeded model: wallets under drawn calls and faults. No order may be paid twice, unasked or not at all, and no answer may be false.

import { ensure } from "../../src/errors.js";
import * as kestrel from "../../src/index.js";
import { Cluster } from "./cluster.js";
import { payer } from "./ledger.js";
import { byNonce, day, minute, to } from "./scene.js";
import type { Time } from "./time.js";

/** Each order has a reference of its own, by which the chain shows it. */
type Debt = kestrel.Order & { key: string; reference: bigint };

interface Device {
  texts: Map<string, string>;
  backup: Map<string, string>;
  tabs: { wallet: kestrel.Wallet; life: AbortController }[];
}

const overdraft = 1_000_000n;
const expected =
  /^(Unsettled|GaveUp|Refusal|Held|Cancelled|KeyReused|NeedsArchive)|no order with|is damaged|timed out|still to come|has not ended/;

export class Model {
  readonly #cluster: Cluster;
  readonly #devices: Device[] = [0, 1, 2].map(() => ({ texts: new Map(), backup: new Map(), tabs: [] }));
  readonly #debts: Debt[] = [];
  /** Payments that a released wallet signed, and those that sign has handed out. */
  readonly #byNonce: kestrel.Payment[] = [];
  readonly #handedOut: kestrel.Payment[] = [];
  readonly #asked = new Set<bigint>();
  readonly #cancelled = new Set<bigint>();
  /** What wallets have said for good, by reference: the amount that was paid, or 0. */
  readonly #words: [reference: bigint, amount: bigint][] = [];
  readonly #broken: unknown[] = [];
  #crashRate = 0.005;
  #clients = 0;

  constructor(
    private readonly time: Time,
    /** Counts what happened, to show that the draws reach every case. */
    private readonly saw: (what: string) => void,
  ) {
    this.#cluster = new Cluster(time, time.pick([0n, 10_000n, 10_000n, 10_000n]));
    this.#cluster.ledger.tableSize = time.pick([1, 3, 10_000]);
    for (let i = 0; i < 6; i++) this.#newDebt();
    if (!time.chance(0.4)) return;
    for (const [nonce, debt] of this.#debts.slice(0, 4).entries()) {
      this.#byNonce.push(byNonce(nonce, time.chance(0.7) ? debt : { amount: debt.amount, reference: debt.reference }));
      this.#asked.add(debt.reference);
    }
    this.#cluster.replay(this.#byNonce.slice(0, time.upTo(3)));
  }

  async run(): Promise<void> {
    const running = [];
    for (let step = 0; step < 60; step++) {
      if (this.time.chance(0.35)) this.#fault();
      else running.push(this.#call());
      await this.time.pass(this.time.pick([0, 0, 30, 400, 3000]));
    }
    await Promise.all(running);
    await this.#heal();
    if (this.#broken.length) throw this.#broken[0];
    ensure(!this.#cluster.hasty, "a post came before the time that the node had asked for");
    for (const debt of this.#debts) this.#judge(debt);
  }

  #judge({ reference, amount }: Debt): void {
    const uses = this.#cluster.ledger.uses.filter(({ payment }) => payment.to === to && payment.reference === reference);
    const paid = uses.filter(({ paid }) => paid).map(({ payment }) => payment.amount);
    ensure(paid.length <= 1, `order ${reference} was paid twice`);
    ensure(!paid.length || this.#asked.has(reference), `order ${reference} was paid unasked`);
    const excused = !this.#asked.has(reference) || this.#cancelled.has(reference) || amount === overdraft;
    ensure(paid.length || excused, `order ${reference} was not paid`);
    for (const [, said] of this.#words.filter(([of]) => of === reference))
      ensure(said === (paid[0] ?? 0n), `order ${reference} paid ${said} by a wallet's word, and ${paid[0] ?? 0} by the chain's`);
    if (paid.length) this.saw(kestrel.kindOf(uses[0]?.payment ?? { nonce: 0n }) === "nonce" ? "paid by nonce" : "paid");
  }

  #newDebt(): Debt {
    const [{ time }, reference] = [this, BigInt(this.#debts.length + 1)];
    const debt = { key: `order ${reference}`, to, amount: time.chance(0.1) && reference > 4 ? overdraft : 5n, reference };
    this.#debts.push(time.chance(0.5) ? { ...debt, placed: new Date(time.now - time.pick([0, 0, day])) } : debt);
    return this.#debts.at(-1) as Debt;
  }

  #tab(device: Device): Device["tabs"][number] {
    device.tabs = device.tabs.filter((tab) => !tab.life.signal.aborted);
    if (device.tabs.length === 2 || (device.tabs.length && this.time.chance(0.7))) return this.time.pick(device.tabs);
    const life = new AbortController();
    const crash = () => {
      if (this.time.chance(this.#crashRate)) life.abort(new Error("crashed"));
      life.signal.throwIfAborted();
    };
    const update: kestrel.Store["update"] = async (name, change) => {
      await this.time.pass(this.time.upTo(5));
      const text = change(device.texts.get(name));
      if (text === (device.texts.get(name) ?? "")) return;
      crash();
      device.texts.set(name, text);
      crash();
    };
    const wallet = new kestrel.Wallet(new kestrel.Client(this.#cluster.config(this.#clients++)), kestrel.signerOf(payer), {
      update,
    });
    device.tabs.push({ wallet, life });
    return { wallet, life };
  }

  async #call(): Promise<void> {
    const { time } = this;
    const { wallet, life } = this.#tab(time.pick(this.#devices));
    const options = { signal: AbortSignal.any([life.signal, AbortSignal.timeout(time.pick([100, 300, 2000, 30_000, 30_000]))]) };
    const [debt, want] = [
      time.chance(0.2) ? this.#newDebt() : time.pick(this.#debts),
      time.pick(["committed", "final"] as const),
    ];
    // A nonce payment with other terms is another debt, so only the later orders are misstated.
    const order = debt.reference > 4n && debt.amount < overdraft && time.chance(0.1) ? { ...debt, amount: 6n } : debt;
    const kind = time.pick(["pay", "pay", "pay", "pay", "pay", "pay", "sign", "settle", "cancel", "resume"] as const);
    const payment = time.pick(this.#handedOut) as kestrel.Payment | undefined;
    try {
      if (kind === "pay") await this.#pay(wallet, order, want, options);
      if (kind === "sign") this.#handedOut.push(await wallet.sign(order, options));
      if (kind === "resume") this.#hear(...(await wallet.resume(want, options)));
      if (kind === "cancel") {
        this.#cancelled.add(debt.reference);
        const entry = await wallet.cancel(time.chance(0.5) ? order : order.key, options);
        ensure(["paid", "dropped", "cancelled"].includes(entry.state), `a cancel left its order ${entry.state}`);
        this.#hear(entry);
        this.saw(`cancel: ${entry.state}`);
      }
      if (kind === "settle" && payment) {
        this.#asked.add(payment.reference);
        await wallet.settle(payment, want, options);
      }
    } catch (error) {
      this.saw(life.signal.aborted ? "crash" : (error as Error).name);
      if (!life.signal.aborted && !expected.test(String(error))) this.#broken.push(error);
    }
  }

  /** Answers a hold as someone would who had looked at the payee's books. */
  async #pay(wallet: kestrel.Wallet, order: Debt, want: kestrel.Firmness, options: kestrel.CallOptions): Promise<void> {
    this.#asked.add(order.reference);
    try {
      const { status, reason, payment } = await wallet.pay(order, want, options);
      ensure(
        payment.amount === order.amount && payment.reference === order.reference,
        "another order's payment was taken for it",
      );
      this.saw(`${status} ${reason ?? ""}`.trim());
      if (status === "final" || status === "dropped") this.#words.push([order.reference, status === "final" ? order.amount : 0n]);
    } catch (error) {
      if (error instanceof kestrel.Cancelled) this.#words.push([order.reference, 0n]);
      if (!(error instanceof kestrel.Held) || order.ifHeld) throw error;
      this.saw(error.match ? "held for a match" : "held for the unseen");
      if (error.match) return this.#pay(wallet, { ...order, ifHeld: "skip", accept: error.match }, want, options);
      if (this.#cluster.ledger.uses.some(({ payment }) => payment.reference === order.reference)) throw error;
      return this.#pay(wallet, { ...order, ifHeld: "pay" }, want, options);
    }
  }

  #hear(...entries: kestrel.Entry[]): void {
    for (const { state, reference, amount } of entries)
      if (["paid", "dropped", "cancelled"].includes(state)) this.#words.push([reference, state === "paid" ? amount : 0n]);
  }

  #fault(): void {
    const [time, cluster] = [this.time, this.#cluster];
    const [node, device] = [time.pick(cluster.nodes), time.pick(this.#devices)];
    const awhile = <T, K extends keyof T>(target: T, field: K, value: T[K], normal: T[K]) => {
      target[field] = value;
      time.after(time.pick([500, 4000, 15_000]), () => Object.assign(target as object, { [field]: normal }));
    };
    const name = time.pick([...device.texts.keys()]);
    time.pick<() => unknown>([
      () => awhile(node, "down", true, false),
      () => cluster.nodes.map((node) => awhile(node, "down", true, false)),
      () => cluster.nodes.map((node) => awhile(node, "busy", true, false)),
      () => awhile(node, "lying", true, false),
      () => cluster.nodes.map((node) => awhile(node, "lying", true, false)),
      () => cluster.nodes.map((node) => node.pool.clear()),
      () => node.restart(),
      () =>
        cluster.replay(
          [...this.#byNonce, ...cluster.posted].filter(() => time.chance(0.7)),
          node,
        ),
      () => awhile(cluster, "loss", 0.25, 0),
      () => awhile(cluster, "stalled", true, false),
      () => awhile(cluster, "anchorHeld", true, false),
      () => awhile(cluster, "anchorDown", true, false),
      () => cluster.reset(time.pick([0, 0.5, 1])),
      () => cluster.resetAndCarry(),
      () => awhile(node, "stranded", cluster.ledger.copy(), undefined),
      () => awhile(cluster, "anchorDelayMs", 600, 0),
      () => awhile(cluster, "dateAheadMs", 45_000, 0),
      () => cluster.prune(time.chance(0.5) ? cluster.nodes : [node]),
      () => Object.assign(cluster.ledger, { deposit: 1000n, strangers: 2 }),
      () => time.jump(time.pick([19 * minute, 21 * minute, 2 * day])),
      () => Object.assign(time, { skewMs: time.pick([0, -1_500_000, 7_200_000]) }),
      // These befall a store under its running tabs.
      () => Object.assign(device, { backup: new Map(device.texts) }),
      () => Object.assign(device, { texts: new Map(time.pick(this.#devices).backup) }),
      () => device.texts.clear(),
      () => device.texts.delete(name),
      () => name && device.texts.set(name, "{") && time.after(3000, () => device.texts.delete(name)),
    ])();
  }

  /** Ends the faults, brings an archive, and demands an answer for every order that was asked for, from old books and a new one. */
  async #heal(): Promise<void> {
    const [cluster, within] = [this.#cluster, () => ({ signal: AbortSignal.timeout(2 * minute) })];
    await this.time.pass(15_000);
    this.#crashRate = 0;
    cluster.nodes[2].first = 1;
    cluster.ledger.deposit = 1000n;
    await this.time.pass(3000);
    for (const device of this.#devices) {
      for (const [name, text] of device.texts) if (text === "{") device.texts.delete(name);
      const { wallet } = this.#tab(device);
      await wallet.resume("final", within());
      const orders = await wallet.orders();
      this.#hear(...orders);
      ensure(!orders.some(({ state }) => state === "sent" || state === "cancelling"), "an order is still open");
    }
    const { wallet } = this.#tab({ texts: new Map(), backup: new Map(), tabs: [] });
    for (const debt of this.#debts.filter(({ reference }) => this.#asked.has(reference)))
      await this.#pay(wallet, debt, "final", within()).catch((error) =>
        ensure(/^(Cancelled|KeyReused)/.test(error), String(error)),
      );
    cluster.replay([...this.#byNonce, ...cluster.posted]);
    await this.time.pass(3000);
  }
}
