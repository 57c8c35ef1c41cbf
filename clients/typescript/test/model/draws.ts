// The seeded model: wallets under drawn calls and faults. No order may be paid twice, unasked or not at all, and no answer may be false.

import { ensure } from "../../src/errors.js";
import * as kestrel from "../../src/index.js";
import { makeId } from "../../src/order.js";
import { Cluster } from "./cluster.js";
import { payer } from "./ledger.js";
import { day, minute, plainly, to, transfersOf } from "./scene.js";
import type { Time } from "./time.js";

/** Each order has a reference of its own, by which the chain shows it. */
type Debt = kestrel.OrderName & kestrel.Row & { reference: bigint };

const overdraft = 1_000_000n;
const expected = /^(Unsettled|NoFunds|GaveUp|Refusal|Cancelled|KeyReused|NeedsArchive|MustMigrate)|still to come/;

export class Model {
  readonly #cluster: Cluster;
  readonly #wallets: kestrel.Wallet[] = [];
  readonly #debts: Debt[] = [];
  /** What a worker of the last release has signed. */
  readonly #plain: kestrel.Payment[] = [];
  readonly #asked = new Set<bigint>();
  readonly #cancelled = new Set<bigint>();
  /** What wallets have said for good, by reference: the amount that was paid, 0 if none was, or nothing if some was. */
  readonly #words: [reference: bigint, amount: bigint | undefined][] = [];
  readonly #broken: unknown[] = [];
  /** A caller's ID keeps to one date only for a day, and while the table is not crowded. */
  readonly #keepsStamps: boolean;
  readonly #hasOldWorker: boolean;

  constructor(
    private readonly time: Time,
    /** Counts what happened, to show that the draws reach every case. */
    private readonly saw: (what: string) => void,
  ) {
    this.#cluster = new Cluster(time, time.pick([0n, 10_000n, 10_000n, 10_000n]));
    this.#hasOldWorker = time.chance(0.3);
    this.#keepsStamps = !this.#hasOldWorker && time.chance(0.5);
    this.#cluster.ledger.tableSize = this.#keepsStamps ? 10_000 : time.pick([1, 3, 10_000]);
    for (let i = 0; i < 6; i++) this.#newDebt();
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
    const transfers = this.#cluster.ledger.uses.flatMap(transfersOf);
    const paid = transfers
      .filter((transfer) => transfer.to === to && transfer.reference === reference)
      .map(({ amount }) => amount);
    ensure(paid.length <= 1, `order ${reference} was paid twice`);
    ensure(!paid.length || this.#asked.has(reference), `order ${reference} was paid unasked`);
    const excused = !this.#asked.has(reference) || this.#cancelled.has(reference) || amount === overdraft;
    ensure(paid.length || excused, `order ${reference} was not paid`);
    for (const [, said] of this.#words.filter(([of]) => of === reference)) {
      const holds = said === undefined ? paid.length : said === (paid[0] ?? 0n);
      ensure(holds, `order ${reference} paid ${said ?? "something"} by a wallet's word, and ${paid[0] ?? 0} by the chain's`);
    }
    if (paid.length) this.saw("paid");
  }

  #newDebt(): Debt {
    const [{ time }, reference] = [this, BigInt(this.#debts.length + 1)];
    const debt = { key: `order ${reference}`, to, amount: time.chance(0.1) ? overdraft : 5n, reference };
    const dated = { ...debt, placed: new Date(time.now - time.pick([0, 0, day])) };
    const made = { ...debt, key: makeId(BigInt(Math.floor(time.now / 1000))) };
    this.#debts.push(time.pick(this.#hasOldWorker ? [dated, dated, made] : [debt, dated, made]));
    return this.#debts.at(-1) as Debt;
  }

  /** A new wallet is also what a crash leaves. */
  #wallet(): kestrel.Wallet {
    if (!this.#wallets.length || this.time.chance(0.2))
      this.#wallets.push(
        new kestrel.Wallet(new kestrel.Client(this.#cluster.config(this.#wallets.length)), kestrel.signerOf(payer)),
      );
    return this.time.pick(this.#wallets.slice(-3));
  }

  async #call(): Promise<void> {
    const [{ time }, wallet] = [this, this.#wallet()];
    const options = { signal: AbortSignal.timeout(time.pick([100, 300, 2000, 30_000, 30_000])) };
    let order = time.chance(0.2) ? this.#newDebt() : time.pick(this.#debts);
    const { reference, placed } = order;
    if (order.amount < overdraft && time.chance(0.1)) order = { ...order, amount: 6n };
    const kind = time.pick(["pay", "pay", "pay", "pay", "pay", "redate", "plain", "outcome", "cancel"] as const);
    try {
      if (kind === "pay") await this.#pay(wallet, order, time.pick(["committed", "final"] as const), options);
      if (kind === "redate" && this.#keepsStamps && !order.key.startsWith("auto-"))
        await this.#pay(wallet, { ...order, placed: new Date(time.now) }, "final", options);
      if (kind === "plain" && this.#hasOldWorker && placed) {
        this.#asked.add(reference);
        this.#plain.push(plainly(order, placed));
        this.#cluster.replay(this.#plain.slice(-1), time.pick(this.#cluster.nodes));
      }
      if (kind === "outcome") this.#hear(reference, (await wallet.outcome(order, options)).state, order.amount);
      if (kind === "cancel") {
        this.#cancelled.add(reference);
        const { state } = await wallet.cancel(order, options);
        ensure(["paid", "dropped", "cancelled"].includes(state), `a cancel left its order ${state}`);
        this.#hear(reference, state);
        this.saw(`cancel: ${state}`);
      }
    } catch (error) {
      this.saw((error as Error).name);
      if (!expected.test(String(error))) this.#broken.push(error);
    }
  }

  async #pay(wallet: kestrel.Wallet, order: Debt, want: kestrel.Firmness, options: kestrel.CallOptions): Promise<void> {
    this.#asked.add(order.reference);
    let hasSent = false;
    try {
      const { status, state, payment } = await wallet.pay(order, want, { ...options, onSending: () => (hasSent = true) });
      ensure(want === "committed" || status !== "committed", "a call for final ended at committed");
      this.saw(payment ? `plain ${status}` : status);
      this.#hear(order.reference, state, order.amount);
    } catch (error) {
      if (error instanceof kestrel.Cancelled) this.#hear(order.reference, "cancelled");
      const mayHaveSent = error instanceof kestrel.Unsettled || error instanceof kestrel.Ended;
      ensure(mayHaveSent || !hasSent || options.signal?.aborted, `a call that had sent threw ${error}`);
      throw error;
    }
  }

  #hear(reference: bigint, state: kestrel.State, amount?: bigint): void {
    if (["paid", "dropped", "cancelled"].includes(state)) this.#words.push([reference, state === "paid" ? amount : 0n]);
  }

  #fault(): void {
    const [time, cluster] = [this.time, this.#cluster];
    const node = time.pick(cluster.nodes);
    const awhile = <T, K extends keyof T>(target: T, field: K, value: T[K], normal: T[K]) => {
      target[field] = value;
      time.after(time.pick([500, 4000, 15_000]), () => Object.assign(target as object, { [field]: normal }));
    };
    time.pick<() => unknown>([
      () => awhile(node, "down", true, false),
      () => cluster.nodes.map((node) => awhile(node, "down", true, false)),
      () => cluster.nodes.map((node) => awhile(node, "busy", true, false)),
      () => awhile(node, "lying", true, false),
      () => cluster.nodes.map((node) => awhile(node, "lying", true, false)),
      () => awhile(node, "delayMs", 700, 0),
      () => cluster.nodes.map((node) => node.pool.clear()),
      () => node.restart(),
      () =>
        cluster.replay(
          [...this.#plain, ...cluster.posted].filter(() => time.chance(0.7)),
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
      () => time.jump(time.pick([19 * minute, 21 * minute, this.#keepsStamps ? 0 : 2 * day])),
      () => Object.assign(time, { skewMs: time.pick([0, -1_500_000, 7_200_000]) }),
    ])();
  }

  /** Ends the faults, brings an archive, and demands an answer for every order that was asked for. */
  async #heal(): Promise<void> {
    const cluster = this.#cluster;
    await this.time.pass(15_000);
    cluster.nodes[2].first = 1;
    cluster.ledger.deposit = 1000n;
    await this.time.pass(3000);
    for (const debt of this.#debts.filter(({ reference }) => this.#asked.has(reference)))
      await this.#pay(this.#wallet(), debt, "final", { signal: AbortSignal.timeout(2 * minute) }).catch((error) =>
        ensure(/^(Cancelled|KeyReused)/.test(error) || (debt.amount === overdraft && /^NoFunds/.test(error)), String(error)),
      );
    cluster.replay([...this.#plain, ...cluster.posted]);
    await this.time.pass(3000);
  }
}
