// Every seed gives a point of the curve's main subgroup, and only one in 16 mistyped addresses is one.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, equalBytes, numberToBytesLE } from "@noble/curves/utils.js";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import type { Hex } from "./shapes.js";

export function inMainSubgroup(address: Hex): boolean {
  try {
    const point = ed25519.Point.fromHex(address, true);
    return !point.isSmallOrder() && point.isTorsionFree();
  } catch {
    return false;
  }
}

const firstMistyped = (addresses: Hex[]) => addresses.find((address) => !inMainSubgroup(address));

const addressesAtOnce = 1000;
/** What goes before an X25519 scalar, by RFC 8410. */
const pkcs8 = hexToBytes("302e020100300506032b656e04220420");

/** Returns an address that no seed gives, if there is one. */
export async function mistypedAmong(addresses: Hex[]): Promise<Hex | undefined> {
  // This scalar is a multiple of 8, and −1 modulo the subgroup's order. So X25519 gives back only the points of that subgroup unchanged.
  const scalar = numberToBytesLE(5n * ed25519.Point.Fn.ORDER - 1n, 32);
  // WebCrypto is several times as fast, but insecure pages have none, and older browsers lack the curve.
  const key = await crypto.subtle
    ?.importKey("pkcs8", concatBytes(pkcs8, scalar), "X25519", false, ["deriveBits"])
    .catch(() => {});
  if (!key) return firstMistyped(addresses);
  const doubted: Hex[] = [];
  for (let from = 0; from < addresses.length; from += addressesAtOnce) {
    const some = addresses.slice(from, from + addressesAtOnce);
    const sound = await Promise.all(montgomeryOf(some).map((u) => isUnchangedBy(key, u).catch(() => false)));
    doubted.push(...some.filter((_, i) => !sound[i]));
  }
  return firstMistyped(doubted);
}

/** Returns the points' u = (1 + y) / (1 − y), with one division for all. */
function montgomeryOf(addresses: Hex[]): Uint8Array<ArrayBuffer>[] {
  const { Fp } = ed25519.Point;
  const ys = addresses.map((address) => Fp.create(BigInt.asUintN(255, bytesToNumberLE(hexToBytes(address)))));
  const inverses = Fp.invertBatch(ys.map((y) => Fp.sub(1n, y)));
  return ys.map((y, i) => Uint8Array.from(numberToBytesLE(Fp.mul(1n + y, inverses[i] ?? 0n), 32)));
}

/** Throws for a point of small order. */
async function isUnchangedBy(scalar: CryptoKey, u: Uint8Array<ArrayBuffer>): Promise<boolean> {
  const point = await crypto.subtle.importKey("raw", u, "X25519", false, []);
  return (
    u.some(Boolean) &&
    equalBytes(u, new Uint8Array(await crypto.subtle.deriveBits({ name: "X25519", public: point }, scalar, 256)))
  );
}
