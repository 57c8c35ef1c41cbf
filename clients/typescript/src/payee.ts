// Money that is sent to a mistyped address is gone, so a payee needs a checksum or an account.

import { unopenedAmong } from "./accounts.js";
import { hasChecksum, parseAddress, readAddress } from "./address.js";
import type { Chain } from "./chain.js";
import { ensure, hasCode } from "./errors.js";
import { retry } from "./failover.js";
import { type Watchdog, within } from "./http.js";
import { cutOff, type Node } from "./node.js";
import { type Hex, States } from "./shapes.js";

/** Throws unless each address, as it was typed, has a checksum or an account. */
export async function checkPayees(chain: Chain, typed: string[], signal: AbortSignal): Promise<void> {
  const unchecked = [...new Set(typed.filter((text) => !hasChecksum(text)).map(readAddress))];
  for (const address of unchecked.length > 1 ? await unopenedAmong(chain, unchecked, signal) : unchecked)
    if (!(await hasAccount(chain, parseAddress(address), signal)))
      throw new RangeError(
        `${address} has no checksum in its capital letters and no account, so a slip in it would go unnoticed; get it from the payee with its capitals, or check every digit and pass it through formatAddress`,
      );
}

/** One node's yes is enough unless more say no, so that a payment needs no more nodes than it did. */
function hasAccount(chain: Chain, address: Hex, signal: AbortSignal): Promise<boolean> {
  const [{ nodes, patienceMs }, began] = [chain, performance.now()];
  const look = async (asking: AbortSignal, watchdog: Watchdog) => {
    const [has, lacks, failures] = [[] as Node[], [] as Node[], new Map<Node, unknown>()];
    const hear = async (node: Node) => {
      const { said, covers } = await node.ask(`/v1/accounts/${address}`, States, asking);
      ensure(said.committed.exists || !covers.cutOff, cutOff);
      (said.committed.exists ? has : lacks).push(node);
      ensure(said.committed.exists, "it knows no account of the payee");
      watchdog.allow(nodes.enough(has) ? 0 : patienceMs / 6);
    };
    await Promise.all(nodes.all.map((node) => hear(node).catch((error: unknown) => failures.set(node, error))));
    if (has.length && has.length >= lacks.length) return true;
    // It may just have been paid.
    if (nodes.enough(lacks) && (!has.length || performance.now() - began >= patienceMs)) return false;
    const verdict = nodes.verdict(failures);
    throw hasCode(verdict, "wrong_chain") ? verdict : new Error(verdict.message);
  };
  return retry(signal, () => within(signal, chain.patienceMs, look));
}
