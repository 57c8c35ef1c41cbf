// What a payment's nonce and expiry say of it, and what an account's nonce says of its key: see docs/ledger-bytes.md.

import { digest, hexOf } from "./digest.js";
import { ensure } from "./errors.js";
import { zero } from "./hashes.js";
import { type Hex, type Holding, maxUint64, type Payment } from "./shapes.js";

export type Unsigned = Omit<Payment, "signature">;

const orderKinds = ["order", "void", "stop", "spare"] as const;
const anchorKinds = ["change", "deposit", "claim", "opening"] as const;
const spareKinds = ["spare", "transaction", "posting"] as const;
export type Kind =
  "nonce" | (typeof orderKinds | typeof anchorKinds | typeof spareKinds)[number] | "transfer" | "forced" | "unknown";

export const [anchorNonces, orderNonces] = [1n << 50n, 1n << 51n];
const [depositNonce, spareNonces, spareNumbers] = [anchorNonces + (1n << 48n), orderNonces + (3n << 49n), 1n << 41n];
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
export const packKey = (key: OrderKey): Hex => hexOf(key / numbers, 3) + hexOf(key % numbers, 7);

export function kindOf({ nonce }: Pick<Payment, "nonce">): Kind {
  if (nonce < anchorNonces) return "nonce";
  if (nonce > depositNonce && nonce >> 48n === depositNonce >> 48n) return "transfer";
  if (nonce >= spareNonces && nonce < spareNonces + numbers)
    return spareKinds[Number((nonce - spareNonces) / spareNumbers)] ?? "spare";
  if (nonce > anchorNonces + (3n << 48n) && nonce < orderNonces) return "forced";
  if (nonce < orderNonces) return anchorKinds[Number((nonce - anchorNonces) >> 48n)] ?? "unknown";
  return orderKinds[Number((nonce - orderNonces) / numbers)] ?? "unknown";
}

/** Nobody signs such an entry, and only a forced withdrawal pays a fee of its own. */
export const isByAnchor = ({ nonce }: Unsigned): boolean => nonce >= anchorNonces && nonce < orderNonces;

export const namesOrder = (p: Unsigned): boolean => ["order", "void", "stop"].includes(kindOf(p));

/** The last Unix second in which a payment may enter a block. */
export const expiryOf = ({ expires }: Pick<Payment, "expires">): bigint => expires & ~saltMask;
export const saltOf = ({ expires }: Unsigned): bigint => (expires & saltMask) >> 32n;

/** The first Unix second in which a payment that names an order may enter a block. */
export const sinceOf = (p: Unsigned): bigint => (expiryOf(p) > orderLifeSeconds ? expiryOf(p) - orderLifeSeconds : 0n);
export const keyOf = (p: Unsigned): OrderKey => saltOf(p) * numbers + (p.nonce % numbers);

/** Returns a transaction's first entry, whose ID is the transaction's. Only a dated order gives its key. */
export const leadOf = (envelopeHash: Hex, step: number, expiry: bigint, key: OrderKey): Unsigned => ({
  from: zero,
  to: envelopeHash,
  amount: 0n,
  nonce: spareNonces + spareNumbers + BigInt(step),
  expires: ((key / numbers) << 32n) + expiry,
  reference: key % numbers,
});

/** Returns the transaction and the whole reference of a row that is a transfer. The row's ID covers them with only 51 bits. */
export function transferIn(row: Payment): { transaction: Hex; reference: bigint } | undefined {
  const [whole, transaction] = [row.signature.slice(0, 64), row.signature.slice(64)];
  const [reference, check] = [BigInt(`0x${whole}`), digest("kestrel/transfer/v1", [transaction, whole])];
  const holds = row.expires === ((BigInt(`0x${check.slice(0, 16)}`) % (1n << 53n)) | (3n << 30n));
  const isShown = row.reference === (reference > maxUint64 ? 0n : reference);
  return kindOf(row) === "transfer" && holds && isShown ? { transaction, reference } : undefined;
}

/** A Posting is what a transaction did to an account's balance, besides its transfers. */
export interface Posting {
  transaction: Hex;
  account: Hex;
  fee: bigint;
  /** The rise and the fall of the money that the account has reserved. */
  held: bigint;
  freed: bigint;
}

/** The row's ID covers all that this returns. */
export function postingIn(row: Payment): Posting | undefined {
  const [account, transaction] = [row.signature.slice(0, 64), row.signature.slice(64)];
  if (kindOf(row) !== "posting" || row.to !== digest("kestrel/posting/v1", [transaction, account])) return undefined;
  const [held, freed] = row.nonce % 2n ? [0n, row.amount] : [row.amount, 0n];
  return { transaction, account, fee: row.reference, held, freed };
}

/** Refuses a transfer or a posting whose signature's field has been changed. The row's ID does not show that. */
export function ensureBound(row: Payment): void {
  const isBound = !["transfer", "posting"].includes(kindOf(row)) || (transferIn(row) ?? postingIn(row));
  ensure(isBound, "the entry's transaction, account or reference has been changed");
}

/** A conversion moves a key from nonces to orders. Its reference counts the nonce payments before it. */
export const isConversion = (p: Unsigned): boolean =>
  kindOf(p) === "stop" && keyOf(p) === conversionKey && p.reference > 0n && p.reference < anchorNonces;

const [noPastFlag, noPlainFlag, usedNoncesFlag, convertedFlag] = [1n << 49n, 1n << 50n, 1n << 51n, 1n << 52n];

export const isConverted = ({ nonce }: Holding): boolean => !!(nonce & convertedFlag);
/** Counts an account's plain payments, its transfers, and the records that its transactions have put in the table. */
export const sentBy = ({ nonce }: Holding): bigint => nonce % noPastFlag;
/** Reports that an account has no plain payments to migrate from, and has signed a transaction. */
export const onlyTransacts = ({ nonce }: Holding): boolean => !!(nonce & (noPastFlag | noPlainFlag));
/** A key that has made plain payments must migrate before its first lasting order. */
export const hasPast = (account: Holding): boolean => sentBy(account) > 0n && !onlyTransacts(account);
export const usedNonces = (account: Holding): boolean =>
  isConverted(account) ? !!(account.nonce & usedNoncesFlag) : account.nonce > 0n;
/** A key that has paid by nonces takes no order at all until it has migrated. */
export const needsConversion = (account: Holding): boolean => usedNonces(account) && !isConverted(account);
