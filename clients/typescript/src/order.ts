// What a caller asks for, checked and put as the ledger knows it.

import { hexToBytes } from "@noble/hashes/utils.js";
import { isExit, readAddress } from "./address.js";
import { digest } from "./digest.js";
import { messageOf } from "./errors.js";
import type { Hex } from "./shapes.js";
import { type Envelope, type Transfer, transfersInStep } from "./transaction.js";

export interface Row {
  /** It needs its checksum, as formatAddress gives it, unless it has an account. */
  to: string;
  amount: bigint;
  /** The payer's note to the payee, of up to 256 bits. */
  reference?: bigint;
}

export interface OrderName {
  /** The order's ID, which names a debt. However often and wherever it is asked for, it pays once. */
  key: string;
  /** The order's own date, which every caller must give alike. Leave it out for an ID from newId, or one that is to last for ever. */
  placed?: Date;
}

/** An Order pays one payee, or up to 1,000 together or not at all. */
export type Order = OrderName & (Row | { transfers: Row[] });

/** A Name is an order's part of its envelope, with the key as it is hashed. */
export type Name = Pick<Envelope, "payer" | "id" | "date" | "made" | "placed" | "space" | "grant" | "keyholders" | "sponsor"> & {
  key: string;
  /** Only what may be a payroll has any. An early release signed its name as it was given. */
  spellings?: string[];
};

const base32 = "abcdefghijklmnopqrstuvwxyz234567";
const lettersOf = (bytes: Uint8Array) => Array.from(bytes, (byte) => base32[byte % 32]).join("");
const withChecksum = (stem: string) => stem + lettersOf(hexToBytes(digest(stem)).subarray(0, 4));
const hasChecksum = (key: string) => key === withChecksum(key.slice(0, -4));

/** A made ID holds its order's date, so that any wallet can repeat the order from the ID alone. */
export const makeId = (second: bigint): string =>
  withChecksum(`auto-${second}-${lettersOf(crypto.getRandomValues(new Uint8Array(12)))}`);

/** A character that this Unicode lacks may be a mark, which a later one moves or joins. Emoji and ideographs never are. */
const unknown = String.raw`[^\P{Cn}\u{1F000}-\u{10FFFF}]`;
const unsettled = new RegExp(String.raw`${unknown}(${unknown}|\p{M})|\p{M}${unknown}`, "u");

/** Returns the spelling of a key or a payroll's name that wallets sign, and throws if it can't be one. */
export function checkKey(key: string, what = "an order's key"): string {
  const plain = typeof key === "string" ? key.replace(/^\p{White_Space}+|\p{White_Space}+$/gu, "").normalize("NFC") : "";
  if (!plain || new TextEncoder().encode(plain).length > 200 || /[\p{Cc}\p{Cs}]/u.test(plain))
    throw new RangeError(`${what} must be a string of 1 to 200 bytes, with no control characters`);
  if (unsettled.test(plain)) throw new RangeError(`${what} has marks or new characters that wallets may not spell alike`);
  return plain;
}

export function secondOf(placed: Date | undefined, what = "placed"): bigint {
  if (placed === undefined) return 0n;
  if (!(placed instanceof Date && Number(placed) >= 1000 && Number(placed) < 1000 * (2 ** 32 - 1)))
    throw new RangeError(`${what} is ${placed}; want a Date from 1970 to 2105`);
  return BigInt(Math.floor(Number(placed) / 1000));
}

/** What a slip after its first word leaves of a made ID, and what a slip in that word does. */
const nearlyMade = /^\W*auto.?-?(?:\d{5}[0-9a-z]{4,6}|[0-9a-z]{4,6}\d{5})[^0-9a-z]{0,2}[0-9a-z]{15,17}\W*$/i;
const madeTail = /^.{0,6}(\d{10}-[a-z2-7]{16})$/;

/** Returns the date in a made ID, or 0 for the caller's own. A made ID with a slip would be a new order, and pay again. */
function dateIn(key: string, placed: bigint): bigint {
  const date = BigInt(/^auto-([1-9]\d{0,9})-[a-z2-7]{16}$/.exec(key)?.[1] ?? 0);
  if (date && placed && placed !== date)
    throw new RangeError("placed is not the date in the key, which a wallet made; leave it out");
  // An earlier release made them with no checksum.
  if (date && (placed || hasChecksum(key))) return date;
  if (placed) return 0n;
  const [, tail] = madeTail.exec(key) ?? [];
  if (!/^auto-\d/.test(key) && !nearlyMade.test(key) && !(tail && hasChecksum(`auto-${tail}`))) return 0n;
  const advice = date
    ? `; if an earlier release made it, also give its date, ${new Date(1000 * Number(date)).toISOString()}`
    : "";
  throw new RangeError(
    `the key ${JSON.stringify(key)} looks made by a wallet, but fails its checksum; check every letter${advice}`,
  );
}

export function nameOfOrder(payer: Hex, order: OrderName): Name {
  const [key, placed] = [checkKey(order.key), secondOf(order.placed)];
  const own = dateIn(key, placed);
  return { payer, key, id: digest(key), date: own || placed, made: !!own, placed: 0n };
}

/** A payroll is a lasting order, whose date is only a part of its terms. */
export function nameOfPayroll(payer: Hex, { name, placed }: { name: string; placed?: Date }): Name {
  const key = checkKey(name, "a payroll's name");
  if (dateIn(key, 0n)) throw new RangeError("a payroll's name can't be an ID that a wallet made");
  return { payer, key, id: digest(key), date: 0n, made: false, placed: secondOf(placed), spellings: spellingsOf(name) };
}

export const spellingsOf = (name: string): string[] => [checkKey(name), name, checkKey(name).normalize("NFD")];

export function checkWhole(name: string, n: bigint, bits: number): bigint {
  if (typeof n !== "bigint" || BigInt.asUintN(bits, n) !== n)
    throw new RangeError(`the ${name} is ${n}; want a bigint from 0 to 2^${bits} − 1`);
  return n;
}

function transferOf({ to, amount, reference = 0n }: Row): Transfer {
  const payee = isExit(to) ? to : readAddress(to);
  return { to: payee, amount: checkWhole("amount", amount, 64), reference: checkWhole("reference", reference, 256) };
}

/** It leaves the checks of the payees that need a node to checkPayees. */
export function transfersOf(rows: Row[], what: string, most = transfersInStep): Transfer[] {
  if (!Array.isArray(rows) || rows.length > most) throw new RangeError(`${what} must be an array of up to ${most}`);
  return rows.map((row, i) => {
    try {
      return transferOf(row);
    } catch (cause) {
      throw new RangeError(`${what}[${i}]: ${messageOf(cause)}`, { cause });
    }
  });
}

export function termsOfOrder(order: Order): { rows: Row[]; transfers: Transfer[] } {
  if (!("transfers" in order)) return { rows: [order], transfers: [transferOf(order)] };
  if ("to" in order || !order.transfers?.length) throw new RangeError("an order needs either a payee or some transfers");
  return { rows: order.transfers, transfers: transfersOf(order.transfers, "transfers") };
}
