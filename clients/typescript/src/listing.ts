// Pages from which no one node can leave a payment out. One node gives a page, and its witnesses add what they list in the same span.

import { type Chain, type Floor, floorNow } from "./chain.js";
import { ensure, messageOf } from "./errors.js";
import { retry } from "./failover.js";
import {
  cursorOf,
  deepestPage,
  endOf,
  endOfBatch,
  type HistoryPage,
  type HistoryQuery,
  pageAt,
  placeOfCursor,
  position,
} from "./history.js";
import { childOf, sleep, staysInPatiences } from "./http.js";
import type { Node } from "./node.js";
import type { Proven } from "./proof.js";
import { rowsByBatches, rowsByTotals } from "./scan.js";
import { max } from "./shapes.js";

class Overtaken extends Error {}

export class Listing {
  readonly #floor: Floor;
  /** It gave the last page, which was not borne out, so another node gives the next. */
  #suspect: Node | undefined;
  /** The first block of each node that has given a page. */
  readonly #depths = new Map<Node, number>();

  constructor(
    private readonly chain: Chain,
    private readonly address: string,
    private readonly query: HistoryQuery & { limit: number },
  ) {
    this.#floor = floorNow(chain);
  }

  async read(signal: AbortSignal): Promise<HistoryPage> {
    let lister: Node | undefined;
    try {
      const { node, page } = await deepestPage(this.chain, this.query, signal, async (node) => {
        ensure(node !== this.#suspect, "its page was not borne out");
        const page = await this.#pageAt(node, this.query.cursor, signal);
        this.#depths.set(node, Number(page.fromHeight));
        return page;
      });
      lister = node;
      return this.chain.nodes.witnesses > 1 ? await this.#bearOut(node, page, signal) : page;
    } finally {
      this.#suspect = lister;
    }
  }

  async #pageAt(node: Node, cursor: string | undefined, signal: AbortSignal): Promise<HistoryPage> {
    const { page, covers } = await pageAt(this.chain, node, this.address, { ...this.query, cursor }, signal);
    this.#floor.check(covers);
    return page;
  }

  /** If a page's witnesses are too few, it goes on asking them while it proves the page without them. */
  async #bearOut(node: Node, page: HistoryPage, whole: AbortSignal): Promise<HistoryPage> {
    const race = childOf(whole);
    const { signal } = race;
    const joinAgain = async (error: unknown): Promise<HistoryPage> => {
      if (error instanceof Overtaken || signal.aborted) throw error;
      await sleep(this.chain.patienceMs / 6, signal);
      return this.#join(node, page, signal).catch(joinAgain);
    };
    return this.#join(node, page, signal)
      .catch(async (tooFew: unknown) => {
        if (tooFew instanceof Overtaken) throw tooFew;
        try {
          return await Promise.race([joinAgain(tooFew), this.#proveAlone(node, page, signal)]);
        } catch (error) {
          throw new Error(
            `too few nodes bear the page out, so it is checked against every batch of its span (${messageOf(error)}); allow more time, name a second node that keeps it, or believe one by setting the witnesses to 1:\n${messageOf(tooFew)}`,
          );
        }
      })
      .finally(() => race.abort());
  }

  /** Asks the other nodes once, those that keep most first, until enough have listed a page's span. */
  async #join(lister: Node, listed: HistoryPage, signal: AbortSignal): Promise<HistoryPage> {
    const { all, witnesses } = this.chain.nodes;
    const depth = (node: Node) => this.#depths.get(node) ?? Number.MAX_SAFE_INTEGER;
    const others = all
      .filter((node) => node !== lister)
      .sort((a, b) => depth(a) - depth(b) || Number(b.reachable) - Number(a.reachable) || Number(a.drips) - Number(b.drips));
    const [heard, failures] = [[lister], [] as string[]];
    let page = listed;
    for (const node of others) {
      try {
        page = await this.#hear(node, lister, page, signal);
        heard.push(node);
      } catch (error) {
        if (error instanceof Overtaken) throw error;
        failures.push(`  ${node.url}: ${messageOf(error)}`);
      }
      if (new Set(heard.map(({ name }) => name)).size >= witnesses) return page;
    }
    throw new Error(failures.join("\n"));
  }

  /** Adds what a node lists up to a page's end. */
  async #hear(node: Node, lister: Node, listed: HistoryPage, signal: AbortSignal): Promise<HistoryPage> {
    const [{ newestFirst, limit }, end] = [this.query, performance.now() + staysInPatiences * node.patienceMs];
    for (let page = listed, { cursor } = this.query; ; ) {
      ensure(performance.now() < end, "its list is still being read");
      const other = await this.#pageAt(node, cursor, signal);
      page = this.#merge(page, other.rows);
      const reached = this.#compare(other.next, page.next) >= 0;
      if ((newestFirst ? !other.more && !(reached && page.more) : !cursor) && other.fromHeight > page.fromHeight) {
        ensure(page.fromHeight > 1n, `it keeps no payments from before block ${other.fromHeight}`);
        page.fromHeight = other.fromHeight;
      }
      // Only once, since on a slow link the later list is always the longer.
      if (this.#endsBefore(page, other) && page.rows.length < limit && !this.#suspect)
        throw new Overtaken("its list ends before a payment that another node lists");
      if (reached || (newestFirst && !other.more)) {
        page.more ||= other.more || this.#endsBefore(page, other);
        return page.next === other.next || (newestFirst && !page.more) ? page : this.#checkNext(node, page, signal);
      }
      const isBehind = other.more ? other.next === cursor : page.more || this.#endsBefore(other, page);
      ensure(!isBehind, "it is behind: its list ends before the page does");
      if (!other.more) return this.#checkNext(lister, { ...page, next: other.next }, signal);
      cursor = other.next;
    }
  }

  /** Has a node take a cursor that another gave, since every node would refuse one that names a false batch. */
  async #checkNext(node: Node, page: HistoryPage, signal: AbortSignal): Promise<HistoryPage> {
    if (page.next !== this.query.cursor && !page.rows.slice(-1).some((row) => cursorOf(row) === page.next))
      await pageAt(this.chain, node, this.address, { ...this.query, cursor: page.next, limit: 1 }, signal);
    return page;
  }

  /** A last page is stretched to the true end of its list. */
  async #proveAlone(node: Node, listed: HistoryPage, signal: AbortSignal): Promise<HistoryPage> {
    const [{ chain, address }, { cursor, newestFirst, sentOnly }, page] = [this, this.query, { ...listed }];
    const { tip } = (await retry(signal, () => chain.anchor.terms(signal))).checkpoint;
    let start = endOf(chain.genesis.block.tip);
    const [last, genesis] = [page.rows.at(-1), start];
    const anchoring = (cursor: string) => chain.anchor.firstProof(0n, placeOfCursor(cursor).seq, signal);
    if (page.more && last) page.next = cursorOf(last);
    else if (!newestFirst)
      page.next = endOf(page.more && this.#compare(page.next, endOf(tip)) < 0 ? (await anchoring(page.next)).tip : tip);
    if (newestFirst && !page.more && page.fromHeight <= 1n) page.next = start;
    ensure(!cursor || placeOfCursor(cursor).seq <= tip.seq, "the cursor's batch is not anchored");
    if (!newestFirst && !cursor && page.fromHeight > 1n) {
      // A list with no rows ends where the node's history starts.
      const empty = await pageAt(chain, node, chain.genesis.chainID, { newestFirst: true, sentOnly: true }, signal);
      [start, page.fromHeight] = [empty.page.next, max(page.fromHeight, empty.page.fromHeight)];
    }
    const [after, through] = newestFirst ? [page.next, cursor || endOf(tip)] : [cursor || start, page.next];
    const { seq, index } = placeOfCursor(after);
    // The node has chosen where the scan ends.
    if (page.fromHeight > 1n && seq && (newestFirst ? !page.more : !cursor))
      page.fromHeight = max(page.fromHeight, (await anchoring(after)).height + 1n);
    const fill = (page: HistoryPage) => (rows: Proven[]) =>
      this.#merge(
        page,
        rows.filter(({ payment }) => !sentOnly || payment.from === address),
      );
    const scanning = rowsByBatches(
      chain,
      address,
      index === endOfBatch ? seq + 1n : seq,
      placeOfCursor(through).seq,
      signal,
    ).then(fill(page));
    const whole = { ...page, fromHeight: 1n, next: newestFirst && !page.more ? genesis : page.next };
    return Promise.race([scanning, rowsByTotals(chain, node, address, signal).then(fill(whole), () => scanning)]);
  }

  /** Orders cursors as the query lists them. */
  #compare(a: string, b: string): number {
    const [first, second] = [placeOfCursor(a), placeOfCursor(b)];
    return Number(position(first.seq, first.index) - position(second.seq, second.index)) * (this.query.newestFirst ? -1 : 1);
  }

  /** Reports whether a page ends before some payment of another. */
  #endsBefore(page: HistoryPage, { rows }: HistoryPage): boolean {
    return rows.slice(-1).some((row) => this.#compare(page.next, cursorOf(row)) < 0);
  }

  /** Returns a page with those of some rows that are in its span. It ends sooner if they pass the limit. */
  #merge(page: HistoryPage, more: Proven[]): HistoryPage {
    const { cursor, limit } = this.query;
    const placed = [...new Map([...more, ...page.rows].map((row) => [cursorOf(row), row]))]
      .filter(([place]) => (!cursor || this.#compare(place, cursor) > 0) && this.#compare(place, page.next) <= 0)
      .sort(([a], [b]) => this.#compare(a, b));
    const rows = placed.slice(0, limit).map(([, row]) => row);
    return { ...page, rows, ...(placed.length > limit && { next: cursorOf(rows.at(-1) as Proven), more: true }) };
  }
}
