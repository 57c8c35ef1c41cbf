// What voids have cost. The book doesn't know: a void can come after its order has closed, and is free if it fails.

import type { Client, Entry, Hex, Payment } from "../src/index.js";

export type VoidCost = "fee" | "nothing" | "unknown";

const retryMs = 10_000;

const isVoid = ({ from, to, amount, reference }: Payment) => to === from && amount === 0n && reference === 0n;

export class Fees {
  /** By nonce. One that a real payment used has no cost here. */
  readonly #costs = new Map<bigint, VoidCost | undefined>();
  readonly #nextTry = new Map<bigint, number>();

  constructor(
    private readonly client: Client,
    private readonly address: Hex,
  ) {}

  /** Returns what is known so far, by order, and asks for the rest. Of orders that had one nonce, the first listed has its cost. */
  costs(entries: Entry[], finalNonce: bigint): Map<string, VoidCost | undefined> {
    const [costs, seen] = [new Map<string, VoidCost | undefined>(), new Set<bigint>()];
    for (const { key, state, payment, outcome } of entries) {
      if (!payment || seen.has(payment.nonce)) continue;
      seen.add(payment.nonce);
      if ((state !== "cancelled" && state !== "lapsed") || outcome?.place || payment.nonce >= finalNonce) continue;
      void this.#learn(payment.nonce);
      costs.set(key, this.#costs.get(payment.nonce));
    }
    return costs;
  }

  async #learn(nonce: bigint): Promise<void> {
    if (performance.now() < (this.#nextTry.get(nonce) ?? 0)) return;
    this.#nextTry.set(nonce, performance.now() + retryMs);
    const user = await this.client.byNonce(this.address, nonce, { signal: AbortSignal.timeout(retryMs) }).catch(() => undefined);
    if (user?.status !== "final" && user?.status !== "dropped") {
      this.#costs.set(nonce, "unknown");
      return;
    }
    const cost = user.status === "final" ? "fee" : "nothing";
    this.#costs.set(nonce, isVoid(user.payment) ? cost : undefined);
    this.#nextTry.set(nonce, Number.POSITIVE_INFINITY);
  }
}
