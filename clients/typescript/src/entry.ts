// An order as the book holds it, and its states.

import * as v from "valibot";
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
});
export type Entry = v.InferOutput<typeof Entry>;

export const isClosed = ({ state }: Entry): boolean => closed.some((name) => name === state);

const base32 = "abcdefghijklmnopqrstuvwxyz234567";

/** A key that a wallet makes holds its order's date, so that any wallet can repeat the order from the key alone. */
export function makeKey(second: bigint): string {
  const letters = Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => base32[byte % 32]);
  return `auto-${second}-${letters.join("")}`;
}

export function dateInKey(key: string): Date | undefined {
  const [, second] = /^auto-([1-9]\d{0,9})-[a-z2-7]{16}$/.exec(key) ?? [];
  return second ? new Date(1000 * Number(second)) : undefined;
}

/** Earlier releases made keys of this shape. No other book can tell whether such an order has paid. */
export const isReleasedKey = (key: string): boolean => /^auto-([a-z2-7]{16}|[0-9a-f]{32})$/.test(key);

/** Returns an order's date in Unix seconds, or 0 if it has none. */
export const secondOf = (placed: Date | undefined): bigint => BigInt(Math.floor(Number(placed ?? 0) / 1000));

export function checkKey(key: string, what = "an order's key"): void {
  const bytes = typeof key === "string" ? new TextEncoder().encode(key).length : 0;
  if (bytes < 1 || bytes > 200 || /[\p{Cc}\p{Cs}]/u.test(key)) {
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
