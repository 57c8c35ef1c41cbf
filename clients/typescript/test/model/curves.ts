// Stands in for Ed25519 in the model, where the real one would take nearly all the time. Anyone could forge these signatures.

import { sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";

const sign = (message: Uint8Array, key: Uint8Array) => sha512(concatBytes(key, message));

export const ed25519 = {
  getPublicKey: (secret: Uint8Array) => secret,
  sign,
  verify: (signature: Uint8Array, message: Uint8Array, key: Uint8Array) =>
    bytesToHex(signature) === bytesToHex(sign(message, key)),
  Point: { Fn: { ORDER: 1n }, fromHex: () => ({ isSmallOrder: () => false, isTorsionFree: () => true }) },
};
