// How a payee learns that its request is paid.

import * as v from "valibot";
import { headersInProof } from "./ancestry.js";
import type { Chain } from "./chain.js";
import { digest } from "./digest.js";
import { ensure } from "./errors.js";
import { retry } from "./failover.js";
import { cursorOf, type HistoryPage, type HistoryQuery } from "./history.js";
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
  const isRecent = ({ place }: Proven) => !place || place.time >= Number(request.made) - clockSlackMs;
  let [cursor, newest, first]: [string?, Proven?, Proven?] = [];
  for (let more = true; more; ) {
    const page = await history({ cursor, newestFirst: true });
    for (const row of page.rows.filter(isRecent)) first = (await pays(chain, row, request, signal)) ?? first;
    [cursor, more, newest] = [page.next, page.more && page.rows.every(isRecent), newest ?? page.rows[0]];
  }
  if (first) return first;
  for (cursor = newest && cursorOf(newest); ; ) {
    const page = await history({ cursor, limit: 1000 });
    for (const row of page.rows) {
      const paid = await pays(chain, row, request, signal);
      if (paid) return paid;
    }
    cursor = page.next;
    if (!page.more) await sleep(awaitEveryMs, signal);
  }
}
