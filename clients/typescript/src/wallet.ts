import { glance } from "./accounts.js";
import { exitOf, isExit, readAddress } from "./address.js";
import { type CallOptions, type Client, signalOf } from "./client.js";
import { type Ending, Errand, type SigningOptions } from "./errand.js";
import { Cancelled, NoFunds, NoOrder, Refusal } from "./errors.js";
import type { Signer } from "./key.js";
import { kindOf } from "./kinds.js";
import type { Look, Question, State } from "./look.js";
import {
  makeId,
  type Name,
  nameOfOrder,
  nameOfPayroll,
  type Order,
  type OrderName,
  type Row,
  spellingsOf,
  termsOfOrder,
} from "./order.js";
import { checkPayees } from "./payee.js";
import { type Payroll, type PayrollOutcome, type Preview, paidRows, Sheet } from "./payroll.js";
import type { Proven } from "./proof.js";
import { checkFirmness, type Firmness } from "./receipts.js";
import { Hash, type Header, type Hex, shaped } from "./shapes.js";
import { browserStore, type Store } from "./store.js";
import { byTerms, cancelling, type Draft, paying } from "./transaction.js";

export type PayOptions = CallOptions & SigningOptions;

/** What is proven of an order. It has an ID and a place if it rests on an entry, and a payment if an earlier release signed that. */
export interface OrderOutcome extends Partial<Proven> {
  key: string;
  state: State;
  block: Header;
  /** Says that this call has sent nothing. */
  earlier: boolean;
}

/** Its status is dropped only if an earlier release's payment of the order overdrew. */
export type Result = OrderOutcome & Pick<Proven, "status">;

/** Clocks that differ by less than this are not set right. */
const clockSlackSeconds = 5n;

/** A Wallet signs with one key. The ledger pays each of its orders once, so after any error it is safe to make the same call again. */
export class Wallet {
  readonly address: Hex;
  #knowsTime = false;
  #lastPayee = "";

  /** The store keeps only the anchor's newer keys. */
  constructor(
    private readonly client: Client,
    private readonly signer: Signer,
    store: Store | undefined = globalThis.indexedDB && browserStore(),
  ) {
    this.address = shaped(Hash, signer.address, "the signer's address");
    if (store) client.chain.anchor.keys.rememberIn(store);
  }

  /** Returns the key for a new order. It holds the present date, so the key alone repeats the order from anywhere. */
  newId(): string {
    return makeId(this.client.chain.nodes.now() - clockSlackSeconds);
  }

  /** @deprecated It is newId. */
  newKey(): string {
    return this.newId();
  }

  /** Pays an order, or finds how it ended. Check the status. */
  async pay(order: Order, want: Firmness = "final", options: PayOptions = {}): Promise<Result> {
    const signal = signalOf(options);
    const { question, check } = await this.#ask(order, want, signal);
    return this.#pay(question, { ...options, signal }, check);
  }

  /** Takes money out of the chain, to `to` or else to the wallet's own address. The client's claim then has the anchor pay it out. */
  async withdraw(order: Partial<OrderName> & Omit<Row, "to"> & { to?: string }, options: PayOptions = {}): Promise<Result> {
    const [{ to: typed = this.address }, signal] = [order, signalOf(options)];
    const { question } = await this.#ask({ ...order, to: exitOf(readAddress(typed)) }, "final", signal);
    return this.#pay(question, { ...options, signal }, async () => {
      await this.#checkPayees([{ to: typed }], signal);
      const { on, max_outflow } = await this.client.escrow({ signal });
      if (!on || !max_outflow) throw new Refusal("escrow_closed", "the anchor pays no claims, so this call has sent nothing");
    });
  }

  /** Ends an order for every device, for one fee. Check the state, which is paid if the cancel came too late. */
  async cancel(order: OrderName | string, options: PayOptions = {}): Promise<OrderOutcome> {
    const name = this.#nameOf(order);
    return outcomeOf(name, await this.#cancel(name, options));
  }

  /** Returns how an order stands, and signs nothing. It compares the terms if the order has some. */
  async outcome(order: (OrderName & Order) | OrderName | string, options: CallOptions = {}): Promise<OrderOutcome> {
    const hasTerms = typeof order === "object" && ("to" in order || "transfers" in order);
    const [name, steps] = [this.#nameOf(order), hasTerms ? paying(termsOfOrder(order).transfers.sort(byTerms)) : undefined];
    // A name alone may be a payroll's.
    if (!steps && !name.made && typeof order === "object") name.spellings = spellingsOf(order.key);
    return outcomeOf(name, { ...(await this.#errand({ name, steps }, signalOf(options)).see()), earlier: true });
  }

  /** Returns an order for its key to sign elsewhere, and for the client's submit. There is no draft once the order has ended. */
  async draft(order: Order, options: Omit<PayOptions, "onSending"> = {}): Promise<OrderOutcome & { draft?: Draft }> {
    const signal = signalOf(options);
    const { question, check } = await this.#ask(order, "final", signal);
    const errand = this.#errand(question, signal);
    const seen = await errand.see();
    const outcome = outcomeOf(question.name, { ...seen, earlier: true });
    if (seen.state !== "unpaid") return outcome;
    await check();
    return { ...outcome, draft: await errand.draft(seen, question.steps, options.maxFee) };
  }

  /** Returns what a payroll has paid and would cost, and signs nothing. */
  async preview(payroll: Payroll, options: CallOptions = {}): Promise<Preview> {
    const [sheet, signal] = [this.#sheetOf(payroll), payrollSignal(payroll, options)];
    return sheet.preview(this.client.chain, await this.#errand(sheet, signal).see(), signal);
  }

  /** Pays every row of a payroll once, and waits until all are final. By default it tries for a minute, and 10 ms more for each row. */
  async payPayroll(payroll: Payroll, options: PayOptions = {}): Promise<PayrollOutcome> {
    const [sheet, signal] = [this.#sheetOf(payroll), payrollSignal(payroll, options)];
    if (!sheet.rows.length) throw new RangeError("the payroll has no rows");
    const check = async (seen: Look) => {
      const { duplicates, needed, balance } = await sheet.preview(this.client.chain, seen, signal);
      if (duplicates.length && !payroll.payDuplicates && seen.state === "unpaid")
        throw new RangeError(
          `rows[${duplicates[0]}] may be the same debt as another; if both are owed, give each a reference of its own`,
        );
      if (needed > balance) throw new NoFunds(sheet.name.key, `it needs ${needed} with its fees, and the wallet has ${balance}`);
    };
    const ending = await this.#errand(sheet, signal).run({ ...options, signer: this.signer, steps: sheet.steps, check });
    if (ending.state === "cancelled") throw new Cancelled(sheet.name.key);
    return sheet.outcome(ending, ending.earlier);
  }

  /** Stops the rows that have not paid, for every device, and frees their money. The state is paid if that came too late. */
  async cancelPayroll(payroll: Omit<Payroll, "rows"> & { rows?: Row[] }, options: PayOptions = {}): Promise<PayrollOutcome> {
    const sheet = this.#sheetOf({ rows: [], ...payroll });
    const ending = await this.#cancel(sheet.name, options);
    return sheet.outcome(ending, ending.earlier);
  }

  /** Takes a corrected sheet, cancels the payroll of that name, and returns the rows that it has not paid, as the payroll to pay. */
  async rest(corrected: Payroll, options: PayOptions = {}): Promise<Payroll> {
    const signal = payrollSignal(corrected, options);
    // The rows that each earlier correction has paid must come out too.
    const first = { ...corrected, name: this.#sheetOf({ ...corrected, rows: [] }).name.key.replace(/(\/rest)+$/, "") };
    for (let payroll: Payroll = first; ; ) {
      const sheet = this.#sheetOf(payroll);
      const seen = await this.#errand({ name: sheet.name }, signal).see();
      if (payroll !== first && (seen.state === "unpaid" || (sheet.began(seen.record) && seen.state !== "cancelled")))
        return payroll;
      // A slip in the name would otherwise pay the whole sheet again.
      if (payroll === first && !seen.record?.terms) throw new NoOrder(`no payroll named ${JSON.stringify(first.name)} has begun`);
      const { record } = seen.state === "open" ? await this.#cancel(sheet.name, { ...options, signal }) : seen;
      const paid = record ? await paidRows(this.client.chain, sheet.name, record, signal) : [];
      payroll = { ...payroll, name: `${sheet.name.key}/rest`, rows: sheet.without(paid) };
    }
  }

  async #ask(order: Order, want: Firmness, signal: AbortSignal) {
    checkFirmness(want);
    const { rows, transfers } = termsOfOrder(order);
    if (order.key === undefined && order.placed !== undefined) throw new RangeError("placed needs a key of the caller's own");
    if (order.key === undefined && !this.#knowsTime) await glance(this.client.chain, this.address, signal);
    this.#knowsTime ||= order.key === undefined;
    const name = nameOfOrder(this.address, { ...order, key: order.key === undefined ? this.newId() : order.key });
    return {
      question: { name, steps: paying(transfers.sort(byTerms)), want, isNew: order.key === undefined },
      check: () => this.#checkPayees(rows, signal),
    };
  }

  async #pay(question: Question & Pick<Sheet, "steps">, options: PayOptions, check: () => Promise<void>): Promise<Result> {
    const { name, steps } = question;
    const ending = await this.#errand(question, signalOf(options)).run({ ...options, signer: this.signer, steps, check });
    if (ending.state === "cancelled") throw new Cancelled(name.key);
    return {
      ...outcomeOf(name, ending),
      status: ending.state === "paid" ? "final" : ending.state === "dropped" ? "dropped" : "committed",
    };
  }

  #cancel(name: Name, options: PayOptions): Promise<Ending> {
    return this.#errand({ name }, signalOf(options)).run({ ...options, signer: this.signer, steps: cancelling() });
  }

  async #checkPayees(rows: Pick<Row, "to">[], signal: AbortSignal): Promise<void> {
    const typed = rows.map(({ to }) => to).filter((to) => !isExit(to) && to !== this.address && to !== this.#lastPayee);
    await checkPayees(
      this.client.chain,
      typed.map((text) => ({ to: readAddress(text), typed: text })),
      signal,
    );
    this.#lastPayee = typed.at(-1) ?? this.#lastPayee;
  }

  /** A bare key could be that of a dated order, whose outcome a call without the date would misstate. */
  #nameOf(order: OrderName | string): Name {
    const name = nameOfOrder(this.address, typeof order === "string" ? { key: order } : order);
    if (typeof order === "string" && !name.made) throw new TypeError("give the order as { key }, with its placed if it has one");
    return name;
  }

  #sheetOf(payroll: Payroll): Sheet {
    return new Sheet(nameOfPayroll(this.address, payroll), payroll.rows);
  }

  #errand({ name, steps, want = "final", isNew }: Omit<Question, "want"> & { want?: Firmness }, signal: AbortSignal): Errand {
    return new Errand(this.client.chain, { name, steps, want, isNew }, signal);
  }
}

const payrollSignal = ({ rows }: Payroll, { signal }: CallOptions) =>
  signal ?? AbortSignal.timeout(60_000 + 10 * (rows?.length ?? 0));

function outcomeOf({ key }: Name, { state, block, entry, earlier }: Ending): OrderOutcome {
  if (!entry) return { key, state, block, earlier };
  const { payment, ...proven } = entry;
  return { ...proven, ...(kindOf(payment) !== "transaction" && { payment }), key, state, earlier };
}
