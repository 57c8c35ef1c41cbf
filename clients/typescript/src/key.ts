import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { Hash, type Hex, shaped } from "./shapes.js";

/** A Signer holds an Ed25519 key. One that calls WebCrypto can keep the key from the page's own scripts. */
export interface Signer {
  readonly address: Hex;
  sign(id: Uint8Array<ArrayBuffer>): Uint8Array | Promise<Uint8Array>;
  /** Is used for a payroll, whose rows are otherwise signed one after the other. */
  signMany?(ids: Uint8Array<ArrayBuffer>[]): Promise<Uint8Array[]>;
}

/** Returns 32 bytes that nobody can guess. */
export const newSeed = (): Hex => bytesToHex(randomBytes(32));

/** Returns the key of a seed, as a key file without a passphrase gives it. */
export function signerOf(seed: Hex): Signer {
  const secret = hexToBytes(shaped(Hash, seed, "the seed"));
  const sign = (id: Uint8Array) => ed25519.sign(id, secret);
  let imported: Promise<CryptoKey | undefined> | undefined;
  const signMany = async (ids: Uint8Array<ArrayBuffer>[]) => {
    // WebCrypto is ten times as fast, but insecure pages have none, and older browsers lack the curve.
    imported ??= crypto.subtle?.importKey("pkcs8", concatBytes(pkcs8, secret), "Ed25519", false, ["sign"]).catch(() => undefined);
    const key = await imported;
    return key ? Promise.all(ids.map(async (id) => new Uint8Array(await crypto.subtle.sign("Ed25519", key, id)))) : ids.map(sign);
  };
  return { address: bytesToHex(ed25519.getPublicKey(secret)), sign, signMany };
}

/** What goes before a seed, by RFC 8410. */
const pkcs8 = hexToBytes("302e020100300506032b657004220420");

export async function signAll(signer: Signer, ids: Hex[], signal: AbortSignal): Promise<Hex[]> {
  if (signer.signMany && ids.length > 1) return (await signer.signMany(ids.map(hexToBytes))).map(bytesToHex);
  const signatures: Hex[] = [];
  for (const id of ids) if (!signal.aborted) signatures.push(bytesToHex(await signer.sign(hexToBytes(id))));
  return signatures;
}

/** Checks a signature under ZIP-215, as validators do. WebCrypto would refuse some that they accept. */
export const signed = (key: Hex, hash: Hex, signature: Hex): boolean =>
  ed25519.verify(hexToBytes(signature), hexToBytes(hash), hexToBytes(key), { zip215: true });
