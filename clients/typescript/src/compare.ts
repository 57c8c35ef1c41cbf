// The one comparison: whether a key that has converted had paid an order by nonce. Those payments don't name their orders.

import * as v from "valibot";
import type { Book } from "./book.js";
import { digest } from "./digest.js";
import { type Entry, isClosed, isReleasedKey, spellings } from "./entry.js";
import { ensure, Held } from "./errors.js";
import { samePayment, sameTerms, type Terms } from "./identity.js";
import { saltOf } from "./kinds.js";
import { Proven } from "./proof.js";
import type { Released } from "./released.js";
import type { Search } from "./search.js";
import { max, maxUint64, type Payment, Uint } from "./shapes.js";
import type { Store } from "./store.js";
import { Text } from "./text.js";
import { type Facts, verdictOn } from "./verdict.js";

/** What a caller has said of an order that was held. */
export interface Ruling {
  /** The order's key as the caller spelled it. */
  key?: string;
  /** "pay" if no nonce payment was this order, or "skip" if one was. */
  ifHeld?: "pay" | "skip" | undefined;
  /** The payment that "skip" takes, from Held. Without it, "skip" takes the last Held's match. */
  accept?: Payment | undefined;
}

/** Any more count as unseen. */
const mostFetched = 1000;
const savedAtOnce = 25;

const Seen = v.object({
  /** The nonce payments that have been fetched. */
  users: v.optional(v.array(Proven), []),
  /** The orders that some of them have closed. */
  takers: v.optional(v.array(v.object({ nonce: Uint, key: v.string() })), []),
  /** A waiver covers the unseen payments below a nonce, and so many that a released book had no room for. */
  waiver: v.optional(v.object({ below: Uint, forgotten: Uint })),
  /** The last release's waiver, which named no payments. */
  waived: v.optional(v.boolean()),
});
type Seen = v.InferOutput<typeof Seen>;

/** Two may be one debt if they differ only in that one has no reference. */
export const alike = (a: Terms, b: Terms): boolean =>
  a.to === b.to && a.amount === b.amount && (a.reference === b.reference || a.reference === 0n || b.reference === 0n);

/** The last release drew a payment's salt from its order's key. */
export const releasedSalt = ({ from, nonce }: Pick<Payment, "from" | "nonce">, key: string): bigint =>
  BigInt(`0x${digest("kestrel/order/v1", [from, digest(key)], [nonce]).slice(0, 8)}`) % 2n ** 21n;

export class Comparison {
  readonly #text: Text<Seen>;

  constructor(
    store: Store,
    name: string,
    private readonly released: Released,
    private readonly book: Book,
  ) {
    this.#text = new Text(store, name, Seen);
  }

  /** Returns the nonce payment that decided an order, or else whether it is sure that none did. It throws Held if a doubt bars the way. */
  async decide(
    search: Search,
    entry: Entry,
    record: Facts["record"],
    nonces: bigint | undefined,
    ruling: Ruling,
  ): Promise<Proven | boolean> {
    const old = await this.released.find(entry.key, search.signal);
    // An overdraft by nonce binds no other device, so a cancel goes on.
    const decides = ({ status }: Proven) => status === "final" || entry.state !== "cancelling";
    if (old && isClosed(old) && old.outcome?.place && decides(old.outcome)) return old.outcome;
    if (old?.payment && old.outcome?.status !== "dropped" && (nonces === undefined || old.payment.nonce < nonces)) {
      const user = await this.#user(search, old.payment.nonce);
      if (samePayment(user.payment, old.payment) && decides(user)) return user;
    }
    const { suspects, unseen } = await this.#suspects(search, nonces);
    const keys = [...new Set([entry.key, ...spellings(ruling.key ?? entry.key)])];
    // A salt is short enough to match by chance, so it counts only beside the payee or the amount.
    const hasSalt = (p: Payment) =>
      (p.to === entry.to || p.amount === entry.amount) && keys.some((key) => saltOf(p) === releasedSalt(p, key));
    const near = suspects.filter((payment) => alike(payment, entry) || hasSalt(payment));
    const like = near.length ? await this.#freeAmong(search, near, entry.key) : [];
    const fitting = like.find((payment) => sameTerms(payment, entry) && hasSalt(payment));
    const wanted = ruling.ifHeld === "skip" ? (ruling.accept ?? entry.match) : undefined;
    const accepted = like.find((payment) => wanted && samePayment(payment, wanted));
    const facts: Facts = {
      record,
      salt: fitting ? "fits" : near.some(hasSalt) ? "misfits" : undefined,
      equals: near.filter((payment) => sameTerms(payment, entry)).length,
      alike: like.length > 0 || !!ruling.accept,
      unseen: unseen > 0n,
      ifHeld: ruling.ifHeld,
      accepted: !!accepted,
    };
    const verdict = verdictOn({ ...facts, cancelling: entry.state === "cancelling" });
    const match = fitting ?? like.at(-1);
    if (verdict === "held")
      throw new Held(
        entry.key,
        match,
        unseen,
        like.filter((p) => p !== match),
        unseen ? search.conclude() : "",
      );
    const chosen = verdict === "salted" ? fitting : verdict === "accepted" ? accepted : undefined;
    if (!chosen) return verdictOn(facts) !== "held";
    const user = await this.#user(search, chosen.nonce);
    // Only a released book's word made it a suspect, and now that it is fetched it is none.
    ensure(user.status === "final" && samePayment(user.payment, chosen), `nonce ${chosen.nonce} did not pay`);
    await this.#take(search, chosen.nonce, entry.key);
    return user;
  }

  /** Gives up the nonce payments that can't be seen, and returns how many those are. */
  async waive(search: Search, nonces: bigint | undefined, beforehand: () => void): Promise<bigint> {
    const { unseen, waiver } = await this.#suspects(search, nonces);
    beforehand();
    await this.#change(search, (seen) => ({ ...seen, waiver }));
    return unseen;
  }

  /** Leaves out the payments that have closed other orders. Earlier releases noted those only in their books. */
  async #freeAmong({ signal }: Search, payments: Payment[], key: string): Promise<Payment[]> {
    const [seen, orders, { taken }] = await Promise.all([
      this.#text.read(signal),
      this.book.orders(signal),
      this.released.knowledge(signal),
    ]);
    const closed = orders.flatMap(({ key, state, payment }) =>
      state === "paid" && payment && !isReleasedKey(key) ? [{ key, nonce: payment.nonce }] : [],
    );
    const others = [...(seen?.takers ?? []), ...closed].filter((taker) => taker.key !== key);
    return payments.filter((payment) => ![...others, ...taken].some(({ nonce }) => nonce === payment.nonce));
  }

  async #take(search: Search, nonce: bigint, key: string): Promise<void> {
    const takerIn = ({ takers }: Seen) => takers.find((taker) => taker.nonce === nonce)?.key;
    const seen = await this.#change(search, (seen) =>
      takerIn(seen) ? seen : { ...seen, takers: [...seen.takers, { nonce, key }] },
    );
    ensure(takerIn(seen) === key, `another order has just taken the payment with nonce ${nonce}`);
  }

  /**
   * Returns the nonce payments that may have paid and that no released order owns, oldest first.
   * It counts those that can't be seen, and gives the waiver that would cover them.
   */
  async #suspects(search: Search, nonces: bigint | undefined) {
    const { knows, proofs, owned, strangers, taken, forgotten } = await this.released.knowledge(search.signal);
    let seen = await this.#change(search, (seen) => seen);
    const [fetched, waived = { below: 0n, forgotten: 0n }] = [new Set(seen.users.map(nonceOf)), seen.waiver];
    const lacked: bigint[] = [];
    for (let nonce = (nonces ?? 0n) - 1n; nonce >= waived.below; nonce--)
      if (!knows(nonce) && !fetched.has(nonce)) lacked.push(nonce);
    for (let more = true; more && lacked.length && seen.users.length < mostFetched; ) {
      const users = await this.#fetch(search, lacked.slice(0, savedAtOnce), proofs);
      seen = await this.#save(search, users);
      more = lacked.splice(0, users.length).length === savedAtOnce;
    }
    const isIn = (payments: Payment[], payment: Payment) => payments.some((other) => samePayment(other, payment));
    const isOpen = ({ nonce }: Payment) => (nonces === undefined || nonce < nonces) && !seen.users.map(nonceOf).includes(nonce);
    const paid = seen.users.filter(({ status }) => status === "final").map(({ payment }) => payment);
    const suspects = [...[...strangers, ...taken].filter(isOpen), ...paid].filter((p) => !isIn(owned, p) || isIn(taken, p));
    // Without the conversion's own proof, there is no telling how many came before it.
    const uncounted = nonces === undefined && waived.below < maxUint64 ? 1n : 0n;
    const waiver = { below: nonces ?? maxUint64, forgotten };
    // A waiver that named no payments covers those that no node shows now.
    if (seen.waived) await this.#change(search, (seen) => ({ ...seen, waiver, waived: undefined }));
    const unseen = seen.waived ? 0n : BigInt(lacked.length) + max(forgotten - waived.forgotten, 0n) + uncounted;
    return { suspects: suspects.sort((a, b) => Number(a.nonce - b.nonce)), unseen, waiver };
  }

  async #user(search: Search, nonce: bigint): Promise<Proven> {
    const saved = (await this.#text.read(search.signal))?.users.find((user) => nonceOf(user) === nonce);
    const [user] = saved ? [saved] : await this.#fetch(search, [nonce], (await this.released.knowledge(search.signal)).proofs);
    if (!user) return search.lacks(`no node shows whether the key's payment with nonce ${nonce} has paid`);
    await this.#save(search, [user]);
    return user;
  }

  /** Returns the users of some nonces, up to the first that neither a released book's proofs nor any node shows. */
  async #fetch(search: Search, nonces: bigint[], proofs: Proven[]): Promise<Proven[]> {
    const users: Proven[] = [];
    for (const nonce of nonces) {
      let user: Proven | undefined;
      for (const certified of proofs.filter((proven) => nonceOf(proven) === nonce)) user ??= await search.settle(certified);
      user ??= await search.user(nonce);
      if (!user) break;
      users.push(user);
    }
    return users;
  }

  #save(search: Search, found: Proven[]): Promise<Seen> {
    const unique = (users: Proven[]) => [...new Map(users.map((user) => [user.id, user])).values()];
    return this.#change(search, (seen) => ({ ...seen, users: unique([...seen.users, ...found]) }));
  }

  #change({ signal }: Search, change: (seen: Seen) => Seen): Promise<Seen> {
    return this.#text.change(signal, (seen = v.parse(Seen, {})) => change(seen));
  }
}

const nonceOf = ({ payment }: Proven) => payment.nonce;
