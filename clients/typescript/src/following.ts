// Seeing an order's payment through to a proof, and clearing the nonces that it waits for.

import * as v from "valibot";
import { blockers, entryOf, isWithin, openNonces, promote, take } from "./book.js";
import { deserted } from "./compare.js";
import type { Desk } from "./desk.js";
import { Refusal, Unknown } from "./errors.js";
import { paymentID } from "./hashes.js";
import type { Node } from "./node.js";
import { type Entry, move, samePayment } from "./orders.js";
import type { Outcome, Proven } from "./proof.js";
import { recall } from "./recall.js";
import { type Firmness, holdOf, isSettled, prove, Wait } from "./receipts.js";
import type { Hex, Payment } from "./shapes.js";
import { findUser, learnUsers, survey } from "./survey.js";
import { Answer, maxPosted, Shield, voidOf } from "./voids.js";

/** How long a payment waits behind one that was signed and never sent, before that nonce is voided. */
const signedGraceMs = 10_000;

export interface Watch {
  want: Firmness;
  signal: AbortSignal;
  onChange?: ((outcome: Outcome) => void) | undefined;
  /** Whether to post no earlier order that could pay. */
  onlyVoids?: boolean | undefined;
  /** Comes before each post, if another book may have paid the order since it was signed. */
  recall?: ((node: Node) => Promise<void>) | undefined;
}

export class Following {
  /** The nodes at which some call is clearing the way, which then serves the others too. */
  readonly #clearing = new Set<Node>();

  /** When each payment was first found waiting for a lower nonce. It outlasts a call, which may be shorter than the grace. */
  readonly #blockedSince = new Map<Hex, number>();

  /** The nonce that calls have last been waiting for. A short call ends before a node's turn does, so their waits add up. */
  #gap?: { nonce: bigint; since: number };

  /** The nonces of the payments that some call is following, and has recalled if it must. */
  readonly #attended = new Set<bigint>();

  readonly #shield: Shield;

  constructor(private readonly desk: Desk) {
    this.#shield = new Shield(desk);
  }

  /** Returns what is proven of an order's payment. It posts the payment, or a void if the order is being cancelled. */
  async follow(key: string, payment: Payment, watch: Watch): Promise<Proven> {
    if (!watch.recall) this.#attended.add(payment.nonce);
    try {
      await this.#prepare(key, payment, watch.signal);
      return await this.#follow(key, payment, watch);
    } finally {
      this.#attended.delete(payment.nonce);
    }
  }

  async #follow(key: string, payment: Payment, watch: Watch): Promise<Proven> {
    const [{ signal, onChange, onlyVoids }, { record }] = [watch, this.desk];
    for (let surveyed = false, refusal: unknown; ; ) {
      const entry = await record.find(key, signal);
      const own = samePayment(entry?.payment, payment) ? entry : undefined;
      if (own?.outcome && isSettled(own.outcome.status)) {
        const { outcome } = own;
        queueMicrotask(() => onChange?.(outcome));
        return outcome;
      }
      if (refusal) throw refusal;
      const cancelling = own?.state === "cancelling";
      try {
        if (cancelling && !surveyed) {
          await survey(this.desk, signal); // No void is needed for what is decided.
          surveyed = true;
        } else if (cancelling && payment.nonce >= (await record.read(signal)).floor) {
          const rival = await voidOf(this.desk, payment.nonce, signal);
          if (rival) await this.#wait(rival, own, { want: "final", signal, onlyVoids, recall: watch.recall });
        } else {
          // A cancelled payment is posted only to fetch its proof, once an anchored one has used its nonce.
          const proven = await this.#wait(payment, entry, cancelling ? { ...watch, want: "final" } : watch);
          if (proven) return proven;
        }
      } catch (error) {
        if (!(error instanceof Refusal || error instanceof Unknown)) throw error;
        refusal = error;
        await survey(this.desk, signal).catch(() => {}); // The anchored ledger may settle what no node will take.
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
    if (terms) await record.edit(signal, (book) => promote(book, chain.genesis.chainID, (p) => isWithin(p, terms.checkpoint)));
  }

  /**
   * Learns the outcomes of the payments that no call is waiting for: those below a nonce, and those that waited just behind it.
   * Nodes may have pruned them by the next call.
   */
  async #proveNeighbours(own: bigint, signal: AbortSignal): Promise<void> {
    const book = await this.desk.record.read(signal);
    const open = [...openNonces(book)].filter(([n, fork]) => fork === undefined && !this.#attended.has(n));
    const unknown = new Set(open.map(([n]) => n));
    const unsent = new Set(book.orders.filter(({ state }) => state === "signed").map(({ payment }) => payment?.nonce));
    for (const { nonce } of book.voids) unsent.delete(nonce);
    const behind = [];
    for (let n = own + 1n; unknown.has(n) && !unsent.has(n); n++) behind.push(n);
    for (const nonces of [[...unknown].filter((n) => n < own), behind])
      await learnUsers(this.desk, nonces, signal, (nonce) => findUser(this.desk, nonce, false, signal).catch(() => undefined));
  }

  /** Returns nothing if another call moves the order, since the payment may then be the wrong one to post. */
  async #wait(payment: Payment, entry: Entry | undefined, watch: Watch): Promise<Proven | undefined> {
    const { want, signal, onChange } = watch;
    const { chain, record } = this.desk;
    const moved = new AbortController();
    const id = paymentID(chain.genesis.chainID, payment);
    const clearWay = async (node: Node, waitsFor: bigint, hurried = false) => {
      if (waitsFor >= payment.nonce) return;
      const blockedSince = this.#blockedSince.get(id) ?? performance.now();
      this.#blockedSince.set(id, blockedSince);
      await this.#clearWay(node, waitsFor, payment.nonce, performance.now() - blockedSince >= signedGraceMs, hurried, watch);
    };
    const onGap = async (node: Node, nonce: bigint) => {
      if (this.#gap?.nonce !== nonce) this.#gap = { nonce, since: performance.now() };
      else if (performance.now() - this.#gap.since >= chain.patienceMs) await clearWay(node, nonce);
    };
    const beforePost = async (node: Node, waitsFor?: bigint) => {
      await watch.recall?.(node);
      this.#attended.add(payment.nonce);
      if (waitsFor !== undefined) await clearWay(node, waitsFor);
      await this.#shield.cover(payment.nonce, signal);
      if (entry && (await record.find(entry.key, signal))?.state !== entry.state) moved.abort();
    };
    const wish = { id, payment, want, onChange, beforePost, onGap };
    const proven = await new Wait(chain, wish, AbortSignal.any([signal, moved.signal])).untilProven().catch((error: unknown) => {
      if (!moved.signal.aborted) throw error;
      return undefined;
    });
    if (proven) await this.#take({ ...proven, payment }, signal);
    if (proven?.place) await this.#proveNeighbours(payment.nonce, signal).catch(() => {}); // What is not proven stays open.
    return proven && { ...proven, payment };
  }

  #take(proven: Proven, signal: AbortSignal): Promise<void> {
    this.#blockedSince.delete(proven.id);
    return this.desk.record.edit(signal, (book) => take(book, this.desk.chain.genesis.chainID, proven));
  }

  /** Posts what the book has for the nonces from one up to another. Their tab may have closed, or a node given them up. */
  async #clearWay(node: Node, from: bigint, to: bigint, voidSigned: boolean, hurried: boolean, watch: Watch): Promise<void> {
    if (this.#clearing.has(node)) return;
    this.#clearing.add(node);
    try {
      if (!hurried) await survey(this.desk, watch.signal); // A short call has no time for it.
      const isInWay = ({ nonce }: Payment) => nonce < to && !this.#attended.has(nonce) && !watch.onlyVoids;
      await recall(this.desk, node, ({ state, payment }) => state === "sent" && isInWay(payment), watch.signal);
      // Each payment that turns out to be dropped leaves a nonce to void.
      while (await this.#postBlockers(node, from, to, voidSigned, watch));
    } catch {
      // The next try does this again, and the payment's own post says what is wrong.
    } finally {
      this.#clearing.delete(node);
    }
  }

  /** Reports whether any of them was proven dropped. */
  async #postBlockers(node: Node, from: bigint, to: bigint, voidSigned: boolean, { signal, onlyVoids }: Watch): Promise<boolean> {
    const { chain, record } = this.desk;
    const { toVoid } = blockers(await record.read(signal), from, to, voidSigned);
    const voids = [];
    for (const nonce of (await deserted(this.desk, toVoid, signal)).slice(0, maxPosted))
      voids.push(await voidOf(this.desk, nonce, signal));
    await this.#shield.cover(from, signal, to - 1n);
    // That may have been slow, so the book is read again, for an order that has been cancelled meanwhile.
    const { payments } = blockers(await record.read(signal), from, to, voidSigned);
    const posted = [...(onlyVoids ? [] : payments), ...voids.filter((p) => !!p)]
      .sort((a, b) => Number(a.nonce - b.nonce))
      .slice(0, maxPosted);
    if (!posted.length) return false;
    const said = await node.postAll(posted, Answer, signal, holdOf(chain));
    const dropped = posted.filter((_, i) => v.is(v.object({ status: v.literal("dropped") }), said[i]));
    for (const payment of dropped) {
      const { proven } = await prove(chain, node, paymentID(chain.genesis.chainID, payment), signal);
      if (!isSettled(proven.status)) return false;
      await this.#take({ ...proven, payment }, signal);
    }
    return dropped.length > 0;
  }
}
