// Passkeys, by the browser's WebAuthn. The ledger's rules for them are in docs/transactions.md.

import { p256 } from "@noble/curves/nist.js";
import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { digest } from "./digest.js";
import { ensure } from "./errors.js";
import { type Keyholder, packKeyholder, unpackKeyholder } from "./keyholders.js";
import type { Hex } from "./shapes.js";
import type { Signature } from "./transaction.js";

/** A Passkey is what a site keeps of one. Nothing in it is secret, and no browser gives the keyholder a second time. */
export interface Passkey {
  keyholder: Keyholder;
  credential: Hex;
  /** The domain that it signs for. */
  site: string;
}

const [es256, pointBytes, mostDataBytes] = [-7, 65, 1024];
const [flagsAt, leastAuthenticatorBytes] = [32, 37];
const [presentAndVerified, mayBeBackedUp, backedUp] = [0x05, 0x08, 0x10];

const hexIn = (buffer: ArrayBuffer) => bytesToHex(new Uint8Array(buffer));

function credentials(): CredentialsContainer {
  ensure(globalThis.PublicKeyCredential, "a passkey needs a browser, and a page on HTTPS or localhost");
  return navigator.credentials;
}

/** Has the browser make a passkey, which it shows its user under a name. Every page of the site and its subdomains can ask it to sign. */
export async function createPasskey(name: string, site = globalThis.location?.hostname): Promise<Passkey> {
  const { rawId, response } = (await credentials().create({
    publicKey: {
      rp: { id: site, name: site },
      // A second passkey with a user's ID would replace the first.
      user: { id: randomBytes(32), name, displayName: name },
      challenge: randomBytes(32),
      pubKeyCredParams: [{ type: "public-key", alg: es256 }],
      authenticatorSelection: { userVerification: "required", residentKey: "preferred" },
    },
  })) as PublicKeyCredential & { response: AuthenticatorAttestationResponse };
  const described = response.getPublicKey();
  ensure(described && response.getPublicKeyAlgorithm() === es256, "the device makes no key on P-256");
  const point = p256.Point.fromHex(hexIn(described.slice(-pointBytes)));
  return { keyholder: unpackKeyholder(point.toHex(true)), credential: hexIn(rawId), site };
}

/** Has the browser ask its user to sign a hash. */
export async function assertWith({ keyholder, credential, site }: Passkey, hash: Hex, signal?: AbortSignal): Promise<Signature> {
  const { response } = (await credentials().get({
    ...(signal && { signal }),
    publicKey: {
      rpId: site,
      challenge: hexToBytes(hash),
      allowCredentials: [{ type: "public-key", id: hexToBytes(credential) }],
      userVerification: "required",
    },
  })) as PublicKeyCredential & { response: AuthenticatorAssertionResponse };
  return {
    by: keyholder,
    signature: p256.Signature.fromBytes(new Uint8Array(response.signature), "der").toHex("compact"),
    authenticatorData: hexIn(response.authenticatorData),
    clientDataJSON: hexIn(response.clientDataJSON),
  };
}

/** Throws unless validators would take a passkey's signature of a hash. */
export function checkAssertion({ by, signature, authenticatorData = "", clientDataJSON = "" }: Signature, hash: Hex): void {
  const data = hexToBytes(authenticatorData);
  const flags = data[flagsAt] ?? 0;
  ensure(data.length >= leastAuthenticatorBytes, "its authenticator data is cut short");
  ensure(data.length + clientDataJSON.length / 2 <= mostDataBytes, `its data has over ${mostDataBytes} bytes`);
  ensure((flags & presentAndVerified) === presentAndVerified, "its user was not present and verified");
  ensure((flags & (mayBeBackedUp | backedUp)) !== backedUp, "it is backed up, and says that it can't be");
  const base64 = btoa(String.fromCharCode(...hexToBytes(hash)));
  const challenge = base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
  const beginning = new TextEncoder().encode(`{"type":"webauthn.get","challenge":"${challenge}","origin":"`);
  ensure(clientDataJSON.startsWith(bytesToHex(beginning)), "its client data is not that of an assertion of the envelope's hash");
  const signed = hexToBytes(authenticatorData + digest("", [clientDataJSON]));
  ensure(p256.verify(hexToBytes(signature), signed, hexToBytes(packKeyholder(by)), { lowS: false }), "it did not sign that data");
}
