import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { Hash, type Hex, shaped } from "./shapes.js";

/** A Signer holds an Ed25519 key, perhaps in WebCrypto or on a device. It may take its time, and throws if it declines. */
export interface Signer {
  readonly address: Hex;
  sign(hash: Uint8Array<ArrayBuffer>): Uint8Array | Promise<Uint8Array>;
}

/** Returns 32 bytes that nobody can guess. */
export const newSeed = (): Hex => bytesToHex(randomBytes(32));

/** WebCrypto is ten times as fast, but insecure pages have none, and older browsers lack the curve. */
const platformKey = async (format: "raw" | "pkcs8", bytes: Uint8Array<ArrayBuffer>, use: KeyUsage) =>
  crypto.subtle?.importKey(format, bytes, "Ed25519", false, [use]).catch(() => undefined);

/** What goes before a seed, by RFC 8410. */
const pkcs8 = hexToBytes("302e020100300506032b657004220420");

/** Returns the key of a seed, as a key file without a passphrase gives it. */
export function signerOf(seed: Hex): Signer {
  const secret = hexToBytes(shaped(Hash, seed, "the seed"));
  const imported = platformKey("pkcs8", concatBytes(pkcs8, secret), "sign");
  return {
    address: bytesToHex(ed25519.getPublicKey(secret)),
    async sign(hash) {
      const key = await imported;
      return key ? new Uint8Array(await crypto.subtle.sign("Ed25519", key, hash)) : ed25519.sign(hash, secret);
    },
  };
}

/** Checks a signature under ZIP-215, as validators do. */
export const signedSlowly = (key: Hex, hash: Hex, signature: Hex): boolean =>
  ed25519.verify(hexToBytes(signature), hexToBytes(hash), hexToBytes(key), { zip215: true });

/** Is signedSlowly. All that WebCrypto accepts passes ZIP-215 too, but it refuses some that do, so only its yes counts. */
export async function signed(key: Hex, hash: Hex, signature: Hex): Promise<boolean> {
  const imported = await platformKey("raw", hexToBytes(key), "verify");
  const checking = imported && crypto.subtle.verify("Ed25519", imported, hexToBytes(signature), hexToBytes(hash));
  return (await checking?.catch(() => false)) || signedSlowly(key, hash, signature);
}
