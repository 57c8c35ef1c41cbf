// The seeded model: wallets under drawn calls and faults, and what must hold of them.

import { bytesToHex } from "@noble/hashes/utils.js";
import { ensure } from "../../src/errors.js";
import { digest } from "../../src/hashes.js";
import * as kestrel from "../../src/index.js";
import { isClosed, isLive } from "../../src/orders.js";
import { Cluster } from "./cluster.js";
import { idOf, payer, type Use } from "./ledger.js";
import type { Time } from "./time.js";

const settleWithinMs = 120_000;

/** One life of a book. Putting back an old copy, or losing it, starts another. */
class Copy {
  closed = new Map<string, string>();
  /** The references that it has said will not be paid. */
  denied = new Set<bigint>();
  cut = false;
  constructor(public texts = new Map<string, string>()) {}
}

interface Call {
  reference: bigint;
  began: number;
  /** The payments that waited at a node when it began. */
  waiting: string[];
}

interface Tab {
  wallet: kestrel.Wallet;
  copy: Copy;
  life: AbortController;
  /** The calls that may sign. */
  calls: Set<Call>;
}

class Device {
  copy = new Copy();
  backup = new Map<string, string>();
  tabs: Tab[] = [];

  replace(copy: Copy): void {
    for (const tab of this.tabs) tab.life.abort();
    this.copy = copy;
  }
}

function checkAlone(before: string | undefined, after: string): void {
  const [was, is] = [JSON.parse(before || after), JSON.parse(after)];
  ensure(!is.strangers.length && (was.unsureUntil !== "0" || is.unsureUntil === "0"), `an intact book has met another: ${after}`);
}

export class Model {
  readonly #cluster: Cluster;
  readonly #devices: Device[];
  /** Whether there is one book, and it stays whole. */
  readonly #intact: boolean;
  readonly #signed = new Map<string, { copy: Copy; calls: Call[]; lastTrouble: number }>();
  readonly #askedToSend = new Set<bigint>();
  readonly #handedOut: kestrel.Payment[] = [];
  readonly #running: Promise<void>[] = [];
  readonly #broken: unknown[] = [];
  #crashRate = 0.01;
  #clients = 0;
  #lastFault = 0;
  #references = 100n;

  constructor(
    private readonly time: Time,
    /** Counts what happened, to show that the draws reach every case. */
    private readonly saw: (what: string) => void,
  ) {
    this.#cluster = new Cluster(time, time.pick([0n, 10_000n, 10_000n, 10_000n]));
    this.#intact = time.chance(0.5);
    this.#devices = this.#intact ? [new Device()] : [new Device(), new Device()];
  }

  async run(): Promise<void> {
    for (let step = 0; step < 60; step++) {
      if (this.time.chance(0.35)) this.#fault();
      else this.#running.push(this.#call());
      await this.time.pass(this.time.pick([0, 0, 30, 400, 3000]));
    }
    await Promise.all(this.#running);
    await this.#heal();
    if (this.#broken.length) throw this.#broken[0];
    ensure(!this.#cluster.hasty, "a post came before the time that the node had asked for");
    const paid = this.#cluster.ledger.uses.filter(({ paid, payment }) => paid && payment.to !== payer);
    for (const use of paid) this.#checkPaid(use, paid);
  }

  #tab(device: Device): Tab {
    device.tabs = device.tabs.filter((tab) => !tab.life.signal.aborted);
    if (device.tabs.length === 2 || (device.tabs.length && this.time.chance(0.7))) return this.time.pick(device.tabs);
    const { copy } = device;
    const [life, calls, key]: [AbortController, Tab["calls"], kestrel.Signer] = [
      new AbortController(),
      new Set(),
      kestrel.signerOf(payer),
    ];
    const crash = (rate: number) => {
      if (this.time.chance(rate)) life.abort(new Error("crashed"));
      life.signal.throwIfAborted();
    };
    const update: kestrel.Store["update"] = async (name, change) => {
      await this.time.pass(this.time.upTo(5));
      const text = change(copy.texts.get(name));
      const rate = text === (copy.texts.get(name) ?? "") ? 0 : this.#crashRate;
      if (rate && this.#intact) this.#check(() => checkAlone(copy.texts.get(name), text));
      crash(rate);
      copy.texts.set(name, text);
      if (rate) this.#check(() => this.#checkBook(copy, JSON.parse(text).orders));
      crash(rate);
    };
    const sign = (id: Uint8Array<ArrayBuffer>) => {
      const hex = bytesToHex(id);
      if (!this.#signed.has(hex))
        this.#signed.set(hex, { copy, calls: [...calls], lastTrouble: Math.max(this.#lastFault, this.#cluster.lastLoss) });
      return key.sign(id);
    };
    const client = new kestrel.Client(this.#cluster.config(this.#clients++));
    const tab = { wallet: new kestrel.Wallet(client, { address: payer, sign }, { update }), copy, life, calls };
    device.tabs.push(tab);
    return tab;
  }

  /** Each order has a reference of its own, by which the chain shows it. */
  #order(): kestrel.Order & { reference: bigint } {
    const keyed = this.time.chance(0.8);
    const reference = keyed ? BigInt(this.time.upTo(14)) : this.#references++;
    // A gap that another copy leaves is nobody's to fill, so a payment behind it has to expire.
    const expirySeconds = this.time.pick([2, 6, 40, this.#intact ? 1200 : 40]);
    const order = { to: digest("bob"), amount: reference === 13n ? 1_000_000n : 5n, reference, expirySeconds };
    return keyed ? { ...order, key: `order ${reference}` } : order;
  }

  async #call(): Promise<void> {
    const { time } = this;
    const tab = this.#tab(time.pick(this.#devices));
    const { wallet, copy } = tab;
    const options = {
      signal: AbortSignal.any([tab.life.signal, AbortSignal.timeout(time.pick([100, 300, 2000, 30_000, 30_000]))]),
    };
    const [order, want] = [this.#order(), time.pick(["committed", "final"] as const)];
    const call = { reference: order.reference, began: time.now, waiting: this.#cluster.waiting() };
    const kind = time.pick(["pay", "pay", "pay", "pay", "pay", "sign", "settle", "cancel", "cancel", "resume"] as const);
    try {
      if (kind === "pay" || kind === "sign") tab.calls.add(call);
      if (kind === "pay") this.#answered(await this.#pay(tab, order, want, options));
      if (kind === "sign") this.#handedOut.push(await wallet.sign(order, options));
      if (kind === "resume") await wallet.resume(want, options);
      if (kind === "cancel" && order.key) {
        const cancelled = await wallet.cancel(order.key, options);
        ensure(isClosed(cancelled), `a cancel left its order ${cancelled.state}`);
        this.saw(`cancel: ${cancelled.state}`);
      }
      if (kind === "settle" && this.#handedOut.length) {
        const payment = time.pick(this.#handedOut);
        this.#askedToSend.add(payment.reference);
        this.#answered(await wallet.settle(payment, want, options));
      }
    } catch (error) {
      if (tab.life.signal.aborted) return this.saw("crash");
      const { name, message } = error as Error;
      this.saw(name);
      const expected =
        /^(Unsettled|GaveUp|Refusal|Held|Cancelled)$/.test(name) || /no order with|is damaged|timed out/.test(message);
      if (!expected) this.#broken.push(error);
      if (name === "Cancelled" && kind === "pay") copy.denied.add(order.reference);
      if (name !== "Unsettled" && kind === "pay" && !order.key) copy.denied.add(order.reference);
    } finally {
      tab.calls.delete(call);
    }
  }

  /** Answers a hold as someone would who had looked at the payee's books. */
  async #pay(
    { wallet }: Tab,
    order: kestrel.Order & { reference: bigint },
    want: kestrel.Firmness,
    options: kestrel.CallOptions,
  ) {
    this.#askedToSend.add(order.reference);
    try {
      return await wallet.pay(order, want, options);
    } catch (error) {
      if (!(error instanceof kestrel.Held) || this.time.chance(0.3)) throw error;
      this.saw(error.match ? "held for a match" : "held for the unseen");
      if (error.match?.reference === order.reference) return wallet.pay({ ...order, ifHeld: "skip" }, want, options);
      if (this.#cluster.ledger.uses.some(({ payment }) => payment.reference === order.reference)) throw error;
      return wallet.pay({ ...order, ifHeld: "pay" }, want, options);
    }
  }

  #fault(): void {
    const [time, cluster] = [this.time, this.#cluster];
    const [node, device] = [time.pick(cluster.nodes), time.pick(this.#devices)];
    const awhile = <T, K extends keyof T>(target: T, field: K, value: T[K], normal: T[K]) => {
      target[field] = value;
      time.after(time.pick([500, 4000, 15_000]), () => Object.assign(target as object, { [field]: normal }));
    };
    this.#lastFault = time.now;
    const faults = [
      () => awhile(node, "down", true, false),
      () => cluster.nodes.map((node) => awhile(node, "down", true, false)),
      () => cluster.nodes.map((node) => awhile(node, "busy", true, false)),
      () => cluster.nodes.map((node) => node.pool.clear()),
      () => node.restart(),
      () => awhile(cluster, "loss", 0.25, 0),
      () => awhile(cluster, "stalled", true, false),
      () => awhile(cluster, "anchorHeld", true, false),
      () => awhile(cluster, "anchorDown", true, false),
      () => cluster.reset(time.pick([0, 0.5, 1])),
      () => cluster.resetAndCarry(),
      () => cluster.nodes.some(({ stranded }) => stranded) || awhile(node, "stranded", cluster.ledger.copy(), undefined),
      () => awhile(cluster, "anchorDelayMs", 600, 0),
      () => awhile(cluster, "dateAheadMs", 45_000, 0),
      () => cluster.prune(),
      () => Object.assign(cluster.ledger, { deposit: 1000n }),
      () => Object.assign(time, { skewMs: time.pick([0, -1_500_000, 7_200_000]) }),
    ];
    const ofBooks = [
      () => device.copy.cut || Object.assign(device, { backup: new Map(device.copy.texts) }),
      () => device.replace(new Copy(new Map(device.backup))),
      () => {
        const cut = new Copy(
          new Map([...device.copy.texts].map(([name, text]) => [name, text.slice(0, time.upTo(text.length))])),
        );
        device.replace(Object.assign(cut, { cut: true }));
        time.after(3000, () => device.replace(new Copy()));
      },
    ];
    time.pick(this.#intact ? faults : [...faults, ...ofBooks])();
  }

  /** Ends the faults, brings an archive, and demands that every order which may have been sent is settled. */
  async #heal(): Promise<void> {
    await this.time.pass(15_000);
    this.#crashRate = 0;
    this.#cluster.first = 1;
    this.#cluster.ledger.deposit = 1000n;
    await this.time.pass(1000);
    for (const device of this.#devices) {
      if (device.copy.cut) device.replace(new Copy());
      const { wallet, copy } = this.#tab(device);
      await wallet.resume("final", { signal: AbortSignal.timeout(settleWithinMs) });
      const orders = await wallet.orders();
      this.#checkBook(copy, orders);
      ensure(!orders.some((order) => isLive(order) && order.state !== "signed"), "an order is still open");
    }
    await this.time.pass(3000);
  }

  #check(check: () => void): void {
    try {
      check();
    } catch (error) {
      this.#broken.push(error);
    }
  }

  #answered({ status, reason, payment }: kestrel.Result): void {
    this.saw(`${status} ${reason ?? ""}`.trim());
    if (status === "final" || status === "dropped") this.#check(() => this.#checkWord(status, payment));
  }

  /** The ledger's final and dropped never change, so an answer that matches one never does. */
  #checkWord(status: string, payment: kestrel.Payment): void {
    const truth = this.#cluster.ledger.decided(payment)?.status;
    ensure(truth === status, `order ${payment.reference} is ${status} by the wallet's word, and ${truth} by the chain's`);
  }

  #checkBook(copy: Copy, orders: kestrel.Entry[]): void {
    for (const order of orders) {
      const { key, state } = order;
      const [was, is] = [copy.closed.get(key), `${state} ${order.payment?.signature}`];
      ensure(!was || was === is, `${key} was closed as ${was}, and is now ${is}`);
      if (was || !(isClosed(order) || state === "lapsed")) continue;
      if (isClosed(order)) copy.closed.set(key, is);
      if (order.payment)
        this.#checkWord(state === "paid" ? "final" : "dropped", kestrel.parsePayment(kestrel.toJSON(order.payment)));
      if (state === "cancelled" && !key.startsWith("auto-")) copy.denied.add(BigInt(order.reference));
    }
  }

  #checkPaid({ id, payment }: Use, paid: Use[]): void {
    const { reference } = payment;
    const origin = this.#signed.get(id);
    const asks = origin?.calls.filter((call) => call.reference === reference) ?? [];
    ensure(origin && asks.length && this.#askedToSend.has(reference), `order ${reference} was paid unasked`);
    ensure(!origin.copy.denied.has(reference), `order ${reference} was paid, though the wallet said that it would not be`);
    const began = Math.min(...asks.map((call) => call.began));
    for (const earlier of paid.filter((use) => use.payment.reference === reference && use.payment.nonce < payment.nonce)) {
      // The risk that remains: another copy's payment that was in no block when this one was asked for, and that no node could list.
      const listed = origin.lastTrouble < began && asks.every(({ waiting }) => waiting.includes(earlier.id));
      const hidden = earlier.block.batch.time >= began && !listed;
      ensure(this.#signed.get(idOf(earlier.payment))?.copy !== origin.copy && hidden, `order ${reference} was paid twice`);
      this.saw("paid twice by two copies, as is allowed");
    }
    this.saw("paid");
  }
}
