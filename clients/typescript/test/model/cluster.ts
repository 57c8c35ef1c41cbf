// Three nodes and an anchor, which answer in place of fetch.

import { expiryOf } from "../../src/expiry.js";
import { Anything, fromJSON, type Hex, type Payment, parsePayment, toJSON } from "../../src/shapes.js";
import { idOf, Ledger } from "./ledger.js";
import type { Time } from "./time.js";

type Answer = [status: number, body: unknown];

const refusal = (status: number, code: string, more = {}): Answer => [status, { error: { code, message: "no", ...more } }];

export class ModelNode {
  down = false;
  /** A busy node takes only the sender's next nonce. */
  busy = false;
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
  /** The share of requests that are lost, and of answers. */
  loss = 0;
  /** The first block that the nodes keep. */
  first = 1;
  /** Every payment that a client has posted, whether or not it arrived. */
  readonly posted: Payment[] = [];
  /** The posts that came before the time that a node had asked for. */
  hasty = 0;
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
    for (const payment of this.ledger.reset()) {
      if (this.time.chance(carried)) this.time.pick(this.nodes).pool.set(payment.nonce, payment);
    }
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
    ledger.commit(time.now, (nonce) => {
      const rivals = this.nodes.flatMap((node) => (node.down ? [] : (node.pool.get(nonce) ?? [])));
      return time.pick(rivals.filter((payment) => !this.#isLate(payment)));
    });
  }

  #isLate = (payment: Payment) => expiryOf(payment) < Math.floor(this.time.now / 1000);

  async #fetch(url: URL, { body, signal }: RequestInit) {
    const { time, ledger } = this;
    const leg = async (lost: boolean) => {
      await time.pass(1 + time.upTo(40));
      signal?.throwIfAborted();
      if (lost || time.chance(this.loss)) throw new TypeError("Failed to fetch");
    };
    signal?.throwIfAborted();
    const sent = body ? fromJSON(Anything, String(body)) : [];
    const payments = [sent].flat().map((payment) => parsePayment(toJSON(payment)));
    this.posted.push(...payments);
    if (body && time.now < (this.#restsUntil.get(url.host) ?? 0)) this.hasty++;
    const node = this.nodes[Number(url.host[1])];
    await leg(node ? node.down : this.anchorDown);
    const outcomes = payments.map((payment) => this.#post(node as ModelNode, payment));
    let answer: Answer = Array.isArray(sent) ? [200, outcomes.map(([, said]) => said)] : (outcomes[0] as Answer);
    if (!body) answer = node ? this.#get(node, url.pathname) : [200, ledger.terms(url.searchParams.get("challenge") ?? "")];
    const covers = `chain=${ledger.genesis.chainID} fork=${ledger.fork} first=${this.first} final=${ledger.anchored}`;
    const headers = new Map([
      ["Kestrel-Covers", `${covers} height=${ledger.head.header.height} cut_off=false`],
      ["Date", new Date(time.now).toUTCString()],
    ]);
    await leg(false);
    const [status, said] = answer;
    if (status === 429) this.#restsUntil.set(url.host, time.now + restMs);
    const chunks = [{ value: new TextEncoder().encode(toJSON(said)) }, {}];
    return { status, headers, body: { getReader: () => ({ read: async () => chunks.shift() }) } };
  }

  #isPruned(nonce: bigint): boolean {
    const use = this.ledger.uses[Number(nonce)];
    return !!use && use.block.header.height < this.first;
  }

  #post(node: ModelNode, payment: Payment): Answer {
    const { head } = this.ledger;
    if (this.#isPruned(payment.nonce)) return refusal(409, "nonce_used");
    if (!this.ledger.decided(payment)) {
      if (head.balance + head.nonce === 0n) return refusal(422, "unknown_sender");
      if (this.#isLate(payment)) return refusal(422, "expired");
      if (expiryOf(payment) > this.time.now / 1000 + 3630) return refusal(422, "expiry_too_far");
      if (node.busy && payment.nonce > head.nonce)
        return refusal(429, "overloaded", { send_first: head.nonce, retry_after_ms: restMs });
      node.pool.set(payment.nonce, payment);
    }
    node.known.set(idOf(payment), payment);
    return this.#get(node, `/v1/payments/${idOf(payment)}`);
  }

  #get(node: ModelNode, path: string): Answer {
    const { head, final, uses } = this.ledger;
    const [, , kind, id = "", part, nonce] = path.split("/");
    if (kind === "status") return [200, {}];
    if (kind === "accounts" && nonce) {
      const use = uses[Number(nonce)];
      return use && !this.#isPruned(BigInt(nonce)) ? [200, { payment: use.payment }] : refusal(404, "not_found");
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
    const decided = this.ledger.decided(payment);
    if (part === "proof") return decided ? [200, decided.proof] : refusal(409, "no_proof");
    if (decided) return [200, { id, status: decided.status, fork: this.ledger.fork }];
    const reason = node.pool.has(payment.nonce) ? undefined : "given_up";
    return [200, { id, status: "pending", reason, waits_for_nonce: payment.nonce > head.nonce ? head.nonce : undefined }];
  }
}

const restMs = 2500;
