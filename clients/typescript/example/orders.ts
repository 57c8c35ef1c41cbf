// The list of orders. It shows the book and nothing else, so every tab and reload shows the same.

import {
  type Account,
  Cancelled,
  type Client,
  type Entry,
  formatAddress,
  GaveUp,
  Held,
  KeyReused,
  kindOf,
  type Order,
  PaidOtherwise,
  Unsettled,
  type Wallet,
} from "../src/index.js";
import { amountText, element, part } from "./forms.js";
import {
  type Action,
  certifiedFork,
  lacksAccount,
  type Reuse,
  remarksOn,
  signingMs,
  timeOf,
  type View,
  viewOf,
} from "./views.js";

/** How long a call goes on before the page says what is in its way. */
const patienceMs = 10_000;
/** The buttons rest for this long after a click, since another may take that one's place before a second click. */
const restMs = 1000;
const forkEveryMs = 2000;
/** The book lists at least this many closed orders. */
const closedListed = 50;

export class Orders {
  /** How many calls this tab has under way for each key. */
  readonly #working = new Map<string, number>();
  readonly #problems = new Map<string, unknown>();
  readonly #nextTry = new Map<string, number>();
  /** A row is made anew only when it changes, or it would lose the focus. */
  #rows = new Map<string, HTMLElement>();
  /** What each cancel has cost. It is undefined while that is being asked. */
  readonly #cancelFees = new Map<string, bigint | undefined>();
  /** The fee in force, once that is known. */
  fee?: bigint;
  #awaitsFunds = false;
  #resting = false;
  #fork = 0n;
  #nextForkAt = 0;

  constructor(
    private readonly client: Client,
    private readonly wallet: Wallet,
  ) {}

  /** Waits only for a certificate, which the book then shows in every tab. The rest is left to refresh. */
  pay(order: Order & { key: string }): Promise<unknown> {
    const call = async (signal: AbortSignal): Promise<unknown> => {
      const awaitedFunds = this.#awaitsFunds;
      try {
        return await this.wallet.pay(order, "committed", { signal });
      } catch (error) {
        // A named order needs a final account, and that wait is no node's fault.
        const waits = error instanceof GaveUp && (awaitedFunds || this.#awaitsFunds);
        if (!waits || (await this.wallet.order(order.key))?.state !== "recorded") throw error;
        return call(AbortSignal.timeout(signingMs));
      }
    };
    localStorage.removeItem(this.#lockOf(order.key)); // A cancel that was never sent can't come too late.
    return this.#work(order.key, call, signingMs);
  }

  /** Takes the nodes' latest word of the wallet's account. */
  noteAccount({ committed, final }: Account): void {
    const exists = committed.balance + committed.nonce > 0n;
    this.#awaitsFunds = exists && final.balance + final.nonce === 0n;
    for (const [key, problem] of this.#problems) if (exists && lacksAccount(problem)) this.#problems.delete(key);
  }

  /** Shows the book, and sees through whatever may have been sent, since the tab that sent it may have closed. */
  async refresh(): Promise<void> {
    const entries = await this.wallet.orders();
    for (const { key, state, payment } of entries) {
      if (!["sent", "cancelling", "lapsed"].includes(state) || this.#working.get(key)) continue;
      if (performance.now() < (this.#nextTry.get(key) ?? 0)) continue;
      this.#nextTry.set(key, performance.now() + patienceMs);
      if (state === "lapsed") {
        // Another device may have paid it. This only looks, and the row says as much if it fails.
        if (payment) this.wallet.settle(payment, "final", { signal: AbortSignal.timeout(patienceMs) }).catch(() => {});
        continue;
      }
      void this.#work(key, async (signal) => {
        if (state === "cancelling" || !payment) return this.wallet.cancel(key, { signal });
        await this.wallet.settle(payment, "committed", { signal }); // Only what a call waits for gets into the book.
        return this.wallet.settle(payment, "final", { signal });
      });
    }
    if (entries.some((entry) => certifiedFork(entry) !== undefined)) this.#watchForReset();
    // A call holds its lock from before it records an order, so the locks are read after the book.
    const { held = [] } = await navigator.locks.query();
    this.#show(entries.toReversed(), new Set(held.map(({ name }) => name)));
  }

  #watchForReset(): void {
    if (performance.now() < this.#nextForkAt) return;
    this.#nextForkAt = performance.now() + forkEveryMs;
    this.client.fork({ signal: AbortSignal.timeout(forkEveryMs) }).then(
      (fork) => {
        if (fork > this.#fork) this.#fork = fork;
      },
      () => {}, // The balance's trouble tells of an anchor that is down.
    );
  }

  /** Every tab sees who holds it, and the browser frees it when a tab closes. */
  #lockOf = (key: string) => `kestrel-order/${this.wallet.address}/${key}`;

  /** Returns the call's error, if it has one. */
  async #work(key: string, call: (signal: AbortSignal) => Promise<unknown>, limitMs = patienceMs): Promise<unknown> {
    this.#working.set(key, (this.#working.get(key) ?? 0) + 1);
    try {
      await navigator.locks.request(this.#lockOf(key), { mode: "shared" }, () => call(AbortSignal.timeout(limitMs)));
      this.#problems.delete(key);
      return undefined;
    } catch (error) {
      // The book keeps only the ledger's terms.
      if (error instanceof KeyReused) localStorage.setItem(`reused/${this.#lockOf(key)}`, "terms");
      if (error instanceof PaidOtherwise) localStorage.setItem(`reused/${this.#lockOf(key)}`, "date");
      if (error instanceof Held || error instanceof Cancelled) this.#problems.delete(key);
      else this.#problems.set(key, error instanceof Unsettled ? error.cause : error);
      return error;
    } finally {
      this.#working.set(key, (this.#working.get(key) ?? 1) - 1);
    }
  }

  #act(order: Entry, action: Action): Promise<unknown> {
    const { key, match } = order;
    this.#problems.delete(key);
    this.#rest(true);
    setTimeout(() => this.#rest(false), restMs);
    if (action === "Cancel") {
      localStorage.setItem(this.#lockOf(key), "cancel"); // The book forgets a cancel that loses.
      return this.#work(key, (signal) =>
        this.wallet.cancel(order.state === "held" ? { ...order, ifHeld: "pay" } : key, { signal }),
      );
    }
    if (action === "Pay anyway") return this.pay({ ...order, ifHeld: "pay" });
    return this.pay(action === "That was this order" ? { ...order, ifHeld: "skip", accept: match } : order);
  }

  #rest(resting: boolean): void {
    this.#resting = resting;
    for (const button of element("orders").querySelectorAll("button")) button.disabled = resting;
  }

  #feeFor({ key, state, outcome }: Entry): bigint | undefined {
    if (state !== "cancelled") return this.fee;
    if (outcome?.status === "final" && !this.#cancelFees.has(key)) {
      this.#cancelFees.set(key, undefined);
      void this.client.feesOf([outcome]).then(
        ([fee]) => this.#cancelFees.set(key, fee),
        () => this.#cancelFees.delete(key),
      );
    }
    return this.#cancelFees.get(key);
  }

  #show(entries: Entry[], locks: Set<string | undefined>): void {
    const rows = new Map<string, HTMLElement>();
    for (const entry of entries) {
      const name = this.#lockOf(entry.key);
      const facts = { working: locks.has(name), cancelAsked: name in localStorage, awaitsFunds: this.#awaitsFunds };
      const reuse = `reused/${name}` in localStorage ? localStorage.getItem(`reused/${name}`) || "terms" : undefined;
      const view = viewOf(entry, { ...facts, fork: this.#fork, fee: this.#feeFor(entry) });
      const shown = entry.outcome?.place ? entry.outcome.payment : entry.payment;
      const id = shown ? `${kindOf(shown) === "void" ? "Cancel" : "Payment"} ${this.client.idOf(shown)}` : "";
      const remarks = {
        id,
        time: timeOf(entry),
        ...remarksOn(entry, this.#problems.get(entry.key), reuse as Reuse | undefined, facts.cancelAsked),
      };
      const gist = JSON.stringify([entry.key, view, remarks]);
      rows.set(gist, this.#rows.get(gist) ?? this.#row(entry, view, remarks));
    }
    const list = element("orders");
    for (const [gist, row] of this.#rows) if (!rows.has(gist)) row.remove();
    for (const [i, row] of [...rows.values()].entries())
      if (list.children[i] !== row) list.insertBefore(row, list.children[i] ?? null);
    this.#rows = rows;
    element("older").hidden = entries.length < closedListed;
  }

  #row(entry: Entry, [state, detail, ...actions]: View, remarks: Record<string, string>): HTMLElement {
    const row = element<HTMLTemplateElement>("row").content.firstElementChild?.cloneNode(true) as HTMLElement;
    const named = entry.key.startsWith("auto-") || /^[0-9a-f]{64}$/.test(entry.key) ? "" : `named ${entry.key}`;
    const reference = `${entry.reference ? `with reference ${entry.reference}` : ""} ${named}`;
    const texts = { amount: amountText(entry.amount), to: formatAddress(entry.to), reference, state, detail, ...remarks };
    row.dataset.state = entry.state;
    for (const [name, text] of Object.entries(texts)) part(row, name).textContent = text;
    for (const action of actions) {
      const button = part(row, "actions").appendChild(document.createElement("button"));
      button.textContent = action;
      button.disabled = this.#resting;
      button.onclick = () => void this.#act(entry, action);
    }
    return row;
  }
}
