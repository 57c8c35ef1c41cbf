import { type Access, authorityOf, controllersSpace, isPayees } from "./access.js";
import { exitOf, isExit, parseCheckedAddress, readAddress } from "./address.js";
import { type Amendment, stepsOfAmendment } from "./amendment.js";
import { type CallOptions, type Client, signalOf } from "./client.js";
import { type Ending, Errand, type SigningOptions, type Task } from "./errand.js";
import { Cancelled, NoFunds, Refusal } from "./errors.js";
import { type PaidOut, payOut } from "./escrow.js";
import { force } from "./force.js";
import { newSeed, type Signer } from "./key.js";
import { type Hands, heedingDate, restOf, withCorrections } from "./line.js";
import type { Look, Question } from "./look.js";
import {
  checkWhole,
  makeId,
  type Name,
  nameOfOrder,
  nameOfPayroll,
  type Order,
  type OrderName,
  type Row,
  secondOf,
  spellingsOf,
  termsOfOrder,
} from "./order.js";
import { type OrderOutcome, outcomeOf, type Result, resultOf } from "./outcome.js";
import { checkPayees } from "./payee.js";
import { type Payroll, type PayrollOutcome, type Preview, Sheet } from "./payroll.js";
import type { Key, Proposal } from "./proposal.js";
import { checkFirmness, type Firmness } from "./receipts.js";
import { type PaymentRequest, termsOfRequest } from "./request.js";
import { charge } from "./rules.js";
import { Hash, type Hex, shaped } from "./shapes.js";
import { browserStore, type Store } from "./store.js";
import { byTerms, cancelling, type Draft, doing, orderKeyOf, paying, type Steps } from "./transaction.js";
import { type Warranting, warrantingBy } from "./warrant.js";

export type PayOptions = CallOptions & SigningOptions;

/** A SharedAccount is any account, and the keys that a wallet has for it. The ledger says which of them must sign. */
export interface SharedAccount extends Access {
  /** It must be the grant's, if that names one. The orders' IDs are then apart from the account's own. */
  payee?: string;
  /** They are asked in turn until enough have signed. A call for which they are too few throws Unsigned. */
  keys?: Key[];
  /** It pays the fees. Its key must be among the others, or approve the proposal. */
  sponsor?: Access;
}

/** Clocks that differ by less than this are not set right. */
const clockSlackSeconds = 5n;

/** A Wallet pays from one account. The ledger pays each of its orders once, so after any error it is safe to make the same call again. */
export class Wallet {
  readonly address: Hex;
  readonly #keys: Key[];
  /** What each of its orders says of the right by which it is signed. */
  readonly #right: Pick<Name, "grant" | "space" | "sponsor">;
  readonly #grantNames: string[];
  #lastPayee = "";

  /** The store keeps only the anchor's newer keys. */
  constructor(
    private readonly client: Client,
    signer: Signer | SharedAccount,
    store: Store | undefined = globalThis.indexedDB && browserStore(),
  ) {
    const shared: SharedAccount =
      "address" in signer ? { account: shaped(Hash, signer.address, "the signer's address"), keys: [signer] } : signer;
    const [{ account, grant }, sponsor] = [authorityOf(shared), shared.sponsor && authorityOf(shared.sponsor)];
    if (sponsor?.account === account) throw new RangeError("an account can't be its own sponsor");
    this.address = account;
    this.#keys = shared.keys ?? [];
    this.#right = { grant, sponsor, space: shared.payee === undefined ? undefined : readAddress(shared.payee) };
    this.#grantNames = [shared.grant ?? [], shared.sponsor?.grant ?? []].flat();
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
    const { question, check } = this.#ask(order, want, signal);
    return this.#pay(question, { ...options, signal, check });
  }

  /** Takes money out of the chain, to `to` or else to the wallet's own address. The client's claim then has the anchor pay it out. */
  async withdraw(order: Withdrawal, options: PayOptions = {}): Promise<Result> {
    const signal = signalOf(options);
    const { question, to, check } = this.#askToWithdraw(order, signal);
    return this.#pay({ ...question, hints: { withdrawsTo: to } }, { ...options, signal, check });
  }

  /** Is withdraw through the anchor, which closes the chain if validators ignore it. Give the key of the withdrawal that they ignored. */
  async force(order: Withdrawal, options: CallOptions & Pick<SigningOptions, "maxFee"> = {}): Promise<Result> {
    const [signal, { key, amount, reference = 0n }] = [signalOf(options), order];
    const [name, warrant] = [this.#lasting(key), this.#warranting(signal)];
    if (order.placed) throw new RangeError("a forced withdrawal has no date");
    const { question, to, check } = this.#askToWithdraw(order, signal);
    const see = () => this.#errand(question, signal).see(question);
    const { state, rules = this.client.genesis.rules } = await see();
    if (state === "unpaid") await check();
    const maxFee = checkWhole("maxFee", options.maxFee ?? charge(rules, true), 64);
    const terms = { account: this.address, to, amount, reference: checkWhole("reference", reference, 64), maxFee };
    return resultOf(
      name,
      await force(
        this.client.chain,
        { ...terms, toOwnKey: question.toOwnKey, key: name.key, order: orderKeyOf(name), see, warrant },
        signal,
      ),
    );
  }

  /** Has the anchor of a closed chain pay the account's balance and holds, once. The address needs its checksum. */
  async claimAccount(to: string, options: CallOptions & { proofs?: string } = {}): Promise<PaidOut> {
    const signal = signalOf(options);
    const claim = {
      account: this.address,
      to: parseCheckedAddress(to),
      warrant: this.#warranting(signal),
      proofs: options.proofs,
    };
    const { closed } = await this.client.escrow({ signal });
    if (!closed) throw new Refusal("chain_open", "the chain has not closed, so money leaves it by a withdrawal");
    return payOut(this.client.chain, closed, claim, signal);
  }

  /** Pays a request. Show its words first. A repeat has the first outcome, even after the request has expired. */
  async payRequest(request: PaymentRequest, want: Firmness = "final", options: PayOptions = {}): Promise<Result> {
    checkFirmness(want);
    const { key, steps } = termsOfRequest(request, this.client.genesis.chainID);
    return this.#pay({ name: this.#lasting(key), steps, want, closes: secondOf(request.expires) || undefined }, options);
  }

  /** Makes and ends grants, or hands the account over. A repeat changes nothing, but throws NoGrant once its grant has been ended. */
  async amend(amendment: Amendment, options: PayOptions = {}): Promise<Result> {
    if (this.#right.grant) throw new TypeError("only the account's controller can make grants, or change who controls it");
    return this.#pay(this.#amending(amendment, controllersSpace), options);
  }

  /** Revokes a grant and frees its hold, or finds that another has. The controller may end a hold only after its end. */
  async endGrant(name: string, options: PayOptions = {}): Promise<Result> {
    const signal = signalOf(options);
    const space = this.#right.grant ? (await this.client.grant(this.address, name, { signal }))?.payee : controllersSpace;
    return this.#pay(this.#amending({ end: [name] }, space), { ...options, signal, onlyEnds: true });
  }

  /** Is pay, and ends the wallet's grant in the same transaction, which frees the rest of its hold. */
  async capture(order: Order, want: Firmness = "final", options: PayOptions = {}): Promise<Result> {
    checkFirmness(want);
    const [{ grant }, { rows, transfers }, signal] = [this.#right, termsOfOrder(order), signalOf(options)];
    if (!grant || order.placed) throw new TypeError("a capture needs a wallet with a grant, and an order with no date");
    const question = {
      name: this.#lasting(order.key),
      steps: doing({ transfers: transfers.sort(byTerms), ends: [grant] }),
      want,
    };
    return this.#pay(question, { ...options, signal, check: () => this.#checkPayees(rows, signal) });
  }

  /** Is cancel for a proposal of the wallet's account, whatever it does and whoever has signed it. */
  async cancelProposal({ id: key, envelope }: Proposal, options: PayOptions = {}): Promise<OrderOutcome> {
    const { chain, payer, id, date, made, space } = envelope;
    if (payer !== this.address || chain !== this.client.genesis.chainID)
      throw new RangeError(`the proposal is for the account ${payer} on the chain ${chain.slice(0, 12)}`);
    const name = { key, payer, id, date, made, space, placed: 0n };
    return outcomeOf(name, await this.#cancel(name, options));
  }

  /** Ends an order for every device, for one fee. Check the state, which is paid if the cancel came too late. */
  async cancel(order: Order | OrderName | string, options: PayOptions = {}): Promise<OrderOutcome> {
    const name = this.#nameOf(order);
    return outcomeOf(name, await this.#cancel(name, options, isPayees(this.#right.space) ? this.#termsOf(order) : {}));
  }

  /** Returns how an order stands, and signs nothing. It compares the terms if the order has some, and a payee's must. */
  async outcome(order: Order | OrderName | string, options: CallOptions = {}): Promise<OrderOutcome> {
    const [name, terms] = [this.#nameOf(order), this.#termsOf(order)];
    // A name alone may be a payroll's.
    if (!terms.steps && !name.made && typeof order === "object") name.spellings = spellingsOf(order.key);
    return outcomeOf(name, { ...(await this.#errand({ name, ...terms }, signalOf(options)).see()), earlier: true });
  }

  /** Returns an order for its key to sign elsewhere, and for the client's submit. There is no draft once the order has ended. */
  async draft(order: Order, options: Omit<PayOptions, "onSending"> = {}): Promise<OrderOutcome & { draft?: Draft }> {
    const signal = signalOf(options);
    const { question, check } = this.#ask(order, "final", signal);
    const errand = this.#errand(question, signal, options.at);
    const seen = await errand.see(question);
    const outcome = outcomeOf(question.name, { ...seen, earlier: true });
    if (seen.state !== "unpaid") return outcome;
    await check();
    return { ...outcome, draft: await errand.draft(seen, question.steps, options.maxFee) };
  }

  /** Returns what a payroll has paid and would cost, and signs nothing. */
  async preview(payroll: Payroll, options: CallOptions = {}): Promise<Preview> {
    const [sheet, signal] = [this.#sheetOf(payroll), payrollSignal(payroll, options)];
    const hands = this.#hands({ signal });
    const seen = await heedingDate(hands, sheet.name, await this.#errand(sheet, signal).see());
    return sheet.preview(this.client.chain, seen, signal, await withCorrections(hands, sheet, seen, false));
  }

  /** Pays every row of a payroll once, and waits until all are final. By default it tries for a minute, and 10 ms more for each row. */
  async payPayroll(payroll: Payroll, options: PayOptions = {}): Promise<PayrollOutcome> {
    const [sheet, signal] = [this.#sheetOf(payroll), payrollSignal(payroll, options)];
    if (!sheet.rows.length) throw new RangeError("the payroll has no rows");
    const check = async (seen: Look) => {
      if ((await heedingDate(this.#hands({ signal }), sheet.name, seen)).state === "cancelled")
        throw new Cancelled(sheet.name.key);
      const { duplicates, needed, balance } = await sheet.preview(this.client.chain, seen, signal);
      if (duplicates.length && !payroll.payDuplicates && seen.state === "unpaid")
        throw new RangeError(
          `rows[${duplicates[0]}] may be the same debt as another; if both are owed, give each a reference of its own`,
        );
      if (needed > balance) throw new NoFunds(sheet.name.key, `it needs ${needed} with its fees, and the wallet has ${balance}`);
    };
    const ending = await this.#errand(sheet, signal, options.at).run({ ...options, keys: this.#keys, steps: sheet.steps, check });
    if (ending.state === "cancelled") throw new Cancelled(sheet.name.key);
    return sheet.outcome(ending, ending.earlier);
  }

  /** Stops the unpaid rows of a payroll and of its corrections for good, and frees their money. The state is paid if that came too late. */
  async cancelPayroll(payroll: Omit<Payroll, "rows"> & { rows?: Row[] }, options: PayOptions = {}): Promise<PayrollOutcome> {
    const whole = { rows: [], ...payroll };
    const [sheet, hands] = [this.#sheetOf(whole), this.#hands({ ...options, signal: payrollSignal(whole, options) })];
    return withCorrections(hands, sheet, await hands.cancel(sheet.name), true);
  }

  /**
   * Takes the whole sheet as it should have been, cancels the payroll NAME, and returns the unpaid rows as the payroll NAME/rest.
   * If there are none, it cancels that name too. To correct a correction, give it the name NAME/rest.
   */
  async rest(corrected: Payroll, options: PayOptions = {}): Promise<Payroll> {
    return restOf(this.#hands({ ...options, signal: payrollSignal(corrected, options) }), corrected);
  }

  #hands(options: PayOptions & { signal: AbortSignal }): Hands {
    return {
      chain: this.client.chain,
      signal: options.signal,
      sheetOf: (payroll) => this.#sheetOf(payroll),
      see: (name) => this.#errand({ name }, options.signal).see(),
      cancel: (name) => this.#cancel(name, options),
    };
  }

  #ask(order: Order, want: Firmness, signal: AbortSignal) {
    checkFirmness(want);
    const { rows, transfers } = termsOfOrder(order);
    if (order.key === undefined)
      throw new RangeError(
        "an order needs a key, by which a repeat is known; give your own, or store one from newId with the debt",
      );
    const name = nameOfOrder(this.address, order);
    return {
      question: { name, steps: paying(transfers.sort(byTerms)), want },
      check: () => this.#checkPayees(rows, signal),
    };
  }

  #askToWithdraw(order: Withdrawal, signal: AbortSignal) {
    const { to: typed = this.address } = order;
    const to = readAddress(typed);
    const { question } = this.#ask({ ...order, to: exitOf(to) }, "final", signal);
    const check = async () => {
      await this.#checkPayees([{ to: typed }], signal);
      const { on, max_outflow } = await this.client.escrow({ signal });
      if (!on || !max_outflow) throw new Refusal("escrow_closed", "the anchor pays no claims, so this call has sent nothing");
    };
    return { question: { ...question, toOwnKey: order.to === undefined }, to, check };
  }

  #warranting(signal: AbortSignal): Warranting {
    if (this.#right.grant || this.#right.space) throw new TypeError("only the account's controller can sign for the anchor");
    return warrantingBy(this.#keys, signal);
  }

  async #pay(question: Asked & { steps: Steps }, options: PayOptions & Pick<Task, "check" | "onlyEnds">): Promise<Result> {
    const errand = this.#errand(question, signalOf(options), options.at);
    return resultOf(question.name, await errand.run({ ...options, keys: this.#keys, steps: question.steps }));
  }

  #amending(amendment: Amendment, space: Hex | undefined) {
    const steps = stepsOfAmendment(this.address, amendment);
    // Whoever could guess the name could have used it up.
    const name = this.#lasting(amendment.name ?? `change ${newSeed().slice(0, 32)}`);
    return { name: { ...name, space }, steps, hints: { grants: amendment.end } };
  }

  #lasting(key: string): Name {
    const name = nameOfOrder(this.address, { key });
    if (name.made) throw new RangeError("this order needs a key of your own, and not one that a wallet made");
    return name;
  }

  /** Returns those of an order that is only looked up, whichever call it was given to. */
  #termsOf(order: Order | OrderName | string): Terms {
    if (typeof order !== "object" || !("to" in order || "transfers" in order)) return {};
    const [{ grant, space }, transfers] = [this.#right, termsOfOrder(order).transfers.sort(byTerms)];
    const alike = grant ? [doing({ transfers, ends: [grant] })] : [];
    // A payee's customer could withdraw to it.
    if ("to" in order && !isPayees(space)) alike.push(paying(transfers.map((one) => ({ ...one, to: exitOf(one.to) }))));
    return { steps: paying(transfers), alike };
  }

  #cancel(name: Name, options: PayOptions, terms: Terms = {}): Promise<Ending> {
    return this.#errand({ name, ...terms }, signalOf(options), options.at).run({
      ...options,
      keys: this.#keys,
      steps: cancelling(),
    });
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
    return new Sheet({ ...this.#right, ...nameOfPayroll(this.address, payroll) }, payroll.rows);
  }

  #errand({ name, want = "final", hints, ...asked }: Asked, signal: AbortSignal, at?: Date): Errand {
    if (at && name.date) throw new RangeError("only an order with your own key and no date can be signed for a later time");
    const grants = [...this.#grantNames, ...(hints?.grants ?? [])];
    const question = { ...asked, name: { ...this.#right, ...name }, want, opens: secondOf(at, "at") };
    return new Errand(this.client.chain, { ...question, hints: { ...hints, ...(grants.length && { grants }) } }, signal);
  }
}

type Withdrawal = OrderName & Omit<Row, "to"> & { to?: string };

type Terms = Pick<Question, "steps" | "alike">;

type Asked = Omit<Question, "want"> & { want?: Firmness };

const payrollSignal = ({ rows }: Payroll, { signal }: CallOptions) =>
  signal ?? AbortSignal.timeout(60_000 + 10 * (rows?.length ?? 0));
