// The rules of a wallet's book. They call nobody and read no clock.

import * as v from "valibot";
import { expiryOf } from "./expiry.js";
import { paymentID } from "./hashes.js";
import { signed } from "./key.js";
import { alike, Entry, isLive, isRecallable, isVoid, move, samePayment } from "./orders.js";
import { Proven } from "./proof.js";
import { has, including, Ranges } from "./ranges.js";
import { isSettled } from "./receipts.js";
import { type Header, type Hex, max, maxUint64, Payment, Uint } from "./shapes.js";

/** How many anchored payments by others a book compares with. The rest count as unseen. Every change rewrites them all. */
export const maxStrangers = 1000;

/** The value of unsureUntil until a survey has learned the time. */
export const undated = maxUint64;

export const Book = v.object({
  version: v.literal("4"),
  /** The open orders and the latest closed ones, oldest first. */
  orders: v.array(Entry),
  /** How many closed orders have been moved out, each to a text of its own. */
  shelved: Uint,
  /** Anchored proofs show every nonce below this used. */
  floor: Uint,
  /** Payments of 0 to the wallet itself, which only use up a nonce. */
  voids: v.array(Payment),
  /** The voids that are proven to be in blocks, which are not yet known to be anchored. */
  certifiedVoids: v.array(Proven),
  /** Nonces whose payments expired, so that later payments wait for them. */
  freed: v.array(Uint),
  /** Those payments, which a node that is cut off may still list. */
  expired: v.optional(v.array(v.pick(Payment, ["nonce", "expires"])), []),
  /** Payments by this key that no order owns: from another device, or lost with a newer copy of the book. */
  strangers: v.array(Payment),
  /** The strangers that an order was skipped for, and that were not signed for its key. */
  taken: v.optional(v.array(Payment), []),
  /** A book that is new or has met a stranger must hear every node once, or outwait this Unix second, before it signs a keyed order. */
  unsureUntil: v.optional(Uint, "0"),
  /** Whether known has yet to take in the nonces of the orders that version 3 shelved. */
  unlisted: v.optional(v.boolean(), false),
  /** The nonces whose anchored payments the book knows, or was told to do without. */
  known: Ranges,
  /** How many strangers that have paid it has had no room for. */
  forgotten: Uint,
  /** A Unix second that the anchored ledger has reached. */
  anchoredSecond: Uint,
});
export type Book = v.InferOutput<typeof Book>;

export const emptyBook = (): Book => ({
  version: "4",
  orders: [],
  shelved: 0n,
  floor: 0n,
  voids: [],
  certifiedVoids: [],
  freed: [],
  expired: [],
  strangers: [],
  taken: [],
  unsureUntil: undated,
  unlisted: false,
  known: [],
  forgotten: 0n,
  anchoredSecond: 0n,
});

export const entryOf = (book: Book, key: string): Entry | undefined => book.orders.find((entry) => entry.key === key);

/** After a reset the chain's nonce falls back, but the reverted payments still hold theirs. */
export function freeNonce(book: Book, committed: bigint): bigint {
  const held = new Set([...book.orders.filter(isLive).map(({ payment }) => payment), ...book.voids].map(({ nonce }) => nonce));
  let nonce = max(book.floor, committed);
  while (held.has(nonce)) nonce++;
  return nonce;
}

/** Lets the book void the unused nonces below an adopted payment. */
export function claimGaps(book: Book, from: bigint, below: bigint): void {
  const taken = new Set([...book.freed, ...openPayments(book).map(({ nonce }) => nonce)]);
  for (let nonce = from; nonce < below && nonce < from + BigInt(maxStrangers); nonce++)
    if (!taken.has(nonce)) book.freed.push(nonce);
}

export function give(entry: Entry, how: "sign" | "adopt", payment: Payment): void {
  move(entry, how);
  Object.assign(entry, { payment, outcome: undefined, match: undefined, shown: undefined });
}

const owns = (book: Book, payment: Payment): boolean =>
  isVoid(payment) || book.orders.some((entry) => samePayment(entry.payment, payment));

export const isStrange = (book: Book, payment: Payment): boolean =>
  !has(book.known, payment.nonce) && !owns(book, payment) && !book.strangers.some((stranger) => samePayment(stranger, payment));

export const isProvenExpired = (book: Book, payment: Payment): boolean =>
  book.expired.some(({ nonce, expires }) => nonce === payment.nonce && expiryOf(payment) <= expires);

/** Reports whether a payment is another book's void. That is like no order, but shows that there is another book. */
export const lacksVoid = (book: Book, payment: Payment): boolean =>
  isVoid(payment) && !has(book.known, payment.nonce) && !openPayments(book).some((p) => isVoid(p) && p.nonce === payment.nonce);

/** Notes a payment by this key, if the book doesn't know it. Its signature must be good. */
export function notice(book: Book, payment: Payment): void {
  if (isProvenExpired(book, payment)) return;
  if (lacksVoid(book, payment)) book.unsureUntil = undated;
  if (!isStrange(book, payment)) return;
  book.strangers = [...book.strangers, payment].sort((a, b) => Number(a.nonce - b.nonce));
  book.unsureUntil = undated;
  // Of two payments with one nonce only one pays.
  for (const entry of book.orders.filter(isRecallable))
    if (alike(entry, payment) && entry.payment?.nonce !== payment.nonce) entry.match = payment;
}

/** Forgets the oldest anchored strangers. One that still waits may never pay, and one of a nonce that is not known is unseen already. */
function makeRoom(book: Book): void {
  const anchored = book.strangers.filter(({ nonce }) => nonce < book.floor).length;
  const gone = book.strangers.splice(0, anchored - maxStrangers);
  book.forgotten += BigInt(gone.filter(({ nonce }) => has(book.known, nonce)).length);
}

/** Returns what is proven of the book's payments that are in blocks, and not known to be anchored, by rising nonce. */
export const certifiedIn = (book: Book): Proven[] =>
  [...book.orders.filter(isLive).flatMap(({ outcome }) => outcome ?? []), ...book.certifiedVoids].sort((a, b) =>
    Number(a.payment.nonce - b.payment.nonce),
  );

const openPayments = (book: Book): Payment[] => [...book.orders.filter(isLive).map(({ payment }) => payment), ...book.voids];

/** Returns the nonces of the book's payments whose fate it does not know, newest first, each with the latest fork that certified one. */
export function openNonces(book: Book): Map<bigint, bigint | undefined> {
  const nonces = openPayments(book).map(({ nonce }) => nonce);
  const open = new Map<bigint, bigint | undefined>(nonces.sort((a, b) => Number(b - a)).map((nonce) => [nonce, undefined]));
  for (const { payment, block } of certifiedIn(book)) open.set(payment.nonce, max(block.fork, open.get(payment.nonce) ?? 0n));
  return open;
}

/** Makes every move that follows from a proof. The signature of its payment must be good, unless the book has that. */
export function take(book: Book, chainID: Hex, proven: Proven): void {
  const { payment, status, place, rival, block } = proven;
  const { nonce } = payment;
  const user = place ? payment : rival;
  const unmet = user && (isStrange(book, user) || lacksVoid(book, user));
  for (const entry of book.orders.filter(isLive)) {
    if (samePayment(entry.payment, payment)) {
      entry.outcome = { ...proven, payment: entry.payment };
      if (isSettled(status)) move(entry, status === "final" ? "pay" : place ? "overdraw" : "lapse");
    } else if (isSettled(status) && user && entry.payment.nonce === nonce && !samePayment(entry.payment, user)) {
      const id = paymentID(chainID, entry.payment);
      const reason = place && place.time / 1000n > expiryOf(entry.payment) ? "expired" : "replaced";
      entry.outcome = { id, status: "dropped", reason, payment: entry.payment, rival: user, block };
      move(entry, "lapse");
    }
  }
  if (!isSettled(status)) {
    if (isVoid(payment)) book.certifiedVoids = [...book.certifiedVoids.filter((p) => p.payment.nonce !== nonce), proven];
    return;
  }
  if (proven.reason === "expired") {
    book.anchoredSecond = max(book.anchoredSecond, expiryOf(payment) + 1n);
    if (!isProvenExpired(book, payment)) book.expired.push({ nonce, expires: expiryOf(payment) });
  }
  if (user) book.floor = max(book.floor, nonce + 1n);
  // A proof does not cover its rival's signature, without which no order could adopt that.
  if (user && !has(book.known, nonce) && (place || signed(user.from, paymentID(chainID, user), user.signature))) {
    if (unmet) book.unsureUntil = undated;
    const mayHavePaid = status === "final" || !place;
    book.strangers = book.strangers.filter((other) => other.nonce !== nonce || (mayHavePaid && samePayment(other, user)));
    if (mayHavePaid && unmet) notice(book, user);
    book.known = including(book.known, nonce);
    makeRoom(book);
  }
  const isDead = (p: Payment) =>
    samePayment(p, payment) ? status === "dropped" : p.nonce === user?.nonce && !samePayment(p, user);
  book.taken = book.taken.filter((p) => !isDead(p));
  book.freed = [...new Set([...book.freed, nonce])].filter((n) => n >= book.floor);
  book.expired = book.expired.filter((p) => p.nonce >= book.floor);
  const isOpen = (p: Payment) => !has(book.known, p.nonce) && !samePayment(p, payment);
  book.voids = book.voids.filter(isOpen);
  book.certifiedVoids = book.certifiedVoids.filter((p) => isOpen(p.payment));
}

/** Takes in that the nonces from one on were unused in an anchored block, whose tip has a time. */
export function passTime(book: Book, chainID: Hex, { nonce, block, time }: { nonce: bigint; block: Header; time: bigint }): void {
  const hasExpired = (payment: Payment) => payment.nonce >= nonce && expiryOf(payment) < time / 1000n;
  for (const payment of openPayments(book).filter(hasExpired))
    take(book, chainID, { id: paymentID(chainID, payment), status: "dropped", reason: "expired", payment, block });
  book.anchoredSecond = max(book.anchoredSecond, time / 1000n);
  book.strangers = book.strangers.filter((stranger) => !hasExpired(stranger));
}

/** Reports whether a certified block is an anchored one, or one of its ancestors. */
export const isWithin = ({ block }: Proven, anchored: Header): boolean =>
  block.fork === anchored.fork && block.height <= anchored.height;

/** Settles the certified payments that are now known to be anchored, so that no node need remember them. */
export function promote(book: Book, chainID: Hex, isAnchored: (certified: Proven) => boolean): void {
  for (const proven of certifiedIn(book).filter(isAnchored))
    take(book, chainID, { ...proven, status: proven.status === "committed" ? "final" : "dropped" });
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
