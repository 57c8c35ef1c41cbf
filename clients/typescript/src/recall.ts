// Another book may pay an order while this one's payment for it is in no block. That payment is then recalled:
// it is raced by a void, as in a cancel, but its order only lapses, and so is held when it is next asked for.

import { sightAccount } from "./accounts.js";
import type { Book } from "./book.js";
import { floorNow } from "./chain.js";
import { compare, compareAt } from "./compare.js";
import type { Desk } from "./desk.js";
import { messageOf } from "./errors.js";
import { staysInPatiences, within } from "./http.js";
import type { Node } from "./node.js";
import { type Entry, isLive, isRecallable, move, samePayment } from "./orders.js";
import { max, type Payment, States } from "./shapes.js";
import { survey } from "./survey.js";

/**
 * Comes before the payments of some orders are sent to a node again, and they must not be if it throws. One node must be enough to
 * see an order through, so if the witnesses can't be compared with in a moment, that one is. It reports whether it holds for any node.
 */
export async function recall(
  desk: Desk,
  node: Node,
  which: (entry: Entry & { payment: Payment }) => boolean,
  signal: AbortSignal,
) {
  let [committed, unseen] = [0n, 0n];
  const exposed = ({ orders, floor }: Book) =>
    orders.filter(isLive).filter((entry) => isRecallable(entry) && entry.payment.nonce >= max(committed, floor) && which(entry));
  if (!exposed(await desk.record.read(signal)).length) return true;
  // A signal does not tell its deadline, so too few nodes must show soon, or a short call would never send.
  const { patienceMs } = desk.chain;
  const done = await within(signal, 1.5 * patienceMs, async (looking, watchdog) => {
    committed = (await sightAccount(desk.chain, desk.address, looking)).committed.nonce;
    watchdog.allow(2.5 * patienceMs);
    if (exposed(await desk.record.read(looking)).length)
      unseen = (await compare(desk, await survey(desk, looking), looking)).unseen.nonces;
    return true;
  }).catch(() => false);
  const compareWithNode = async (looking: AbortSignal) => {
    const floor = floorNow(desk.chain);
    const { said, covers } = await node.ask(`/v1/accounts/${desk.address}`, States, looking);
    committed = said.final.nonce; // A post for a nonce that is anchored only fetches its proof.
    if (!exposed(await desk.record.read(looking)).length) return;
    floor.check(covers);
    committed = said.committed.nonce;
    const at = { fork: covers.fork, height: said.committed.height };
    unseen = await compareAt(desk, node, { ...said, at, finalHeight: said.final.height }, looking);
  };
  if (!done)
    await within(signal, staysInPatiences * patienceMs, compareWithNode).catch((error: unknown) => {
      throw new Error(`it can't show whether another book has paid the order: ${messageOf(error)}`);
    });
  await desk.record.edit(signal, (book) => {
    const mayBePaid = ({ match, ruledUnseen = 0n }: Entry) =>
      unseen > ruledUnseen || book.strangers.some((p) => samePayment(match, p));
    for (const entry of exposed(book).filter(mayBePaid)) {
      move(entry, "cancel");
      entry.recalled = true;
    }
  });
  return done;
}

/**
 * Returns what comes before each of a call's posts, until one recall holds for any node.
 * The node must answer first, so that one that is down costs no recall.
 */
export function recaller(desk: Desk, which: (entry: Entry) => boolean, signal: AbortSignal) {
  let done = false;
  const running = new Map<Node, Promise<boolean>>();
  return async (node: Node): Promise<void> => {
    if (done) return;
    const { said, covers } = await node.ask(`/v1/accounts/${desk.address}`, States, signal);
    const orders = (await desk.record.read(signal)).orders.filter(which);
    // A post changes nothing at a node that has committed the payment.
    if (
      done ||
      orders.every(({ outcome }) => outcome?.block.fork === covers.fork && outcome.payment.nonce < said.committed.nonce)
    )
      return;
    const recalling = running.get(node) ?? recall(desk, node, which, signal).finally(() => running.delete(node));
    running.set(node, recalling);
    if (await recalling) done = true;
  };
}
