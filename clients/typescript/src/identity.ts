// The payments that can be signed for an order.

import { digest } from "./digest.js";
import {
  conversionKey,
  naming,
  numbers,
  type OrderKey,
  orderLifeSeconds,
  seriesFlag,
  stopKeyOf,
  type Unsigned,
} from "./kinds.js";
import { type Hex, max, maxUint64, type Payment } from "./shapes.js";

export type Terms = Pick<Payment, "to" | "amount" | "reference">;

export const sameTerms = (a: Terms, b: Terms): boolean => a.to === b.to && a.amount === b.amount && a.reference === b.reference;
/** A proof doesn't cover the signature, so this leaves it out. */
export const samePayment = (a: Unsigned, b: Unsigned): boolean =>
  a.from === b.from && a.nonce === b.nonce && a.expires === b.expires && sameTerms(a, b);

/** Is "forward" in ASCII. */
const forwardReference = 0x666f7277617264n;
export const isForward = (payment: Unsigned): boolean => sameTerms(payment, toSelf(payment.from, forwardReference));

const bytesAt = (hash: Hex, from: number, count: number) => BigInt(`0x${hash.slice(2 * from, 2 * (from + count))}`);

export const seriesHashOf = (payer: Hex, series: string, placed: bigint): Hex =>
  digest("kestrel/series/v1", [payer, digest(series)], [placed]);

/** An Identity names a debt that the ledger pays at most once. */
export class Identity {
  readonly key: OrderKey;
  readonly #hash: Hex;

  constructor(
    readonly payer: Hex,
    id: string,
    /** The order's own date in Unix seconds, or 0 if it has none. */
    readonly placed: bigint,
    /** Empty for a single order. One stop ends all the orders of a series. */
    series = "",
    seriesHash = seriesHashOf(payer, series, placed),
  ) {
    this.#hash = digest("kestrel/order/v1", [seriesHash, digest(id)]);
    const salt = bytesAt(series ? seriesHash : this.#hash, 0, 4) % seriesFlag;
    this.key = (series ? salt + seriesFlag : salt) * numbers + max(bytesAt(this.#hash, 8, 8) % numbers, 1n);
  }

  /** Whoever signs this gives their word that the ledger has no outcome for the order from before since. */
  payment({ to, amount, reference }: Terms, since: bigint): Unsigned {
    return { from: this.payer, to, amount, reference, ...naming("order", this.key, since) };
  }

  /** Takes the place of a former spelling, and so leaves the order to its plain one. */
  forward(since: bigint): Unsigned {
    return this.payment(toSelf(this.payer, forwardReference), since);
  }

  void(since: bigint): Unsigned {
    return { ...toSelf(this.payer, bytesAt(this.#hash, 16, 8)), ...naming("void", this.key, since) };
  }
}

/** Returns the stop that ends all orders of a series. */
export const stopOf = (payer: Hex, seriesHash: Hex, key: OrderKey, since: bigint): Unsigned => ({
  ...toSelf(payer, bytesAt(seriesHash, 16, 8)),
  ...naming("stop", stopKeyOf(key), since),
});

/** Returns a payment whose only effect is its record. No balance covers it, so it fails, and costs no fee. */
export const memoOf = (payer: Hex, key: OrderKey, reference: bigint, since: bigint): Unsigned => ({
  ...toSelf(payer, reference),
  amount: maxUint64,
  ...naming("order", key, since),
});

/** Returns the stop that converts a key whose next nonce is given. It bars the orders that are dated up to since. */
export const conversionOf = (payer: Hex, next: bigint, since: bigint): Unsigned => ({
  ...toSelf(payer, next),
  ...naming("stop", conversionKey, since),
});

/** Returns the void of a nonce, which lasts as long from since as an order's payment would. */
export const nonceVoidOf = (payer: Hex, nonce: bigint, since: bigint): Unsigned => ({
  ...toSelf(payer, 0n),
  nonce,
  expires: since + orderLifeSeconds,
});

const toSelf = (payer: Hex, reference: bigint) => ({ from: payer, to: payer, amount: 0n, reference });
