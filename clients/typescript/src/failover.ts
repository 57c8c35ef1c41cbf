import { GaveUp, Lasting, messageOf, Refusal, Unknown } from "./errors.js";
import { childOf, sleep } from "./http.js";
import type { Node } from "./node.js";

/** For how long a node that has stopped answering has a say in the time. */
const readingLastsMs = 60_000;

const passing = ["overloaded", "not_ready", "cut_off", "internal", "no_proof"];
/** A payment that gets one of these may have entered before the node's history begins. */
const spent = ["nonce_used", "order_closed", "key_converted"];
/** These refuse the caller, and so say nothing of the call. */
const stranger = ["wrong_chain", "unauthorized"];
/** These say only what one node lacks, so they are no witness of what the others have. */
const abstaining = ["not_found", "gone", ...stranger, ...spent];

/** Repeats an attempt until it succeeds, fails for good, or the signal ends. Attempts begin ever further apart, up to a second. */
export async function retry<T>(signal: AbortSignal, attempt: () => Promise<T>): Promise<T> {
  let last: unknown;
  for (let pause = 50; !signal.aborted; pause = Math.min(2 * pause, 1000)) {
    const began = performance.now();
    try {
      return await attempt();
    } catch (error) {
      if (error instanceof Lasting) throw error;
      // An attempt that was cut short says less.
      if (!signal.aborted || !last) last = error;
    }
    await sleep(Math.max(pause * (1 + Math.random() / 2) - (performance.now() - began), 0), signal);
  }
  throw new GaveUp(`gave up${last ? `, after:\n${messageOf(last)}` : ""}`, { cause: signal.reason });
}

const linesOf = (failures: Map<Node, unknown>) =>
  [...failures].map(([node, error]) => `  ${node.url}: ${messageOf(error)}`).join("\n");

/** A Visit is one attempt at one node. */
export interface Visit {
  node: Node;
  /** It also ends once another node's attempt has succeeded. */
  signal: AbortSignal;
  /** Awaits a request. If that takes much longer than its kind usually does, the next node's attempt begins beside this one. */
  timed<T>(kind: string, request: Promise<T>): Promise<T>;
}

const hedgeAfterMs = 300;
/** Early attempts are few, so that they can't double the load on nodes that are all slow. */
const [mostHedges, hedgesPerCall] = [10, 0.1];

/** Nodes are those that a client may ask, and how many must agree on what has no proof. */
export class Nodes {
  /** Later calls start at the node that last worked. */
  #first = 0;
  #hedges = mostHedges;
  readonly #answeredAt = new Map<Node, number>();
  /** When the newest request began that has had an answer. */
  #newestAnswered = 0;
  /** How long each kind of request has lately taken. */
  readonly usualMs = new Map<string, number>();

  constructor(
    readonly all: Node[],
    readonly witnesses: number,
    /** Whether the user has asked for that many. */
    private readonly insists = false,
  ) {}

  /** Whether some are enough different nodes. If nobody has asked for a number, all are, since one under two URLs is then all that there is. */
  enough(some: Iterable<Node>): boolean {
    const urls = new Set(some);
    return new Set([...urls].map(({ name }) => name)).size >= this.witnesses || (!this.insists && urls.size === this.all.length);
  }

  /** Returns the time in Unix seconds: this device's, moved as far as most nodes that have answered lately say that it is wrong. */
  now(): bigint {
    const newestFirst = this.all
      .toSorted((a, b) => b.datedAt - a.datedAt || 0)
      .filter((node, i, all) => i === all.findIndex(({ name }) => name === node.name));
    const lately = newestFirst.filter(
      (node, i) => i < this.witnesses || node.datedAt > (newestFirst[0]?.datedAt ?? 0) - readingLastsMs,
    );
    const ahead = lately.flatMap(({ aheadMs }) => aheadMs ?? []).sort((a, b) => a - b);
    const needed = Math.max(Math.min(this.witnesses, newestFirst.length), Math.floor(ahead.length / 2) + 1);
    const [slowMs = 0, fastMs = 0] = [ahead.at(-needed), ahead.at(needed - 1)];
    return BigInt(Math.floor((Date.now() + Math.max(slowMs, 0) + Math.min(fastMs, 0)) / 1000));
  }

  startAt(node: Node): void {
    this.#first = this.all.indexOf(node);
  }

  /** Reports whether a node drips its answers while another does not. If all do, the link is slow. */
  isOutpaced(node: Node): boolean {
    return node.drips && this.all.some(({ reachable, drips }) => reachable && !drips);
  }

  /** Reports that a node has answered nothing since some time, while another has answered a later request. To leave it takes no budget. */
  #isOutrun(node: Node, since: number): boolean {
    return (this.#answeredAt.get(node) ?? 0) <= since && this.#newestAnswered > since;
  }

  #inTurn(): Node[] {
    const all = [...this.all.slice(this.#first), ...this.all.slice(0, this.#first)];
    return all.sort((a, b) => Number(this.isOutpaced(a)) - Number(this.isOutpaced(b)));
  }

  /** Is sweep, but waits for no silent node. An error that lasts and is no node's refusal ends it at once. */
  race<T>(parent: AbortSignal, attempt: (visit: Visit) => Promise<T>): Promise<T> {
    const [waiting, failures, over] = [this.#inTurn(), new Map<Node, unknown>(), childOf(parent)];
    this.#hedges = Math.min(this.#hedges + hedgesPerCall, mostHedges);
    return new Promise<T>((resolve, reject) => {
      let running = 0;
      const timed = async <R>(node: Node, kind: string, request: Promise<R>) => {
        const [began, usualMs] = [performance.now(), this.usualMs.get(kind) ?? 0];
        const goRound = (mayUseBudget: boolean) => {
          if (this.#isOutrun(node, began)) visitNext();
          else if (mayUseBudget && this.#hedges >= 1) this.#hedges -= Number(visitNext());
          // Another call may soon find that only this node is silent.
          else timer = setTimeout(() => goRound(false), hedgeAfterMs / 3);
        };
        let timer = setTimeout(() => goRound(true), usualMs + hedgeAfterMs);
        const answer = await request.finally(() => clearTimeout(timer));
        this.#answeredAt.set(node, performance.now());
        this.#newestAnswered = Math.max(this.#newestAnswered, began);
        this.usualMs.set(kind, 0.75 * usualMs + 0.25 * (performance.now() - began));
        return answer;
      };
      const fail = (node: Node, error: unknown) => {
        failures.set(node, error);
        running--;
        if (error instanceof Lasting && !(error instanceof Refusal)) return reject(error);
        // Or calls that are too short to get past the first nodes would never reach the others.
        if (parent.aborted) this.startAt(waiting[0] ?? node);
        const verdict = this.verdict(failures);
        if (!visitNext() && (!running || verdict instanceof Refusal))
          reject(parent.aborted ? new Error(linesOf(failures)) : verdict);
      };
      const visitNext = (): boolean => {
        const { signal } = over;
        const node = signal.aborted ? undefined : waiting.shift();
        if (!node) return false;
        running++;
        const succeed = (result: T) => {
          if (!over.signal.aborted) this.startAt(node);
          resolve(result);
        };
        attempt({ node, signal, timed: (kind, request) => timed(node, kind, request) }).then(succeed, (error: unknown) =>
          fail(node, error),
        );
        return true;
      };
      if (!visitNext()) reject(parent.reason);
    }).finally(() => over.abort());
  }

  /** Tries each node once, until one succeeds. */
  async sweep<T>(signal: AbortSignal, attempt: (node: Node) => Promise<T>): Promise<T> {
    const failures = new Map<Node, unknown>();
    for (const node of this.#inTurn()) {
      try {
        const result = await attempt(node);
        this.startAt(node);
        return result;
      } catch (error) {
        failures.set(node, error);
        if (!signal.aborted) continue;
        // Or calls that are too short to get past the first nodes would never reach the others.
        this.#first = (this.all.indexOf(node) + 1) % this.all.length;
        // The nodes that were not asked may not share a refusal.
        throw new Error(linesOf(failures));
      }
    }
    throw this.verdict(failures);
  }

  /** Returns a Refusal or Unknown if enough nodes share one, and otherwise an error that is worth another attempt. */
  verdict(failures: Map<Node, unknown>): Error {
    const refusals = [...failures.values()].filter((e) => e instanceof Refusal).filter((e) => !passing.includes(e.code));
    const firm = refusals.filter((e) => !abstaining.includes(e.code));
    const sharing = (refusal: Refusal) => firm.filter((e) => e.code === refusal.code && e.refusal === refusal.refusal).length;
    const [commonest] = firm.toSorted((a, b) => sharing(b) - sharing(a));
    const refusers = this.all.filter((node) => firm.some((refusal) => refusal === failures.get(node)));
    const lines = linesOf(failures);
    if (commonest && this.enough(refusers)) {
      // It may be a liar's.
      if (sharing(commonest) < firm.length) commonest.message += `; but the nodes differ:\n${lines}`;
      return commonest;
    }
    const [any] = refusals;
    if (!any || refusals.length - firm.length < this.all.length) return new Error(lines);
    const [fullest] = refusals.filter((e) => !stranger.includes(e.code)).sort((a, b) => Number(a.firstHeight - b.firstHeight));
    if (!fullest) return any;
    const gap =
      fullest.firstHeight > 1n
        ? ` from block ${fullest.firstHeight} on, and they keep nothing older, so only an archive can tell`
        : "";
    return new Unknown(`can't tell if it paid, since no node knows the payment${gap}:\n${lines}`);
  }
}
