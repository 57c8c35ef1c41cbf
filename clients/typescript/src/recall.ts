// Another book may pay an order while this one's payment for it is in no block. That payment is then recalled:
// it is raced by a void, as in a cancel, but its order only lapses, and so is held when it is next asked for.

import { sightAccount } from "./accounts.js";
import type { Book } from "./book.js";
import { compare } from "./compare.js";
import type { Desk } from "./desk.js";
import { within } from "./http.js";
import type { Node } from "./node.js";
import { type Entry, isLive, isRecallable, move, samePayment } from "./orders.js";
import { Anything, max, type Payment } from "./shapes.js";
import { survey } from "./survey.js";

/**
 * Comes before the payments of some orders are sent again. It goes by what it can learn in a moment, since
 * one node must be enough to see an order through. It reports whether it has learned all that it needs.
 */
export async function recall(desk: Desk, which: (entry: Entry & { payment: Payment }) => boolean, signal: AbortSignal) {
  let committed = 0n;
  const exposed = ({ orders, floor }: Book) =>
    orders.filter(isLive).filter((entry) => isRecallable(entry) && entry.payment.nonce >= max(committed, floor) && which(entry));
  if (!exposed(await desk.record.read(signal)).length) return true;
  // A signal does not tell its deadline, so too few nodes must show soon, or a short call would never send.
  const { patienceMs } = desk.chain;
  const done = await within(signal, 1.5 * patienceMs, async (looking, watchdog) => {
    committed = (await sightAccount(desk.chain, desk.address, looking)).committed.nonce;
    watchdog.allow(2.5 * patienceMs);
    if (exposed(await desk.record.read(looking)).length) await compare(desk, await survey(desk, looking), looking);
    return true;
  }).catch(() => false);
  await desk.record.edit(signal, (book) => {
    for (const entry of exposed(book).filter(({ match }) => book.strangers.some((p) => samePayment(match, p)))) {
      move(entry, "cancel");
      entry.recalled = true;
    }
  });
  return done;
}

/**
 * Returns what comes before each of a call's posts, until one recall is done. The node must answer first,
 * or a recall that failed for want of a network would let the post through when that is back.
 */
export function recaller(desk: Desk, which: (entry: Entry) => boolean, signal: AbortSignal) {
  let done = false;
  let running: Promise<boolean> | undefined;
  return async (node: Node): Promise<void> => {
    if (done) return;
    await node.ask("/v1/status", Anything, signal);
    if (done) return;
    running ??= recall(desk, which, signal).finally(() => {
      running = undefined;
    });
    done = await running;
  };
}
