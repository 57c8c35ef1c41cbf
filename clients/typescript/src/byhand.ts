// A row's debt may have been paid as a single order, from any device. Only the key's history shows that.

import * as v from "valibot";
import { alike } from "./compare.js";
import { dateInKey, secondOf } from "./entry.js";
import { ensure, Lasting, NeedsArchive } from "./errors.js";
import { paymentID } from "./hashes.js";
import { Identity, type Terms } from "./identity.js";
import { inSeries, keyOf, kindOf, sinceOf } from "./kinds.js";
import type { Node } from "./node.js";
import { prove } from "./receipts.js";
import type { Search } from "./search.js";
import { type Hex, list, Payment, Uint } from "./shapes.js";

/** Keeps a busy key's history from costing each payroll more than a few megabytes. */
const recentPages = 10;

const Page = v.object({
  payments: list(v.object({ payment: Payment, receipt: v.object({ status: v.string() }) })),
  next: v.string(),
  more: v.boolean(),
});

const hasPaid = (status: string) => status === "committed" || status === "final";

/** What payrolls have seen of a key's first payments: how many, and a hint of each single order's payee and amount. */
export const Compared = v.object({
  sent: Uint,
  hints: v.array(v.string()),
  /** If no node listed some of them, these are the nodes that were asked. Any other may have those. */
  pruners: v.optional(v.array(v.string())),
});
export type Compared = v.InferOutput<typeof Compared>;
export const nothingCompared: Compared = { sent: 0n, hints: [] };

const hintOf = ({ to, amount }: Terms) => `${to.slice(0, 8)}/${amount}`;

/**
 * Throws if a single order's payment is like a row, and no like row of a payroll has followed it.
 * The key has sent so many payments. It returns what it has seen of them all.
 */
export async function checkNotPaidByHand(
  search: Search,
  due: Terms[],
  besides: string[],
  sent: bigint,
  before: Compared,
): Promise<Omit<Compared, "sent">> {
  if (!sent) return { hints: [] };
  const hints = new Set(before.hints);
  let joinsUp = false;
  const found = await search.seek(async (node) => {
    const { paid, unlisted } = await recentAt(search, node, sent);
    joinsUp ||= unlisted <= before.sent;
    for (const payment of paid.toReversed()) if (!inSeries(keyOf(payment))) hints.add(hintOf(payment));
    const [id] = paidByHand(paid, due).flatMap((payment) => {
      const id = paymentID(search.chain.genesis.chainID, payment);
      return besides.some((key) => key === id || isOrderOf(key, payment)) ? [] : [id];
    });
    if (!id) return unlisted > 0n ? undefined : { id };
    const { proven } = await prove(search.chain, node, id, search.signal);
    ensure(hasPaid(proven.status), "it lists a payment as paid, and does not prove that");
    return { id };
  });
  const [silent] = search.silent;
  const wasAsked = ({ url }: Node) => before.pruners?.includes(url) ?? true;
  if (silent && (!joinsUp || ![...search.silent].every(wasAsked) || due.some((row) => hints.has(hintOf(row))))) {
    search.conclude();
    throw new NeedsArchive(
      `${silent.url} is silent, and may have payments that the others have pruned; run the payroll again once it answers, or without it`,
    );
  }
  if (found?.id)
    throw new Lasting(
      `a row may have been paid by hand, as payment ${found.id}; take the row out, or list that ID in besides if it was another debt`,
    );
  const pruners = joinsUp ? before.pruners : search.chain.nodes.all.map(({ url }) => url);
  return { hints: [...hints].slice(-1000 * recentPages), pruners: found ? undefined : pruners };
}

/** Returns a node's word of the key's last 10,000 payments, as far as they have paid orders, newest first. */
async function recentAt({ payer, signal, floor }: Search, node: Node, sent: bigint) {
  const paid: Payment[] = [];
  for (let [pages, listed, cursor] = [1, 0, ""]; ; pages++) {
    const wanted = `version=2&status=committed&order=newest&sent=true&limit=1000&cursor=${encodeURIComponent(cursor)}`;
    const { said, covers } = await node.ask(`/v1/accounts/${payer}/payments?${wanted}`, Page, signal);
    floor.check(covers);
    for (const { payment, receipt } of said.payments)
      if (payment.from === payer && kindOf(payment) === "order" && hasPaid(receipt.status)) paid.push(payment);
    [listed, cursor] = [listed + said.payments.length, said.next];
    if (!said.more || pages === recentPages) return { paid, unlisted: said.more ? 0n : sent - BigInt(listed) };
  }
}

function paidByHand(newestFirst: Payment[], due: Terms[]): Payment[] {
  const unfollowed = new Map<Hex, Terms[]>(newestFirst.map(({ to, amount }) => [to + amount, []]));
  for (const row of due) unfollowed.get(row.to + row.amount)?.push(row);
  const oldest = newestFirst.findLastIndex((payment) => !inSeries(keyOf(payment)));
  return newestFirst.slice(0, oldest + 1).filter((payment) => {
    const rows = unfollowed.get(payment.to + payment.amount) ?? [];
    if (!inSeries(keyOf(payment))) return rows.some((row) => alike(row, payment));
    unfollowed.set(
      payment.to + payment.amount,
      rows.filter((row) => !alike(row, payment)),
    );
    return false;
  });
}

/** A dated order's first payment is signed from its date. */
const isOrderOf = (key: string, payment: Payment) =>
  [secondOf(dateInKey(key)), sinceOf(payment)].some((placed) => new Identity(payment.from, key, placed).key === keyOf(payment));
