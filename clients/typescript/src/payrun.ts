// One call's work on a payroll. A row is signed only from an anchored proof that it is open, and closed only by another.

import * as v from "valibot";
import { sightAccount } from "./accounts.js";
import type { Desk, Signed } from "./desk.js";
import { secondOf } from "./entry.js";
import { ensure, Lasting, messageOf, Refusal, Unsettled } from "./errors.js";
import { retry } from "./failover.js";
import { paymentID } from "./hashes.js";
import type { Terms } from "./identity.js";
import { orderLifeSeconds, sinceOf } from "./kinds.js";
import type { Node } from "./node.js";
import { checkDue, type Payroll, type PayrollResult, rowsOf } from "./payroll.js";
import { holdOf, Wait } from "./receipts.js";
import { type Claim, displacedAmong } from "./rowterms.js";
import { Search } from "./search.js";
import type { SentRows } from "./sentrows.js";
import { type Attempt, checkUnbarred, Series, type Sight } from "./series.js";
import { Failure, type Hex, max, type Payment } from "./shapes.js";

interface Row {
  terms: Terms;
  attempt: Attempt;
  signed?: Signed | undefined;
  result?: PayrollResult;
}

const [smallestPost, largestPost] = [16, 1000];
const signedInTwoBlocks = 40_000;
/** How long a row's payment must still have, or it is signed anew. */
const secondsToSpare = 60n;
/** The next proof explains these. */
const harmless = ["order_closed", "expired"];

const Answers = v.array(v.partial(Failure));

/** Is toJSON, several times as fast. */
const textOf = (p: Payment) =>
  `{"from":"${p.from}","to":"${p.to}","amount":"${p.amount}","nonce":${p.nonce},"expires":${p.expires},"reference":"${p.reference}","signature":"${p.signature}"}`;

export class Payrun {
  readonly #series: Series;
  readonly #sent: SentRows;
  readonly #rows: Row[];
  readonly #began = performance.now();
  /** It shrinks if the link, or a gateway, won't carry so many. */
  #postSize = largestPost;
  /** The first payment that may have left, and the last that a node has taken since the last look. */
  #firstSent: Payment | undefined;
  #lastTaken: Hex | undefined;

  constructor(
    private readonly desk: Desk,
    private readonly payroll: Payroll,
    private readonly signal: AbortSignal,
  ) {
    const rows = rowsOf(payroll);
    this.#series = new Series(desk.address, payroll.name, secondOf(payroll.placed));
    this.#sent = desk.sentRowsOf(payroll.name, this.#series.placed);
    this.#rows = rows.map((terms) => ({ terms, attempt: this.#series.attempt(terms) }));
  }

  async run(): Promise<PayrollResult[]> {
    let sight = await this.#plan();
    // Each try posts to the next node, since one that proves the truth may still lose what it is given.
    const nodes = this.desk.chain.nodes.all.toSorted((a, b) => Number(b.reachable) - Number(a.reachable));
    let turn = 0;
    const tryOnce = async () => {
      const node = nodes[turn++ % nodes.length] as Node;
      const trouble = await this.#send(node, sight);
      if (this.#lastTaken) this.desk.chain.nodes.startAt(node);
      if (this.#lastTaken) await this.#awaitFinal(this.#lastTaken);
      this.#lastTaken = undefined;
      sight = await this.#look(false);
      const open = this.#open().length;
      ensure(!open, `${open} rows have no outcome yet${trouble ? `; ${node.url}: ${trouble}` : ""}`);
    };
    if (this.#open().length)
      await retry(this.signal, tryOnce).catch((error: unknown) => {
        throw this.#firstSent ? new Unsettled(this.#firstSent, error, this.payroll.name) : error;
      });
    await this.#sent.note([], 0n, sight, this.signal).catch(() => {}); // This only frees room in the store.
    return this.#rows.flatMap(({ result }) => result ?? []);
  }

  /** Meanwhile it closes a large payroll's first rows, which are final by now. The next look meets any trouble again. */
  async #awaitFinal(id: Hex): Promise<void> {
    const wait = new Wait(this.desk.chain, { id, want: "final" }, this.signal);
    await Promise.allSettled([wait.round(), this.#open().length > signedInTwoBlocks && this.#look(false)]);
  }

  #open(): Row[] {
    return this.#rows.filter(({ result }) => !result);
  }

  async #plan(): Promise<Sight> {
    const [{ chain, address }, { signal }] = [this.desk, this];
    const sight = await retry(signal, () => this.#look(true));
    const changed = new Set(await this.#sent.open(sight, signal));
    for (const { attempt } of changed.size ? this.#rows : []) changed.delete(attempt.order.key);
    if (changed.size)
      throw new Lasting(
        `the payroll has lost or changed ${changed.size} rows that may yet pay; put them back, or wait 20 minutes`,
      );
    const due = this.#open().map(({ terms }) => terms);
    if (!due.length) return sight;
    // An earlier run's rows may have committed unseen, and the anchored balance does not lack those.
    const { committed } = await sightAccount(chain, address, signal);
    await checkDue(chain, due, max(committed.balance, sight.at.account.balance), signal);
    return sight;
  }

  /** Takes a new sight, and closes rows by it. Only the first look of a call gives a dropped row a new order. */
  async #look(isFirst: boolean): Promise<Sight> {
    const { chain, address } = this.desk;
    const search = await Search.begin(chain, address, this.signal, this.#began);
    const sight = await this.#series.see(search);
    checkUnbarred(sight);
    const paid: (Claim & { row: Row })[] = [];
    for (const row of this.#open()) {
      const { terms, signed } = row;
      const { attempt, last } = this.#series.follow(terms, row.attempt, sight);
      if (last?.verdict === "paid") {
        const isOwn = signed && attempt === row.attempt && sinceOf(signed.payment) === last.since;
        const id = isOwn ? signed.id : paymentID(chain.genesis.chainID, attempt.order.payment(terms, last.since));
        paid.push({ id, key: last.key, second: last.second, row });
      } else if (last && !(isFirst && last.verdict === "failed")) {
        row.result = { state: last.verdict === "failed" ? "dropped" : "cancelled", earlier: isFirst, ...terms };
      }
      if (attempt !== row.attempt) [row.attempt, row.signed] = [attempt, undefined];
    }
    this.#checkKeys();
    search.floor.raise(sight.at.block, true);
    const displaced = await displacedAmong(search, paid);
    if (displaced)
      throw new Lasting(
        `the ledger has paid another row in the place of rows[${this.#rows.indexOf(displaced.row)}], since it takes them for one order; take that row out, and pay it alone`,
      );
    for (const { row, id } of paid) row.result = { state: "paid", id, earlier: isFirst, ...row.terms };
    this.#checkWhole(sight);
    return sight;
  }

  #checkWhole(sight: Sight): void {
    const paid = [...sight.records.values()].filter(({ verdict }) => verdict === "paid").length;
    const missing = paid - this.#rows.filter(({ result }) => result?.state === "paid").length;
    if (missing && !this.payroll.corrected)
      throw new Lasting(
        `the payroll has lost or changed ${missing} rows that have paid; put them back, or say that it is corrected`,
      );
  }

  /** A record names no terms, so that of one row would close another with the same short hash. */
  #checkKeys(): void {
    const rowWith = new Map<bigint, number>();
    this.#rows.forEach(({ attempt: { order } }, i) => {
      if (rowWith.has(order.key))
        throw new Lasting(
          `the ledger takes rows[${rowWith.get(order.key)}] and rows[${i}] for one order; take out one that no run has sent, and pay it alone`,
        );
      rowWith.set(order.key, i);
    });
  }

  /** Posts the open rows, and signs the next ones meanwhile. It returns why it stopped early, if it did. */
  async #send(node: Node, sight: Sight): Promise<string | undefined> {
    const [open, since] = [this.#open(), max(sight.at.second, this.#series.placed)];
    await this.#sent.note(
      open.map(({ attempt }) => attempt.order.key),
      since,
      sight,
      this.signal,
    );
    let posting = Promise.resolve<string | undefined>(undefined);
    for (let from = 0; from < open.length; ) {
      const rows = open.slice(from, from + this.#postSize);
      const tooOld = max(sight.floor, this.desk.chain.nodes.now() + secondsToSpare - orderLifeSeconds);
      if (since <= tooOld) return (await posting) ?? "the last anchored block is too old to sign from";
      const unsigned = rows.filter(({ signed }) => !signed || sinceOf(signed.payment) <= tooOld);
      const payments = unsigned.map(({ terms, attempt }) => attempt.order.payment(terms, since));
      const [trouble, signed] = await Promise.all([posting, this.desk.signMany(payments, this.signal)]);
      for (const [i, row] of unsigned.entries()) row.signed = signed[i];
      if (trouble) return trouble;
      posting = this.#post(
        node,
        rows.flatMap((row) => row.signed ?? []),
      );
      from += rows.length;
    }
    return posting;
  }

  async #post(node: Node, signed: Signed[]): Promise<string | undefined> {
    const payments = signed.map(({ payment }) => payment);
    this.#firstSent ??= payments[0];
    try {
      const { said } = await node.ask("/v1/payments", Answers, this.signal, {
        body: `[${payments.map(textOf).join()}]`,
        heldMs: holdOf(this.desk.chain),
      });
      this.#lastTaken = signed[said.findLastIndex(({ error }) => !error)]?.id ?? this.#lastTaken;
      const refusal = said.find(({ error }) => error && !harmless.includes(error.code))?.error;
      return refusal && new Refusal(refusal.code, refusal.message).message;
    } catch (error) {
      if (!(error instanceof Refusal)) this.#postSize = Math.max(smallestPost, this.#postSize >> 1);
      return messageOf(error);
    }
  }
}
