import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { saltedFor } from "./expiry.js";
import { paymentID } from "./hashes.js";
import { orGiveUp } from "./http.js";
import { type Signer, signed } from "./key.js";
import type { Terms } from "./orders.js";
import type { Record } from "./record.js";
import type { Hex, Payment } from "./shapes.js";

/** A Desk is what the parts of one wallet share. */
export interface Desk {
  chain: Chain;
  address: Hex;
  signer: Signer;
  record: Record;
}

export const defaultExpirySeconds = 1200;
export const maxExpirySeconds = 3600;
/** A payment may be dated this much too late by a clock that is too little wrong to be set right. */
export const clockSlackSeconds = 5n;

/** An order's expiry is drawn and salted, since nothing else can differ between equal orders on two devices. */
export function drawExpires({ chain, address }: Desk, key: string, nonce: bigint, expirySeconds: number): bigint {
  const early = Math.floor(Math.random() * (Math.floor(expirySeconds / 2) + 1));
  return saltedFor({ from: address, nonce, expires: chain.nodes.now() + BigInt(expirySeconds - early) }, key);
}

export async function signPayment(desk: Desk, terms: Terms, nonce: bigint, expires: bigint, signal: AbortSignal) {
  const { chain, address, signer } = desk;
  const unsigned = { from: address, to: terms.to, amount: terms.amount, nonce, expires, reference: terms.reference };
  const id = paymentID(chain.genesis.chainID, unsigned);
  const signature = bytesToHex(await orGiveUp(Promise.resolve(signer.sign(hexToBytes(id))), signal, "the signer"));
  // No node would take such a payment, so nothing could ever prove that it had not paid.
  if (signature.length !== 128 || !signed(address, id, signature)) throw new Error("the signer's signature is not its address's");
  return { ...unsigned, signature } satisfies Payment;
}
