// Signing voids, and getting them to the nodes before anything lets their payments pay.

import * as v from "valibot";
import { sightAccount } from "./accounts.js";
import { blockers } from "./book.js";
import type { Chain } from "./chain.js";
import { clockSlackSeconds, type Desk, defaultExpirySeconds, maxExpirySeconds, signPayment } from "./desk.js";
import { ensure, messageOf } from "./errors.js";
import { expiryOf } from "./expiry.js";
import { paymentID } from "./hashes.js";
import { orGiveUp, sleep, within } from "./http.js";
import type { Node } from "./node.js";
import { isLive } from "./orders.js";
import { holdOf } from "./receipts.js";
import { Failure, max, type Payment, Receipt } from "./shapes.js";
import { survey } from "./survey.js";

export const maxPosted = 1000;
export const Answer = v.union([Failure, Receipt]);

/** For how long nodes are taken to still hold a void. */
const spreadLastsMs = 30_000;

/**
 * Returns a void that nodes will take, unless another call has put the nonce to use meanwhile.
 * It lasts as long as the payments that it is to stop, which nodes would otherwise take again.
 */
export async function voidOf(desk: Desk, nonce: bigint, signal: AbortSignal): Promise<Payment | undefined> {
  const { chain, address, record } = desk;
  const [before, now] = [await record.read(signal), chain.nodes.now()];
  const latest = now + BigInt(maxExpirySeconds) + clockSlackSeconds;
  const rivals = before.orders.filter(isLive).filter(({ payment }) => payment.nonce === nonce && expiryOf(payment) <= latest);
  const least = rivals.map(({ payment }) => expiryOf(payment)).reduce(max, now);
  const isFit = (p: Payment) => p.nonce === nonce && expiryOf(p) >= least && expiryOf(p) <= latest;
  const kept = before.voids.find(isFit);
  if (kept) return kept;
  const expires = max(least, now + BigInt(defaultExpirySeconds));
  const fresh = await signPayment(desk, { to: address, amount: 0n, reference: 0n }, nonce, expires, signal);
  return record.edit(signal, (book) => {
    if (!blockers(book, nonce, nonce + 1n, true).toVoid.length) return undefined;
    const chosen = book.voids.find(isFit) ?? fresh;
    book.voids = [...book.voids.filter((p) => p.nonce !== nonce), chosen];
    return chosen;
  });
}

/** Needs the witnesses' word, or one liar could hold a cancel up. */
function isReverted({ nodes, genesis, patienceMs }: Chain, payment: Payment, signal: AbortSignal): Promise<boolean> {
  return within(signal, patienceMs, async (asking, watchdog) => {
    let answers = 0;
    const saysSo = async (node: Node) => {
      const answer = await node
        .ask(`/v1/payments/${paymentID(genesis.chainID, payment)}`, Receipt, asking)
        .catch(() => undefined);
      if (++answers === nodes.witnesses) watchdog.allow(patienceMs / 6);
      return answer?.said.status === "reverted";
    };
    return (await Promise.all(nodes.all.map(saysSo))).filter(Boolean).length >= nodes.witnesses;
  });
}

/** A cancelled payment may still wait at a node, for no more than a lower nonce. So a Shield comes before every post. */
export class Shield {
  #queue: Promise<unknown> = Promise.resolve();
  /** When the nodes took the void of each cancelled payment, by that one's signature. */
  readonly #spread = new Map<string, number>();

  constructor(private readonly desk: Desk) {}

  /** Returns once using the nonces from one to the last can't make a cancelled order pay. Otherwise it throws. */
  async cover(nonce: bigint, signal: AbortSignal, last = nonce): Promise<void> {
    while ((await this.#exposed(nonce, signal)).length) {
      const before = this.#queue;
      const covering = orGiveUp(before, signal, "an earlier call's voids").then(() => this.#spreadAbove(nonce, signal));
      this.#queue = covering.catch(() => before);
      if (!(await covering)) break;
    }
    await this.#spareRevoked(nonce, last, signal);
  }

  /** Nodes owe a payment that a reset has undone, and take it before its void. So only the gap below it stops it. */
  async #spareRevoked(first: bigint, last: bigint, signal: AbortSignal): Promise<void> {
    if (!(await this.#revokedAbove(first, signal))) return;
    const { committed } = await survey(this.desk, signal);
    const key = last >= committed.nonce && (await this.#revokedAbove(max(first, committed.nonce), signal));
    ensure(
      !key,
      `a reset has undone the cancelled order ${JSON.stringify(key)}, and until it expires a lower nonce would make it pay`,
    );
  }

  /** Returns the key of a cancelled order above a nonce that has been in a block. */
  async #revokedAbove(nonce: bigint, signal: AbortSignal): Promise<string | undefined> {
    const { chain, record } = this.desk;
    const cancelled = (await record.read(signal)).orders
      .filter(isLive)
      .filter(({ state, payment }) => state === "cancelling" && payment.nonce > nonce)
      .sort((a, b) => Number(a.payment.nonce - b.payment.nonce));
    // Blocks take nonces in order, so if the book has seen none commit, the nodes are asked about the lowest.
    const entry = cancelled.find(({ outcome }) => outcome) ?? cancelled[0];
    return entry && (entry.outcome || (await isReverted(chain, entry.payment, signal))) ? entry.key : undefined;
  }

  async #exposed(above: bigint, signal: AbortSignal): Promise<Payment[]> {
    for (const [signature, at] of this.#spread) if (performance.now() - at > spreadLastsMs) this.#spread.delete(signature);
    const { orders, floor } = await this.desk.record.read(signal);
    const cancelled = orders.filter(isLive).filter(({ state }) => state === "cancelling");
    return cancelled
      .map(({ payment }) => payment)
      .filter((p) => p.nonce > above && p.nonce >= floor && !this.#spread.has(p.signature));
  }

  /** Reports whether it had to, during which more orders may have been cancelled. */
  async #spreadAbove(nonce: bigint, signal: AbortSignal): Promise<boolean> {
    const { chain, address } = this.desk;
    const { nodes } = chain;
    const exposed = (await this.#exposed(nonce, signal)).slice(0, maxPosted);
    if (!exposed.length) return false;
    const { committed } = await sightAccount(chain, address, signal);
    const voids: Payment[] = [];
    for (const payment of exposed.filter((p) => p.nonce >= committed.nonce))
      voids.push(...[await voidOf(this.desk, payment.nonce, signal)].filter((p) => !!p));
    if (!voids.length) return false;
    const offer = async (node: Node) => {
      const said = await node.postAll(voids, Answer, signal, holdOf(chain));
      // Those two refusals rule out the payment too.
      const [refusal] = said
        .filter((answer) => "error" in answer)
        .filter(({ error }) => !/^(nonce_used|unknown_sender)$/.test(error.code));
      if (refusal) throw new Error(refusal.error.message);
      return [];
    };
    const answers = await Promise.all(
      nodes.all.map((node) => offer(node).catch((error) => [`${node.url}: ${messageOf(error)}`])),
    );
    const failures = answers.flat();
    ensure(
      nodes.all.length - failures.length >= nodes.witnesses,
      `cancelled orders could pay, until nodes take their voids (${failures.join("; ")})`,
    );
    await sleep(chain.patienceMs, signal); // for the nodes to tell the others that have the payments
    signal.throwIfAborted();
    for (const { signature } of exposed) this.#spread.set(signature, performance.now());
    return true;
  }
}
