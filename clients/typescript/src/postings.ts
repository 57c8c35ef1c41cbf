// One node's list of what transactions did to an account, besides their transfers. Every row is proven, but not that none is missing.

import * as v from "valibot";
import { type Chain, floorNow } from "./chain.js";
import { ensure } from "./errors.js";
import { retry } from "./failover.js";
import { cursorOf, deepestPage, type HistoryQuery, placeOfCursor, position } from "./history.js";
import { type Posting, postingIn, transferIn } from "./kinds.js";
import type { Node } from "./node.js";
import type { Entered, Proven } from "./proof.js";
import { prove } from "./receipts.js";
import { proveRuns } from "./runs.js";
import { Hash, type Hex, list, Uint } from "./shapes.js";

export type ProvenPosting = Posting & Pick<Entered, "place">;

export interface PostingsPage {
  rows: ProvenPosting[];
  next: string;
  more: boolean;
  /** The first block that the node keeps. Above 1, the list may lack older postings. */
  fromHeight: bigint;
}

const Page = v.object({
  postings: list(v.object({ receipt: v.object({ id: Hash }) })),
  next: v.string(),
  more: v.boolean(),
  from_height: Uint,
});

/** Reads a page from a node that is not behind, and that keeps most if the page reaches the oldest postings. */
export function readPostings(chain: Chain, account: Hex, query: HistoryQuery, signal: AbortSignal): Promise<PostingsPage> {
  const floor = floorNow(chain);
  const read = async (node: Node) => {
    const { page, covers } = await postingsAt(chain, node, account, query, signal);
    floor.check(covers);
    return page;
  };
  return retry(signal, async () => (await deepestPage(chain, query, signal, read)).page);
}

async function postingsAt(chain: Chain, node: Node, account: Hex, query: HistoryQuery, signal: AbortSignal) {
  const { cursor, limit = 100, newestFirst = false } = query;
  const wanted = `status=final&order=${newestFirst ? "newest" : "oldest"}&limit=${limit}${cursor ? `&cursor=${cursor}` : ""}`;
  const { said, covers } = await node.ask(`/v1/accounts/${account}/postings?${wanted}`, Page, signal);
  const { postings, next, more, from_height: fromHeight } = said;
  ensure(postings.length <= limit, "its page is longer than was asked for");
  const runs = await proveRuns(
    chain,
    node,
    postings.map(({ receipt }) => ({ ...receipt, index: 0n })),
    signal,
  );
  const rows = runs.map(({ first: { payment, status, place } }) => {
    const posting = postingIn(payment);
    ensure(
      posting?.account === account && status === "final",
      "it lists a posting that is not anchored, or is another account's",
    );
    return { ...posting, place };
  });
  const places = [...(cursor ? [placeOfCursor(cursor)] : []), ...rows.map(({ place }) => place)];
  const path = places.map(({ seq, index }) => position(seq, index) * (newestFirst ? -1n : 1n));
  ensure(
    path.every((at, i) => at > (path[i - 1] ?? at - 1n)),
    "its page is out of order",
  );
  const last = rows.at(-1);
  return { covers, page: { rows, next: last ? cursorOf(last) : next, more, fromHeight } satisfies PostingsPage };
}

/** Returns a function that gives what a transaction cost its payer. Of its transfers, the first has all of that. */
export function transactionFees(chain: Chain, node: Node, signal: AbortSignal) {
  const known = new Map<Hex, ProvenPosting>();
  return async (
    { id, payment }: { id: Hex; payment?: Proven["payment"] | undefined },
    place: Entered["place"],
  ): Promise<bigint> => {
    const transfer = payment && transferIn(payment);
    const transaction = transfer?.transaction ?? id;
    let posting = known.get(transaction);
    if (!posting) {
      const payer = transfer ? payment.from : (await prove(chain, node, id, signal)).proven.payment.signature.slice(64);
      [posting] = (
        await postingsAt(chain, node, payer, { cursor: cursorOf({ place }), limit: 1, newestFirst: !!transfer }, signal)
      ).page.rows;
      const isOwn = posting?.transaction === transaction && posting.place.batch === place.batch;
      ensure(posting && isOwn && (transfer || posting.place.index === place.index + 1n), "it lacks the transaction's posting");
      known.set(transaction, posting);
    }
    return !transfer || posting.place.index + 1n === place.index ? posting.fee : 0n;
  };
}
