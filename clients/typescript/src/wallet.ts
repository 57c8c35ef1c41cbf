import { glance, unopenedAmong } from "./accounts.js";
import { exitOf, isExit, parseAddress } from "./address.js";
import { aliasOfCancelled, reuseOf } from "./aliases.js";
import { type CallOptions, type Client, signalOf, type WaitOptions } from "./client.js";
import type { Ruling } from "./compare.js";
import { Desk } from "./desk.js";
import {
  checkDate,
  checkKey,
  checkNumbers,
  clockSlackSeconds,
  dateInKey,
  type Entry,
  isClosed,
  isMistyped,
  isReleasedKey,
  makeKey,
  plain,
  respelled,
  sameDate,
  secondOf,
  spellings,
} from "./entry.js";
import { Errand, type Task } from "./errand.js";
import { Cancelled, ensure, Held, hasCode, KeyReused, Lasting, PaidOtherwise, Refusal, Unsettled } from "./errors.js";
import { retry } from "./failover.js";
import { samePayment, sameTerms, type Terms } from "./identity.js";
import { type Signer, signed } from "./key.js";
import { conversionKey, isConverted, namesOrder, needsConversion, orderLifeSeconds, usedNonces } from "./kinds.js";
import { checkPayees } from "./payee.js";
import type { Payroll, PayrollResult } from "./payroll.js";
import { Payrun } from "./payrun.js";
import type { Proven } from "./proof.js";
import { checkFirmness, type Firmness } from "./receipts.js";
import { mostFee } from "./rules.js";
import { Search } from "./search.js";
import { Hash, type Hex, type Payment, parsePayment, shaped, toJSON } from "./shapes.js";
import { findBooked, findEnded, hasEnded, isForwarded, leading, mistyped } from "./spelling.js";
import { browserStore, memoryStore, type Store } from "./store.js";

/** An Order is a debt to be paid. */
export interface Order extends Ruling {
  /** Names the debt, such as an invoice. However often and wherever it is asked for, it pays once. With none, every call pays. */
  key?: string;
  /** The order's own date, which every caller must give alike: the same key with another date, or none, is another order. */
  placed?: Date;
  /** It needs its checksum, as formatAddress gives it, unless it has an account. */
  to: string;
  amount: bigint;
  /** The payer's note to the payee. */
  reference?: bigint;
  /** @deprecated A payment lasts 20 minutes, so anything less is refused. Cancel an order to end it sooner. */
  expirySeconds?: number;
}

export interface PayOptions extends WaitOptions {
  /** Is told before a key that has paid by nonces is converted. That costs the fee, and ends its use by earlier releases. */
  onConverting?: () => void;
}

/** What is proven of an order's payment, with the order's key. */
export type Result = Proven & { key: string };

/** A Wallet signs with one key. The ledger pays each of its orders once, so losing its store costs time and never money. */
export class Wallet {
  readonly address: Hex;
  readonly #desk: Desk;
  #hasAccount = false;
  #boundCancels = false;
  #lastPayee = "";

  constructor(
    private readonly client: Client,
    signer: Signer,
    store: Store = globalThis.indexedDB ? browserStore() : memoryStore(),
  ) {
    this.address = shaped(Hash, signer.address, "the signer's address");
    client.chain.anchor.keys.rememberIn(store);
    this.#desk = new Desk(client.chain, this.address, signer, store);
  }

  /** Returns a key for a new order. It holds the present date, so the key alone repeats the order from anywhere. */
  newKey(): string {
    return makeKey(this.client.chain.nodes.now() - clockSlackSeconds);
  }

  /** Pays an order, or finds how it ended. Check the status. After any error, it is safe to ask for the same order again. */
  async pay(order: Order, want: Firmness, options: PayOptions = {}): Promise<Result> {
    checkFirmness(want);
    const signal = signalOf(options);
    const result = resultOf(await this.#ask(order, { ...options, goal: "pay", want, signal }));
    if (want === "final" && namesOrder(result.payment)) await this.#bindFormerCancels(signal);
    return result;
  }

  /**
   * Pays each row of a payroll once, and waits until all are final. Check each result's state. After any error, it is safe
   * to run the same payroll again. The book does not list its rows. By default it tries for a minute, and 10 ms more for each row.
   */
  async payMany(payroll: Payroll, options: CallOptions = {}): Promise<PayrollResult[]> {
    const signal = options.signal ?? AbortSignal.timeout(60_000 + 10 * (payroll.rows?.length ?? 0));
    const payrun = new Payrun(this.#desk, payroll, signal);
    await this.#desk.released.checkListable(signal);
    await this.#glance(signal);
    await this.#checkPast(payroll.placed, signal);
    await checkPayees(
      this.client.chain,
      payroll.rows.map(({ to }) => to),
      signal,
    );
    const results = await payrun.run();
    await this.#bindFormerCancels(signal);
    return results;
  }

  /**
   * Is pay for an order that takes money out of the chain, to its `to` or else to the wallet's own address. It pays that
   * address's exit, and waits until that is final. The client's claim then has the anchor pay it out, at once or at any later time.
   */
  async withdraw(order: Omit<Order, "to"> & { to?: string }, options: PayOptions = {}): Promise<Result> {
    const [to, signal] = [exitOf(parseAddress(order.to ?? this.address)), signalOf(options)];
    const booked = order.key === undefined ? undefined : await this.order(order.key, { signal });
    if (!booked || booked.state === "recorded" || booked.state === "lapsed") {
      if (!booked && order.to !== undefined) await this.#checkPayee(order.to, signal);
      const refusal = await this.#whyNotWithdraw(termsOf({ ...order, to }), order.key ?? "", signal);
      const isRepeat = async ({ key }: { key?: string }) =>
        key !== undefined &&
        this.#findEnded(recordOf({ ...order, key, to }), spellings(key), signal).then(
          (ended) => ended.length > 0,
          (error: unknown) => !hasCode(error, "unknown_sender") && Promise.reject(error),
        );
      if (refusal && !(await isRepeat(order))) throw refusal;
    }
    return this.pay({ ...order, to }, "final", { ...options, signal });
  }

  /** Signs, but does not send. The same order gives the same payment until that expires. */
  async sign(order: Order, options: PayOptions = {}): Promise<Payment> {
    const signal = signalOf(options);
    const entry = await this.#ask(order, { ...options, goal: "sign", want: "final", signal });
    if (entry.state === "cancelling" && entry.payment) throw new Unsettled(entry.payment, "its cancel has not ended", entry.key);
    if (entry.state === "cancelling") throw new Lasting("the order's cancel has not ended");
    const payment = entry.state === "cancelled" || !entry.payment ? resultOf(entry).payment : entry.payment;
    // That of a closed order may be rebuilt from the ledger's record, or be a node's copy.
    if (signed(this.address, this.client.idOf(payment), payment.signature)) return payment;
    if (!entry.outcome?.place) throw new Refusal("order_closed", "the order was dropped, and no node still has its payment");
    return this.#desk.sign(payment, signal);
  }

  /** Sends a payment of this wallet, and sees its order through. The result's key is empty if the book does not list that. */
  async settle(signedPayment: Payment, want: Firmness, options: PayOptions = {}): Promise<Result> {
    checkFirmness(want);
    const [payment, signal] = [parsePayment(toJSON(signedPayment)), signalOf(options)];
    if (payment.from !== this.address) throw new TypeError("the payment is another wallet's");
    if (!signed(this.address, this.client.idOf(payment), payment.signature))
      throw new TypeError("the payment's signature is bad");
    const unsettled = (key: string) => (cause: unknown) => Promise.reject(new Unsettled(payment, cause, key));
    const listed = await this.orders({ signal }).catch(unsettled(""));
    const entry = listed.find((order) => order.payment && samePayment(order.payment, payment));
    const ended = entry && (await this.#follow(entry, { ...options, goal: "follow", want, signal }));
    if (ended?.outcome && ended.state !== "cancelled" && sameTerms(ended, payment)) return resultOf(ended);
    const key = entry?.key ?? "";
    return { ...(await this.client.settle(payment, want, { ...options, signal }).catch(unsettled(key))), key };
  }

  /** Sees through every order that may have been sent, looks the lapsed ones up, and returns them all. A page calls it when it loads. */
  async resume(want: Firmness, options: PayOptions = {}): Promise<Entry[]> {
    checkFirmness(want);
    const signal = signalOf(options);
    const open = (await this.pending({ signal })).filter(
      ({ state, payment }) =>
        state === "sent" || state === "cancelling" || (state === "lapsed" && (!payment || namesOrder(payment))),
    );
    // Node warns of a signal that many calls listen to.
    const following = open.map((entry) =>
      this.#follow(entry, { ...options, goal: "follow", want, signal: AbortSignal.any([signal]) }).catch(
        async (error: unknown) =>
          error instanceof Held ? ((await this.order(entry.key, { signal })) ?? entry) : Promise.reject(error),
      ),
    );
    await Promise.allSettled(following); // One that fails must not leave the others running after the call.
    return Promise.all(following);
  }

  /**
   * Closes an order for every device, by a void that costs the fee. Check the state: it is paid or dropped if the cancel came too late.
   * A key names an order in the book. A whole order needs no book, and can carry the answer to Held.
   * It throws PaidOtherwise if the order is cancelled, but its key has paid with another date.
   */
  async cancel(order: string | (Order & { key: string }), options: PayOptions = {}): Promise<Entry> {
    const signal = signalOf(options);
    const task: Task = {
      ...options,
      ...(typeof order === "string" ? {} : rulingOf(order)),
      goal: "cancel",
      want: "final",
      signal,
    };
    const asked =
      typeof order === "string" ? respelled(await this.#existing(order, signal), order) : await this.#checkTyping(order, signal);
    const entry = await this.#cancel(await this.#identify(asked, task), task);
    if (entry.state !== "cancelled" || dateInKey(entry.key) || isReleasedKey(entry.key)) return entry;
    // Like a payment, it does without the check if no node answers that.
    const alias = await aliasOfCancelled(this.#desk, entry, signal).catch(() => undefined);
    if (alias) throw new PaidOtherwise(reuseOf(alias));
    return entry;
  }

  /**
   * Gives up the key's past payments that no node shows, for good, and returns how many those are.
   * An order that one of them has paid can then pay again, so call it only once no such order can be asked for.
   */
  async waiveUnseen(options: CallOptions = {}): Promise<bigint> {
    const [{ chain, registrar, comparison }, signal] = [this.#desk, signalOf(options)];
    return retry(signal, async () => {
      const search = await Search.begin(chain, this.address, signal);
      // The table is read first, so that nothing which is paid during the search can count as missing.
      const edge = await search.table((await search.moment()).second, conversionKey, ({ floor }) => floor && floor + 1n);
      const table = edge && (await search.records(edge.found));
      ensure(edge && table, "no node shows the ledger's table of orders");
      const { moment } = table;
      const register = (await registrar.byTable(search, moment)) ?? (await registrar.byCount(search, moment));
      const heardAll = () => {
        const [silent] = search.silent;
        if (silent) throw new Error(`nothing was waived, since ${silent.url} gave no answer, and may have those payments`);
      };
      const nonces = isConverted(moment.account) ? register?.conversion?.nonces : moment.account.nonce;
      const unseen = usedNonces(moment.account) ? await comparison.waive(search, nonces, heardAll) : 0n;
      heardAll();
      return register ? unseen : registrar.waive(table, edge.found, signal);
    });
  }

  /** Returns the order with a key, however old, or nothing. Like the lists, it asks no node. */
  async order(key: string, options: CallOptions = {}): Promise<Entry | undefined> {
    return leading(await findBooked(this.#desk, key, signalOf(options)));
  }

  /** Lists the open orders and at least the last 50 closed ones, oldest first. */
  async orders(options: CallOptions = {}): Promise<Entry[]> {
    return (await this.#desk.book.orders(signalOf(options))).filter((entry) => !isForwarded(entry));
  }

  /** Lists the orders that are not closed. */
  async pending(options: CallOptions = {}): Promise<Entry[]> {
    return (await this.orders(options)).filter((entry) => !isClosed(entry));
  }

  /** Lists the payments that may have been sent, and are not known to be final. */
  async unsettled(options: CallOptions = {}): Promise<Payment[]> {
    return (await this.pending(options)).flatMap(({ state, payment }) => (state === "sent" && payment ? [payment] : []));
  }

  /** A new withdrawal that overdraws would use its key up. */
  async #whyNotWithdraw({ to, amount }: Terms, key: string, signal: AbortSignal): Promise<Error | undefined> {
    const { client } = this;
    const { on, max_outflow } = await client.escrow({ signal });
    if (!on || !max_outflow) return new Refusal("escrow_closed", "the anchor pays no claims, so this call has sent nothing");
    const [rules, expiry] = [
      await client.rules({ signal }),
      new Date(1000 * Number(client.chain.nodes.now() + orderLifeSeconds)),
    ];
    const opening = mostFee(rules, expiry, true);
    if (opening === mostFee(rules, expiry) || !(await unopenedAmong(client.chain, [to], signal)).length) return undefined;
    const { committed } = await client.account(this.address, { signal });
    const before = BigInt(needsConversion(committed)) + BigInt(key !== plain(key));
    const [{ balance }, fee] = [committed, opening + before * mostFee(rules, expiry)];
    if (amount + fee <= balance) return undefined;
    return new RangeError(
      `the first withdrawal to an address costs ${fee} with the opening fee, and the wallet has ${balance}, so this call has sent nothing`,
    );
  }

  /** Puts a nonce wallet's cancels and overdrafts on the ledger, so that they bind other devices. A failure leaves them to the next call. */
  async #bindFormerCancels(signal: AbortSignal): Promise<void> {
    if (this.#boundCancels) return;
    this.#boundCancels = true;
    try {
      const [old, listed] = await Promise.all([this.#desk.released.givenUp(signal), this.#desk.released.orders(signal)]);
      const since = listed.every(isClosed) ? [] : (await this.orders({ signal })).filter(isUnboundOverdraft);
      for (const entry of [...old, ...since].filter(({ key }) => !isReleasedKey(key)))
        await this.#cancel(respelled(entry, entry.key), { goal: "cancel", want: "final", ifHeld: "pay", signal });
    } catch {
      this.#boundCancels = false;
    }
  }

  async #ask(order: Order, task: Task): Promise<Entry> {
    const ruling = rulingOf(order);
    const { key } = recordOf({ ...order, key: order.key ?? "new" });
    const isRepeat = order.key !== undefined && (await this.order(key, task));
    if (!isRepeat) await this.#desk.released.checkListable(task.signal);
    if (!isRepeat && !isExit(order.to)) await this.#checkPayee(order.to, task.signal);
    if (order.key === undefined) await this.#glance(task.signal);
    const given = await this.#checkTyping({ ...order, key: order.key ?? this.newKey() }, task.signal);
    const asked = await this.#enter(await this.#identify(given, { ...task, ...ruling }), task.signal);
    if (asked.state === "recorded") await this.#glance(task.signal);
    const entry = await this.#run(asked, { ...task, ...ruling });
    if (!sameTerms(entry, asked) || !sameDate(entry, asked)) throw new KeyReused(entry.key, entry);
    return entry;
  }

  /** Sees one of the book's entries through, unless its order has ended under another spelling. */
  async #follow(entry: Entry, task: Task): Promise<Entry> {
    const others = spellings(entry.key).filter((key) => key !== entry.key);
    if (!others.length || isClosed(entry)) return this.#run(entry, task);
    const unsettled = (error: unknown) => Promise.reject(failureOf(entry, error));
    if (entry.state === "cancelling" || (await this.#findEnded(entry, others, task.signal).catch(unsettled)).length) {
      const cancel: Task = { ...task, goal: "cancel", want: "final" };
      const asked = respelled(entry, entry.key);
      return this.#cancel(await this.#identify(asked, entry.state === "cancelling" ? cancel : task), cancel);
    }
    const own = await this.#run(entry, task);
    return isForwarded(own) ? this.#run({ ...respelled(entry, plain(entry.key)), state: "lapsed" }, task) : own;
  }

  async #checkPayee(typed: string, signal: AbortSignal): Promise<void> {
    if (typed !== this.#lastPayee && typed !== this.address) await checkPayees(this.client.chain, [typed], signal);
    this.#lastPayee = typed;
  }

  async #cancel(asked: Entry, task: Task): Promise<Entry> {
    let entry = await this.#enter({ ...asked, onlyCancelled: true }, task.signal);
    if (isUnboundOverdraft(entry)) return this.#bindOverdraft(entry, task);
    // Only a released book knows of a cancel by nonce. An order that this book has closed stays as it is.
    if (entry.state === "cancelled")
      entry = await this.#desk.book.change(
        { ...entry, state: "cancelling", payment: undefined, outcome: undefined },
        task.signal,
        () => undefined,
      );
    // A void from no account would wait, and cost a fee once there is one.
    if (entry.state === "recorded") await this.#glance(task.signal);
    return this.#run(entry, task);
  }

  /** The ledger has no record of such an order. It stays dropped in this book, once a void has ended it. */
  async #bindOverdraft(dropped: Entry, task: Task): Promise<Entry> {
    const [{ book }, { signal }] = [this.#desk, task];
    const reopened = await book.enter({ ...respelled(dropped, dropped.key), state: "cancelling" }, signal, isUnboundOverdraft);
    const ended = await this.#run(reopened, task);
    return ended.state === "cancelled" ? book.enter({ ...dropped, bound: true }, signal, () => true) : ended;
  }

  /** Refuses a slip in a key that a wallet made, unless the book or the ledger has such an order. */
  async #checkTyping(order: Order & { key: string }, signal: AbortSignal): Promise<Entry> {
    const [asked, key] = [recordOf(order), plain(order.key)];
    const isDoubted = !order.placed && isMistyped(key, key.startsWith("auto-") ? await this.#desk.book.keys(signal) : []);
    if (
      isDoubted &&
      !(await this.order(order.key, { signal })) &&
      !(await this.#findEnded(asked, spellings(order.key), signal)).length
    )
      throw mistyped(key);
    return asked;
  }

  /**
   * Ends an order's former spellings, by a void if the task is a cancel and else by a forward.
   * It returns the order under the spelling that has decided it, or else under the plain one.
   */
  async #identify(asked: Entry, task: Task): Promise<Entry> {
    const [{ signal, goal }, own] = [task, plain(asked.key)];
    const as = (key: string): Entry => ({ ...asked, key, ...(goal === "cancel" && { onlyCancelled: true }) });
    const entries = new Map((await findBooked(this.#desk, asked.key, signal)).map((entry) => [entry.key, entry]));
    const lead = () => leading([...entries.values()]);
    const former = [...new Set([...entries.keys(), asked.key])].filter((key) => key !== own);
    const guesses = spellings(asked.key).filter((key) => key !== own && !former.includes(key));
    if (!former.length && !guesses.length) return asked;
    const booked = lead();
    if (booked) await this.#enter(as(booked.key), signal); // which refuses other terms
    // A cancel that is cut short must stay pending until every spelling has ended.
    for (const key of booked && !isClosed(booked) && goal === "cancel" ? [own, ...former] : [])
      entries.set(key, await this.#desk.book.change(entries.get(key) ?? as(key), signal, () => ({ state: "cancelling" })));
    const unsettled = (error: unknown) =>
      Promise.reject(booked && !(error instanceof Unsettled) ? failureOf(booked, error) : error);
    const found = [...entries.values()].some(hasEnded) ? [] : await this.#findEnded(asked, guesses, signal).catch(unsettled);
    const end = async (key: string, goal: "cancel" | "forward") => {
      if (!entries.has(key) && lead()?.state === "paid") return;
      const step: Task = { ...task, goal, want: "final", onChange: undefined };
      if (!entries.has(key)) await this.#glance(signal);
      entries.set(
        key,
        await (goal === "cancel" ? this.#cancel(as(key), step) : this.#run(await this.#enter(as(key), signal), step)),
      );
    };
    if (goal === "cancel" && lead()?.state !== "paid" && !found.length) {
      const voids = [...former, own].map((key) => end(key, goal).catch(unsettled)); // each is racing a payment
      await Promise.allSettled(voids);
      await Promise.all(voids);
      return as(lead()?.key ?? own);
    }
    for (const key of [...found, ...former]) await end(key, goal === "cancel" ? goal : "forward").catch(unsettled);
    if (![...entries.values()].some((entry) => entry.key !== own && hasEnded(entry))) return as(own);
    await end(own, "cancel");
    return as(lead()?.key ?? own);
  }

  async #findEnded(recorded: Entry, keys: string[], signal: AbortSignal): Promise<string[]> {
    if (!keys.length) return [];
    await this.#glance(signal);
    await this.#checkPast(recorded.placed, signal);
    return findEnded(this.#desk, recorded, keys, signal);
  }

  /** Returns the book's entry for an order, which it records if there is none. */
  async #enter(recorded: Entry, signal: AbortSignal): Promise<Entry> {
    const [{ key }, { book }] = [recorded, this.#desk];
    let entry = await (isReleasedKey(key) ? this.#existing(key, signal) : book.find(key, signal));
    // A cancel with a wrong date has ended another order than this one, so it must not bar this one's cancel.
    const isBeside = (other: Entry) =>
      !!recorded.onlyCancelled && !!other.onlyCancelled && !other.payment && !sameDate(other, recorded);
    if (!entry || isBeside(entry)) {
      await this.#checkPast(recorded.placed, signal);
      entry = await book.enter(recorded, signal, isBeside);
    }
    if (!(sameTerms(entry, recorded) || isForwarded(entry)) || !sameDate(entry, recorded)) throw new KeyReused(key, entry);
    return entry;
  }

  async #checkPast(placed: Date | undefined, signal: AbortSignal): Promise<void> {
    const isAhead = () => secondOf(placed) > this.client.chain.nodes.now() + clockSlackSeconds;
    if (isAhead()) await glance(this.client.chain, this.address, signal); // which sets the clock right
    if (isAhead()) throw new RangeError(`the order is placed at ${placed?.toISOString()}, which is still to come`);
  }

  async #run(entry: Entry, task: Task): Promise<Entry> {
    const errand = new Errand(this.#desk, entry, task);
    return errand.run().catch((error: unknown) => Promise.reject(failureOf(errand.entry, error)));
  }

  async #existing(key: string, signal: AbortSignal): Promise<Entry> {
    const entry = await this.order(key, { signal });
    const rule = isReleasedKey(key) ? ", and only a wallet makes keys of that shape" : "";
    if (!entry) throw new RangeError(`the book has no order with the key ${JSON.stringify(key)}${rule}`);
    return entry;
  }

  async #glance(signal: AbortSignal): Promise<void> {
    if (!this.#hasAccount) await glance(this.client.chain, this.address, signal);
    this.#hasAccount = true;
  }
}

function failureOf({ key, state, payment }: Entry, error: unknown): unknown {
  const mayPay = payment && state !== "signed" && state !== "held" && state !== "lapsed";
  return mayPay ? new Unsettled(payment, error, key) : error;
}

const isUnboundOverdraft = ({ key, state, payment, bound }: Entry): boolean =>
  state === "dropped" && !!payment && !namesOrder(payment) && !bound && !isReleasedKey(key);

const recordOf = (order: Order & { key: string }): Entry => ({
  key: order.key,
  ...termsOf(order),
  ...dateOf(order),
  state: "recorded",
});

function resultOf({ key, state, outcome }: Entry): Result {
  if (state === "cancelled" || !outcome) throw new Cancelled(key);
  return { ...outcome, key };
}

function termsOf({ to, amount, reference = 0n, expirySeconds = 1200 }: Order) {
  checkNumbers({ amount, reference });
  if (!(expirySeconds >= 1200))
    throw new RangeError("a payment lasts 20 minutes; leave expirySeconds out, and cancel the order to end it sooner");
  return { to: isExit(to) ? to : parseAddress(to), amount, reference };
}

function dateOf({ key, placed }: Order & { key: string }): { placed?: Date } {
  checkKey(key);
  if (placed !== undefined) checkDate(placed);
  const own = dateInKey(plain(key));
  if (own && placed && secondOf(own) !== secondOf(placed))
    throw new RangeError("placed needs a key of the caller's own, since one that a wallet makes has its date");
  const date = own ?? placed;
  return date ? { placed: new Date(1000 * Number(secondOf(date))) } : {};
}

function rulingOf({ key, ifHeld, accept }: Order): Ruling {
  if (![undefined, "pay", "skip"].includes(ifHeld)) throw new TypeError(`ifHeld is ${ifHeld}; want pay or skip`);
  if (accept && (ifHeld !== "skip" || key === undefined))
    throw new TypeError("only an order with a key that is to be skipped can accept a payment");
  return { ...(key && { key }), ifHeld, accept: accept && parsePayment(toJSON(accept)) };
}
