// Giving signed transactions to one node, which holds its answer until they have entered.

import { bytesToHex } from "@noble/hashes/utils.js";
import * as v from "valibot";
import { headersInProof } from "./ancestry.js";
import type { Chain } from "./chain.js";
import { ensure, Refusal } from "./errors.js";
import type { Visit } from "./failover.js";
import { RevokedGap } from "./gap.js";
import type { Proven } from "./proof.js";
import { checkProof, type Firmness, holdOf } from "./receipts.js";
import { Anything, type Hex, list, NodeError, Proof, Receipt, Uint } from "./shapes.js";
import { bodyOf, type Transaction } from "./transaction.js";

const Answer = v.object({ ...Receipt.entries, proof: v.optional(Proof) });
const BulkAnswer = v.object({ refused: list(v.object({ error: NodeError, places: list(Uint) })) });

const stayMs = 3000;
/** So many full steps fit in a post of 1 MiB, and a node gives that so long to arrive. */
const [stepsInPost, uploadMs] = [14, 15_000];
/** A validator surely takes so many from a follower. It refuses more in silence, and those come again only after 2 s. */
const mostStepsWaiting = 64;

const waitFor = (want: Firmness) => `?wait=${want}&timeout=${stayMs}ms`;

/** Throws unless a node's receipt says that a transaction has entered. */
function checkEntered({ status, reason, gap }: Receipt): void {
  const word = `it says ${status}${reason ? `, ${reason}` : ""}`;
  if (status === "dropped") throw new Refusal("order_closed", word);
  if (reason === "revoked_gap" && gap) throw new RevokedGap(gap);
  ensure(status === "final" || status === "committed", word);
}

/** Posts a transaction, and returns the proof that it has entered. */
export async function send(chain: Chain, visit: Visit, { id, bytes }: Transaction, want: Firmness): Promise<Proven> {
  const [{ node, signal }, body] = [visit, JSON.stringify({ transaction: bytesToHex(bytes) })];
  // It must not wait for its turn to be sent too.
  if (node.turns.areTaken) await node.ask("/v1/transactions", Anything, signal, { body, heldMs: holdOf(chain) });
  const path = `/v1/transactions${waitFor(want)}&proof=true&headers=${headersInProof}`;
  const { said } = await node.turns.take(() => visit.timed(want, node.ask(path, Answer, signal, { body, heldMs: stayMs })));
  checkEntered(said);
  ensure(said.proof, `it says ${said.status}, and gives no proof`);
  const { proven } = await checkProof(chain, node, said.proof, signal, id);
  ensure(proven.status === "final" || proven.status === want, `it says ${said.status}, but proves only ${proven.status}`);
  return proven;
}

/** An Upload gives a payroll's steps to one node. */
export class Upload {
  readonly #taken = new Set<Hex>();
  /** It falls after a failure, which may be a slow link's or a proxy's limit. */
  #stepsInPost = stepsInPost;

  /** Posts those that the node lacks, and returns once it says that the last which it has is final. */
  async send({ node, signal }: Visit, allMissing: Transaction[]): Promise<void> {
    const missing = allMissing.slice(0, mostStepsWaiting);
    let refusal: Refusal | undefined;
    for (const due = missing.filter(({ id }) => !this.#taken.has(id)); due.length && !refusal; ) {
      const some = due.splice(0, this.#stepsInPost);
      const posting = node.ask("/v1/transactions", BulkAnswer, signal, { body: bodyOf(some), heldMs: uploadMs });
      const { said } = await posting.catch((error: unknown) => {
        this.#stepsInPost = Math.ceil(some.length / 4);
        throw error;
      });
      const refused = new Set(said.refused.flatMap(({ places }) => places.map(Number)));
      for (const [place, { id }] of some.entries()) if (!refused.has(place)) this.#taken.add(id);
      refusal = said.refused.map(({ error }) => new Refusal(error.code, error.message, 1n, error.refusal))[0];
    }
    const last = missing.findLast(({ id }) => this.#taken.has(id));
    if (!last) throw refusal;
    let isHeld = false;
    try {
      const asking = () => node.ask(`/v1/transactions/${last.id}${waitFor("final")}`, Receipt, signal, { heldMs: stayMs });
      const { said } = await node.turns.take(asking);
      // Posting it again is the only way to hear why the ledger does not take it.
      isHeld = said.reason !== "given_up" && said.reason !== "not_yet";
      checkEntered(said);
    } finally {
      if (!isHeld) this.#taken.clear();
    }
  }
}
