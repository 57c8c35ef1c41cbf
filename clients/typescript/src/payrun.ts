// One call's work on a payroll. A row is signed only from an anchored proof that it is open and sealed, and closed only by another.

import * as v from "valibot";
import { sightAccount } from "./accounts.js";
import { checkNotPaidByHand, nothingCompared } from "./byhand.js";
import { alike } from "./compare.js";
import type { Desk, Signed } from "./desk.js";
import { plain, secondOf } from "./entry.js";
import { ensure, Lasting, messageOf, Refusal, Unsettled } from "./errors.js";
import { retry } from "./failover.js";
import { FormerNames } from "./formernames.js";
import { paymentID } from "./hashes.js";
import type { Terms } from "./identity.js";
import { keyOf, orderLifeSeconds, sentBy, sinceOf, type Unsigned } from "./kinds.js";
import type { Node } from "./node.js";
import type { PaidOrder } from "./paidorders.js";
import { checkDue, type Payroll, type PayrollResult, rowsOf } from "./payroll.js";
import { holdOf, Wait } from "./receipts.js";
import { type Claim, checkClaims } from "./rowterms.js";
import { otherSheet, Sealing } from "./seal.js";
import { Search } from "./search.js";
import { type Attempt, checkUnbarred, Series, type Sight } from "./series.js";
import { Failure, type Hex, type Holding, max, type Payment } from "./shapes.js";

interface Row {
  terms: Terms;
  attempt: Attempt;
  signed?: Signed | undefined;
  paidAs?: bigint;
  result?: PayrollResult;
}

const [smallestPost, largestPost] = [16, 1000];
const signedInTwoBlocks = 40_000;
/** How long a row's payment must still have, or its sheet is sealed anew. */
const secondsToSpare = 60n;
/** The next proof explains these. */
const harmless = ["order_closed", "expired"];

const Answers = v.array(v.partial(Failure));

/** Is toJSON, several times as fast. */
const textOf = (p: Payment) =>
  `{"from":"${p.from}","to":"${p.to}","amount":"${p.amount}","nonce":${p.nonce},"expires":${p.expires},"reference":"${p.reference}","signature":"${p.signature}"}`;

const short = (due: Terms[], needed: bigint, { balance }: Holding) =>
  new Lasting(`the ${due.length} rows to pay need ${needed} with their fees, but the wallet has ${balance}, so none was sent`);

export class Payrun {
  readonly #series: Series;
  readonly #formers: FormerNames;
  readonly #sealing: Sealing;
  readonly #rows: Row[];
  readonly #began = performance.now();
  /** It shrinks if the link, or a gateway, won't carry so many. */
  #postSize = largestPost;
  /** The first payment that may have left, and the last that a node has taken since the last look. */
  #firstSent: Payment | undefined;
  #lastTaken: Hex | undefined;
  /** The paid records that no row owned at the first look. Only those can be what the caller has corrected. */
  #corrected = new Set<bigint>();
  /** The book's single orders that are like a row, and that the caller has called other debts. */
  #besides: PaidOrder[] = [];
  /** What the plan found the rows and their seal to cost. */
  #needed = 0n;

  constructor(
    private readonly desk: Desk,
    private readonly payroll: Payroll,
    private readonly signal: AbortSignal,
  ) {
    const rows = rowsOf(payroll);
    this.#series = new Series(desk.address, plain(payroll.name), secondOf(payroll.placed));
    this.#formers = new FormerNames(desk, payroll.name, secondOf(payroll.placed));
    this.#sealing = new Sealing(this.#series, rows, (since, sight) => this.#lasts(since, sight));
    this.#rows = rows.map((terms) => ({ terms, attempt: this.#series.attempt(terms) }));
  }

  async run(): Promise<PayrollResult[]> {
    const planned = await this.#plan();
    let sight = planned;
    // Each try posts to the next node, since one that proves the truth may still lose what it is given.
    const nodes = this.desk.chain.nodes.all.toSorted(
      (a, b) => Number(b.reachable) - Number(a.reachable) || Number(a.drips) - Number(b.drips),
    );
    let turn = 0;
    // A look that fails may have moved rows on to a round that is not this sheet's.
    let isStale = false;
    const tryOnce = async () => {
      if (isStale) sight = await this.#look(false);
      isStale = true;
      sight = await this.#seal(sight);
      // Other devices' orders that were waiting have entered by now.
      if (sight !== planned && !this.#firstSent) await this.#checkFinalBalance(sight);
      const node = nodes[turn++ % nodes.length] as Node;
      const trouble = await this.#send(node, sight);
      if (this.#lastTaken) this.desk.chain.nodes.startAt(node);
      if (this.#lastTaken) await this.#awaitFinal(this.#lastTaken);
      this.#lastTaken = undefined;
      sight = await this.#look(false);
      isStale = false;
      const open = this.#open().length;
      ensure(!open, `${open} rows have no outcome yet${trouble ? `; ${node.url}: ${trouble}` : ""}`);
    };
    if (this.#open().length || (this.#rows.length && this.#sealing.replaces))
      await retry(this.signal, tryOnce).catch((error: unknown) => {
        throw this.#firstSent ? new Unsettled(this.#firstSent, error, this.payroll.name) : error;
      });
    await this.#noteOwn(planned, sight).catch(() => {}); // the outcomes matter more
    return this.#rows.flatMap(({ result }) => result ?? []);
  }

  /** Returns a sight by which every open row may be signed. */
  async #seal(from: Sight): Promise<Sight> {
    for (let sight = from, last: Unsigned | undefined; ; sight = await this.#look(false)) {
      const next = this.#sealing.next(sight, this.#open()) ?? this.#endFormer(sight);
      if (!next) return sight;
      ensure(!last || keyOf(last) !== keyOf(next), "no node shows that the payroll's sheet is sealed");
      const [signed] = await this.desk.signMany([next], this.signal);
      const wait = new Wait(this.desk.chain, { ...(signed as Signed), want: "final" }, this.signal);
      const outcome = await this.desk.round(wait, next, this.signal).catch((error: unknown) => {
        throw new Error(`the sheet's seal must be final before a row is sent: ${messageOf(error)}`);
      });
      if (outcome?.place) await this.desk.registrar.learn(outcome, this.signal);
      last = next;
    }
  }

  #endFormer(sight: Sight): Unsigned | undefined {
    const seal = sight.rounds[this.#sealing.round]?.seal;
    if (seal && this.#formers.isStoppedAgain(seal.second))
      throw new Lasting("an earlier release has cancelled the payroll, under another spelling of its name");
    const since = max(sight.at.second, this.#sealing.since(sight) + 1n);
    return this.#sealing.round < 0 ? undefined : this.#formers.next(since, (since) => this.#lasts(since, sight));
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
    this.#sealing.begin(sight, this.#open());
    if (!this.#open().length) return sight;
    const { committed } = await sightAccount(chain, address, signal);
    const covered = await this.#cover(sight, committed);
    await this.#checkBook();
    const before = (await this.desk.compared.read(signal)) ?? nothingCompared;
    const compared = await retry(signal, async () =>
      checkNotPaidByHand(
        await Search.begin(chain, address, signal, this.#began),
        this.#due(),
        this.payroll.besides ?? [],
        sentBy(committed),
        before,
      ),
    );
    await this.desk.compared.change(signal, () => ({ sent: sentBy(covered.at.account), ...compared }));
    return covered;
  }

  /** The book may have an order that is on its way, or that the nodes have pruned. */
  async #checkBook(): Promise<void> {
    const { book, paid, chain } = this.desk;
    const listed = (await book.orders(this.signal))
      .filter(({ state }) => state !== "dropped" && state !== "cancelled")
      .map(({ key, to, amount, reference, payment }) => {
        return { key, id: payment ? paymentID(chain.genesis.chainID, payment) : "", to, amount, reference, followed: false };
      });
    this.#besides = await paid.like(this.#due(), listed, this.signal);
    const doubted = this.#besides.find(
      ({ key, id }) => !this.payroll.besides?.some((given) => plain(given) === plain(key) || given === id),
    );
    if (doubted)
      throw new Lasting(
        `a row may have been paid by hand, as the order ${JSON.stringify(doubted.key)}; take the row out, or list that key in besides if it was another debt`,
      );
  }

  /** The next payroll or undated order need not see this one's payments, if the key made no others meanwhile. */
  async #noteOwn(first: Sight, last: Sight): Promise<void> {
    const { paid, registrar, chain, address } = this.desk;
    const rows = this.#rows.flatMap(({ result }) => (result?.state === "paid" ? result : []));
    for (const order of this.#besides)
      if (rows.some((row) => alike(row, order))) await paid.add({ ...order, followed: true }, this.signal);
    const records = [...last.records.values()].map(({ key, second }) => ({
      key,
      second,
      afterSeq: first.records.has(key) || second < first.at.second ? -1n : first.at.block.tip.seq,
    }));
    const isBehind = await registrar.pass(last.sentAtMost === sentBy(last.at.account) ? records : [], last.at, this.signal);
    const sent = sentBy(first.at.account);
    if (last.sentAtMost - sent === BigInt(last.records.size - first.records.size))
      await this.desk.compared.change(this.signal, (now = nothingCompared) =>
        now.sent === sent ? { ...now, sent: last.sentAtMost } : now,
      );
    if (isBehind) await registrar.byTable(await Search.begin(chain, address, this.signal), last.at);
  }

  #due(): Terms[] {
    return this.#open().map(({ terms }) => terms);
  }

  async #checkFinalBalance({ at }: Sight): Promise<void> {
    const due = this.#due();
    if (!due.length || at.account.balance >= this.#needed) return;
    const needed = await checkDue(this.desk.chain, due, 0, this.signal);
    if (needed > at.account.balance) throw short(due, needed, at.account);
  }

  /** Returns a sight by which a committed balance covers the open rows. */
  async #cover(sight: Sight, committed: Holding): Promise<Sight> {
    const due = this.#due();
    const needed = due.length
      ? await checkDue(this.desk.chain, due, this.#sealing.begin(sight, this.#open()) + this.#formers.feesToEnd(), this.signal)
      : 0n;
    this.#needed = needed;
    if (needed <= committed.balance) return sight;
    const reaches = ({ at }: Sight) => sentBy(at.account) >= sentBy(committed);
    if (reaches(sight)) throw short(due, needed, committed);
    // What has committed since the sight may be an earlier run's rows. A reset may also undo it.
    const later = await retry(this.signal, async () => {
      const next = await this.#look(false);
      ensure(
        next.at.block.height > sight.at.block.height,
        `the rows need ${needed}, and the wallet has ${committed.balance}, unless some have paid and are not final yet`,
      );
      return next;
    });
    const { chain, address } = this.desk;
    return this.#cover(
      later,
      reaches(later) || later.at.block.fork === sight.at.block.fork
        ? committed
        : (await sightAccount(chain, address, this.signal)).committed,
    );
  }

  /** Takes a new sight, and closes rows by it. Only the first look of a call gives a dropped row a new order. */
  async #look(isFirst: boolean): Promise<Sight> {
    const { chain, address } = this.desk;
    const search = await Search.begin(chain, address, this.signal, this.#began);
    const sight = await this.#formers.see(search, this.#series);
    checkUnbarred(sight);
    const paid: (Claim & { row: Row; attempt: Attempt })[] = [];
    for (const row of this.#rows.filter(({ result }) => !result || result.state === "cancelled")) {
      const { terms, signed } = row;
      const own = this.#series.follow(terms, row.attempt, sight);
      // Another sheet's run may have resumed a cancelled row, and paid it before its stop.
      if (row.result && own.last?.verdict !== "paid") continue;
      const twin =
        isFirst &&
        ((this.payroll.corrected && own.last?.verdict !== "paid" && this.#series.paidTwin(terms, sight)) ||
          (own.last?.verdict === "failed" && this.#series.voidedTwin(terms, own.last, sight)));
      const former = own.last?.verdict === "paid" || signed ? undefined : this.#formers.outcomeOf(terms);
      const { attempt, last } = twin ? this.#series.follow(terms, twin, sight) : (former ?? own);
      if (last?.verdict === "paid") {
        const isOwn = signed && attempt === row.attempt && sinceOf(signed.payment) === last.since;
        const id = isOwn ? signed.id : paymentID(chain.genesis.chainID, attempt.order.payment(terms, last.since));
        paid.push({ id, key: last.key, second: last.second, row, attempt });
      } else if (last && !(isFirst && last.verdict === "failed")) {
        if (isFirst && this.#sealing.isResumed(sight, twin ? last : own.last, former?.last))
          throw new Lasting("another device has resumed the payroll since its cancel, so its rows may yet pay");
        row.result = { state: last.verdict === "failed" ? "dropped" : "cancelled", earlier: isFirst, ...terms };
      }
      if (own.attempt !== row.attempt) [row.attempt, row.signed] = [own.attempt, undefined];
    }
    this.#checkKeys();
    const { displaced, unshown } = await checkClaims(search, paid);
    if (displaced)
      throw new Lasting(
        `the ledger has paid another row in the place of rows[${this.#rows.indexOf(displaced.row)}], since it takes them for one order; take that row out, and pay it alone`,
      );
    for (const { row, id, key, attempt } of paid) {
      // No other row could be signed in a round that this sheet has sealed.
      const isProven =
        !unshown.has(id) || row.signed || (attempt === row.attempt && this.#sealing.holds(sight.rounds[attempt.round]));
      row.paidAs = key;
      row.result = {
        ...(isProven ? { state: "paid", id } : { state: "unverified" }),
        earlier: isFirst || !!row.result,
        ...row.terms,
      };
    }
    for (const name of [{ series: this.#series, sight }, ...this.#formers.all])
      await this.#checkWhole(search, name.series, name.sight, isFirst);
    return sight;
  }

  async #checkWhole(search: Search, series: Series, sight: Sight, isFirst: boolean): Promise<void> {
    const owned = new Set(this.#rows.map(({ paidAs, attempt }) => paidAs ?? attempt.order.key)).add(series.forwarding.key);
    const missing = [...sight.records.values()].filter(
      ({ key, verdict }) => verdict === "paid" && !owned.has(key) && !this.#corrected.has(key),
    );
    if (isFirst && this.payroll.corrected) for (const { key } of missing) this.#corrected.add(key);
    else if (await series.ownsAny(search, missing, sight))
      throw new Lasting(
        isFirst
          ? `the payroll has lost or changed ${missing.length} rows that have paid; put them back, or say that it is corrected`
          : `${otherSheet}, and has just paid a row that this one lacks`,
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

  #lasts(since: bigint, { floor }: Sight): boolean {
    return since > max(floor, this.desk.chain.nodes.now() + secondsToSpare - orderLifeSeconds);
  }

  /** Posts the open rows, and signs the next ones meanwhile. It returns why it stopped early, if it did. */
  async #send(node: Node, sight: Sight): Promise<string | undefined> {
    const [open, since] = [this.#open(), this.#sealing.since(sight)];
    if (open.some(({ attempt }) => attempt.round !== this.#sealing.round))
      throw new Lasting("the payroll was stopped while it ran");
    let posting = Promise.resolve<string | undefined>(undefined);
    for (let from = 0; from < open.length; ) {
      const rows = open.slice(from, from + this.#postSize);
      if (!this.#lasts(since, sight)) return (await posting) ?? "the sheet's seal is too old to sign from";
      const unsigned = rows.filter(({ signed }) => !signed || !this.#lasts(sinceOf(signed.payment), sight));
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
