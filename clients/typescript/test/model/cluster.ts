// Three nodes and an anchor, which answer in place of fetch.

import { expiryOf } from "../../src/expiry.js";
import { digest } from "../../src/hashes.js";
import { isVoid } from "../../src/orders.js";
import { Anything, fromJSON, type Hex, type Payment, parsePayment, toJSON } from "../../src/shapes.js";
import { idOf, Ledger } from "./ledger.js";
import type { Time } from "./time.js";

type Answer = [status: number, body: unknown];

const refusal = (status: number, code: string, more = {}): Answer => [status, { error: { code, message: "no", ...more } }];

export class ModelNode {
  down = false;
  /** A busy node takes only the sender's next nonce. */
  busy = false;
  delayMs = 0;
  /** The chain as it was when the node was left behind. It does not know that it is cut off. */
  stranded: Ledger | undefined;
  known = new Map<Hex, Payment>();
  /** The payments that wait, by nonce. A known one that is not here has been given up. */
  pool = new Map<bigint, Payment>();

  restart(): void {
    this.known.clear();
    this.pool.clear();
  }
}

export class Cluster {
  readonly ledger: Ledger;
  readonly nodes = [new ModelNode(), new ModelNode(), new ModelNode()];
  stalled = false;
  anchorHeld = false;
  anchorDown = false;
  /** The payments that nodes call reverted while they are undecided. */
  reverted: Hex[] = [];
  /** Names the anchor's log. */
  history = "the first";
  /** The share of requests that are lost, and of answers. */
  loss = 0;
  /** The first block that the nodes keep. */
  first = 1;
  /** Every payment that a client has posted, whether or not it arrived. */
  readonly posted: Payment[] = [];
  /** The posts that came before the time that a node had asked for. */
  hasty = 0;
  /** How fast the clock of a proxy before the nodes is, and how long the anchor takes to answer. */
  dateAheadMs = 0;
  anchorDelayMs = 0;
  requests = 0;
  /** When a request or an answer was last lost. */
  lastLoss = 0;
  #carry: Ledger["blocks"] | undefined;
  readonly #restsUntil = new Map<string, number>();

  constructor(
    private readonly time: Time,
    balance: bigint,
  ) {
    this.ledger = new Ledger(balance, time.now);
    Object.assign(globalThis, { fetch: (url: string, init: RequestInit) => this.#fetch(new URL(url), init) });
    this.#tick();
  }

  /** Returns a client's config. Each client has its own names for the nodes, so that they can tell it from others. */
  config(client: number) {
    return { genesis: this.ledger.genesis, anchor: "anchor", nodes: this.nodes.map((_, i) => `n${i}.c${client}`) };
  }

  reset(carried: number): void {
    this.#carry = undefined;
    for (const payment of this.ledger.reset()) {
      if (this.time.chance(carried)) this.time.pick(this.nodes).pool.set(payment.nonce, payment);
    }
  }

  /** Discards what is not anchored. Its batches come back with the next block, and until then no node shows them. */
  resetAndCarry(): void {
    this.#carry = [...this.ledger.blocks.slice(this.ledger.anchored + 1), ...(this.#carry ?? [])];
    this.ledger.reset();
    for (const node of this.nodes) node.restart();
  }

  /** Returns the IDs of the payments that wait at any node. */
  waiting(): Hex[] {
    return this.nodes.flatMap(({ pool }) => [...pool.values()].map(idOf));
  }

  prune(): void {
    this.first = Math.max(1, this.ledger.anchored);
    for (const node of this.nodes) node.restart();
  }

  #tick(): void {
    const { ledger, time } = this;
    time.after(1000, () => this.#tick());
    if (!this.anchorHeld && !this.anchorDown) ledger.anchored = ledger.blocks.length - 1;
    if (this.stalled) return;
    ledger.carry(this.#carry ?? []);
    this.#carry = undefined;
    ledger.commit(time.now, (nonce) => {
      const rivals = this.nodes.flatMap((node) => (node.down || node.stranded ? [] : (node.pool.get(nonce) ?? [])));
      const timely = rivals.filter((payment) => !this.#isLate(payment));
      return timely.find(isVoid) ?? time.pick(timely);
    });
  }

  #isLate = (payment: Payment) => expiryOf(payment) < Math.floor(this.time.now / 1000);

  async #fetch(url: URL, { body, signal }: RequestInit) {
    const { time } = this;
    const leg = async (lost: boolean) => {
      await time.pass(1 + time.upTo(40));
      signal?.throwIfAborted();
      if (!lost && !time.chance(this.loss)) return;
      this.lastLoss = time.now;
      throw new TypeError("Failed to fetch");
    };
    signal?.throwIfAborted();
    this.requests++;
    const sent = body ? fromJSON(Anything, String(body)) : [];
    const payments = [sent].flat().map((payment) => parsePayment(toJSON(payment)));
    this.posted.push(...payments);
    if (body && time.now < (this.#restsUntil.get(url.host) ?? 0)) this.hasty++;
    const node = this.nodes[Number(url.host[1])];
    if (!node && this.anchorDelayMs) await time.pass(this.anchorDelayMs);
    if (node?.delayMs) await time.pass(node.delayMs);
    await leg(node ? node.down : this.anchorDown);
    const ledger = node?.stranded ?? this.ledger;
    const outcomes = payments.map((payment) => this.#post(node as ModelNode, payment));
    let answer: Answer = Array.isArray(sent) ? [200, outcomes.map(([, said]) => said)] : (outcomes[0] as Answer);
    if (!body) answer = node ? this.#get(node, url) : this.#ofAnchor(url.searchParams);
    const covers = `chain=${ledger.genesis.chainID} fork=${ledger.fork} first=${this.first} final=${ledger.anchored}`;
    const headers = new Map([
      ["Kestrel-Covers", `${covers} height=${ledger.head.header.height} cut_off=false`],
      ["Date", new Date(time.now + this.dateAheadMs).toUTCString()],
    ]);
    await leg(false);
    const [status, said] = answer;
    if (status === 429) this.#restsUntil.set(url.host, time.now + restMs);
    const chunks = [{ value: new TextEncoder().encode(toJSON(said)) }, {}];
    return { status, headers, body: { getReader: () => ({ read: async () => chunks.shift() }) } };
  }

  #ofAnchor(query: URLSearchParams): Answer {
    if (query.has("challenge")) return [200, this.ledger.terms(query.get("challenge") ?? "", digest(this.history))];
    const block = this.ledger.blocks[Number(query.get("height"))];
    return block && block.header.height <= this.ledger.anchored ? [200, this.ledger.entryOf(block)] : refusal(404, "not_found");
  }

  #isPruned(nonce: bigint): boolean {
    const use = this.ledger.uses[Number(nonce)];
    return !!use && use.block.header.height < this.first;
  }

  #post(node: ModelNode, payment: Payment): Answer {
    const ledger = node.stranded ?? this.ledger;
    const { head } = ledger;
    if (this.#isPruned(payment.nonce)) return refusal(409, "nonce_used");
    if (!ledger.decided(payment)) {
      if (head.balance + head.nonce === 0n) return refusal(422, "unknown_sender");
      if (this.#isLate(payment)) return refusal(422, "expired");
      if (expiryOf(payment) > this.time.now / 1000 + 3630) return refusal(422, "expiry_too_far");
      if (node.busy && payment.nonce > head.nonce)
        return refusal(429, "overloaded", { send_first: head.nonce, retry_after_ms: restMs });
      const held = node.pool.get(payment.nonce);
      if (!held || !isVoid(held) || this.#isLate(held) || isVoid(payment)) node.pool.set(payment.nonce, payment);
    }
    node.known.set(idOf(payment), payment);
    return this.#get(node, new URL(`http://node/v1/payments/${idOf(payment)}`));
  }

  #get(node: ModelNode, { pathname: path, searchParams }: URL): Answer {
    const ledger = node.stranded ?? this.ledger;
    const { head, final, uses } = ledger;
    const [, , kind, id = "", part, nonce] = path.split("/");
    if (kind === "status") return [200, {}];
    if (kind === "accounts" && nonce) {
      const use = uses[Number(nonce)];
      if (this.#isPruned(BigInt(nonce))) return refusal(410, "gone");
      return use ? [200, { payment: use.payment }] : refusal(404, "not_found");
    }
    if (kind === "accounts" && part === "proof")
      return final.balance + final.nonce ? [200, ledger.balanceProof()] : refusal(409, "no_proof");
    if (kind === "accounts" && part === "unanchored") {
      const from = BigInt(searchParams.get("from") ?? 0);
      if (this.#isPruned(from)) return refusal(410, "gone");
      const payments = [...uses.map(({ payment }) => payment), ...node.pool.values()].filter((p) => p.nonce >= from);
      return [200, { payments, resetting: !!this.#carry }];
    }
    if (kind === "batches") {
      const newest = ledger.blocks.findIndex(({ header }) => header.tip.id === id);
      const headers = ledger.blocks.slice(0, newest + 1).map(({ batch }) => batch);
      return [200, { headers: headers.reverse().slice(0, Number(searchParams.get("limit"))) }];
    }
    if (kind === "accounts") {
      const [committed, anchored] = [head, final].map(({ balance, nonce, header }) => ({
        balance,
        nonce,
        height: header.height,
      }));
      return [200, { committed, final: anchored }];
    }
    const payment = node.known.get(id) ?? uses.find((use) => use.id === id)?.payment;
    if (!payment || this.#isPruned(payment.nonce)) return refusal(404, "not_found");
    const decided = ledger.decided(payment);
    if (part === "proof") return decided ? [200, decided.proof] : refusal(409, "no_proof");
    if (decided) return [200, { id, status: decided.status, fork: ledger.fork }];
    const reason = node.pool.has(payment.nonce) ? undefined : "given_up";
    return [
      200,
      {
        id,
        status: this.reverted.includes(id) ? "reverted" : "pending",
        reason,
        waits_for_nonce: payment.nonce > head.nonce ? head.nonce : undefined,
      },
    ];
  }
}

const restMs = 2500;
