// Seeing one order through. A payment or void is signed only from the order's own date, or from an anchored proof that it is open.

import { type Alias, aliasOfUndated, isStump, recentAlias, reuseOf } from "./aliases.js";
import type { Ruling } from "./compare.js";
import type { Desk } from "./desk.js";
import { dateInKey, type Entry, isClosed, plain, secondOf } from "./entry.js";
import { Held, Lasting, Refusal } from "./errors.js";
import { retry } from "./failover.js";
import { paymentID } from "./hashes.js";
import { conversionOf, Identity } from "./identity.js";
import { expiryOf, namesOrder, sinceOf } from "./kinds.js";
import type { Outcome, Proven } from "./proof.js";
import type { Reason } from "./reasons.js";
import { type Firmness, Wait } from "./receipts.js";
import { type Finding, review } from "./review.js";
import { isWithin, type Moment, Search, settled } from "./search.js";
import { Anything, max, type Payment } from "./shapes.js";
import { mistyped } from "./spelling.js";

export interface Task extends Ruling {
  /**
   * "pay" signs again for as long as it takes. "follow" lets an order lapse once its payment has expired or was replaced.
   * "sign" sends nothing. "forward" ends a former spelling, so that the plain one can be paid.
   */
  goal: "pay" | "follow" | "sign" | "cancel" | "forward";
  want: Firmness;
  signal: AbortSignal;
  onChange?: ((outcome: Outcome) => void) | undefined;
  onConverting?: (() => void) | undefined;
}

/** Carries an error of any class past the retries. */
class Refused extends Lasting {}

export class Errand {
  readonly #order: Identity;
  readonly #began = performance.now();
  /** The wait for the payment or void that is being posted. It remembers what the caller has been shown. */
  #wait: Wait | undefined;
  /** Whether the next step reviews the order, because a node has said that its payment can't enter. */
  #doubted: boolean;
  /** Whether this call has had proof that the order is unpaid. The book can't say so, since another device may pay it. */
  #seenUnpaid = false;
  #forward: Payment | undefined;
  #toldOfConversion = false;
  #isChecked = false;

  constructor(
    private readonly desk: Desk,
    /** The order as this call last saw it. A store that loses its data meanwhile gets it back. */
    public entry: Entry,
    private readonly task: Task,
  ) {
    this.#order = new Identity(desk.address, entry.key, secondOf(entry.placed));
    // No node will be there to say that the payment has expired.
    this.#doubted =
      task.goal === "sign" && expiryOf(entry.payment ?? this.#order.void(this.#order.placed)) < desk.chain.nodes.now();
  }

  /** Returns the order once it is closed, or has got as far as the task asks. */
  run(): Promise<Entry> {
    return this.#run().catch((error: unknown) => Promise.reject(error instanceof Refused ? error.cause : error));
  }

  #run(): Promise<Entry> {
    return retry(this.task.signal, async () => {
      await this.#checkAliases();
      while (!(await this.#step()));
      return this.entry;
    });
  }

  /** Goes on if no node can answer it, and then asks again at the next try. */
  async #checkAliases(): Promise<void> {
    const [{ key, state, placed, payment, outcome }, { goal, signal }] = [this.entry, this.task];
    const isDue = ["recorded", "lapsed", "signed", "sent"].includes(state) && !outcome?.place;
    const resends = goal === "follow" && state === "sent" && !!payment && expiryOf(payment) >= this.desk.chain.nodes.now();
    if (this.#isChecked || !((goal === "pay" || resends) && isDue && (placed || payment) && !dateInKey(key))) {
      this.#isChecked = true;
      return;
    }
    const check = () =>
      recentAlias(this.desk, this.entry, signal).then(
        (alias) => ({ alias }),
        () => undefined,
      );
    // Only nodes that are up can be done without, or an outage that ended just after the check would let the payment past it.
    const isUp = () => this.desk.chain.nodes.sweep(signal, (node) => node.ask("/v1/status", Anything, signal));
    const found = (await check()) ?? (await isUp().then(check));
    this.#isChecked = !!found;
    await this.#refuseAlias(found?.alias);
  }

  /** Reports whether the errand is done. */
  async #step(): Promise<boolean> {
    const { goal, signal } = this.task;
    this.entry = (await this.desk.book.find(this.entry.key, signal)) ?? this.entry;
    if (secondOf(this.entry.placed) !== this.#order.placed && this.entry.state !== "paid")
      throw new Lasting("a cancel with another date has taken its place in the book");
    // Each step sees to this, since the store may have gone back to an older copy.
    if (goal === "cancel" && !isClosed(this.entry) && this.entry.state !== "cancelling")
      await this.#change(() => ({ state: "cancelling" }));
    const { state } = this.entry;
    if (
      isClosed(this.entry) ||
      (goal === "follow" && state === "lapsed" && this.#seenUnpaid) ||
      (goal === "sign" && state === "cancelling")
    )
      return true;
    const payment = state === "signed" || state === "sent" ? this.entry.payment : undefined;
    const own = state === "cancelling" ? this.entry.void : goal === "forward" ? this.#forward : payment;
    if (this.#doubted || !own || !namesOrder(own)) {
      const since = this.#doubted || own ? undefined : this.#sinceWithoutProof();
      // A review that fails must not keep a payment from being posted, since the doubt may be a liar's.
      if (goal !== "sign") this.#doubted = false;
      await (since === undefined ? this.#review() : this.#sign(since));
      return false;
    }
    if (goal === "sign") return true;
    if (state !== "signed" || goal === "forward") return this.#post(own);
    await this.#change((now) => (now.state === "signed" ? { state: "sent" } : undefined));
    return false;
  }

  /** A new order goes by its date, and a void by the payment that it races. */
  #sinceWithoutProof(): bigint | undefined {
    const { state, payment } = this.entry;
    if (state !== "recorded" && state !== "cancelling") return undefined;
    if (payment) return namesOrder(payment) ? sinceOf(payment) : undefined;
    return this.#order.placed || undefined;
  }

  async #post(payment: Payment): Promise<boolean> {
    const [{ chain, book }, { want, signal, onChange }, { key, state }] = [this.desk, this.task, this.entry];
    const id = paymentID(chain.genesis.chainID, payment);
    // A cancel can be lost or won again in a reset, so only an anchored block ends it.
    const wish = state === "cancelling" ? ({ want: "final" } as const) : { want, onChange };
    if (this.#wait?.id !== id) this.#wait = new Wait(chain, { id, payment, ...wish }, signal);
    const wait = this.#wait;
    const proven = await this.desk
      .round(wait, payment, signal, async () => ((await book.find(key, signal))?.state ?? state) === state)
      .catch((error: unknown) => {
        this.#doubted = wait.wasTurnedAway;
        throw error;
      });
    if (!proven) return false;
    if (!proven.place) {
      this.#doubted = true;
      throw new Error(`its payment is dropped as ${proven.reason}, and no anchored proof has yet shown more of the order`);
    }
    // The void has entered, but a nonce payment may have paid the order before.
    this.#doubted = this.entry.compared === false && state === "cancelling";
    if (this.#doubted) return false;
    this.entry = await this.desk.conclude(this.entry, { ...proven, payment }, signal);
    await this.#closeAnchored(undefined);
    return true;
  }

  async #review(): Promise<void> {
    const [{ chain, address }, { signal }, reviewed] = [this.desk, this.task, this.entry];
    const search = await Search.begin(chain, address, signal, this.#began);
    await this.#closeAnchored(search);
    const finding = await review(this.desk, search, reviewed, this.#order, this.task).catch(async (error: unknown) => {
      if (error instanceof Held) await this.#change((now) => (now.compared ? undefined : { state: "held", match: error.match }));
      if (error instanceof Lasting || !(await this.#lapseUnopened(search))) throw error;
      if (this.task.goal !== "follow")
        throw new Refusal("unknown_sender", "a reset has undone this wallet's account, and the order's payment has expired");
    });
    if (!finding) return;
    this.#doubted = finding.is === "unconverted";
    await this.#act(finding, search);
  }

  /** Accounts never close, so an order whose payer has none at an anchored block past its expiry has not paid. */
  async #lapseUnopened(search: Search): Promise<boolean> {
    const { payment } = this.entry;
    const at = payment && expiryOf(payment) < this.desk.chain.nodes.now() && (await search.unopened().catch(() => undefined));
    if (!at || at.second <= expiryOf(payment)) return false;
    const lapse = { state: "lapsed", void: undefined, outcome: this.#dropped("expired", at) } as const;
    await this.#change((now) => (now.payment?.expires === payment.expires ? lapse : undefined));
    this.#seenUnpaid = true;
    return true;
  }

  async #act(finding: Finding, search: Search): Promise<unknown> {
    const { signal, goal } = this.task;
    const { state, payment } = this.entry;
    switch (finding.is) {
      case "decided":
        return this.desk.conclude(this.entry, finding.outcome, signal);
      case "unconverted":
        this.#seenUnpaid = goal === "follow" && state === "lapsed";
        return this.#seenUnpaid || this.#convert(finding.at);
      case "voided":
        return this.#change(() => ({ state: "cancelled", outcome: undefined }));
      case "failed":
        return this.#change(() => ({ state: "dropped", outcome: this.#dropped("insufficient_funds", finding.at) }));
      case "paid":
        search.conclude();
        if (this.entry.key !== plain(this.entry.key))
          search.lacks(
            "the order may or may not have paid, since the ledger's record of a former spelling could be a payment or only a forward",
          );
        await this.#change(() => ({ state: "unverified" }));
        return search.lacks("the ledger has paid this order, but no node still shows on what terms");
      case "clear": {
        const { at, compared, nonces, register } = finding;
        this.#seenUnpaid = true;
        if (goal === "follow" && state === "lapsed") return;
        // What took a released payment's nonce may have been its cancel, by a later copy of the book.
        const reason =
          payment && (payment.nonce < nonces && !namesOrder(payment) ? "replaced" : at.second > expiryOf(payment) && "expired");
        if (register && !this.entry.placed && goal !== "follow" && state !== "cancelling" && (!payment || reason)) {
          if (await isStump(this.desk, search, this.entry)) await this.#refuse(mistyped(this.entry.key));
          await this.#refuseAlias(await aliasOfUndated(this.desk, search, this.entry, register));
        }
        if (goal !== "follow" || state === "cancelling" || !payment || !reason)
          return this.#sign(max(at.second, this.#order.placed), compared);
        const lapse = { state: "lapsed", outcome: this.#dropped(reason, at) } as const;
        return this.#change((now) => (now.state === state && now.payment?.expires === payment.expires ? lapse : undefined));
      }
    }
  }

  async #refuseAlias(alias: Alias | undefined): Promise<void> {
    if (alias) await this.#refuse(reuseOf(alias));
  }

  /** Ends the errand. A new order leaves the book, so that it can be asked for with another date. */
  async #refuse(refusal: Error): Promise<never> {
    await this.desk.book.withdraw(this.entry, this.task.signal);
    throw new Refused(refusal.message, { cause: refusal });
  }

  /** Saves a new payment or void, unless another call has saved a later one or begun to cancel. */
  async #sign(since: bigint, compared?: boolean): Promise<void> {
    const [order, entry] = [this.#order, this.entry];
    const field = entry.state === "cancelling" ? "void" : "payment";
    if (field === "payment" && this.task.goal === "forward") {
      this.#forward = await this.desk.sign(order.forward(since), this.task.signal);
      return;
    }
    const unsigned = field === "void" ? order.void(since) : order.payment(entry, since);
    const signed = await this.desk.sign(unsigned, this.task.signal);
    await this.#change((now) => {
      const former = now[field];
      const latest = former && namesOrder(former) && sinceOf(former) >= since ? former : signed;
      if (now.state === "cancelling")
        return field === "void" ? { void: latest, compared: now.compared || (compared ?? now.compared) } : undefined;
      const state = this.task.goal === "sign" && now.state !== "sent" ? "signed" : "sent";
      const outcome = now.outcome?.place ? now.outcome : undefined;
      return field === "void"
        ? undefined
        : { state, payment: latest, outcome, match: undefined, compared: now.compared || compared };
    });
  }

  /** If a nonce payment or another device's conversion gets there first, the next review sees that. */
  async #convert({ account, second }: Moment): Promise<void> {
    const [{ chain, address, registrar }, { signal, onConverting }] = [this.desk, this.task];
    const payment = await this.desk.sign(conversionOf(address, account.nonce, second), signal);
    if (onConverting && !this.#toldOfConversion) queueMicrotask(onConverting);
    this.#toldOfConversion = true;
    const wait = new Wait(chain, { id: paymentID(chain.genesis.chainID, payment), payment, want: "final" }, signal);
    const proven = await this.desk.round(wait, payment, signal);
    if (proven?.place) await registrar.learn(proven, signal);
  }

  /** Closes the orders that calls left at committed, while no node need remember them. Only a search goes back past a reset. */
  async #closeAnchored(search: Search | undefined): Promise<void> {
    const [{ chain, book }, { signal }] = [this.desk, this.task];
    const checkpoint = chain.anchor.last?.checkpoint;
    for (const entry of checkpoint ? await book.certifiedBy(checkpoint, signal) : []) {
      if (!checkpoint || !entry.outcome?.place) continue;
      const outcome = isWithin(entry.outcome, checkpoint)
        ? settled(entry.outcome, checkpoint)
        : await search?.settle(entry.outcome);
      if (outcome) await this.desk.conclude(entry, outcome, signal);
    }
  }

  /** Returns the outcome of the order's payment, which a proof at that moment rules out. If none was signed, it has no signature. */
  #dropped(reason: Reason, { block, second }: Moment): Proven {
    const payment = this.entry.payment ?? { ...this.#order.payment(this.entry, second), signature: "0".repeat(128) };
    return { id: paymentID(this.desk.chain.genesis.chainID, payment), status: "dropped", reason, payment, block };
  }

  async #change(change: (entry: Entry) => Partial<Entry> | undefined): Promise<void> {
    this.entry = await this.desk.book.change(this.entry, this.task.signal, (now) => {
      // A store that fails may still have saved it, and the call's error must allow for that.
      this.entry = { ...now, ...change(now) };
      return this.entry;
    });
  }
}
