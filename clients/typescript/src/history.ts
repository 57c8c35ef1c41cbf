// One node's list of an account's anchored payments. Every row is proven, but not that none is missing.

import * as v from "valibot";
import type { Chain } from "./chain.js";
import { ensure } from "./errors.js";
import { paymentID } from "./hashes.js";
import { ensureBound } from "./kinds.js";
import type { Node } from "./node.js";
import { beside, type Proven } from "./proof.js";
import { isSettled, prove } from "./receipts.js";
import { proveRuns } from "./runs.js";
import { Hash, type Hex, list, Payment, Uint } from "./shapes.js";

export interface HistoryQuery {
  /** The last page's next. It holds on every node, through resets and restarts. With "start", only a whole list will do. */
  cursor?: string | undefined;
  /** From 1 to 1,000. The default is 100. */
  limit?: number;
  newestFirst?: boolean;
  /** Leaves out the payments to the account. */
  sentOnly?: boolean;
}

export interface HistoryPage {
  /** Check each status, since the account's own overdrafts are listed as dropped. */
  rows: Proven[];
  next: string;
  /** Whether it is worth asking again now. A page can be short or empty and still have more behind it. */
  more: boolean;
  /** The first block that its witnesses keep. Above 1, the list may lack older payments. */
  fromHeight: bigint;
}

const Listed = v.object({ payment: Payment });
/** A receipt only says which proof to ask for, so a row with none is proven alone. */
const Placed = v.object({ payment: Payment, receipt: v.optional(v.object({ batch: Hash, index: Uint })) });
const Page = v.object({ payments: list(Placed), next: v.string(), more: v.boolean(), from_height: Uint });

export const startCursor = "start";

export const endOfBatch = 2n ** 32n - 1n;

export const position = (seq: bigint, index: bigint) => (seq << 32n) + index;

export const cursorAt = (seq: bigint, index: bigint, batch: string): string => `${seq}-${index}-${batch.slice(0, 16)}`;
export const endOf = ({ seq, id }: { seq: bigint; id: string }): string => cursorAt(seq, endOfBatch, id);
export const cursorOf = ({ place }: Pick<Proven, "place">): string =>
  cursorAt(place?.seq ?? 0n, place?.index ?? 0n, place?.batch ?? "");

export function placeOfCursor(cursor: string): { seq: bigint; index: bigint } {
  const [, seq, index] = /^(\d{1,20})-(\d{1,10})-[0-9a-f]{16}$/.exec(cursor) ?? [];
  if (!seq || !index) throw new TypeError("the cursor is not the next of a page");
  return { seq: BigInt(seq), index: BigInt(index) };
}

export type ListedRow = { id: Hex; payment: Payment; batch?: Hex; index: bigint };

export async function proveListed(chain: Chain, node: Node, listed: ListedRow[], signal: AbortSignal) {
  for (const { payment } of listed) ensureBound(payment);
  const runs = await proveRuns(chain, node, listed, signal);
  return runs.flatMap(({ first, others }) => [first, ...others.map(({ row, result }) => beside(first, row, result))]);
}

/** Returns one node's page. The rows whose IDs the caller already knows are left out. */
export async function pageAt(
  chain: Chain,
  node: Node,
  address: Hex,
  query: HistoryQuery & { sinceMs?: number },
  signal: AbortSignal,
  known?: Set<Hex>,
) {
  const { cursor, limit = 100, newestFirst = false, sentOnly = false, sinceMs } = query;
  const wanted = `version=3&status=final&order=${newestFirst ? "newest" : "oldest"}&limit=${limit}&sent=${sentOnly}`;
  const { said, covers } = await node.ask(
    `/v1/accounts/${address}/payments?${wanted}${cursor ? `&cursor=${cursor}` : ""}${sinceMs ? `&since=${sinceMs}` : ""}`,
    Page,
    signal,
  );
  ensure(said.payments.length <= limit, "its page is longer than was asked for");
  const listed = said.payments.map(({ payment, receipt }) => ({
    id: paymentID(chain.genesis.chainID, payment),
    payment,
    index: 0n,
    ...receipt,
  }));
  const unknown = listed.filter(({ id }) => !known?.has(id));
  const rows = await proveListed(chain, node, unknown, signal);
  ensure(
    rows.every(({ payment, status }) => isSettled(status) && (payment.from === address || (payment.to === address && !sentOnly))),
    "it lists a payment that is not anchored, or is another account's",
  );
  // A row that came again, on this page or the next, could be credited twice.
  const places = [cursor && placeOfCursor(cursor), ...rows.map(({ place }) => place), placeOfCursor(said.next)];
  const path = places.flatMap((place) => (place ? [position(place.seq, place.index) * (newestFirst ? -1n : 1n)] : []));
  const isLast = (i: number) => i === path.length - 1;
  ensure(
    path.every((at, i) => i === 0 || at > (path[i - 1] ?? 0n) || (isLast(i) && at === path[i - 1])),
    "its page is out of order",
  );
  return { covers, page: { rows, next: said.next, more: said.more, fromHeight: said.from_height } satisfies HistoryPage };
}

/** A page that reaches the oldest rows comes from the node that keeps most. */
export async function deepestPage<Page extends Pick<HistoryPage, "more" | "fromHeight">>(
  chain: Chain,
  { cursor, newestFirst }: HistoryQuery,
  signal: AbortSignal,
  read: (node: Node) => Promise<Page>,
) {
  let best: { node: Node; page: Page } | undefined;
  const readWhole = async (node: Node) => {
    const page = await read(node);
    if (!best || page.fromHeight < best.page.fromHeight) best = { node, page };
    ensure(page.fromHeight <= 1n || (newestFirst ? page.more : !!cursor), "another node may keep more");
    return { node, page };
  };
  return chain.nodes.sweep(signal, readWhole).catch((error: unknown) => best ?? Promise.reject(error));
}

/** Asks one node for the payment that used a sender's nonce. */
export async function userAt(chain: Chain, node: Node, sender: Hex, nonce: bigint, signal: AbortSignal): Promise<Proven> {
  const { payment } = (await node.ask(`/v1/accounts/${sender}/nonces/${nonce}`, Listed, signal)).said;
  ensure(payment.from === sender && payment.nonce === nonce, "it gave another payment");
  const { proven } = await prove(chain, node, paymentID(chain.genesis.chainID, payment), signal);
  ensure(proven.place, "it gave a payment that is in no block");
  return proven;
}
