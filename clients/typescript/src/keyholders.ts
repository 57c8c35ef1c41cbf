// The keys that share an account or a grant.

import { p256 } from "@noble/curves/nist.js";
import { formatAddress, parseCheckedAddress } from "./address.js";
import { digest, hexOf } from "./digest.js";
import type { Reader } from "./reader.js";
import type { Hex } from "./shapes.js";

/** A Keyholder is an Ed25519 key's address, or "passkey:" and a compressed point of P-256. */
export type Keyholder = string;

/** Keyholders are up to 8 keys, of which `need` must sign. */
export interface Keyholders {
  need: number;
  keys: Keyholder[];
}

const [passkeyPrefix, ed25519Scheme, mostKeyholders] = ["passkey:", "01", 8];

export const isPasskey = (key: Keyholder): boolean => key.startsWith(passkeyPrefix);
export const oneKey = (key: Keyholder): Keyholders => ({ need: 1, keys: [key] });
export const formatKeyholder = (key: Keyholder): string => (isPasskey(key) ? key : formatAddress(key));

/** Returns a key's scheme and its 32 bytes, which for a passkey are its point. */
export const packKeyholder = (key: Keyholder): Hex => (isPasskey(key) ? key.slice(passkeyPrefix.length) : ed25519Scheme + key);
export const unpackKeyholder = (bytes: Hex): Keyholder =>
  bytes.startsWith(ed25519Scheme) ? bytes.slice(2) : passkeyPrefix + bytes;

export const packKeyholders = ({ need, keys }: Keyholders): Hex =>
  hexOf(need, 1) + hexOf(keys.length, 1) + keys.map(packKeyholder).join("");

export function readKeyholders(reader: Reader): Keyholders {
  const [need, length] = [Number(reader.uint(1)), Number(reader.uint(1))];
  return { need, keys: Array.from({ length }, () => unpackKeyholder(reader.take(33))) };
}

/** Returns the account that keyholders control until it is handed over. */
export function addressOf(holders: Keyholders): Hex {
  const [first, ...others] = holders.keys;
  return first && !others.length && !isPasskey(first) ? first : digest("kestrel/keyholders/v1", [packKeyholders(holders)]);
}

function parseKeyholder(text: string): Keyholder {
  if (!isPasskey(text.trim())) return parseCheckedAddress(text);
  try {
    return unpackKeyholder(p256.Point.fromHex(packKeyholder(text.trim())).toHex(true));
  } catch (cause) {
    throw new TypeError(`${text} is no point of P-256, so it is mistyped`, { cause });
  }
}

/** Takes keys in any order, as formatKeyholder writes them, and returns them as the ledger has them. */
export function parseKeyholders({ need, keys: typed }: Keyholders): Keyholders {
  const keys = typed.map(parseKeyholder).sort((a, b) => (a.slice(-64) < b.slice(-64) ? -1 : 1));
  if (keys.length > mostKeyholders || new Set(keys.map((key) => key.slice(-64))).size < keys.length)
    throw new RangeError(`want up to ${mostKeyholders} keyholders, and none twice`);
  if (!Number.isInteger(need) || need < 1 || need > keys.length)
    throw new RangeError(`${need} of ${keys.length} keyholders must sign; want at least 1, and no more than there are`);
  return { need, keys };
}
