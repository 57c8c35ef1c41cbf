// The one comparison: whether a key that has converted had paid an order by nonce. Those payments don't name their orders.

import * as v from "valibot";
import { digest } from "./digest.js";
import { type Entry, isClosed } from "./entry.js";
import { ensure, Held } from "./errors.js";
import { samePayment, sameTerms, type Terms } from "./identity.js";
import { saltOf } from "./kinds.js";
import { Proven } from "./proof.js";
import type { Released } from "./released.js";
import type { Search } from "./search.js";
import type { Payment } from "./shapes.js";
import type { Store } from "./store.js";
import { Text } from "./text.js";

/** What a caller has said of an order that was held. */
export interface Ruling {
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
  waived: v.optional(v.boolean(), false),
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
  ) {
    this.#text = new Text(store, name, Seen);
  }

  /** Returns the nonce payment that decided an order, or nothing if it is still to be paid. It throws Held if it can't tell. */
  async decide(search: Search, entry: Entry, nonces: bigint | undefined, ruling: Ruling): Promise<Proven | undefined> {
    const old = await this.released.find(entry.key, search.signal);
    if (old && isClosed(old) && old.outcome?.place) return old.outcome;
    if (old?.payment && old.outcome?.status !== "dropped" && (nonces === undefined || old.payment.nonce < nonces)) {
      const user = await this.#user(search, old.payment.nonce);
      if (samePayment(user.payment, old.payment)) return user;
    }
    const { suspects, unseen } = await this.#suspects(search, nonces);
    // A salt is short enough to match by chance, so it counts only beside the payee or the amount.
    const hasSalt = (p: Payment) => (p.to === entry.to || p.amount === entry.amount) && saltOf(p) === releasedSalt(p, entry.key);
    const like = suspects.filter((payment) => alike(payment, entry) || hasSalt(payment));
    const signedFor = like.find((payment) => sameTerms(payment, entry) && hasSalt(payment));
    const wanted = ruling.ifHeld === "skip" ? (ruling.accept ?? entry.match) : undefined;
    const chosen = signedFor ?? like.find((payment) => wanted && samePayment(payment, wanted));
    if (!chosen && (ruling.ifHeld === "pay" || !(like.length || unseen || ruling.accept))) return undefined;
    if (!chosen) throw new Held(entry.key, like.at(-1), unseen, like.slice(0, -1), unseen ? search.conclude() : "");
    const user = await this.#user(search, chosen.nonce);
    // Only a released book's word made it a suspect, and now that it is fetched it is none.
    ensure(user.status === "final" && samePayment(user.payment, chosen), `nonce ${chosen.nonce} did not pay`);
    return user;
  }

  /** Gives up the nonce payments that can't be seen, and returns how many those are. */
  async waive(search: Search, nonces: bigint | undefined, beforehand: () => void): Promise<bigint> {
    const { unseen } = await this.#suspects(search, nonces);
    beforehand();
    await this.#change(search, (seen) => ({ ...seen, waived: true }));
    return unseen;
  }

  /** Returns the nonce payments that may have paid and that no order owns, oldest first, and counts those that can't be seen. */
  async #suspects(search: Search, nonces: bigint | undefined): Promise<{ suspects: Payment[]; unseen: bigint }> {
    const { knows, proofs, owned, strangers, taken, forgotten } = await this.released.knowledge(search.signal);
    let seen = await this.#change(search, (seen) => seen);
    const fetched = new Set(seen.users.map(nonceOf));
    const lacked: bigint[] = [];
    for (let nonce = (nonces ?? 0n) - 1n; nonce >= 0n && !seen.waived; nonce--)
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
    const unseen = seen.waived ? 0n : BigInt(lacked.length) + forgotten + (nonces === undefined ? 1n : 0n);
    return { suspects: suspects.sort((a, b) => Number(a.nonce - b.nonce)), unseen };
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
