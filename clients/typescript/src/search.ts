// Asking the nodes for anchored facts about one payer. One node's proof is enough, and only a lack needs every node.

import * as v from "valibot";
import { sightAccount } from "./accounts.js";
import { Headers, headersInProof } from "./ancestry.js";
import { type Chain, floorNow } from "./chain.js";
import { ensure, hasCode, isTooLarge, messageOf, NeedsArchive } from "./errors.js";
import { batchID } from "./hashes.js";
import { userAt } from "./history.js";
import { staysInPatiences, within } from "./http.js";
import { signed } from "./key.js";
import { formatKey, keyOf, namesOrder, numbers, type OrderKey, seriesFlag } from "./kinds.js";
import type { Node } from "./node.js";
import { type Proven, verifyBalance, verifyOrders } from "./proof.js";
import { checkProof, isSettled } from "./receipts.js";
import { BalanceProof, type Header, type Hex, type Holding, min, OrdersProof, Proof } from "./shapes.js";
import type { OrderRecord, View } from "./table.js";

/** A payer's account after the last batch of an anchored block, and that batch's second. */
export interface Moment {
  account: Holding;
  block: Header;
  second: bigint;
}

export interface Records {
  moment: Moment;
  found: OrderRecord[];
}

/** Bounds the proofs that one reading is split into. A full table of one payer's needs about half as many. */
const mostParts = 1024;

/** For how many patiences a silent node is waited for, in case it is the archive that has what the others lack. */
const absence = 4;

const List = v.object({ table: OrdersProof });
const Report = v.object({ proof: v.optional(Proof) });

/** A Search is one attempt. What it throws is worth another, unless it is Lasting. */
export class Search {
  /** The nodes that did not say whether they have something which was not found. */
  readonly silent = new Set<Node>();
  /** An old proof is as true as a new one, but a payment that is signed from it may have expired. */
  readonly floor;

  private constructor(
    readonly chain: Chain,
    readonly payer: Hex,
    readonly signal: AbortSignal,
    /** When the call made its first attempt. */
    private readonly began: number,
    private readonly anchorTrouble: unknown,
  ) {
    this.floor = floorNow(chain);
  }

  /** Asks the anchor how far the chain has come, but goes on without it, since payments must while it is down. */
  static async begin(chain: Chain, payer: Hex, signal: AbortSignal, began = performance.now()): Promise<Search> {
    const trouble = await chain.anchor.terms(signal).then(
      () => undefined,
      (error: unknown) => error,
    );
    return new Search(chain, payer, signal, began, trouble);
  }

  /** Returns the first node's answer that is not nothing. It returns nothing if some node lacks it and no other has it. */
  async seek<T>(attempt: (node: Node) => Promise<T | undefined>): Promise<T | undefined> {
    const silent = new Set(this.chain.nodes.all);
    const ask = async (node: Node) => {
      const found = await attempt(node).catch((error) =>
        hasCode(error, "gone") || isTooLarge(error) ? undefined : Promise.reject(error),
      );
      if (found !== undefined) return found;
      silent.delete(node);
      throw new Error("it no longer has that");
    };
    return this.chain.nodes.sweep(this.signal, ask).catch((error: unknown) => {
      if (this.signal.aborted || silent.size === this.chain.nodes.all.length) throw new Error(messageOf(error));
      for (const node of silent) this.silent.add(node);
      return undefined;
    });
  }

  /** Throws unless the nodes have had time enough to show what was not found. It returns what the user can do. */
  conclude(): string {
    // The anchor may be able to settle what the nodes have pruned.
    if (this.anchorTrouble) throw this.anchorTrouble;
    const { nodes, patienceMs } = this.chain;
    const silent = [...this.silent].map(({ url }) => url).join(" or ");
    const waited =
      nodes.enough(nodes.all.filter((node) => !this.silent.has(node))) && performance.now() - this.began > absence * patienceMs;
    if (silent && !waited) throw new Error(`some nodes have pruned what is needed, and there is no answer from ${silent}`);
    return silent ? `ask again once ${silent} answers, or name an archive` : "name an archive among the nodes";
  }

  lacks(what: string): never {
    throw new NeedsArchive(`${what}; ${this.conclude()}`);
  }

  async moment(): Promise<Moment> {
    const prove = async (node: Node) => {
      const { said } = await node.ask(`/v1/accounts/${this.payer}/proof`, BalanceProof, this.signal);
      const { block, ...account } = await this.chain.anchor.check(said, this.signal, (genesis, proof) =>
        verifyBalance(genesis, proof, this.payer),
      );
      this.floor.checkFinal(block.height);
      this.floor.raise(block, true);
      return { account, block, second: said.batch.time / 1000n };
    };
    return this.chain.nodes.sweep(this.signal, prove).catch((error: unknown) => Promise.reject(new Error(messageOf(error))));
  }

  /** Returns the anchor's checkpoint, if enough nodes that have it know no such payer. No proof can show that. */
  async unopened(): Promise<Moment | undefined> {
    const { chain, payer, signal } = this;
    const block = chain.anchor.last?.checkpoint;
    const { committed: account } = await within(signal, chain.patienceMs, (signal) => sightAccount(chain, payer, signal));
    if (!block || account.balance + account.nonce > 0n) return undefined;
    return chain.nodes.sweep(signal, async (node) => {
      const [batch] = (await node.ask(`/v1/batches/${block.tip.id}/headers?limit=1`, Headers, signal)).said.headers;
      ensure(batch && batchID(batch) === block.tip.id, "it gives another batch than the checkpoint's");
      return { account, block, second: batch.time / 1000n };
    });
  }

  /** Reads one key's records from a second on. A proof that does not cover the reading counts for nothing. */
  table<T>(since: bigint, key: OrderKey, read: (view: View) => T): Promise<{ moment: Moment; found: T } | undefined> {
    return this.seek(async (node) => {
      const { moment, view } = await this.tableAt(node, since, [key, key]);
      return { moment, found: read(view) };
    });
  }

  /** Returns just those of the payer's records that lie between a second and an anchored moment. */
  records(since: bigint): Promise<Records | undefined> {
    return this.seek((node) => this.#recordsAt(node, since));
  }

  /** Parts may be of different blocks, so the last second of the oldest is read once more. */
  async #recordsAt(node: Node, since: bigint): Promise<Records> {
    const parts: Records[] = [];
    const [began, stayMs] = [performance.now(), (staysInPatiences * this.chain.patienceMs) / 2];
    let asked = 0;
    const read = async (first: OrderKey, last: OrderKey): Promise<unknown> => {
      ensure(++asked <= mostParts, "it calls every part of the payer's orders too large");
      const part = await this.tableAt(node, since, asked > 1 ? [first, last] : undefined).catch((error) =>
        isTooLarge(error) && first < last ? undefined : Promise.reject(error),
      );
      if (part) return parts.push({ moment: part.moment, found: part.view.records(since, first, last) });
      // Nothing proves that a range is too large, so the other nodes get their turn. If they do no better, a node may take its time.
      if (performance.now() - began > stayMs && !node.hasOverstayed) {
        node.hasOverstayed = true;
        throw new Error("it is slow to prove the payer's orders, in ever smaller parts");
      }
      return read(first, (first + last) / 2n).then(() => read((first + last) / 2n + 1n, last));
    };
    await read(0n, 2n * seriesFlag * numbers - 1n);
    if (parts[0] && !parts[1]) return parts[0];
    const until = parts.map(({ moment }) => moment.second).reduce((a, b) => min(a, b));
    ensure(until > since, "it has anchored no block since the payer's last orders");
    const { moment, found } = await this.#recordsAt(node, until);
    return { moment, found: parts.flatMap((part) => part.found.filter(({ second }) => second < until)).concat(found) };
  }

  async tableAt(node: Node, since: bigint, keys: [OrderKey, OrderKey] | undefined): Promise<{ moment: Moment; view: View }> {
    const range = keys ? `&first=${formatKey(keys[0])}&last=${formatKey(keys[1])}` : "";
    const ask = (more: string) => node.ask(`/v1/accounts/${this.payer}/orders?since=${since}${range}${more}`, List, this.signal);
    // A node of an earlier release always lists the records beside their proof.
    const { said } = await ask("&records=false").catch((error) =>
      hasCode(error, "bad_request") ? ask("") : Promise.reject(error),
    );
    const { view, block } = await this.chain.anchor.check(said.table, this.signal, (genesis, proof) =>
      verifyOrders(genesis, proof, this.payer),
    );
    this.floor.checkFinal(block.height);
    return { moment: { account: view.account, block, second: view.second }, view };
  }

  /** Returns an anchored payment or void that has an order's key, and that the caller accepts. */
  entered(key: OrderKey, since: bigint, accepts: (proven: Proven) => boolean): Promise<Proven | undefined> {
    return this.seek(async (node) => {
      const path = `/v1/accounts/${this.payer}/orders/${formatKey(key)}?since=${since}&headers=${headersInProof}`;
      const { said, covers } = await node.ask(path, Report, this.signal);
      this.floor.checkFinal(covers.final);
      if (!said.proof?.anchored) return undefined;
      const { proven } = await checkProof(this.chain, node, said.proof, this.signal);
      const { payment, place } = proven;
      const isOwn = place && payment.from === this.payer && namesOrder(payment) && keyOf(payment) === key;
      // No proof covers it, and the book is about to keep it.
      ensure(!isOwn || signed(this.payer, proven.id, payment.signature), "it has spoilt the payment's signature");
      return isOwn && accepts(proven) ? proven : undefined;
    });
  }

  /** Returns the anchored payment that used a nonce. */
  user(nonce: bigint): Promise<Proven | undefined> {
    return this.seek(async (node) => {
      const proven = await userAt(this.chain, node, this.payer, nonce, this.signal);
      if (isSettled(proven.status)) return proven;
      throw new Error(`it is behind: nonce ${nonce} is anchored, and not yet final there`);
    });
  }

  /**
   * Returns a certified outcome as it stands for good, if it is now anchored. Nodes may have pruned it,
   * but the anchor keeps every proof, and so can show that its block was anchored or that its batch was carried.
   */
  async settle(certified: Proven): Promise<Proven | undefined> {
    const [{ anchor, ancestry, nodes }, { block, place }] = [this.chain, certified];
    const checkpoint = anchor.last?.checkpoint;
    if (isSettled(certified.status)) return certified;
    if (!checkpoint || !place || checkpoint.height < block.height || checkpoint.tip.seq < place.seq) return undefined;
    if (checkpoint.fork === block.fork) return settled(certified, checkpoint);
    const first = await anchor.firstProof(block.height, place.seq, this.signal);
    const carried = (node: Node) =>
      ancestry.check(node, { id: place.batch, seq: place.seq }, first.tip, this.signal).then(() => true);
    const holds = isWithin(certified, first) || (await nodes.sweep(this.signal, carried).catch(() => false));
    return holds ? settled(certified, first) : undefined;
  }
}

/** Reports whether a certified block is an anchored one, or one of its ancestors. */
export const isWithin = ({ block }: Proven, anchored: Header): boolean =>
  block.fork === anchored.fork && block.height <= anchored.height;

export const settled = (certified: Proven, block: Header): Proven => ({
  ...certified,
  block,
  status: certified.status === "committed" || certified.status === "final" ? "final" : "dropped",
});
