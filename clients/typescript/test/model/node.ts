// A node's API over the model's ledger.

import { expiryOf, formatKey, isConversion, keyOf, kindOf, needsConversion, saltOf, sinceOf } from "../../src/kinds.js";
import { verifyProof } from "../../src/proof.js";
import { fromJSON, type Handover, type Hex, type Payment, Proof, toJSON } from "../../src/shapes.js";
import { idOf, type Ledger, mayEnter, payer, type Use, unopened } from "./ledger.js";
import type { Time } from "./time.js";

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
  /** The most that one proof of the table may be asked for. */
  mostRecords = Infinity;
  handovers: Handover[] = [];
  reverted: object[] | undefined;
  /** A revoked payment has this nonce, and no conversion may pass it. */
  revokedNonce = -1n;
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

  post(payment: Payment): Answer {
    const [{ head, final }, id, now] = [this.ledger, idOf(payment), this.time.now / 1000];
    if (this.busy) return refusal(429, "overloaded", { retry_after_ms: restMs });
    if (!this.#decided(payment)) {
      const takesOrders = !needsConversion(final) && !isConversion(payment);
      if (head.balance + head.nonce === 0n) return refusal(422, "unknown_sender");
      if (kindOf(payment) === "nonce" && payment.nonce < final.nonce) return refusal(409, "nonce_used");
      if (kindOf(payment) !== "nonce" && takesOrders && !mayEnter(payment, final)) return refusal(409, "order_closed");
      if (expiryOf(payment) < Math.floor(now)) return refusal(422, "expired");
      if (kindOf(payment) !== "nonce" && sinceOf(payment) > now + 30) return refusal(422, "dated_ahead");
      if (kindOf(payment) !== "nonce" && !isConversion(payment) && needsConversion(head)) return refusal(422, "needs_conversion");
      if (!this.#endsRevoked(payment)) this.pool.set(id, payment);
    }
    this.known.set(id, payment);
    return this.#receipt(id, "");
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
    if (kind === "payments") return this.#receipt(id, part);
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
    if (item) {
      const use = ledger.uses.find(({ payment }) => kindOf(payment) !== "nonce" && formatKey(keyOf(payment)) === item);
      return [
        200,
        { outcome: use?.paid ? "paid" : undefined, proof: use && this.#keeps(use) ? ledger.inclusion(use) : undefined },
      ];
    }
    const since = BigInt(query.get("since") ?? 0);
    const [first = 0, last = Infinity] = ["first", "last"].map((name) => Number.parseInt(query.get(name) ?? "", 10) || undefined);
    const asked = ledger.uses.filter(
      ({ payment, block }) => block.batch.time >= 1000n * since && first <= saltOf(payment) && saltOf(payment) <= last,
    );
    if (asked.length > this.mostRecords) return refusal(413, "too_large");
    const table = final.table.prove(since);
    return table ? [200, { table: { orders: { account: ledger.accountProof(), ...table }, ...tip } }] : gone;
  }

  #keeps = (use: Use) => use.block.header.height >= this.first;

  #page(query: URLSearchParams): Answer {
    const direction = query.get("order") === "newest" ? -1 : 1;
    const placeOf = ({ block, index }: Use) => Number(block.batch.seq) * 1000 + index;
    const [seq, index] = (query.get("cursor") ?? "").split("-").map((part) => Number.parseInt(part, 10));
    const after = (use: Use) => !query.has("cursor") || direction * (placeOf(use) - (seq ?? 0) * 1000 - (index ?? 0)) > 0;
    const isAsked = (use: Use) =>
      (query.get("status") === "committed" || this.ledger.isFinal(use)) &&
      use.block.batch.time >= (Number(query.get("since")) || 0);
    const uses = this.ledger.uses.filter(isAsked).filter(this.#keeps).filter(after);
    // Short pages make every list take several.
    const rows = (direction < 0 ? uses.toReversed() : uses).slice(0, Math.min(Number(query.get("limit")), 5));
    const last = rows.at(-1);
    const next = last
      ? `${last.block.batch.seq}-${last.index}-${"0".repeat(16)}`
      : (query.get("cursor") ?? `0-0-${"0".repeat(16)}`);
    const receiptOf = (use: Use) => (query.get("status") === "committed" ? { status: this.ledger.statusOf(use) } : undefined);
    const payments = rows.map((use) => ({ payment: use.payment, receipt: receiptOf(use) }));
    return [200, { payments, reverted: this.reverted, next, more: rows.length < uses.length, from_height: this.first }];
  }

  #receipt(id: Hex, part: string): Answer {
    const payment = this.known.get(id) ?? this.ledger.uses.find((use) => use.id === id && this.#keeps(use))?.payment;
    const decided = payment && this.#decided(payment);
    if (!payment) return refusal(404, "not_found");
    if (part) return decided ? [200, decided.proof] : refusal(409, "no_proof");
    if (decided) return [200, { id, status: decided.status, fork: this.ledger.fork }];
    if (this.#endsRevoked(payment))
      return [
        200,
        {
          id,
          status: "pending",
          reason: "revoked_gap",
          gap: this.revokedNonce - (isConversion(payment) ? payment.reference : 0n),
        },
      ];
    return [200, { id, status: "pending", reason: this.pool.has(id) && !this.#isClosed(payment) ? undefined : "given_up" }];
  }

  #endsRevoked = (payment: Payment) =>
    kindOf(payment) !== "nonce" && (isConversion(payment) ? payment.reference : this.ledger.head.nonce) <= this.revokedNonce;

  #isClosed = (payment: Payment) => expiryOf(payment) < this.time.now / 1000 || sinceOf(payment) <= this.ledger.final.table.floor;

  /** A payment that has not entered is dropped only if some proof shows that. */
  #decided(payment: Payment): { status: string; proof: object } | undefined {
    const [{ ledger }, id] = [this, idOf(payment)];
    const { final } = ledger;
    const uses = ledger.uses.filter(this.#keeps);
    const own = uses.find((use) => use.id === id);
    if (own) return { status: ledger.statusOf(own), proof: ledger.inclusion(own) };
    if (mayEnter(payment, final) && expiryOf(payment) >= final.batch.time / 1000n) return undefined;
    const mayExclude = ({ payment: rival }: Use) =>
      isConversion(rival) || isConversion(payment) || keyOf(rival) === keyOf(payment) || rival.nonce === payment.nonce;
    const table = final.table.prove(sinceOf(payment));
    const proofs = [
      ...uses
        .filter(ledger.isFinal)
        .filter(mayExclude)
        .map((use) => ledger.inclusion(use, payment)),
      { payment, orders: table && { account: ledger.accountProof(), ...table }, ...ledger.seal(final) },
      { payment, account: ledger.accountProof(), ...ledger.seal(final) },
    ];
    const proof = proofs.find((proof) => {
      try {
        return verifyProof(ledger.genesis, fromJSON(Proof, toJSON(proof)), id);
      } catch {
        return false;
      }
    });
    return proof && { status: "dropped", proof };
  }
}
