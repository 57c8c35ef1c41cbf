import { parseAddress } from "./address.js";
import { entryOf, notice } from "./book.js";
import { type CallOptions, type Client, signalOf, type WaitOptions } from "./client.js";
import { compare } from "./compare.js";
import { type Desk, defaultExpirySeconds, maxExpirySeconds } from "./desk.js";
import { Cancelled, ensure, Held, KeyReused, Unsettled } from "./errors.js";
import { Following, type Watch } from "./following.js";
import { type IfHeld, suspects } from "./hold.js";
import { within } from "./http.js";
import { newSeed, type Signer, signed } from "./key.js";
import {
  automatic,
  checkKey,
  type Entry,
  isAutomatic,
  isClosed,
  isLive,
  move,
  needsPayment,
  samePayment,
  sameTerms,
} from "./orders.js";
import type { Proven } from "./proof.js";
import { including } from "./ranges.js";
import { recaller } from "./recall.js";
import { checkFirmness, type Firmness } from "./receipts.js";
import { Record } from "./record.js";
import { Hash, type Hex, maxUint64, type Payment, parsePayment, shaped, toJSON } from "./shapes.js";
import { type Request, Signing } from "./signing.js";
import { browserStore, type Store } from "./store.js";
import { survey } from "./survey.js";

/** An Order is a payment that is asked for. */
export interface Order {
  /** Names the debt, such as an invoice. However often one key is asked for, it pays once. With none, every call pays. */
  key?: string;
  to: string;
  amount: bigint;
  /** The payer's note to the payee. */
  reference?: bigint;
  /** The longest that a payment may take to enter a block, up to an hour. It gets at least half. The default is 20 minutes. */
  expirySeconds?: number;
  /** The answer to Held. */
  ifHeld?: IfHeld;
  /** The payment that "skip" takes, from Held. Without it, "skip" takes only one that was signed for this key, or the last Held's match. */
  accept?: Payment | undefined;
}

/** What is proven of an order's payment, with the order's key. */
export type Result = Proven & { key: string };

/** A wallet on a busy key can lose its nonce to another device again and again. */
const maxSignatures = 5;
const tidyMs = 500;

const automaticKey = () => automatic + newSeed().slice(0, 32);
const hasLapsed = ({ status, place }: Proven) => status === "dropped" && !place;

/** A Wallet signs with one key. It keeps a book of orders, and saves each step before it takes it. */
export class Wallet {
  readonly address: Hex;
  readonly #desk: Desk;
  readonly #record: Record;
  readonly #signing: Signing;
  readonly #following: Following;

  constructor(
    private readonly client: Client,
    signer: Signer,
    store: Store = browserStore(),
  ) {
    this.address = shaped(Hash, signer.address, "the signer's address");
    this.#record = new Record(store, `${client.genesis.chainID}/${this.address}`);
    this.#desk = { chain: client.chain, address: this.address, signer, record: this.#record };
    this.#signing = new Signing(this.#desk);
    this.#following = new Following(this.#desk);
  }

  /** Pays an order, or finds how it ended. Check the status. After any error, it is safe to ask for the same key again. */
  async pay(order: Order, want: Firmness, options: WaitOptions = {}): Promise<Result> {
    checkFirmness(want);
    const request = requestOf(order, true, signalOf(options));
    const { key, signal } = request;
    try {
      for (;;) {
        const payment = await this.#paymentFor(request);
        const hasCompared = !!request.unseen;
        const recall = request.keyed && request.ifHeld !== "pay" && !hasCompared ? this.#recaller(key, signal) : undefined;
        const result = await this.#follow(key, payment, { ...options, want, signal, recall });
        if (result.status === "dropped" && (await this.order(key, { signal }))?.state === "cancelled") throw new Cancelled(key);
        // An expiry that this call chose is the caller's limit. An earlier call's is not.
        const expiredHere = result.reason === "expired" && request.signed.some((p) => samePayment(p, payment));
        if (!hasLapsed(result) || expiredHere || request.signed.length >= maxSignatures) return result;
      }
    } finally {
      if (!request.keyed) await this.#tidy(key);
    }
  }

  /** Takes a nonce and signs, but does not send. The same key gives the same payment, until that is proven to have lapsed. */
  async sign(order: Order, options: CallOptions = {}): Promise<Payment> {
    const request = requestOf(order, false, signalOf(options));
    try {
      return await this.#paymentFor(request);
    } finally {
      if (!request.keyed) await this.#tidy(request.key);
    }
  }

  /** Sends a payment of this wallet and sees it through. It never signs that order again. */
  async settle(signedPayment: Payment, want: Firmness, options: WaitOptions = {}): Promise<Result> {
    checkFirmness(want);
    const [payment, signal] = [parsePayment(toJSON(signedPayment)), signalOf(options)];
    if (payment.from !== this.address) throw new TypeError("the payment is another wallet's");
    if (!signed(this.address, this.client.idOf(payment), payment.signature))
      throw new TypeError("the payment's signature is bad");
    const { to, amount, reference } = payment;
    const unknown: Entry = { key: automaticKey(), to, amount, reference, state: "sent", payment };
    const entering = this.#record.edit(signal, (book) => {
      const known = book.orders.find((entry) => samePayment(entry.payment, payment));
      if (known) return known.key;
      // It may be that of an order which the book has lost.
      notice(book, payment);
      book.orders.push(unknown);
      return unknown.key;
    });
    const key = await entering.catch(unsettled(unknown.key, payment));
    const result = await this.#follow(key, payment, { ...options, want, signal, recall: this.#recaller(key, signal) });
    if (isAutomatic(key)) await this.#tidy(key);
    return result;
  }

  /** Sees through every order that may have been sent, and returns them as they then stand. A page calls it when it loads. */
  async resume(want: Firmness, options: WaitOptions = {}): Promise<Entry[]> {
    checkFirmness(want);
    const signal = signalOf(options);
    const open = (await this.pending({ signal })).filter(isLive).filter(({ state }) => state !== "signed");
    const recall = recaller(this.#desk, ({ state }) => state === "sent", signal);
    const following = open.map(async ({ key, payment }) => {
      const own = AbortSignal.any([signal]); // Node warns of a leak if many listen to one signal.
      await this.#follow(key, payment, { ...options, want, signal: own, recall });
      return this.#existing(key, own).catch(unsettled(key, payment));
    });
    await Promise.allSettled(following); // One that fails must not leave the others running after the call.
    return Promise.all(following);
  }

  /**
   * Closes an order, and returns it. One that may have been sent is raced by a payment of 0 with its nonce,
   * which costs the fee if it wins. Check the state: it is paid or dropped if the cancel came too late.
   * It sends no other order, so it waits behind an earlier one that is in no block, until that is repeated or cancelled too.
   */
  async cancel(key: string, options: CallOptions = {}): Promise<Entry> {
    const signal = signalOf(options);
    const listed = await this.#record.edit(signal, (book) => {
      const entry = entryOf(book, key);
      if (entry) move(entry, "cancel");
      return entry;
    });
    const entry = listed ?? (await this.#existing(key, signal));
    if (isClosed(entry)) return entry;
    // Another call has recorded it just now.
    if (!listed || !isLive(entry)) return this.cancel(key, { signal });
    await this.#follow(key, entry.payment, { want: "final", signal, onlyVoids: true });
    return this.#existing(key, signal).catch(unsettled(key, entry.payment));
  }

  /**
   * Gives up comparing orders with the past payments that can't be compared, for good, and returns how many those are.
   * An order that one of them has paid will pay again, so call it only once no such order can be asked for.
   */
  async waiveUnseen(options: CallOptions = {}): Promise<bigint> {
    const [desk, signal] = [this.#desk, signalOf(options)];
    const { sight, unseen } = await compare(desk, await survey(desk, signal), signal);
    const silent = unseen.silent.join(" and ");
    ensure(!silent, `nothing was waived, since ${silent} gave no answer, and may have those payments`);
    return this.#record.edit(signal, (book) => {
      const waived = unseen.nonces + book.forgotten;
      Object.assign(book, { known: including(book.known, 0n, sight.final.nonce), forgotten: 0n });
      return waived;
    });
  }

  /** Returns the order with a key, however old, or nothing. Like the lists, it asks no node. */
  order(key: string, options: CallOptions = {}): Promise<Entry | undefined> {
    return this.#record.find(key, signalOf(options));
  }

  /** Lists the open orders and at least the last 50 closed ones, oldest first. */
  async orders(options: CallOptions = {}): Promise<Entry[]> {
    return structuredClone((await this.#record.read(signalOf(options))).orders);
  }

  /** Lists the orders that are not closed. */
  async pending(options: CallOptions = {}): Promise<Entry[]> {
    return (await this.orders(options)).filter((entry) => !isClosed(entry));
  }

  /** Lists the payments that may have been sent, and are not known to be final. */
  async unsettled(options: CallOptions = {}): Promise<Payment[]> {
    return (await this.pending(options)).flatMap(({ state, payment }) => (state === "sent" && payment ? [payment] : []));
  }

  async #existing(key: string, signal: AbortSignal): Promise<Entry> {
    const entry = await this.#record.find(key, signal);
    const rule = isAutomatic(key) ? ", and only a wallet makes keys of that shape" : "";
    if (!entry) throw new RangeError(`the book has no order with the key ${JSON.stringify(key)}${rule}`);
    return entry;
  }

  /** Returns the order's present payment, which it signs if there is none that could pay. */
  async #paymentFor(request: Request): Promise<Payment> {
    const { key, to, amount, reference, keyed, send, signal } = request;
    const recorded: Entry = { key, to, amount, reference, state: "recorded" };
    let entry = await (keyed && isAutomatic(key) ? this.#existing(key, signal) : this.#record.enter(recorded, signal));
    if (!sameTerms(entry, request)) throw new KeyReused(key, entry);
    if (needsPayment(entry)) {
      const earlier = request.signed.length;
      try {
        await this.#signing.sign(request);
        entry = await this.#existing(key, signal);
      } catch (error) {
        const saved = request.signed[earlier];
        throw saved && send ? new Unsettled(saved, error, key) : error;
      }
    }
    if (entry.state === "held") {
      const { match } = entry;
      const book = await this.#record.read(signal);
      const older = structuredClone(suspects(book, entry).filter((payment) => !samePayment(match, payment)));
      const { nonces = 0n, silent, unheard } = request.unseen ?? {};
      throw new Held(key, match, book.forgotten + nonces, older, { silent, unheard });
    }
    if (entry.state === "cancelled") throw new Cancelled(key);
    ensure(entry.payment, "the book has been put back to an older copy during the call");
    if (entry.state === "cancelling" && !send) throw new Unsettled(entry.payment, "its cancel has not ended", key);
    return entry.payment;
  }

  #recaller(key: string, signal: AbortSignal): Watch["recall"] {
    return recaller(this.#desk, (entry) => entry.key === key, signal);
  }

  async #follow(key: string, payment: Payment, watch: Watch): Promise<Result> {
    return { ...(await this.#following.follow(key, payment, watch).catch(unsettled(key, payment))), key };
  }

  /** Closes an order that has no payment and that no caller can ask for again. If this fails, it only stays listed. */
  async #tidy(key: string): Promise<void> {
    await within(new AbortController().signal, tidyMs, (signal) =>
      this.#record.edit(signal, (book) => {
        const entry = entryOf(book, key);
        if (entry && needsPayment(entry)) move(entry, "cancel");
      }),
    ).catch(() => {});
  }
}

const unsettled = (key: string, payment: Payment) => (cause: unknown) => Promise.reject(new Unsettled(payment, cause, key));

function requestOf(order: Order, send: boolean, signal: AbortSignal): Request {
  const { key = automaticKey(), amount, reference = 0n, expirySeconds = defaultExpirySeconds, ifHeld } = order;
  checkKey(key);
  for (const [name, n] of Object.entries({ amount, reference })) {
    if (typeof n !== "bigint" || n < 0n || n > maxUint64)
      throw new RangeError(`the ${name} is ${n}; want a bigint from 0 to 2⁶⁴ − 1`);
  }
  if (!Number.isInteger(expirySeconds) || expirySeconds < 1 || expirySeconds > maxExpirySeconds) {
    throw new RangeError(`the expiry is ${expirySeconds}; want 1 to 3,600 whole seconds`);
  }
  if (![undefined, "pay", "skip"].includes(ifHeld)) throw new TypeError(`ifHeld is ${ifHeld}; want pay or skip`);
  const keyed = order.key !== undefined;
  const accept = order.accept && parsePayment(toJSON(order.accept));
  if (accept && (ifHeld !== "skip" || !keyed))
    throw new TypeError("only an order with a key that is to be skipped can accept a payment");
  return { key, keyed, to: parseAddress(order.to), amount, reference, expirySeconds, ifHeld, accept, send, signal, signed: [] };
}
