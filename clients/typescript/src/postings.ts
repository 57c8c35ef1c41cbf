// One node's list of what transactions did to an account, besides their transfers. Every row is proven, but not that none is missing.

import * as v from "valibot";
import { headersInProof } from "./ancestry.js";
import { type Chain, floorNow } from "./chain.js";
import { ensure } from "./errors.js";
import { retry } from "./failover.js";
import { cursorOf, deepestPage, type HistoryQuery, placeOfCursor, position } from "./history.js";
import { type Posting, postingIn, transferIn } from "./kinds.js";
import type { Node } from "./node.js";
import type { Entered, Proven } from "./proof.js";
import { checkProof } from "./receipts.js";
import { proveRuns } from "./runs.js";
import { Bytes, Hash, type Hex, list, Proof, Uint } from "./shapes.js";
import { readAnyTransaction } from "./transaction.js";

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

const Whole = v.object({ ...Proof.entries, transaction: Bytes });

/** Returns a function that gives a transaction's fee, whoever paid it. Of its transfers, the first has all of that. */
export function transactionFees(chain: Chain, node: Node, signal: AbortSignal) {
  const known = new Map<Hex, ProvenPosting>();
  // A transaction's entries are its lead, its payer's posting, any sponsor's, and then its transfers.
  const lastPosting = async (id: Hex) => {
    const { said } = await node.ask(`/v1/transactions/${id}/proof?headers=${headersInProof}`, Whole, signal);
    const [{ proven }, did] = [await checkProof(chain, node, said, signal, id), readAnyTransaction(said.transaction)];
    ensure(proven.status === "final" && did.id === id, "it does not prove the transaction");
    const { payer, sponsor } = did.envelope;
    const { page } = await postingsAt(chain, node, sponsor?.account ?? payer, { cursor: cursorOf(proven), limit: 1 }, signal);
    ensure(page.rows[0]?.transaction === id, "it lacks the transaction's posting");
    return page.rows[0];
  };
  return async (
    { id, payment }: { id: Hex; payment?: Proven["payment"] | undefined },
    place: Entered["place"],
  ): Promise<bigint> => {
    const transfer = payment && transferIn(payment);
    const transaction = transfer?.transaction ?? id;
    const posting = known.get(transaction) ?? (await lastPosting(transaction));
    known.set(transaction, posting);
    ensure(posting.place.batch === place.batch, "the transaction is in another batch");
    return !transfer || posting.place.index + 1n === place.index ? posting.fee : 0n;
  };
}
