// Money that is sent to a mistyped address is gone, so a payee needs an account, or a checksum and a key that some seed gives.

import { unopenedAmong } from "./accounts.js";
import { hasChecksum } from "./address.js";
import type { Chain } from "./chain.js";
import { ensure, hasCode } from "./errors.js";
import { retry } from "./failover.js";
import { type Watchdog, within } from "./http.js";
import { cutOff, type Node } from "./node.js";
import { type Hex, States } from "./shapes.js";
import { mistypedAmong } from "./subgroup.js";

export interface Payee {
  to: Hex;
  typed: string;
}

/** Asking the nodes about more than so many is quicker than the curve's arithmetic. */
const few = 16;

/** Returns those that may have no account. */
export async function unopenedOf(chain: Chain, payees: Payee[], signal: AbortSignal): Promise<Payee[]> {
  const unopened = new Set(
    await unopenedAmong(
      chain,
      payees.map(({ to }) => to),
      signal,
    ),
  );
  return !unopened.size ? [] : payees.filter(({ to }) => unopened.has(to));
}

export async function checkPayees(chain: Chain, payees: Payee[], signal: AbortSignal): Promise<void> {
  await checkUnopened(chain, payees.length > few ? await unopenedOf(chain, payees, signal) : payees, signal);
}

/** Is checkPayees for those that are not known to have an account. */
export async function checkUnopened(chain: Chain, payees: Payee[], signal: AbortSignal): Promise<void> {
  const doubted = new Set(payees.map(({ to }) => to));
  for (let to = await mistypedAmong([...doubted]); to; to = await mistypedAmong([...doubted])) {
    if (!(await hasAccount(chain, to, signal))) throw new TypeError(`${to} is no wallet's address, so it is mistyped`);
    doubted.delete(to);
  }
  for (const { to, typed } of payees)
    if (!hasChecksum(typed) && doubted.delete(to) && !(await hasAccount(chain, to, signal)))
      throw new RangeError(
        `${to} has no checksum in its capital letters and no account, so a slip in it would go unnoticed; get it from the payee with its capitals, or check every digit and pass it through formatAddress`,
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
