// A payment's `expires` is a Unix second, with a salt in bits 32 to 52: see docs/wire.md.

import type { Payment } from "./shapes.js";

const saltMask = (1n << 53n) - (1n << 32n);

/** The last Unix second in which a payment may enter a block. */
export const expiryOf = ({ expires }: Pick<Payment, "expires">): bigint => expires & ~saltMask;

/** Adds a random salt, so that equal orders on two devices don't become one payment that each takes for its own. */
export function salted(expiry: bigint): bigint {
  const [random = 0n] = crypto.getRandomValues(new BigUint64Array(1));
  return expiry | (random & saltMask);
}
