// A record names no terms, and two rows can share a key. So a row counts as paid only once its payment is proven, or no node has that any more.

import { ensure } from "./errors.js";
import { pageAt } from "./history.js";
import { staysInPatiences } from "./http.js";
import { keyOf, namesOrder, type OrderKey } from "./kinds.js";
import type { Node } from "./node.js";
import type { Search } from "./search.js";
import type { Hex } from "./shapes.js";

/** The payment that a record stands for, if it is a row's own. */
export interface Claim {
  id: Hex;
  key: OrderKey;
  second: bigint;
}

/** Returns a claim whose key another payment has taken, if there is one. */
export async function displacedAmong<C extends Claim>(search: Search, claims: C[]): Promise<C | undefined> {
  if (!claims.length) return undefined;
  const unproven = new Map<bigint, Map<OrderKey, C>>();
  for (const claim of claims) unproven.set(claim.second, (unproven.get(claim.second) ?? new Map()).set(claim.key, claim));
  const answer = await search.seek(async (node) => {
    for (const [second, wanted] of unproven) {
      const displaced = await proveSecond(search, node, second, wanted);
      if (displaced) return { displaced };
      if (!wanted.size) unproven.delete(second);
    }
    return unproven.size ? undefined : { displaced: undefined };
  });
  if (!answer) search.conclude();
  return answer?.displaced;
}

/** Strikes off the claims that a node proves among the payer's payments of one second. It stops at one that it disproves. */
async function proveSecond<C extends Claim>(
  { chain, payer, signal, floor }: Search,
  node: Node,
  second: bigint,
  wanted: Map<OrderKey, C>,
) {
  for (let cursor: string | undefined, progressed = performance.now(); wanted.size; ) {
    ensure(performance.now() - progressed < staysInPatiences * chain.patienceMs, "its list of the key's payments does not end");
    const { page, covers } = await pageAt(chain, node, payer, { second, cursor, sentOnly: true, limit: 1000 }, signal);
    floor.checkFinal(covers.final);
    for (const { id, payment, place } of page.rows) {
      const claim = namesOrder(payment) && place && place.time / 1000n === second && wanted.get(keyOf(payment));
      if (!claim) continue;
      if (claim.id !== id) return claim;
      wanted.delete(claim.key);
      progressed = performance.now();
    }
    if (!page.more) break;
    cursor = page.next;
  }
  return undefined;
}
