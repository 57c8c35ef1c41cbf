// What a payment's nonce and expiry say of it, and what an account's nonce says of its key: see docs/ledger-bytes.md.

import type { Holding, Payment } from "./shapes.js";

export type Unsigned = Omit<Payment, "signature">;

const orderKinds = ["order", "void", "stop", "spare"] as const;
const anchorKinds = ["change", "deposit", "claim", "opening"] as const;
/** A wallet may sign only the first four kinds. */
export type Kind = "nonce" | (typeof orderKinds)[number] | (typeof anchorKinds)[number] | "unknown";

const [anchorNonces, orderNonces] = [1n << 50n, 1n << 51n];
const saltMask = (1n << 53n) - (1n << 32n);
export const orderLifeSeconds = 1200n;

/** The short hash by which the ledger knows one of a payer's orders: 21 bits of series, and then 49 of number. */
export type OrderKey = bigint;
export const numbers = 1n << 49n;
/** The top bit of a series. Single orders lack it, so no stop can name them. */
export const seriesFlag = 1n << 20n;
export const conversionKey: OrderKey = 0n;

export const inSeries = (key: OrderKey): boolean => key / numbers >= seriesFlag;
export const stopKeyOf = (key: OrderKey): OrderKey => key - (key % numbers);
export const formatKey = (key: OrderKey): string => `${key / numbers}-${key % numbers}`;

export function kindOf({ nonce }: Pick<Payment, "nonce">): Kind {
  if (nonce < anchorNonces) return "nonce";
  if (nonce < orderNonces) return anchorKinds[Number((nonce - anchorNonces) >> 48n)] ?? "unknown";
  return orderKinds[Number((nonce - orderNonces) / numbers)] ?? "unknown";
}

/** Nobody signs such an entry, and it pays no fee. */
export const isByAnchor = ({ nonce }: Unsigned): boolean => nonce >= anchorNonces && nonce < orderNonces;

export const namesOrder = (p: Unsigned): boolean => ["order", "void", "stop"].includes(kindOf(p));

/** The last Unix second in which a payment may enter a block. */
export const expiryOf = ({ expires }: Pick<Payment, "expires">): bigint => expires & ~saltMask;
export const saltOf = ({ expires }: Unsigned): bigint => (expires & saltMask) >> 32n;

/** The first Unix second in which a payment that names an order may enter a block. */
export const sinceOf = (p: Unsigned): bigint => (expiryOf(p) > orderLifeSeconds ? expiryOf(p) - orderLifeSeconds : 0n);
export const keyOf = (p: Unsigned): OrderKey => saltOf(p) * numbers + (p.nonce % numbers);

/** Returns the two fields by which a payment names an order. */
export const naming = (kind: "order" | "void" | "stop", key: OrderKey, since: bigint) => ({
  nonce: orderNonces + BigInt(orderKinds.indexOf(kind)) * numbers + (key % numbers),
  expires: ((key / numbers) << 32n) + since + orderLifeSeconds,
});

/** A conversion moves a key from nonces to orders. Its reference counts the nonce payments before it. */
export const isConversion = (p: Unsigned): boolean =>
  kindOf(p) === "stop" && keyOf(p) === conversionKey && p.reference > 0n && p.reference < anchorNonces;

const [usedNoncesFlag, convertedFlag] = [1n << 51n, 1n << 52n];

export const isConverted = ({ nonce }: Holding): boolean => !!(nonce & convertedFlag);
/** Counts an account's payments of every kind that have entered a block, failed ones too. */
export const sentBy = ({ nonce }: Holding): bigint => nonce % usedNoncesFlag;
export const usedNonces = (account: Holding): boolean =>
  isConverted(account) ? !!(account.nonce & usedNoncesFlag) : account.nonce > 0n;
/** A key that has paid by nonces takes orders only after a conversion. */
export const needsConversion = (account: Holding): boolean => usedNonces(account) && !isConverted(account);
