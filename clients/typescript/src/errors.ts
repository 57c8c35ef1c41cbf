import type { Payment } from "./shapes.js";

/** An error that asking again at once would not mend, so it ends a call. */
export class Lasting extends Error {}

/** A node's error answer. Its code is one of those in docs/api.md. A call throws one only if enough nodes give it. */
export class Refusal extends Lasting {
  override name = "Refusal";
  constructor(
    readonly code: string,
    message: string,
    /** The first block that the node keeps. It can't speak for those before. */
    readonly firstHeight = 1n,
  ) {
    super(`${code.slice(0, 40)}: ${message.slice(0, 400)}`);
  }
}

/** No node can show what was asked for. A payment may still have paid, in history that they no longer keep. */
export class Unknown extends Lasting {
  override name = "Unknown";
}

/** The order may have paid, in history that no listed node keeps, so it is not signed. Ask for the same order again with an archive. */
export class NeedsArchive extends Unknown {
  override name = "NeedsArchive";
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

/** A payment by nonce, from before the key's conversion, may have been this order. Pay or cancel it again, with ifHeld. */
export class Held extends Lasting {
  override name = "Held";
  constructor(
    readonly key: string,
    /** Such a payment that no order owns: the one with this key's salt, or else the newest with this payee and amount. */
    readonly match: Payment | undefined,
    /** How many of the key's nonce payments could not be compared, at least. */
    readonly unseen: bigint,
    /** The other like payments, oldest first. */
    readonly older: Payment[],
    remedy: string,
  ) {
    const others = older[0] ? `, and ${older.length} older, from nonce ${older[0].nonce} on` : "";
    const hidden = unseen ? `${unseen} of this key's payments by nonce can't be compared, and one may have been this order` : "";
    const like = match && `the chain has a like payment (nonce ${match.nonce}) that this book doesn't know${others}`;
    const advice = match
      ? 'give ifHeld "skip" and accept the one that was this order, or "pay"'
      : `${remedy}, or give ifHeld "pay"`;
    const why = [like, hidden].filter(Boolean).join("; ");
    super(
      why
        ? `${why}; ${advice} if none was`
        : "the payment that was accepted or has this key's salt is not like this order, or is another order's",
    );
  }
}

/** The order has been cancelled, and its key is spent. */
export class Cancelled extends Error {
  override name = "Cancelled";
  constructor(readonly key: string) {
    super(`the order ${JSON.stringify(key)} has been cancelled; a new order needs a new key`);
  }
}

/** The key belongs to an order with other terms, another date or other padding. */
export class KeyReused extends Error {
  override name = "KeyReused";
  constructor(
    readonly key: string,
    { to, amount, reference, placed }: Partial<Pick<Payment, "to" | "amount" | "reference">> & { placed?: Date },
  ) {
    const date = placed ? `placed at ${placed.toISOString()}` : "with no date";
    const terms = to ? ` of ${amount} to ${to} with reference ${reference},` : "";
    super(`the key ${JSON.stringify(key)} is already an order${terms} ${date}`);
  }
}

/** The order is cancelled, but its key has paid with another date or other padding. */
export class PaidOtherwise extends Error {
  override name = "PaidOtherwise";
  constructor(paid: KeyReused) {
    super(`the cancel has ended only an order that never paid; ${paid.message}, and that has paid`, { cause: paid });
  }
}

export const hasCode = (error: unknown, ...codes: string[]): error is Refusal =>
  error instanceof Refusal && codes.includes(error.code);

/** An answer that is longer than a client reads. */
export class LongAnswer extends Error {}

export const isTooLarge = (error: unknown): boolean => error instanceof LongAnswer || hasCode(error, "too_large");

export const messageOf = (error: unknown): string => (error instanceof Error ? error.message : String(error));

export function ensure(holds: unknown, otherwise: string): asserts holds {
  if (!holds) throw new Error(otherwise);
}
