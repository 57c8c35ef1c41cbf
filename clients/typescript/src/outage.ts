// Judging a certificate while the anchor gives no answer.

import * as v from "valibot";
import { Unanswered } from "./anchor.js";
import { type Chain, floorNow } from "./chain.js";
import { ensure, messageOf } from "./errors.js";
import { blockHash, ranked, setHash } from "./hashes.js";
import type { Node } from "./node.js";
import { type SetTerms, verifyTip } from "./proof.js";
import { Batch, Entry, Hash, type Header, Terms } from "./shapes.js";

const Tip = v.object({ batch: Batch, anchored: v.optional(Entry) });
const Block = v.object({ hash: Hash });
const Validators = v.pick(Terms, ["validators"]);

/**
 * How long an anchored set counts without the anchor's word. A reset may have replaced it at once, and the promises
 * assume it to be honest for only 70 minutes after that. The rest is slack for the device's clock.
 */
const setLastsMs = 3_600_000;

/** Returns terms that are newer than a node's certificate for a block, since a certificate outlives its fork. */
export function termsFor(chain: Chain, node: Node, block: Header, signal: AbortSignal): Promise<SetTerms> {
  return chain.anchor.terms(signal, block.set_cursor).catch((error: unknown) => {
    if (!(error instanceof Unanswered)) throw error;
    return termsInOutage(chain, node, block, signal).catch((unproven: unknown) => {
      throw new Error(`${error.message}; and without it, ${messageOf(unproven)}`);
    });
  });
}

/**
 * Goes by the fork and the set of the last anchored block, which no node can make up.
 * That those still count is the witnesses' word, as it then is for the anchor's key.
 */
async function termsInOutage(chain: Chain, node: Node, block: Header, signal: AbortSignal): Promise<SetTerms> {
  const known = floorNow(chain);
  const tip = (await node.ask("/v1/rules/proof", Tip, signal)).said;
  const checkpoint = await chain.anchor.check(tip, signal, verifyTip);
  const { fork, set_hash, cursor, set_cursor } = checkpoint;
  known.checkFinal(checkpoint.height);
  ensure(
    cursor === set_cursor && block.fork === fork && block.set_hash === set_hash,
    "the block is not of the fork and the set that were last anchored",
  );
  // The nodes' clocks may make the block older, and never younger, since they may be the liars.
  const ageMs = Math.max(Date.now(), 1000 * Number(chain.nodes.now())) - Number((tip.anchored ?? tip.batch).time);
  ensure(ageMs <= setLastsMs, "the last anchored block is over an hour old");
  const have: Node[] = [];
  const asking = chain.nodes.all.map(async (witness) => {
    const { said, covers } = await witness.ask(`/v1/blocks/${block.height}?batches=1`, Block, signal);
    known.check(covers);
    if (said.hash === blockHash(block)) have.push(witness);
    ensure(chain.nodes.enough(have), "");
  });
  await Promise.any(asking).catch(() => ensure(false, "too few nodes are up to date and have the block"));
  const validators = ranked((await node.ask("/v1/validators", Validators, signal)).said.validators);
  ensure(setHash(validators) === set_hash, "it lists another set of keys than was anchored");
  return { fork, set_hash, checkpoint, validators, cursor: block.set_cursor, required: block.set_cursor };
}
