import { digest, sumOf } from "./digest.js";
import { Hash, type Hex, shaped } from "./shapes.js";
import { inMainSubgroup } from "./subgroup.js";

/** Writes an address for people to pass on, with a checksum in the case of its letters. */
export function formatAddress(address: Hex): string {
  const digits = shaped(Hash, address);
  return withChecksum(digits, sumOf(checksumTag, [digits]));
}

/** Puts a sum into the case of some hex digits. */
export const withChecksum = (digits: Hex, sum: Uint8Array): string =>
  Array.from(digits, (digit, i) => (isCapital(sum, i) ? digit.toUpperCase() : digit)).join("");

const [checksumTag, capitalA, smallA] = ["kestrel/address/v1", "A".charCodeAt(0), "a".charCodeAt(0)];
const isCapital = (sum: Uint8Array, digit: number) => !!((sum[digit >> 3] ?? 0) & (128 >> (digit & 7)));

/** Reports whether an address that digitsOf takes is spelled as formatAddress gives it. */
export function hasChecksum(text: string): boolean {
  const typed = text.trim().slice(-64);
  const sum = sumOf(checksumTag, [typed]);
  for (let i = 0; i < 64; i++) {
    const code = typed.charCodeAt(i);
    if (code >= capitalA && code < smallA !== isCapital(sum, i)) return false;
  }
  return true;
}

/** Reads a payee as a person gave it. It throws if the checksum fails, or if no seed gives such an address. */
export function parseAddress(text: string): Hex {
  const address = readAddress(text);
  if (!inMainSubgroup(address)) throw new TypeError(`${address} is no wallet's address, so it is mistyped`);
  return address;
}

/** Is parseAddress for an address that must have its checksum, since no node is asked whether it has an account. */
export function parseCheckedAddress(text: string): Hex {
  const address = parseAddress(text);
  if (!hasChecksum(text))
    throw new TypeError(
      `${address} has no checksum in its capital letters; check every digit, and pass it through formatAddress`,
    );
  return address;
}

/** Is parseAddress without the slow check that some seed gives the address. */
export function readAddress(text: string): Hex {
  const address = digitsOf(text);
  const typed = text.trim().slice(-64);
  if (typed !== address && !hasChecksum(typed) && typed !== address.toUpperCase()) {
    throw new TypeError("the address fails the checksum in its capital letters, so it is mistyped");
  }
  if (isExit(address) || isKeyless(sourceMark, address))
    throw new TypeError(`${address} is an exit or a deposit's source, and no wallet's address`);
  return address;
}

const [exitMark, sourceMark] = ["eeeeeeee", "dddddddd"];

/** An address that nobody has the key of is a mark, a part of a hash, and a checksum of those two. */
function keyless(mark: Hex, name: Hex): Hex {
  const marked = mark + name.slice(0, 48);
  return marked + digest("", [marked]).slice(0, 8);
}

const isKeyless = (mark: Hex, address: Hex) =>
  typeof address === "string" &&
  address.startsWith(mark) &&
  /^[0-9a-f]{64}$/.test(address) &&
  address === keyless(mark, address.slice(8));

/** Returns the account that a withdrawal to an address pays. */
export const exitOf = (address: Hex): Hex => keyless(exitMark, digest("kestrel/exit/v1", [shaped(Hash, address, "the address")]));

/** Reports whether a payment to the address is a withdrawal. */
export const isExit = (address: Hex): boolean => isKeyless(exitMark, address);

/** Reports whether deposits are shown to come from the address. */
export const isSource = (address: Hex): boolean => isKeyless(sourceMark, address);

function digitsOf(text: string): Hex {
  if (typeof text !== "string") throw new TypeError(`an address is a string, not ${typeof text}`);
  if (/^[0-9a-fA-F]{64}$/.test(text)) return text.toLowerCase();
  const digits = text.trim().replace(/^0x/i, "");
  const [stray] = /[^0-9a-f]/iu.exec(digits) ?? [];
  if (stray) throw new TypeError(`an address has only the digits 0 to 9 and a to f, and this one has "${stray}"`);
  if (digits.length !== 64) throw new TypeError(`an address has 64 hex digits, and this one has ${digits.length}`);
  return digits.toLowerCase();
}
