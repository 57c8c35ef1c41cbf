// Three nodes and an anchor, which answer in place of fetch.

import { bytesToHex } from "@noble/hashes/utils.js";
import { digest } from "../../src/digest.js";
import { kindOf } from "../../src/kinds.js";
import { type Payment, toJSON } from "../../src/shapes.js";
import { type Block, idOf, Ledger, mayEnter, unopened } from "./ledger.js";
import { type Answer, ModelNode, refusal, restMs } from "./node.js";
import type { Time } from "./time.js";
import { read } from "./transactions.js";

export class Cluster {
  readonly ledger: Ledger;
  readonly nodes: [ModelNode, ModelNode, ModelNode];
  stalled = false;
  anchorHeld = false;
  anchorDown = false;
  /** Names the anchor's log. */
  history = "the first";
  /** The share of requests that are lost, and of answers. */
  loss = 0;
  /** Every payment that a client has posted, whether or not it arrived. */
  readonly posted: Payment[] = [];
  /** The posts that came before the time that a node had asked for. */
  hasty = 0;
  /** How fast the clock of a proxy before the nodes is, and how long the anchor takes to answer. */
  dateAheadMs = 0;
  anchorDelayMs = 0;
  requests = 0;
  /** The longest body that a proxy before the nodes lets through. */
  mostBodyBytes = Infinity;
  /** How many transactions a block takes. */
  mostInBlock = Infinity;
  /** Changes a true answer of a node that is lying. */
  lie = (url: URL, truth: Answer, node: ModelNode): Answer => this.#drawLie(url, truth, node);
  #carry: Block[] = [];
  readonly #restsUntil = new Map<string, number>();
  /** What honest nodes have answered, by the kind of call. */
  readonly #answers = new Map<string, Answer[]>();

  constructor(
    private readonly time: Time,
    balance: bigint,
  ) {
    this.ledger = new Ledger(balance, time.now);
    const node = () => new ModelNode(time, this.ledger);
    this.nodes = [node(), node(), node()];
    Object.assign(globalThis, { fetch: (url: string, init: RequestInit) => this.#fetch(new URL(url), init) });
    time.after(1000, () => this.#tick());
  }

  /** Returns a client's config. Each client has its own names for the nodes, so that they can tell it from others. */
  config(client: number) {
    return { genesis: this.ledger.genesis, anchor: "anchor", nodes: this.nodes.map((_, i) => `n${i}.c${client}`) };
  }

  /** Gives payments to a node, as anyone who has seen them could. */
  replay(payments: Payment[], node: ModelNode = this.nodes[0]): void {
    for (const payment of payments) node.pool.set(idOf(payment), payment);
  }

  /** Discards what is not anchored, and lets a share of its payments come back. */
  reset(share: number): void {
    this.#carry = [];
    for (const node of this.nodes) node.pool.clear();
    const payments = this.ledger.reset().flatMap(({ uses }) => uses.map(({ payment }) => payment));
    this.replay(
      payments.filter(() => this.time.chance(share)),
      this.time.pick(this.nodes),
    );
  }

  /** Discards what is not anchored. Its batches come back with the next block, and until then no node shows them. */
  resetAndCarry(): void {
    this.#carry = [...this.ledger.reset(), ...this.#carry];
    for (const node of this.nodes) node.restart();
  }

  prune(nodes: ModelNode[] = this.nodes): void {
    for (const node of nodes) node.first = this.ledger.anchored + 1;
    for (const node of nodes) node.restart();
  }

  #tick(): void {
    const { ledger, time } = this;
    time.after(1000, () => this.#tick());
    if (!this.anchorHeld && !this.anchorDown) ledger.anchored = ledger.blocks.length - 1;
    if (this.stalled) return;
    ledger.carry(this.#carry.splice(0));
    const waiting = this.nodes.flatMap((node) => (node.down || node.stranded || node.lying ? [] : [...node.pool.values()]));
    const drawn = waiting.map((payment) => ({ payment, lot: time.random() }));
    drawn.sort((a, b) =>
      kindOf(a.payment) === "nonce" && kindOf(b.payment) === "nonce" ? Number(a.payment.nonce - b.payment.nonce) : a.lot - b.lot,
    );
    ledger.commit(
      time.now,
      [...new Set(drawn.map(({ payment }) => payment))]
        .filter((payment) => mayEnter(payment, ledger.head) || kindOf(payment) === "nonce")
        .slice(0, this.mostInBlock),
    );
  }

  async #fetch(url: URL, { body, signal }: RequestInit) {
    const { time } = this;
    const leg = async (lost: boolean) => {
      await time.pass(1 + time.upTo(40));
      signal?.throwIfAborted();
      if (lost || time.chance(this.loss)) throw new TypeError("Failed to fetch");
    };
    signal?.throwIfAborted();
    this.requests++;
    const payments = paymentsIn(url, body);
    this.posted.push(...payments);
    if (payments.length && time.now < (this.#restsUntil.get(url.host) ?? 0)) this.hasty++;
    if (body instanceof Uint8Array && body.length > this.mostBodyBytes) return { status: 413, headers: new Map() };
    const node = this.nodes[Number(url.host[1])];
    const delayMs = node ? node.delayMs : this.anchorDelayMs;
    for (const end = time.now + delayMs; time.now < end && !signal?.aborted; ) await time.pass(100);
    await leg(node ? node.down : this.anchorDown || url.host === "dead");
    let answer = node ? await this.#ofNode(node, url, body, payments, signal) : this.#ofAnchor(url.searchParams);
    if (node?.lying) answer = this.lie(url, answer, node);
    else if (answer[0] === 200) this.#answersLike(url).push(answer);
    const ledger = node?.ledger ?? this.ledger;
    const covers = `chain=${ledger.genesis.chainID} fork=${ledger.fork} first=${node?.first} final=${ledger.anchored}`;
    const headers = new Map([
      ["Kestrel-Covers", `${covers} height=${ledger.head.header.height} cut_off=false`],
      ["Date", new Date(time.now + this.dateAheadMs).toUTCString()],
    ]);
    await leg(false);
    const [status, said] = answer;
    if (status === 429) this.#restsUntil.set(url.host, time.now + restMs);
    const chunks = [{ value: new TextEncoder().encode(toJSON(said)) }, {}];
    let drops = node?.dripSeconds ?? 0;
    const read = async () => {
      if (drops-- <= 0) return chunks.shift();
      await time.pass(1000);
      signal?.throwIfAborted();
      return { value: new TextEncoder().encode(" ") };
    };
    return { status, headers, body: { getReader: () => ({ read }) } };
  }

  async #ofNode(node: ModelNode, url: URL, body: unknown, payments: Payment[], signal?: AbortSignal | null): Promise<Answer> {
    const [{ searchParams: query }, [first]] = [url, payments];
    if (url.pathname === "/v1/unopened") {
      const { addresses }: { addresses: string[] } = JSON.parse(String(body));
      return [200, { places: addresses.flatMap((address, place) => (address === unopened ? place : [])) }];
    }
    if (body instanceof Uint8Array) {
      if (node.busy && first) return node.post(first, query);
      const answers = payments.map((payment) => node.post(payment, query));
      return [
        200,
        { refused: answers.flatMap(([status, said], place) => (status === 200 ? [] : { ...(said as object), places: [place] })) },
      ];
    }
    let answer = first ? node.post(first, query) : node.get(url);
    for (
      const end = this.time.now + Number.parseInt(query.get("timeout") ?? "0", 10);
      this.time.now < end && !signal?.aborted;
    ) {
      const { id = "", status, reason } = answer[1] as Record<string, string>;
      if (!status || reason === "given_up" || ["final", "dropped", query.get("wait")].includes(status)) break;
      await this.time.pass(100);
      answer = node.receipt(id, "", query);
    }
    return answer;
  }

  #answersLike({ pathname }: URL): Answer[] {
    const kind = pathname.replace(/\/[0-9a-f-]+(?=\/|$)/g, "/*");
    if (!this.#answers.has(kind)) this.#answers.set(kind, []);
    return this.#answers.get(kind) as Answer[];
  }

  /** The best lies are true answers to other questions. */
  #drawLie(url: URL, truth: Answer, node: ModelNode): Answer {
    const { time } = this;
    const page = truth[1] as { payments?: unknown[] };
    const later = new URL(url);
    later.searchParams.set("since", String(Math.floor(time.now / 1000) - time.upTo(5)));
    return time.pick<() => Answer>([
      () => truth,
      () => time.pick(this.#answersLike(url)) ?? truth,
      () => refusal(422, time.pick(["expired", "order_closed", "gone", "not_found", "unknown_sender"])),
      () => refusal(422, "refused", { refusal: time.pick(["funds", "id_taken", "cutover"]) }),
      () => [200, { ...page, [time.pick(["decided", "table", "proof"])]: undefined }],
      () => [200, { ...page, decided: (time.pick(this.#answersLike(url))?.[1] as { decided?: unknown })?.decided }],
      () => (page.payments ? [200, { ...page, payments: page.payments.map(() => time.pick(page.payments ?? [])) }] : truth),
      () => (url.searchParams.has("since") ? node.get(later) : truth),
    ])();
  }

  #ofAnchor(query: URLSearchParams): Answer {
    if (query.has("challenge")) return [200, this.ledger.terms(query.get("challenge") ?? "", digest(this.history))];
    const block = this.ledger.blocks[Number(query.get("height"))];
    return block && block.header.height <= this.ledger.anchored ? [200, this.ledger.entryOf(block)] : refusal(404, "not_found");
  }
}

function paymentsIn({ pathname }: URL, body: unknown): Payment[] {
  if (pathname !== "/v1/transactions") return [];
  if (!(body instanceof Uint8Array)) return [read(JSON.parse(String(body)).transaction)];
  const [all, lengths] = [[] as Payment[], new DataView(body.buffer)];
  for (let at = 0; at < body.length; at += 4 + lengths.getUint32(at))
    all.push(read(bytesToHex(body.subarray(at + 4, at + 4 + lengths.getUint32(at)))));
  return all;
}
