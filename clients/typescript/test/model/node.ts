// A node's API over the model's ledger.

import { expiryOf, keyOf, kindOf, numbers } from "../../src/kinds.js";
import type { Handover, Hex, Payment } from "../../src/shapes.js";
import { type Block, idOf, type Ledger, payer, type Use, unopened } from "./ledger.js";
import type { Time } from "./time.js";
import { refusalOf, supplyRootOf, trieOf, txOf } from "./transactions.js";

export type Answer = [status: number, body: unknown];

export const refusal = (status: number, code: string, more = {}): Answer => [status, { error: { code, message: "no", ...more } }];
export const restMs = 2500;
const gone = refusal(410, "gone");

export class ModelNode {
  down = false;
  busy = false;
  lying = false;
  delayMs = 0;
  /** For how many seconds it sends spaces before each answer. */
  dripSeconds = 0;
  handovers: Handover[] = [];
  /** The first block that it keeps. */
  first = 1;
  /** The chain as it was when the node was left behind. It does not know that it is cut off. */
  stranded: Ledger | undefined;
  readonly known = new Map<Hex, Payment>();
  /** The payments that wait. A known one that is not here has been given up. */
  readonly pool = new Map<Hex, Payment>();

  constructor(
    private readonly time: Time,
    private readonly chain: Ledger,
  ) {}

  get ledger(): Ledger {
    return this.stranded ?? this.chain;
  }

  restart(): void {
    this.known.clear();
    this.pool.clear();
  }

  post(payment: Payment, query: URLSearchParams): Answer {
    const [{ head, final }, id, now, tx] = [this.ledger, idOf(payment), this.time.now / 1000, txOf(payment)];
    if (this.busy) return refusal(429, "overloaded", { retry_after_ms: restMs });
    if (!this.#useOf(id)) {
      const why = tx && refusalOf(tx, head);
      if (head.balance + head.nonce === 0n) return refusal(422, "unknown_sender");
      if (this.#isClosed(payment, final)) return refusal(409, "order_closed");
      if (expiryOf(payment) < Math.floor(now)) return refusal(422, "expired");
      if (tx && tx.date > now + 30) return refusal(422, "dated_ahead");
      if (why && !this.#isClosed(payment, head)) return refusal(422, "refused", { refusal: why });
      this.pool.set(id, payment);
    }
    this.known.set(id, payment);
    return this.receipt(id, "", query);
  }

  get({ pathname, searchParams: query }: URL): Answer {
    const { ledger } = this;
    const { head, final, blocks } = ledger;
    const [, , kind, id = "", part = "", item] = pathname.split("/");
    const tip = { batch: final.batch, anchored: ledger.entryOf(final) };
    const state = ({ balance, nonce, header }: typeof head) => ({
      balance,
      nonce,
      height: header.height,
      exists: balance + nonce > 0n,
    });
    const found = (use: Use | undefined): Answer =>
      !use ? refusal(404, "not_found") : this.#keeps(use) ? [200, use && { payment: use.payment }] : gone;
    if (kind === "status") return [200, {}];
    if (kind === "handovers") return [200, { handovers: this.handovers }];
    if (kind === "payments" || kind === "transactions") return this.receipt(id, part, query);
    if (kind === "rules") {
      const roots = { orders: final.table.root, deposits: supplyRootOf(final) };
      return [200, { rules: { account: ledger.accountProof(), ...roots }, ...tip }];
    }
    if (kind === "batches") {
      const headers = blocks.slice(0, blocks.findIndex(({ header }) => header.tip.id === id) + 1).map(({ batch }) => batch);
      return [200, { headers: headers.reverse().slice(0, Number(query.get("limit"))) }];
    }
    if (!part && id !== payer) return [200, { committed: { ...state(head), exists: id !== unopened }, final: state(final) }];
    if (!part) return [200, { committed: state(head), final: state(final) }];
    if (part === "payments") return this.#page(query);
    if (part === "nonces") return found(ledger.uses.find(({ payment }) => String(payment.nonce) === item));
    if (!state(final).exists) return refusal(409, "no_proof");
    if (part === "proof") return [200, { account: ledger.accountProof(), ...tip }];
    if (part === "postings") {
      const uses = ledger.uses.filter((use) => txOf(use.payment) && ledger.isFinal(use) && this.#keeps(use));
      return [200, { postings: uses.map(({ id }) => ({ posting: { transaction: id } })).reverse(), next: "", more: false }];
    }
    return [200, { ...this.#records(query), ...tip }];
  }

  #records(query: URLSearchParams): object {
    const [{ ledger }, { final }] = [this, this.ledger];
    const [dated, undated] = ["dated", "stamp"].map((name) =>
      query
        .get(name)
        ?.split("-")
        .reduce((key, part) => key * numbers + BigInt(part), 0n),
    );
    const table = (since: bigint) => {
      const oldAfter = this.first > 1 ? (ledger.blocks[this.first - 1]?.batch.time ?? 0n) / 1000n : 0n;
      const proof = final.table.prove(since, oldAfter, supplyRootOf(final));
      return proof && { account: ledger.accountProof(), ...proof };
    };
    const keyIn = (payment: Payment) =>
      txOf(payment)?.date ? txOf(payment)?.key : kindOf(payment) !== "nonce" && keyOf(payment);
    const use = dated && ledger.uses.find((use) => this.#keeps(use) && keyIn(use.payment) === dated);
    const second = undated && final.table.stamp(undated, final.batch.time / 1000n);
    const { sum, bytes } = trieOf(final);
    const proof = {
      account: ledger.accountProof(),
      orders: final.table.root,
      trie: sum,
      parts: [{ prefix: "00000000", records: bytes }],
    };
    return {
      proof,
      decided: use ? this.#proofOf(use) : undefined,
      table: dated && !(use && ledger.isFinal(use)) ? table(BigInt(query.get("since") ?? 0)) : undefined,
      stamp: second ? { second, table: table(second) } : undefined,
    };
  }

  #proofOf = (use: Use) => ({ ...this.ledger.inclusion(use), transaction: txOf(use.payment)?.bytes });
  #useOf = (id: Hex) => this.ledger.uses.find((use) => use.id === id && this.#keeps(use));
  #keeps = (use: Use) => use.block.header.height >= this.first;

  #page(query: URLSearchParams): Answer {
    const direction = query.get("order") === "newest" ? -1 : 1;
    const placeOf = ({ block, index }: Use) => Number(block.batch.seq) * 1000 + index;
    const [seq, index] = (query.get("cursor") ?? "").split("-").map((part) => Number.parseInt(part, 10));
    const after = (use: Use) => !query.has("cursor") || direction * (placeOf(use) - (seq ?? 0) * 1000 - (index ?? 0)) > 0;
    const uses = this.ledger.uses.filter(this.ledger.isFinal).filter(this.#keeps).filter(after);
    // Short pages make every list take several.
    const rows = (direction < 0 ? uses.toReversed() : uses).slice(0, Math.min(Number(query.get("limit")), 5));
    const last = rows.at(-1);
    const next = last
      ? `${last.block.batch.seq}-${last.index}-${"0".repeat(16)}`
      : (query.get("cursor") ?? `0-0-${"0".repeat(16)}`);
    const payments = rows.map(({ payment }) => ({ payment }));
    return [200, { payments, next, more: rows.length < uses.length, from_height: this.first }];
  }

  receipt(id: Hex, part: string, query: URLSearchParams): Answer {
    const [{ ledger }, use] = [this, this.#useOf(id)];
    const payment = this.known.get(id);
    if (use && part) return [200, this.#proofOf(use)];
    if (use)
      return [
        200,
        { id, status: ledger.statusOf(use), fork: ledger.fork, proof: query.has("proof") ? this.#proofOf(use) : undefined },
      ];
    if (!payment) return refusal(404, "not_found");
    if (part) return refusal(409, "no_proof");
    if (this.#isClosed(payment, ledger.final) || expiryOf(payment) < ledger.final.batch.time / 1000n)
      return [200, { id, status: "dropped" }];
    const tx = txOf(payment);
    return [
      200,
      {
        id,
        status: "pending",
        reason: !this.pool.has(id) ? "given_up" : tx && refusalOf(tx, ledger.head) ? "not_yet" : undefined,
      },
    ];
  }

  #isClosed(payment: Payment, block: Block): boolean {
    const tx = txOf(payment);
    return !!tx && ["taken", "too_old", "converted"].includes(refusalOf(tx, block));
  }
}
