// Holding an order that may have been paid from elsewhere.

import { type Book, give } from "./book.js";
import { expiryOf, isSignedFor } from "./expiry.js";
import { alike, type Entry, move, samePayment } from "./orders.js";
import type { Payment } from "./shapes.js";

/** What to do with an order that may have been paid from elsewhere: pay it anyway, or take that payment as its own. */
export type IfHeld = "pay" | "skip";

export interface Answer {
  ifHeld?: IfHeld | undefined;
  accept?: Payment | undefined;
}

/** Returns the payments that may have been an order's, oldest first. A skip may have been a mistake, so what it took still counts, unless its salt shows another key. */
export function suspects(book: Book, entry: Entry): Payment[] {
  const taken = book.taken.filter((payment) => payment.expires === expiryOf(payment) || isSignedFor(payment, entry.key));
  return [...book.strangers, ...taken].filter((payment) => alike(payment, entry)).sort((a, b) => Number(a.nonce - b.nonce));
}

/**
 * Holds an order or adopts a payment for it, and reports whether to sign instead. A blind book could not see every payment.
 * A skip never guesses. It takes the payment that the caller names, or else one that no order has, and that was signed for this
 * key or shown to the caller.
 */
export function vet(book: Book, entry: Entry, { ifHeld, accept }: Answer, blind: boolean): boolean {
  const like = suspects(book, entry);
  if (ifHeld === "pay" || (!like.length && !accept && !blind && !book.forgotten)) return true;
  const wanted = accept ?? like.findLast((payment) => isSignedFor(payment, entry.key)) ?? entry.shown;
  const chosen = (accept ? like : book.strangers).find((payment) => samePayment(wanted, payment));
  if (ifHeld !== "skip" || !chosen) {
    move(entry, "hold");
    entry.match = matchOf(book, entry);
    // One who always says skip has looked at none.
    if (!ifHeld) entry.shown = entry.match;
    return false;
  }
  book.strangers = book.strangers.filter((stranger) => stranger !== chosen);
  book.taken = book.taken.filter((payment) => payment !== chosen);
  if (!isSignedFor(chosen, entry.key)) book.taken.push(chosen);
  give(entry, "adopt", chosen);
  for (const other of book.orders.filter((held) => samePayment(held.match, chosen))) other.match = matchOf(book, other);
  return false;
}

/** Returns the payment that was signed for an order's key, or else the newest that is like it, unless another order has that. */
function matchOf(book: Book, entry: Entry): Payment | undefined {
  const [like, isFree] = [suspects(book, entry), (payment: Payment) => book.strangers.includes(payment)];
  const own = like.filter((payment) => isSignedFor(payment, entry.key));
  return (own.length ? own : like).findLast(isFree);
}
