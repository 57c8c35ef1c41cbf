// The rules of a wallet's book. They call nobody and read no clock.

import * as v from "valibot";
import { expiryOf } from "./expiry.js";
import { paymentID } from "./hashes.js";
import { alike, Entry, isLive, move, needsPayment, samePayment, sameTerms } from "./orders.js";
import type { Proven } from "./proof.js";
import { isSettled } from "./receipts.js";
import { type Header, type Hex, max, Payment, Uint } from "./shapes.js";

/** How many payments by others a book compares with. The rest count as unseen. Every change rewrites them all. */
export const maxStrangers = 1000;

export const Book = v.object({
  version: v.literal("3"),
  /** The open orders and the latest closed ones, oldest first. */
  orders: v.array(Entry),
  /** How many closed orders have been moved out, each to a text of its own. */
  shelved: Uint,
  /** Anchored proofs show every nonce below this used. */
  floor: Uint,
  /** Payments of 0 to the wallet itself, which only use up a nonce. */
  voids: v.array(Payment),
  /** Nonces whose payments expired, so that later payments wait for them. */
  freed: v.array(Uint),
  /** Payments by this key that no order owns: from another device, or lost with a newer copy of the book. */
  strangers: v.array(Payment),
  /** Every nonce below this is accounted for, and so are those in own. */
  compared: Uint,
  own: v.array(Uint),
  /** How many used nonces no node could show. */
  unseen: Uint,
  /** The latest of those nonces, to ask for again, since an archive may be named later or come back. */
  missed: v.optional(v.array(Uint), []),
});
export type Book = v.InferOutput<typeof Book>;

export const emptyBook = (): Book => ({
  version: "3",
  orders: [],
  shelved: 0n,
  floor: 0n,
  voids: [],
  freed: [],
  strangers: [],
  compared: 0n,
  own: [],
  unseen: 0n,
  missed: [],
});

export const entryOf = (book: Book, key: string): Entry | undefined => book.orders.find((entry) => entry.key === key);

/** After a reset the chain's nonce falls back, but the reverted payments still hold theirs. */
export function freeNonce(book: Book, committed: bigint): bigint {
  const held = new Set([...book.orders.filter(isLive).map(({ payment }) => payment), ...book.voids].map(({ nonce }) => nonce));
  let nonce = max(book.floor, committed);
  while (held.has(nonce)) nonce++;
  return nonce;
}

/** What to do with an order that may have been paid from elsewhere: pay it anyway, or take that payment as its own. */
export type IfHeld = "pay" | "skip";

/** Holds an order that may have been paid from elsewhere, or adopts that payment. It reports whether to sign. */
export function vet(book: Book, entry: Entry, ifHeld?: IfHeld): boolean {
  if (ifHeld === "pay") {
    // The answer is for this order. Any other that waits may be the one that the unseen payments paid.
    if (!book.orders.some((other) => other !== entry && needsPayment(other))) Object.assign(book, { unseen: 0n, missed: [] });
    return true;
  }
  const match = book.strangers.findLast((stranger) => alike(stranger, entry));
  if (match && ifHeld === "skip") {
    // The answer was about the match, so an exact one goes first only if it is of the same day.
    const taken =
      book.strangers.findLast((other) => sameTerms(other, entry) && expiryOf(match) - expiryOf(other) <= 86_400n) ?? match;
    book.strangers = book.strangers.filter((stranger) => stranger !== taken);
    give(entry, "adopt", taken);
    // Another order that still showed it would be skipped for it, and so pay.
    for (const other of book.orders.filter((held) => samePayment(held.match, taken)))
      other.match = book.strangers.findLast((stranger) => alike(stranger, other));
  } else if (match || book.unseen > 0n) {
    move(entry, "hold");
    entry.match = match;
  } else {
    return true;
  }
  return false;
}

export function give(entry: Entry, how: "sign" | "adopt", payment: Payment): void {
  move(entry, how);
  Object.assign(entry, { payment, outcome: undefined, match: undefined });
}

const owns = (book: Book, payment: Payment): boolean =>
  book.orders.some((entry) => samePayment(entry.payment, payment)) || (payment.to === payment.from && payment.amount === 0n);

export const isAccounted = (book: Book, nonce: bigint): boolean => nonce < book.compared || book.own.includes(nonce);

/** Notes a payment by this key, if the book doesn't know it. */
export function notice(book: Book, payment: Payment): void {
  if (owns(book, payment)) return;
  const others = book.strangers.filter((stranger) => !samePayment(stranger, payment));
  book.strangers = [...others, payment].sort((a, b) => Number(a.nonce - b.nonce));
  book.unseen += BigInt(book.strangers.splice(0, book.strangers.length - maxStrangers).length);
}

/** Notes a used nonce whose payment no node could show. */
export function miss(book: Book, nonce: bigint): void {
  if (book.missed.includes(nonce)) return;
  book.unseen++;
  book.missed = [...book.missed, nonce].slice(-maxStrangers);
}

/** Notes the payment of a nonce that was missed, unless another call has. */
export function recover(book: Book, payment: Payment): void {
  if (!book.missed.includes(payment.nonce)) return;
  book.unseen--;
  book.missed = book.missed.filter((nonce) => nonce !== payment.nonce);
  notice(book, payment);
}

/** Notes that every nonce below the given one is accounted for. */
export function advance(book: Book, compared: bigint): void {
  const own = new Set(book.own);
  book.compared = max(book.compared, compared);
  while (own.has(book.compared)) book.compared++;
  book.own = [...own].filter((nonce) => nonce >= book.compared).slice(-maxStrangers);
}

/** Makes every move that follows from a proof. */
export function take(book: Book, chainID: Hex, proven: Proven): void {
  const { payment, status, place, rival, block } = proven;
  const { nonce } = payment;
  const user = place ? payment : rival;
  for (const entry of book.orders.filter(isLive)) {
    if (samePayment(entry.payment, payment)) {
      entry.outcome = { ...proven, payment: entry.payment };
      if (isSettled(status)) move(entry, status === "final" ? "pay" : place ? "overdraw" : "lapse");
    } else if (isSettled(status) && user && entry.payment.nonce === nonce && !samePayment(entry.payment, user)) {
      const id = paymentID(chainID, entry.payment);
      entry.outcome = { id, status: "dropped", reason: "replaced", payment: entry.payment, rival: user, block };
      move(entry, "lapse");
    }
  }
  if (!isSettled(status)) return;
  if (user) {
    book.floor = max(book.floor, nonce + 1n);
    if (rival) notice(book, rival);
    if (owns(book, user)) book.own.push(nonce);
    advance(book, 0n);
  }
  book.freed = [...new Set([...book.freed, nonce])].filter((n) => n >= book.floor);
  book.voids = book.voids.filter((p) => p.nonce >= book.floor && !samePayment(p, payment));
}

/** Closes the orders whose certified blocks the anchor has passed on the same fork, so that no node need remember them. */
export function promote(book: Book, chainID: Hex, terms: { fork: bigint; checkpoint: Pick<Header, "height"> }): void {
  for (const { outcome } of book.orders.filter(isLive)) {
    if (outcome?.block.fork !== terms.fork || outcome.block.height > terms.checkpoint.height) continue;
    take(book, chainID, { ...outcome, status: outcome.status === "committed" ? "final" : "dropped" });
  }
}

/** Returns what to post, and which nonces to void, so that nothing from one nonce up to another holds up later payments. */
export function blockers(book: Book, from: bigint, to: bigint, voidSigned: boolean) {
  // An adopted payment can share a nonce with another order's. A cancel then comes first.
  const entries = book.orders.filter(isLive).sort((a, b) => Number(a.state === "cancelling") - Number(b.state === "cancelling"));
  const live = new Map(entries.map((entry) => [entry.payment.nonce, entry]));
  const voided = new Set(book.voids.map(({ nonce }) => nonce));
  const [payments, toVoid]: [Payment[], bigint[]] = [[], []];
  const nonces = [...new Set([...live.keys(), ...voided, ...book.freed])].filter((n) => n >= max(from, book.floor) && n < to);
  for (const nonce of nonces.sort((a, b) => Number(a - b))) {
    const entry = live.get(nonce);
    if (entry?.state === "sent") payments.push(entry.payment);
    else if (entry?.state !== "signed" || voidSigned || voided.has(nonce)) toVoid.push(nonce);
  }
  return { payments, toVoid };
}
