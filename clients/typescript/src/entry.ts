// An order as the book holds it, and its states.

import { hexToBytes } from "@noble/hashes/utils.js";
import * as v from "valibot";
import { digest } from "./digest.js";
import { Proven } from "./proof.js";
import { Hash, maxUint64, Payment, Uint } from "./shapes.js";

const open = ["recorded", "held", "lapsed", "signed", "sent", "cancelling", "unverified"] as const;
const closed = ["paid", "dropped", "cancelled"] as const;
/** docs/typescript.md says what each means. Only an anchored proof closes an order. */
export type State = (typeof open)[number] | (typeof closed)[number];

export const Entry = v.object({
  key: v.string(),
  placed: v.exactOptional(v.pipe(v.string(), v.toDate())),
  to: Hash,
  amount: Uint,
  reference: Uint,
  state: v.picklist([...open, ...closed]),
  /** The latest payment that was signed for it, and the latest void. */
  payment: v.optional(Payment),
  void: v.optional(Payment),
  /** What is proven of the payment or void that decided it. A reset may have undone one that is committed or failed. */
  outcome: v.optional(Proven),
  /** The nonce payment that a held order resembles. */
  match: v.optional(Payment),
  /** Whether the key's nonce payments are known not to have paid it, or its caller has said so. False if a void left in doubt. */
  compared: v.optional(v.boolean()),
  /** The book knows it only from a cancel, whose date nothing has borne out. */
  onlyCancelled: v.optional(v.boolean()),
  /** Its payment by nonce overdrew, and a void has since ended it for other devices too. */
  bound: v.optional(v.boolean()),
  /** It was refused before anything was signed, and counts as absent. A store can delete no text. */
  withdrawn: v.optional(v.boolean()),
});
export type Entry = v.InferOutput<typeof Entry>;

export const isClosed = ({ state }: Entry): boolean => closed.some((name) => name === state);

/** Clocks that differ by less than this are not set right. */
export const clockSlackSeconds = 5n;

const base32 = "abcdefghijklmnopqrstuvwxyz234567";

/** A key that a wallet makes holds its order's date, so that any wallet can repeat the order from the key alone. */
export function makeKey(second: bigint): string {
  return withChecksum(`auto-${second}-${lettersOf(crypto.getRandomValues(new Uint8Array(12)))}`);
}

const lettersOf = (bytes: Uint8Array) => Array.from(bytes, (byte) => base32[byte % 32]).join("");
const withChecksum = (stem: string) => stem + lettersOf(hexToBytes(digest(stem)).subarray(0, 4));
const hasChecksum = (key: string) => key === withChecksum(key.slice(0, -4));

/** What a slip after its first word leaves of a key that a wallet made, and what a slip in that word does. */
const nearlyMade = /^\W*auto.?-?(?:[0-9]{5}[0-9a-z]{4,6}|[0-9a-z]{4,6}[0-9]{5})[^0-9a-z]{0,2}[0-9a-z]{15,17}\W*$/i;
const madeTails = /^.{0,6}([0-9]{10}-[a-z2-7]{16})$/;
/** One that has lost or gained a few letters. A word is shorter, and has no digit before a letter. */
const cutMade = /^auto-[0-9]{10}-(?=.*[2-7][a-z]|.{14})[a-z2-7]{8,20}$/;

/** Reports whether a key is nearly one that makeKey gives. Those of earlier releases have no checksum, and so are too. */
export function isMistyped(key: string, booked: string[] = []): boolean {
  if (key.length >= 15 && booked.some((made) => made !== key && made.startsWith(key) && dateInKey(made))) return true;
  const [, tail] = madeTails.exec(key) ?? [];
  return (nearlyMade.test(key) || cutMade.test(key) || (!!tail && hasChecksum(`auto-${tail}`))) && !hasChecksum(key);
}

/** Returns the spelling of a key or a name that wallets sign. */
export const plain = (name: string): string => name.replace(/^\p{White_Space}+|\p{White_Space}+$/gu, "").normalize("NFC");

export function dateInKey(key: string): Date | undefined {
  const [, second] = /^auto-([1-9]\d{0,9})-[a-z2-7]{16}$/.exec(key) ?? [];
  return second ? new Date(1000 * Number(second)) : undefined;
}

/** Earlier releases made keys of this shape. No other book can tell whether such an order has paid. */
export const isReleasedKey = (key: string): boolean => /^auto-([a-z2-7]{16}|[0-9a-f]{32})$/.test(key);

/** Returns an order's date in Unix seconds, or 0 if it has none. */
export const secondOf = (placed: Date | undefined): bigint => BigInt(Math.floor(Number(placed ?? 0) / 1000));

export const sameDate = (a: Entry, b: Entry): boolean => secondOf(a.placed) === secondOf(b.placed);

export function checkKey(key: string, what = "an order's key"): void {
  const bytes = typeof key === "string" ? Math.min(...[key, plain(key)].map((text) => new TextEncoder().encode(text).length)) : 0;
  if (bytes < 1 || bytes > 200 || /[\p{Cc}\p{Cs}]/u.test(plain(key))) {
    throw new RangeError(`${what} must be a string of 1 to 200 bytes, with no control characters`);
  }
}

export function checkDate(placed: Date): void {
  if (!(placed instanceof Date && Number(placed) >= 1000)) throw new RangeError(`placed is ${placed}; want a Date`);
}

export function checkNumbers(numbers: Record<string, bigint>): void {
  for (const [name, n] of Object.entries(numbers)) {
    if (typeof n !== "bigint" || n < 0n || n > maxUint64)
      throw new RangeError(`the ${name} is ${n}; want a bigint from 0 to 2⁶⁴ − 1`);
  }
}

/** Returns those that a name is likely to have been signed under, with the plain one last. */
export function spellings(given: string, booked: string[] = []): string[] {
  const own = plain(given);
  return [
    ...new Set([...booked, given, given.trim(), own.normalize("NFD")].filter((name) => name !== own && plain(name) === own)),
    own,
  ];
}

/** Returns a new entry for an order, under another spelling. */
export const respelled = ({ to, amount, reference, placed }: Entry, key: string): Entry => ({
  key,
  to,
  amount,
  reference,
  ...(placed && { placed }),
  state: "recorded",
});
