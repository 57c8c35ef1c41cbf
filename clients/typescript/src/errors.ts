import type { Terms } from "./orders.js";
import type { Payment } from "./shapes.js";

/** A node's error answer. Its code is one of those in docs/api.md. A call throws one only if enough nodes give it. */
export class Refusal extends Error {
  override name = "Refusal";
  constructor(
    readonly code: string,
    message: string,
    /** The first block that the node keeps. It can't speak for those before. */
    readonly firstHeight = 1n,
    /** The sender's nonce that a busy node wants before this payment. */
    readonly sendFirst?: bigint,
  ) {
    super(`${code.slice(0, 40)}: ${message.slice(0, 400)}`);
  }
}

/** No node can show what was asked for. A payment may still have paid, in history that they no longer keep. */
export class Unknown extends Error {
  override name = "Unknown";
}

/** The call's signal ended it, and the message says what each node last answered. A payment that was sent may yet pay. */
export class GaveUp extends Error {
  override name = "GaveUp";
}

/** The order has a payment whose outcome is not known. Ask for the same key again, or cancel it: a new order could pay twice. */
export class Unsettled extends Error {
  override name = "Unsettled";
  constructor(
    readonly payment: Payment,
    cause: unknown,
    readonly key: string,
  ) {
    super(`the payment may have paid, or may yet: ${messageOf(cause)}`, { cause });
  }
}

/** The order may have been paid from elsewhere, so nothing was signed. Ask for it again with ifHeld, or cancel it. */
export class Held extends Error {
  override name = "Held";
  constructor(
    readonly key: string,
    /**
     * A payment that the book doesn't know with this payee and amount, and this reference or none on one side.
     * It is the one that was signed for this key, or else the newest.
     */
    readonly match: Payment | undefined,
    /** How many of the account's payments the book doesn't know, and could not compare. */
    readonly unseen: bigint,
    /** The other such payments, oldest first. */
    readonly older: Payment[] = [],
    { silent = [], unheard = [] }: HeldDetails = {},
  ) {
    const others = older[0] ? `, and ${older.length} older, from nonce ${older[0].nonce} on` : "";
    const hidden = unseen ? `, and ${unseen} more can't be compared` : "";
    const remedy = silent.length ? `ask again once ${silent.join(" or ")} answers` : "name an archive";
    let why = "the accepted payment is not like this order, or is known to the book";
    if (match)
      why = `the chain has a like payment (nonce ${match.nonce}) that this book doesn't know${others}${hidden}; give ifHeld "skip" and accept the one that was this order, or "pay" if none was`;
    else if (older[0])
      why = `another order was skipped for a like payment (nonce ${older[0].nonce})${hidden}; give ifHeld "pay" if that was not this order, or else "skip" and accept it, which leaves the other unpaid if it is another debt`;
    else if (unseen)
      why = `${unseen} of this account's payments can't be compared, and one may have been this order; ${remedy}, or give ifHeld "pay" if none was`;
    else if (unheard.length)
      why = `another book may have used the key, and its payment could wait at ${unheard.join(" or ")}, which gave no answer; ask again once it answers or in an hour, or give ifHeld "pay" if this order was never sent`;
    super(why);
  }
}

interface HeldDetails {
  /** The nodes that never said whether they have the unseen payments, and those that never listed the waiting ones. */
  silent?: string[] | undefined;
  unheard?: string[] | undefined;
}

/** The order has been cancelled, and its key is spent. */
export class Cancelled extends Error {
  override name = "Cancelled";
  constructor(readonly key: string) {
    super(`the order ${JSON.stringify(key)} has been cancelled; a new order needs a new key`);
  }
}

/** The key belongs to an order with other terms. */
export class KeyReused extends Error {
  override name = "KeyReused";
  constructor(
    readonly key: string,
    { to, amount, reference }: Terms,
  ) {
    super(`the key ${JSON.stringify(key)} is already an order of ${amount} to ${to} with reference ${reference}`);
  }
}

export const hasCode = (error: unknown, ...codes: string[]): error is Refusal =>
  error instanceof Refusal && codes.includes(error.code);

export const messageOf = (error: unknown): string => (error instanceof Error ? error.message : String(error));

export function ensure(holds: unknown, otherwise: string): asserts holds {
  if (!holds) throw new Error(otherwise);
}
