// A payment's `expires` is a Unix second, with a salt in bits 32 to 52: see docs/wire.md.

import { digest } from "./hashes.js";
import type { Payment } from "./shapes.js";

const saltMask = (1n << 53n) - (1n << 32n);

/** The last Unix second in which a payment may enter a block. */
export const expiryOf = ({ expires }: Pick<Payment, "expires">): bigint => expires & ~saltMask;

/** Returns a payment's `expires` with the salt of an order's key, by which a book that has lost the order knows it again. */
export function saltedFor(payment: Pick<Payment, "from" | "nonce" | "expires">, key: string): bigint {
  const sum = digest("kestrel/order/v1", [payment.from, digest(key)], [payment.nonce]);
  return expiryOf(payment) | ((BigInt(`0x${sum.slice(0, 8)}`) << 32n) & saltMask);
}

export const isSignedFor = (payment: Payment, key: string): boolean => payment.expires === saltedFor(payment, key);
