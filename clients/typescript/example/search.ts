// Looks for the transaction behind a named order. That only adds to an outcome which is proven, so it may find nothing.

import { type Client, type Hex, type Proven, type Row, transferIn } from "../src/index.js";

const patienceMs = 5000;
const rowsSearched = 20;

/** At most one of an order's transactions and cancels is ever final. */
export function finalAmong(client: Client, ids: Hex[]): Promise<Partial<Proven>> {
  const signal = AbortSignal.timeout(patienceMs);
  const ifFinal = async (id: Hex) => {
    const outcome = await client.receipt(id, { signal });
    return outcome.status === "final" ? outcome : Promise.reject();
  };
  return Promise.any(ids.map(ifFinal)).catch(() => ({}));
}

/** A row has no order's name, so an equal payment may be another order's. */
export async function describeEqual(client: Client, payer: Hex, [first]: Row[]): Promise<string> {
  const query = { newestFirst: true, sentOnly: true, limit: rowsSearched };
  const page = await client.history(payer, query, { signal: AbortSignal.timeout(patienceMs) }).catch(() => undefined);
  for (const { payment, place } of page?.rows ?? []) {
    const made = transferIn(payment);
    if (payment.to === first?.to.toLowerCase() && payment.amount === first.amount && made?.reference === first.reference)
      return `The latest equal payment was at ${new Date(Number(place?.time)).toLocaleString()}, by the transaction ${made?.transaction}.`;
  }
  return "Look for it among the final payments.";
}
