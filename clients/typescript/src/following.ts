// Seeing an order's payment through to a proof, and clearing the nonces that it waits for.

import * as v from "valibot";
import { agreedAccount } from "./accounts.js";
import { blockers, entryOf, promote, take } from "./book.js";
import { type Desk, defaultExpirySeconds, maxExpirySeconds, signPayment } from "./desk.js";
import { expiryOf } from "./expiry.js";
import { paymentID } from "./hashes.js";
import type { Node } from "./node.js";
import { type Entry, move, samePayment } from "./orders.js";
import type { Outcome, Proven } from "./proof.js";
import { type Firmness, isSettled, post, prove, Wait } from "./receipts.js";
import { Failure, type Hex, type Payment, Receipt } from "./shapes.js";

/** How long a payment waits behind one that was signed and never sent, before that nonce is voided. */
const signedGraceMs = 10_000;
const maxPosted = 1000;
/** A clock can be this fast without the nodes' dates showing it. */
const clockSlackSeconds = 5n;

const Answers = v.array(v.union([Failure, Receipt]));

export interface Watch {
  want: Firmness;
  signal: AbortSignal;
  onChange?: ((outcome: Outcome) => void) | undefined;
}

export class Following {
  /** The nodes at which some call is clearing the way, which then serves the others too. */
  readonly #clearing = new Set<Node>();

  /** When each payment was first found waiting for a lower nonce. It outlasts a call, which may be shorter than the grace. */
  readonly #blockedSince = new Map<Hex, number>();

  constructor(private readonly desk: Desk) {}

  /** Returns what is proven of an order's payment. It posts the payment, or a void if the order is being cancelled. */
  async follow(key: string, payment: Payment, watch: Watch): Promise<Proven> {
    const { signal, onChange } = watch;
    await this.#prepare(key, payment, signal);
    for (;;) {
      const entry = await this.desk.record.find(key, signal);
      const own = samePayment(entry?.payment, payment) ? entry : undefined;
      if (own?.outcome && isSettled(own.outcome.status)) {
        const { outcome } = own;
        queueMicrotask(() => onChange?.(outcome));
        return outcome;
      }
      const cancelling = own?.state === "cancelling";
      if (cancelling && !(await this.#isHarmless(payment, signal))) {
        const rival = await this.#voidOf(payment.nonce, signal);
        if (rival) await this.#wait(rival, own, { want: "final", signal });
      } else {
        const proven = await this.#wait(payment, entry, cancelling ? { ...watch, want: "final" } : watch);
        if (proven) return proven;
      }
    }
  }

  /** Saves that the payment may have been sent, and closes what the anchor alone can. */
  async #prepare(key: string, payment: Payment, signal: AbortSignal): Promise<void> {
    const { chain, record } = this.desk;
    const certified = await record.edit(signal, (book) => {
      const entry = entryOf(book, key);
      if (entry && samePayment(entry.payment, payment)) move(entry, "send");
      return entry?.outcome && !isSettled(entry.outcome.status);
    });
    const terms = certified && (await chain.anchor.terms(signal).catch(() => undefined));
    if (terms) await record.edit(signal, (book) => promote(book, chain.genesis.chainID, terms));
  }

  /** Reports whether posting a payment can do no more than fetch its proof. */
  async #isHarmless(payment: Payment, signal: AbortSignal): Promise<boolean> {
    const { nonce } = payment;
    const { chain, address, record } = this.desk;
    if (nonce < (await record.read(signal)).floor) return true;
    const { final } = await agreedAccount(chain, address, signal);
    return nonce < final.nonce || expiryOf(payment) + clockSlackSeconds < chain.nodes.now();
  }

  /** Returns nothing if another call moves the order, since the payment may then be the wrong one to post. */
  async #wait(payment: Payment, entry: Entry | undefined, { want, signal, onChange }: Watch): Promise<Proven | undefined> {
    const { chain, record } = this.desk;
    const moved = new AbortController();
    const id = paymentID(chain.genesis.chainID, payment);
    const beforePost = async (node: Node, waitsFor?: bigint) => {
      if (waitsFor !== undefined && waitsFor < payment.nonce) {
        const blockedSince = this.#blockedSince.get(id) ?? performance.now();
        this.#blockedSince.set(id, blockedSince);
        await this.#clearWay(node, waitsFor, payment.nonce, performance.now() - blockedSince >= signedGraceMs, signal);
      }
      if (entry && (await record.find(entry.key, signal))?.state !== entry.state) moved.abort();
    };
    const wish = { id, payment, racing: !!entry && !samePayment(entry.payment, payment), want, onChange, beforePost };
    const proven = await new Wait(chain, wish, AbortSignal.any([signal, moved.signal])).untilProven().catch((error: unknown) => {
      if (!moved.signal.aborted) throw error;
      return undefined;
    });
    if (proven) await this.#take(proven, signal);
    return proven && { ...proven, payment };
  }

  #take(proven: Proven, signal: AbortSignal): Promise<void> {
    this.#blockedSince.delete(proven.id);
    return this.desk.record.edit(signal, (book) => take(book, this.desk.chain.genesis.chainID, proven));
  }

  /** Posts what the book has for the nonces from one up to another. Their tab may have closed, or a node given them up. */
  async #clearWay(node: Node, from: bigint, to: bigint, voidSigned: boolean, signal: AbortSignal): Promise<void> {
    if (this.#clearing.has(node)) return;
    this.#clearing.add(node);
    try {
      // Each payment that turns out to be dropped leaves a nonce to void.
      while (await this.#postBlockers(node, from, to, voidSigned, signal));
    } catch {
      // The next try does this again, and the payment's own post says what is wrong.
    } finally {
      this.#clearing.delete(node);
    }
  }

  /** Reports whether any of them was proven dropped. */
  async #postBlockers(node: Node, from: bigint, to: bigint, voidSigned: boolean, signal: AbortSignal): Promise<boolean> {
    const { chain, record } = this.desk;
    const { toVoid } = blockers(await record.read(signal), from, to, voidSigned);
    const voids = [];
    for (const nonce of toVoid.slice(0, maxPosted)) voids.push(await this.#voidOf(nonce, signal));
    // The signer may have been slow, so the book is read again, for an order that has been cancelled meanwhile.
    const { payments } = blockers(await record.read(signal), from, to, voidSigned);
    const posted = [...payments, ...voids.filter((p) => !!p)].sort((a, b) => Number(a.nonce - b.nonce)).slice(0, maxPosted);
    if (!posted.length) return false;
    const { said } = await post(chain, node, posted, Answers, signal);
    const dropped = posted.filter((_, i) => v.is(v.object({ status: v.literal("dropped") }), said[i]));
    for (const payment of dropped) {
      const { proven } = await prove(chain, node, paymentID(chain.genesis.chainID, payment), signal);
      if (!isSettled(proven.status)) return false;
      await this.#take(proven, signal);
    }
    return dropped.length > 0;
  }

  /** Returns a void that nodes will take, unless another call has put the nonce to use meanwhile. */
  async #voidOf(nonce: bigint, signal: AbortSignal): Promise<Payment | undefined> {
    const { chain, address, record } = this.desk;
    const now = chain.nodes.now();
    const isTimely = (p: Payment) => p.nonce === nonce && expiryOf(p) >= now && expiryOf(p) <= now + BigInt(maxExpirySeconds);
    const before = await record.read(signal);
    const kept = before.voids.find(isTimely);
    if (kept) return kept;
    const fresh = await signPayment(this.desk, { to: address, amount: 0n, reference: 0n }, nonce, defaultExpirySeconds, signal);
    return record.edit(signal, (book) => {
      if (!blockers(book, nonce, nonce + 1n, true).toVoid.length) return undefined;
      const chosen = book.voids.find(isTimely) ?? fresh;
      book.voids = [...book.voids.filter((p) => p.nonce !== nonce), chosen];
      return chosen;
    });
  }
}
