// The headers between a proof's batches and its block's tip, fetched once for all the payments of a carry.

import * as v from "valibot";
import { ensure, messageOf } from "./errors.js";
import { batchID } from "./hashes.js";
import { orGiveUp, staysInPatiences } from "./http.js";
import type { Node } from "./node.js";
import { Batch, type Hex } from "./shapes.js";

/** It reaches a block's tip unless a carry or a lapse of proofs lies between. */
export const headersInProof = 8;
/** About 90 KB. */
export const headersAtOnce = 256;
const mostWalks = 64;

export const notAncestor = "the proof's batches do not lead to the block's tip";

export type BatchRef = { id: Hex; seq: bigint };

export const Headers = v.object({ headers: v.array(Batch) });

/** Returns so many checked headers, of a batch and its ancestors. */
export async function headersFrom(node: Node, newest: BatchRef, count: number, signal: AbortSignal): Promise<Batch[]> {
  const { said } = await node.ask(`/v1/batches/${newest.id}/headers?limit=${count}`, Headers, signal).catch((error: unknown) => {
    // No Refusal: a node that lacks them has not denied the payment.
    throw new Error(`the headers from batch ${newest.seq} down: ${messageOf(error)}`);
  });
  ensure(said.headers.length === count, `it gave ${said.headers.length} headers for ${count}`);
  for (const [i, header] of said.headers.entries())
    ensure(batchID(header) === (said.headers[i - 1]?.parent ?? newest.id), notAncestor);
  return said.headers;
}

interface Walk {
  /** The IDs of the tip and its ancestors, newest first. */
  ids: Hex[];
  /** Ends, and never fails, when the page that some call is fetching has come or failed. */
  fetching?: Promise<unknown> | undefined;
}

/** Ancestry keeps checked ancestors by tip, since a batch that one fork holds may be missing from the next. */
export class Ancestry {
  readonly #walks = new Map<Hex, Walk>();

  /** Throws unless a batch leads to a later tip. A node gets one stay for it, and the next goes on from there. */
  async check(node: Node, batch: BatchRef, tip: BatchRef, signal: AbortSignal): Promise<void> {
    const [walk, depth] = [this.#from(tip.id), Number(tip.seq - batch.seq)];
    for (const began = performance.now(); walk.ids.length <= depth; ) {
      ensure(
        performance.now() - began < staysInPatiences * node.patienceMs,
        "the headers up to its block's tip are still being fetched",
      );
      if (walk.fetching) {
        // Node warns of a signal that many calls listen to.
        await orGiveUp(walk.fetching, signal, "a batch's headers");
        continue;
      }
      const have = walk.ids.length - 1;
      const oldest = { id: walk.ids[have] ?? tip.id, seq: tip.seq - BigInt(have) };
      const page = headersFrom(node, oldest, Math.min(depth - have, headersAtOnce), signal)
        .then((headers) => walk.ids.push(...headers.map(({ parent }) => parent)))
        .finally(() => {
          walk.fetching = undefined;
        });
      walk.fetching = page.catch(() => {});
      await page;
    }
    ensure(walk.ids[depth] === batch.id, notAncestor);
  }

  #from(tip: Hex): Walk {
    const walk = this.#walks.get(tip) ?? { ids: [tip] };
    if (!this.#walks.has(tip) && this.#walks.size === mostWalks) {
      // The shortest is the cheapest to fetch again.
      const [shortest] = [...this.#walks].reduce((a, b) => (b[1].ids.length < a[1].ids.length ? b : a));
      this.#walks.delete(shortest);
    }
    this.#walks.set(tip, walk);
    return walk;
  }
}
