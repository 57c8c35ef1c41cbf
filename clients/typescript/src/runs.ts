// Proving the rows of a node's page, with one proof for those that share a batch.

import { headersInProof } from "./ancestry.js";
import type { Chain } from "./chain.js";
import { ensure } from "./errors.js";
import type { Node } from "./node.js";
import { type Entered, type Row, verifyRows } from "./proof.js";
import { checkProof } from "./receipts.js";
import { type Hex, Proof } from "./shapes.js";

/** A browser has six connections to a node, and other calls need some. */
const atOnce = 4;
const rowsInProof = 500;

/** A row with no batch is proven alone. */
type Listed = Row & { batch?: Hex | undefined };

/** Neighbouring rows of a page that share a batch. */
interface Run<R> {
  first: R;
  others: R[];
}

/** The first row's outcome, and the others with their results. */
export interface ProvenRun<R> {
  first: Entered;
  others: { row: R; result: string }[];
}

/** Keeps the rows' order. */
export async function proveRuns<R extends Listed>(
  chain: Chain,
  node: Node,
  rows: R[],
  signal: AbortSignal,
): Promise<ProvenRun<R>[]> {
  const [runs, proven] = [runsOf(rows), [] as ProvenRun<R>[]];
  for (let from = 0; from < runs.length; from += atOnce)
    proven.push(...(await Promise.all(runs.slice(from, from + atOnce).map((run) => proveRun(chain, node, run, signal)))));
  return proven;
}

function runsOf<R extends Listed>(rows: R[]): Run<R>[] {
  const runs: Run<R>[] = [];
  for (const row of rows) {
    const run = runs.at(-1);
    if (row.batch && run?.first.batch === row.batch && run.others.length < rowsInProof) run.others.push(row);
    else runs.push({ first: row, others: [] });
  }
  return runs;
}

/** Checks the first row as any other payment, and the rest against the batch that this proves. */
async function proveRun<R extends Listed>(chain: Chain, node: Node, run: Run<R>, signal: AbortSignal): Promise<ProvenRun<R>> {
  const others = run.others.map((row) => ({ row, result: "" }));
  const rising = others.toSorted((a, b) => Number(a.row.index - b.row.index));
  ensure(
    rising.every(({ row }, i) => row.index !== rising[i - 1]?.row.index),
    "its page is out of order",
  );
  const rows = rising.length ? `&rows=${rising.map(({ row }) => row.index).join()}` : "";
  const { said } = await node.ask(`/v1/payments/${run.first.id}/proof?headers=${headersInProof}${rows}`, Proof, signal);
  const { proven } = await checkProof(chain, node, said, signal, run.first.id);
  ensure(proven.place, "it gave a payment that is in no block");
  const results =
    rows &&
    verifyRows(
      said,
      rising.map(({ row }) => row),
    );
  for (const [i, other] of rising.entries()) other.result = results.charAt(i);
  return { first: { ...proven, place: proven.place }, others };
}
