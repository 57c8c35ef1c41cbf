// An order is known by the plain spelling of its key. But the ledger hashes bytes, and earlier releases signed what they were given.
// So a former spelling must end in the ledger before the plain one is used: see journal/one-identity-for-an-order.md.

import type { Desk } from "./desk.js";
import { dateInKey, type Entry, isClosed, plain, respelled, type State, secondOf, spellings } from "./entry.js";
import { retry } from "./failover.js";
import { Identity, isForward } from "./identity.js";
import { review } from "./review.js";
import { Search } from "./search.js";

/** Reports whether a forward has closed an entry, which then says nothing of its order. */
export const isForwarded = ({ key, state, payment }: Entry): boolean =>
  state === "paid" && !!payment && isForward(payment) && key !== plain(key);

export const hasEnded = (entry: Entry): boolean => isClosed(entry) && !isForwarded(entry);

/** What has paid comes before what may yet, and that before what never will. */
const precedence: State[] = ["paid", "unverified", "cancelling", "sent", "signed", "dropped", "cancelled"];

/** Returns the one of an order's entries that speaks for it. */
export function leading(entries: Entry[]): Entry | undefined {
  const telling = entries.filter((entry) => !isForwarded(entry));
  return precedence.map((first) => telling.findLast(({ state }) => state === first)).find(Boolean) ?? telling.at(-1);
}

/** Returns the book's entries for a key, however they are spelled. The plain one is last. */
export async function findBooked({ book }: Desk, key: string, signal: AbortSignal): Promise<Entry[]> {
  const entries = await Promise.all(spellings(key, await book.keys(signal)).map((spelling) => book.find(spelling, signal)));
  return entries.filter((entry) => !!entry);
}

export function mistyped(key: string): RangeError {
  const date = dateInKey(key)?.toISOString();
  const advice = date
    ? `; if an earlier release made it, also give its date, ${date}`
    : "; if it is your own, give the order a date";
  return new RangeError(
    `the key ${JSON.stringify(key)} looks made by a wallet, but fails its checksum; check every letter${advice}`,
  );
}

/** Returns those of some spellings under which the ledger has decided an order. It signs nothing. */
export function findEnded(desk: Desk, entry: Entry, keys: string[], signal: AbortSignal): Promise<string[]> {
  const began = performance.now();
  return retry(signal, async () => {
    const search = await Search.begin(desk.chain, desk.address, signal, began);
    const ended = [];
    for (const key of keys) {
      const order = new Identity(desk.address, key, secondOf(entry.placed));
      const finding = await review(desk, search, { ...respelled(entry, key), compared: true }, order, {});
      const forwards = finding.is === "decided" && finding.outcome.status === "final" && isForward(finding.outcome.payment);
      if (finding.is !== "clear" && finding.is !== "unconverted" && !forwards) ended.push(key);
    }
    return ended;
  });
}
