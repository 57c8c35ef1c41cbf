import * as v from "valibot";
import { Book } from "./book.js";
import { Compared } from "./byhand.js";
import type { Chain } from "./chain.js";
import { Comparison } from "./compare.js";
import { digest } from "./digest.js";
import { type Entry, plain, respelled } from "./entry.js";
import { Lasting, messageOf } from "./errors.js";
import { paymentID } from "./hashes.js";
import { orGiveUp } from "./http.js";
import { isForward, nonceVoidOf } from "./identity.js";
import { type Signer, signAll, signed } from "./key.js";
import { isConversion, kindOf, namesOrder, sinceOf, type Unsigned } from "./kinds.js";
import { PaidOrders } from "./paidorders.js";
import type { Proven } from "./proof.js";
import { isSettled, Wait } from "./receipts.js";
import { Registrar } from "./register.js";
import { Released } from "./released.js";
import type { Hex, Payment } from "./shapes.js";
import type { Store } from "./store.js";
import { Text } from "./text.js";

export interface Signed {
  id: Hex;
  payment: Payment;
}

/** Each is posted and followed by itself. */
const voidsAtOnce = 100;

/** A Desk is what the calls of one wallet share. */
export class Desk {
  readonly book: Book;
  readonly released: Released;
  readonly registrar: Registrar;
  /** Decides the orders that were sent before a waiver, whose payments may be among those that it gave up. */
  readonly unwaived: Registrar;
  readonly comparison: Comparison;
  readonly paid: PaidOrders;
  readonly compared: Text<Compared>;
  /** Reports whether the last release has left a payroll's rows open in the store. It gives nothing if that never ran it. */
  readonly hasSentRows: (payroll: string, placed: bigint, signal: AbortSignal) => Promise<boolean | undefined>;
  #signsLots = false;

  constructor(
    readonly chain: Chain,
    readonly address: Hex,
    private readonly signer: Signer,
    store: Store,
  ) {
    const name = `${chain.genesis.chainID}/${address}`;
    const released = new Released(store, name);
    this.released = released;
    this.book = new Book(store, `${name}-orders`, released);
    this.paid = new PaidOrders(store, `${name}-paid`);
    this.compared = new Text(store, `${name}-compared`, Compared);
    this.registrar = new Registrar(store, `${name}-register`);
    this.unwaived = new Registrar(store, `${name}-unwaived`);
    this.comparison = new Comparison(store, `${name}-nonces`, released, this.book);
    this.hasSentRows = async (payroll, placed, signal) => {
      const note = new Text(store, `${name}-payroll.${digest(payroll, [], [placed])}`, v.object({ keys: v.string() }));
      const sent = await note.read(signal);
      return sent && !!sent.keys;
    };
  }

  /** Is a wait's round. If enough nodes say that revoked payments wait for some nonces, and so keep the payment out, it voids those before it fails. */
  round(wait: Wait, payment: Unsigned, signal: AbortSignal, isWanted?: () => Promise<boolean>): Promise<Proven | undefined> {
    return wait.round(isWanted).catch(async (error: unknown) => {
      // One liar could otherwise spend the key's fees, or release a payment that was left behind a gap on purpose.
      if (this.chain.nodes.enough(wait.sawGap.keys())) {
        const [first, length] = [isConversion(payment) ? payment.reference : 0n, Math.min(...wait.sawGap.values(), voidsAtOnce)];
        const voids = Array.from({ length }, (_, i) => nonceVoidOf(this.address, first + BigInt(i), sinceOf(payment)));
        const signed: Signed[] = [];
        for (const each of voids) signed.push(...(await this.signMany([each], signal)));
        await Promise.allSettled(signed.map((each) => new Wait(this.chain, { ...each, want: "final" }, signal).round()));
      }
      throw error;
    });
  }

  async sign(unsigned: Unsigned, signal: AbortSignal): Promise<Payment> {
    const [only] = await this.signMany([unsigned], signal);
    return (only as Signed).payment;
  }

  /** Checks a lone signature, and the first of the first lot, which shows a wrong key. A check costs far more than a signature, and nodes refuse a bad one. */
  async signMany(unsigned: Unsigned[], signal: AbortSignal): Promise<Signed[]> {
    const ids = unsigned.map((payment) => paymentID(this.chain.genesis.chainID, payment));
    // A person who declines on a device must not be asked again and again.
    const declined = (cause: unknown) => Promise.reject(new Lasting(`the signer: ${messageOf(cause)}`, { cause }));
    const signatures = await orGiveUp(signAll(this.signer, ids, signal).catch(declined), signal, "the signer");
    const isTrusted = ids.length > 1 && this.#signsLots;
    const all = unsigned.map(({ from, to, amount, reference, nonce, expires }, i) => {
      const [id = "", signature = ""] = [ids[i], signatures[i]];
      if (signature.length !== 128 || (i === 0 && !isTrusted && !signed(this.address, id, signature)))
        throw new Lasting("the signer's signature is not its address's");
      return { id, payment: { from, to, amount, reference, nonce, expires, signature } };
    });
    this.#signsLots ||= ids.length > 1;
    return all;
  }

  /** Saves what is proven of the payment or void that decided an order, and closes the order if that is anchored. */
  async conclude(entry: Entry, outcome: Proven, signal: AbortSignal): Promise<Entry> {
    if (!isSettled(outcome.status)) return this.book.change(entry, signal, () => ({ outcome }));
    const { payment } = outcome;
    if (namesOrder(payment)) await this.registrar.learn(outcome, signal);
    if (kindOf(payment) === "void") return this.book.change(entry, signal, () => ({ state: "cancelled", outcome }));
    const forwards = isForward(payment) && entry.key !== plain(entry.key);
    if (forwards && outcome.status !== "final") return this.book.change(entry, signal, () => ({ state: "dropped", outcome }));
    if (forwards && (entry.payment || entry.state === "cancelling"))
      await this.book.change({ ...respelled(entry, plain(entry.key)), state: "lapsed" }, signal, () =>
        entry.state === "cancelling" ? { state: "cancelling" } : undefined,
      );
    // The ledger's terms are the order's, whatever this book was told. A nonce payment may only be like its order.
    const { to, amount, reference } = namesOrder(payment) ? payment : entry;
    const state = outcome.status === "final" ? "paid" : "dropped";
    if (state === "paid") await this.paid.add({ key: entry.key, id: outcome.id, to, amount, reference, followed: false }, signal);
    return this.book.change(entry, signal, () => ({ state, to, amount, reference, payment, outcome, match: undefined }));
  }
}
