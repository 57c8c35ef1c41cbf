import { ed25519 } from "@noble/curves/ed25519.js";
import { digest } from "./hashes.js";
import { Hash, type Hex, shaped } from "./shapes.js";

/** Writes an address for people to pass on, with a checksum in the case of its letters. */
export function formatAddress(address: Hex): string {
  const digits = shaped(Hash, address);
  const sum = BigInt(`0x${digest("kestrel/address/v1", [digits])}`);
  return digits.replace(/[a-f]/g, (letter, i) => ((sum >> BigInt(255 - i)) & 1n ? letter.toUpperCase() : letter));
}

/** Reads a payee as a person gave it. It throws if the checksum fails, or if no seed gives such an address. */
export function parseAddress(text: string): Hex {
  const address = digitsOf(text);
  if (![address, address.toUpperCase(), formatAddress(address)].includes(text.trim().slice(-64))) {
    throw new TypeError("the address fails the checksum in its capital letters, so it is mistyped");
  }
  if (!inMainSubgroup(address)) throw new TypeError(`${address} is no wallet's address, so it is mistyped`);
  return address;
}

function digitsOf(text: string): Hex {
  if (typeof text !== "string") throw new TypeError(`an address is a string, not ${typeof text}`);
  const digits = text.trim().replace(/^0x/i, "");
  const [stray] = /[^0-9a-f]/iu.exec(digits) ?? [];
  if (stray) throw new TypeError(`an address has only the digits 0 to 9 and a to f, and this one has "${stray}"`);
  if (digits.length !== 64) throw new TypeError(`an address has 64 hex digits, and this one has ${digits.length}`);
  return digits.toLowerCase();
}

function inMainSubgroup(address: Hex): boolean {
  try {
    const point = ed25519.Point.fromHex(address, true);
    return !point.isSmallOrder() && point.isTorsionFree();
  } catch {
    return false;
  }
}
