// Comparing the book with the account's payments on the chain. An old copy of the book and a second device look alike.

import * as v from "valibot";
import type { Account } from "./accounts.js";
import { advance, isAccounted, maxStrangers, miss, notice, recover } from "./book.js";
import type { Desk } from "./desk.js";
import { ensure, hasCode, messageOf } from "./errors.js";
import { retry } from "./failover.js";
import { paymentID } from "./hashes.js";
import { signed } from "./key.js";
import { min, Payment } from "./shapes.js";

/** A browser has six connections to a node, and other calls need some. */
const atOnce = 4n;

const Details = v.object({ payment: Payment });

/** Notes each payment by this key that the book doesn't know. It saves as it goes, so a call that gives up is not wasted. */
export async function compare(desk: Desk, { committed, final }: Account, signal: AbortSignal): Promise<void> {
  const { compared, own, missed } = await desk.record.edit(signal, (book) => {
    const first = min(committed.nonce - BigInt(maxStrangers), final.nonce);
    if (first > book.compared) book.unseen += first - book.compared - BigInt(book.own.filter((n) => n < first).length);
    advance(book, first);
    return book;
  });
  for (const nonce of missed.toReversed()) {
    const payment = await byNonce(desk, nonce, signal);
    if (!payment) break; // The older ones are pruned too.
    await desk.record.edit(signal, (book) => recover(book, payment));
  }
  for (let from = compared; from < committed.nonce; from += atOnce) {
    const to = min(from + atOnce, committed.nonce);
    const nonces = Array.from({ length: Number(to - from) }, (_, i) => from + BigInt(i)).filter((n) => !own.includes(n));
    const found = await Promise.all(nonces.map((nonce) => byNonce(desk, nonce, signal)));
    await desk.record.edit(signal, (book) => {
      for (const [i, nonce] of nonces.entries()) {
        const payment = found[i];
        if (isAccounted(book, nonce)) continue;
        if (payment) notice(book, payment);
        else miss(book, nonce);
      }
      // A reset can change who used a nonce that is not final.
      advance(book, min(to, final.nonce));
    });
  }
}

/** Returns the payment that used a nonce, or nothing if the nodes no longer have it. */
function byNonce({ chain, address }: Desk, nonce: bigint, signal: AbortSignal): Promise<Payment | undefined> {
  const floor = chain.floor.copy();
  return retry(signal, async () => {
    let lacking = 0;
    try {
      return await chain.nodes.sweep(signal, async (node) => {
        const { said, covers } = await node.ask(`/v1/accounts/${address}/nonces/${nonce}`, Details, signal).catch((error) => {
          if (hasCode(error, "not_found", "gone", "nonce_used")) lacking++;
          throw error;
        });
        floor.check(covers);
        const { payment } = said;
        ensure(payment.from === address && payment.nonce === nonce, "it gave another payment");
        ensure(signed(address, paymentID(chain.genesis.chainID, payment), payment.signature), "it gave a forged payment");
        return payment;
      });
    } catch (error) {
      if (lacking >= chain.nodes.witnesses && !signal.aborted) return undefined;
      throw new Error(messageOf(error));
    }
  });
}
