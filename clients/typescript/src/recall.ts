// Another book may pay an order while this one's payment for it is in no block. That payment is then recalled:
// it is raced by a void, as in a cancel, but its order only lapses, and so is held when it is next asked for.

import type { Book } from "./book.js";
import { compare } from "./compare.js";
import type { Desk } from "./desk.js";
import { within } from "./http.js";
import { type Entry, isLive, isRecallable, move, samePayment } from "./orders.js";
import { max, type Payment } from "./shapes.js";
import { survey } from "./survey.js";

/**
 * Comes before the payments of some orders are sent again. It goes by what it can learn in a moment, since
 * one node must be enough to see an order through.
 */
export async function recall(desk: Desk, which: (entry: Entry & { payment: Payment }) => boolean, signal: AbortSignal) {
  let committed = 0n;
  const exposed = ({ orders, floor }: Book) =>
    orders.filter(isLive).filter((entry) => isRecallable(entry) && entry.payment.nonce >= max(committed, floor) && which(entry));
  if (!exposed(await desk.record.read(signal)).length) return;
  await within(signal, 3 * desk.chain.patienceMs, async (looking) => {
    const sight = await survey(desk, looking);
    committed = sight.committed.nonce;
    if (exposed(await desk.record.read(looking)).length) await compare(desk, sight, looking);
  }).catch(() => {});
  await desk.record.edit(signal, (book) => {
    for (const entry of exposed(book).filter(({ match }) => book.strangers.some((p) => samePayment(match, p)))) {
      move(entry, "cancel");
      entry.recalled = true;
    }
  });
}
