import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { Hash, type Hex, shaped } from "./shapes.js";

/** A Signer holds an Ed25519 key. One that calls WebCrypto can keep the key from the page's own scripts. */
export interface Signer {
  readonly address: Hex;
  sign(id: Uint8Array<ArrayBuffer>): Uint8Array | Promise<Uint8Array>;
}

/** Returns 32 bytes that nobody can guess. */
export const newSeed = (): Hex => bytesToHex(randomBytes(32));

/** Returns the key of a seed, as a key file without a passphrase gives it. */
export function signerOf(seed: Hex): Signer {
  const secret = hexToBytes(shaped(Hash, seed, "the seed"));
  return { address: bytesToHex(ed25519.getPublicKey(secret)), sign: (id) => ed25519.sign(id, secret) };
}

/** Checks a signature under ZIP-215, as validators do. WebCrypto would refuse some that they accept. */
export const signed = (key: Hex, hash: Hex, signature: Hex): boolean =>
  ed25519.verify(hexToBytes(signature), hexToBytes(hash), hexToBytes(key), { zip215: true });
