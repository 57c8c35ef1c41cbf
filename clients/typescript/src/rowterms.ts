// A record names no terms, and two rows can share a key. So a row counts as paid only once its payment is proven, or its sheet has sealed that round.

import * as v from "valibot";
import { ensure } from "./errors.js";
import { staysInPatiences } from "./http.js";
import { keyOf, kindOf, naming, type OrderKey } from "./kinds.js";
import type { Node } from "./node.js";
import { isSettled, prove } from "./receipts.js";
import { proveRuns } from "./runs.js";
import type { Search } from "./search.js";
import { Hash, type Hex, list, shaped, Uint } from "./shapes.js";

/** The payment that a record stands for, if it is a row's own. */
export interface Claim {
  id: Hex;
  key: OrderKey;
  second: bigint;
}

/** A page only says which proofs to ask for, so most of it is not read. */
const Page = v.object({
  payments: list(
    v.object({ payment: v.object({ nonce: Uint }), receipt: v.object({ id: v.string(), batch: v.string(), index: Uint }) }),
  ),
  next: v.string(),
  more: v.boolean(),
});
type Listed = v.InferOutput<typeof Page>["payments"];

const timeOf = (second: bigint) => new Date(1000 * Number(second)).toISOString();

/** Returns a claim whose key another payment has taken, if there is one, and the IDs of those that no node shows. */
export async function checkClaims<C extends Claim>(search: Search, claims: C[]) {
  if (!claims.length) return { displaced: undefined, unshown: new Set<Hex>() };
  const bySecond = new Map<bigint, Second<C>>();
  for (const claim of claims) {
    const second = bySecond.get(claim.second) ?? new Second(search, claim.second);
    bySecond.set(claim.second, second);
    second.unproven.set(claim.id, claim);
  }
  const seconds = [...bySecond.values()];
  const answer = await search.seek(async (node) => {
    for (const second of seconds) {
      const displaced = await second.readAt(node);
      if (displaced) return { displaced };
    }
    return seconds.some(({ unproven }) => unproven.size) ? undefined : { displaced: undefined };
  });
  if (!answer) search.conclude();
  return { displaced: answer?.displaced, unshown: new Set(seconds.flatMap(({ unproven }) => [...unproven.keys()])) };
}

/** The claims whose records are of one second. */
class Second<C extends Claim> {
  readonly unproven = new Map<Hex, C>();

  constructor(
    private readonly search: Search,
    private readonly second: bigint,
  ) {}

  /** Strikes off the claims that a node proves, and returns one that it disproves. */
  async readAt(node: Node): Promise<C | undefined> {
    const othersByNonce = new Map<bigint, string>();
    let page = this.unproven.size ? await this.#page(node, "") : undefined;
    for (let progressed = performance.now(); page && this.unproven.size; ) {
      ensure(performance.now() - progressed < staysInPatiences * node.patienceMs, "its list of the key's payments does not end");
      const own: Listed = [];
      for (const row of page.payments) {
        const { payment, receipt } = row;
        if (this.unproven.has(receipt.id)) own.push(row);
        else othersByNonce.set(payment.nonce, receipt.id);
      }
      [page] = await Promise.all([page.more ? this.#page(node, page.next) : undefined, this.#strikeOff(node, own)]);
      if (own.length) progressed = performance.now();
    }
    for (const claim of this.unproven.values()) {
      const other = othersByNonce.get(naming("order", claim.key, 0n).nonce);
      if (!other) continue;
      ensure(await this.#hasTaken(node, other, claim.key), "it lists another payment in a row's place, and does not prove that");
      return claim;
    }
    return undefined;
  }

  async #page(node: Node, cursor: string) {
    const { payer, signal, floor } = this.search;
    const wanted = `version=2&status=final&sent=true&limit=1000&since=${timeOf(this.second)}&until=${timeOf(this.second + 1n)}`;
    const { said, covers } = await node.ask(
      `/v1/accounts/${payer}/payments?${wanted}&cursor=${encodeURIComponent(cursor)}`,
      Page,
      signal,
    );
    floor.checkFinal(covers.final);
    return said;
  }

  async #strikeOff(node: Node, own: Listed): Promise<void> {
    const rows = own.map(({ receipt }) => receipt);
    const runs = await proveRuns(this.search.chain, node, rows, this.search.signal);
    ensure(
      runs.every(({ first }) => isSettled(first.status)),
      "it lists a payment that is not anchored",
    );
    for (const { id } of rows) this.unproven.delete(id);
  }

  async #hasTaken(node: Node, id: string, key: OrderKey): Promise<boolean> {
    const { proven } = await prove(this.search.chain, node, shaped(Hash, id), this.search.signal);
    const { payment, status } = proven;
    const isOwn = this.unproven.has(proven.id);
    return (
      !isOwn && status === "final" && payment.from === this.search.payer && kindOf(payment) === "order" && keyOf(payment) === key
    );
  }
}
