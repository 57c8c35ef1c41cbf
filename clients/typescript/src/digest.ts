// The one hash under all others. A payroll or a statement takes half a million, so it allocates nothing but its result.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { type Hex, maxUint64 } from "./shapes.js";

const [fresh, hash, encoder] = [sha256.create(), sha256.create(), new TextEncoder()];
const [sum, letters] = [new Uint8Array(32), Array.from({ length: 64 }, () => 0)];
let input = new Uint8Array(1024);
let numbersIn = new DataView(input.buffer);

const digits = encoder.encode("0123456789abcdef");
/** By character code. Any other character makes a byte too large. */
const nibbles = Uint16Array.from({ length: 128 }, (_, code) => {
  const nibble = Number.parseInt(String.fromCharCode(code), 16);
  return Number.isNaN(nibble) ? 256 : nibble;
});

/** Writes a number that fits so many bytes. */
export const hexOf = (n: bigint | number, bytes: number): Hex => n.toString(16).padStart(2 * bytes, "0");

/** Is digest for a tag and bytes that are not in hex. */
export const digestBytes = (tag: string, bytes: Uint8Array): Hex =>
  bytesToHex(sha256.create().update(encoder.encode(tag)).update(bytes).digest());

/** Puts some hex's bytes in their place, and returns where they end. */
export function writeHex(hex: Hex, into: Uint8Array, at: number): number {
  let end = at;
  for (let i = 0; i < hex.length; i += 2) {
    const byte = 16 * (nibbles[hex.charCodeAt(i)] ?? 256) + (nibbles[hex.charCodeAt(i + 1)] ?? 256);
    if (byte > 255) throw new RangeError("a value is not in hex");
    into[end++] = byte;
  }
  return end;
}

/** Is digest as bytes, which the next call overwrites. */
export function sumOf(tag: string, values: Hex[], numbers: (bigint | boolean)[] = []): Uint8Array {
  const most = values.reduce((bytes, { length }) => bytes + length, 3 * tag.length + 8 * numbers.length);
  if (most > input.length) {
    input = new Uint8Array(most);
    numbersIn = new DataView(input.buffer);
  }
  let end = encoder.encodeInto(tag, input).written;
  for (const value of values) end = writeHex(value, input, end);
  for (const n of numbers) {
    const whole = typeof n === "bigint" ? n : BigInt(n);
    if (whole < 0n || whole > maxUint64) throw new RangeError(`${n} does not fit in 64 bits`);
    numbersIn.setBigUint64(end, whole);
    end += 8;
  }
  fresh._cloneInto(hash).update(input.subarray(0, end)).digestInto(sum);
  return sum;
}

export function digest(tag: string, values: Hex[] = [], numbers: (bigint | boolean)[] = []): Hex {
  sumOf(tag, values, numbers);
  for (let i = 0; i < 32; i++) {
    const byte = sum[i] ?? 0;
    letters[2 * i] = digits[byte >> 4] ?? 0;
    letters[2 * i + 1] = digits[byte & 15] ?? 0;
  }
  return String.fromCharCode(...letters);
}
