// How a payee learns that its request is paid.

import * as v from "valibot";
import { readAddress } from "./address.js";
import { headersInProof } from "./ancestry.js";
import type { Chain } from "./chain.js";
import { digest } from "./digest.js";
import { ensure, messageOf, Refusal } from "./errors.js";
import { retry } from "./failover.js";
import { type HistoryPage, type HistoryQuery, pageAt, placeOfCursor, position } from "./history.js";
import { sleep } from "./http.js";
import { transferIn } from "./kinds.js";
import type { Node } from "./node.js";
import type { Proven } from "./proof.js";
import { checkProof } from "./receipts.js";
import { orderOfRequest, type PaymentRequest, termsOfRequest } from "./request.js";
import { Bytes, Proof } from "./shapes.js";
import { paying, readAnyTransaction } from "./transaction.js";

const Whole = v.object({ ...Proof.entries, transaction: Bytes });
/** The slack is how far a payee's clock may be ahead of the chain's. */
const [clockSlackMs, awaitEveryMs] = [600_000, 100];
/** Nodes take no earlier time, which could be one in seconds. */
const earliestMs = 1e11;

/** It checks the whole transaction, since a payer could leave the shares out, or have paid another request with the same reference. */
export async function pays(chain: Chain, { status, payment }: Proven, request: PaymentRequest, signal: AbortSignal) {
  const [{ key, steps }, [own]] = [termsOfRequest(request, chain.genesis.chainID), orderOfRequest(request).transfers];
  const transfer = status === "final" && payment.from !== payment.to && transferIn(payment);
  if (!transfer || payment.to !== own?.to || payment.amount !== own.amount || transfer.reference !== own.reference)
    return undefined;
  const id = transfer.transaction;
  const read = async (node: Node) => {
    const { said } = await node.ask(`/v1/transactions/${id}/proof?headers=${headersInProof}`, Whole, signal);
    const [{ proven }, did] = [await checkProof(chain, node, said, signal, id), readAnyTransaction(said.transaction)];
    ensure(proven.status === "final" && did.id === id && did.isKnown, "it does not prove the transfer's transaction");
    return did.envelope.id === digest(key) && paying(did.transfers).root === steps.root ? proven : undefined;
  };
  return retry(signal, () => chain.nodes.sweep(signal, read));
}

/** The history is the payee's. */
export async function awaitRequest(
  chain: Chain,
  history: (query: HistoryQuery) => Promise<HistoryPage>,
  request: PaymentRequest,
  signal: AbortSignal,
): Promise<Proven> {
  termsOfRequest(request, chain.genesis.chainID);
  const paidBy = async (rows: Proven[]) => {
    for (const row of rows) {
      const paid = await pays(chain, row, request, signal);
      if (paid) return paid;
    }
    return undefined;
  };
  const firsts = await retry(signal, () => firstPages(chain, request, signal));
  let paid = await paidBy(firsts.flatMap(({ rows }) => rows));
  for (const cursors = firsts.map(({ next }) => next); !paid; ) {
    const page = await history({ cursor: cursors[0], limit: 1000 }).catch((error: unknown) => {
      if (!(error instanceof Refusal && cursors.shift() && cursors.length)) throw error; // One node may have made its cursor up.
    });
    if (!page) continue;
    cursors.splice(0, cursors.length, page.next);
    paid = await paidBy(page.rows);
    if (!paid && !page.more) await sleep(awaitEveryMs, signal);
  }
  return paid;
}

/** Has every node list the payee's first payment since a request was made. The earliest page comes first, so no one node can hide one. */
async function firstPages(chain: Chain, { to, made }: PaymentRequest, signal: AbortSignal): Promise<HistoryPage[]> {
  const [query, pages] = [{ sinceMs: Math.max(Number(made) - clockSlackMs, earliestMs), limit: 1 }, new Map<Node, HistoryPage>()];
  const ask = async (node: Node) => pages.set(node, (await pageAt(chain, node, readAddress(to), query, signal)).page);
  const failures = (await Promise.allSettled(chain.nodes.all.map(ask))).flatMap((asked) =>
    asked.status === "rejected" ? messageOf(asked.reason) : [],
  );
  ensure(chain.nodes.enough(pages.keys()), `too few nodes list the payee's payments: ${failures.join("; ")}`);
  const placeOf = ({ next }: HistoryPage) => position(placeOfCursor(next).seq, placeOfCursor(next).index);
  return [...pages.values()].sort((a, b) => Number(placeOf(a) - placeOf(b)));
}
