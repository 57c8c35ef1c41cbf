// Pays and cancels the listed orders, and shows them. Every tab and reload shows the same list.

import {
  type Account,
  Cancelled,
  type Client,
  Ended,
  type Firmness,
  GaveUp,
  MustMigrate,
  type OrderOutcome,
  orderOfRequest,
  type PayOptions,
  parseRequest,
  type Wallet,
} from "../src/index.js";
import { amountText, element, messageOf, part } from "./forms.js";
import { closedKept, type Entry, isClosed, List } from "./list.js";
import { type Action, isWanted, lacksAccount, remarksOn, signingMs, type View, viewOf } from "./views.js";

/** How long a call goes on before the page says what is in its way. */
const patienceMs = 10_000;
/** The buttons rest for this long after a click, since another may take that one's place before a second click. */
const restMs = 1000;
const forkEveryMs = 2000;

export class Orders {
  readonly #list: List;
  /** This tab's latest call for each order, while it runs. */
  readonly #calls = new Map<string, { cancels: boolean; stop: AbortController }>();
  readonly #problems = new Map<string, unknown>();
  readonly #nextTry = new Map<string, number>();
  /** A row is made anew only when it changes, or it would lose the focus. */
  #rows = new Map<string, HTMLElement>();
  #awaitsFunds = false;
  #resting = false;
  #fork = 0n;
  #nextForkAt = 0;

  constructor(
    private readonly client: Client,
    private readonly wallet: Wallet,
  ) {
    this.#list = new List(`example/${client.genesis.chainID}/${wallet.address}`);
  }

  /** Returns once the list has the order. From then on the list answers for it. */
  async enter(order: Pick<Entry, "key" | "to" | "amount" | "reference" | "link">): Promise<void> {
    const entry: Entry = { ...order, state: "unsent", askedAt: Date.now() };
    // With the lock, no tab shows it as one that nobody is sending.
    await navigator.locks.request(this.#lockOf(entry), { mode: "shared" }, async () => {
      await this.#list.add(entry);
      void this.#work(entry, signingMs);
    });
    await this.refresh();
  }

  /** Takes the nodes' latest word of the wallet's account. */
  noteAccount({ committed, final }: Account): void {
    const exists = committed.balance + committed.nonce > 0n;
    this.#awaitsFunds = exists && final.balance + final.nonce === 0n;
    for (const [key, problem] of this.#problems) if (exists && lacksAccount(problem)) this.#problems.delete(key);
  }

  /** Shows the list, and sees through whatever may have been sent, since its tab may have closed. It reports whether any order is open. */
  async refresh(): Promise<boolean> {
    const entries = await this.#list.read();
    for (const entry of entries.filter((entry) => !isClosed(entry) && (entry.state !== "unsent" || entry.cancelAsked))) {
      const call = this.#calls.get(entry.key);
      const isDue = call ? entry.cancelAsked && !call.cancels : performance.now() >= (this.#nextTry.get(entry.key) ?? 0);
      if (isDue) void this.#work(entry, patienceMs);
    }
    if (entries.some(({ state }) => state === "committed")) this.#watchForReset();
    // A call holds its lock from before it lists an order, so the locks are read after the list.
    const { held = [] } = await navigator.locks.query();
    this.#show(entries.toReversed(), new Set(held.map(({ name }) => name)));
    return !entries.every(isClosed);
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
  #lockOf = ({ key }: Entry) => `kestrel-order/${this.wallet.address}/${key}`;

  async #work(entry: Entry, limitMs: number): Promise<void> {
    const [{ key }, call] = [entry, { cancels: !!entry.cancelAsked, stop: new AbortController() }];
    this.#calls.get(key)?.stop.abort();
    this.#calls.set(key, call);
    this.#nextTry.set(key, performance.now() + patienceMs);
    const advance = async (): Promise<unknown> => {
      const awaitedFunds = this.#awaitsFunds;
      return this.#advance(entry, AbortSignal.any([call.stop.signal, AbortSignal.timeout(limitMs)])).catch((error: unknown) => {
        if (error instanceof Cancelled)
          return this.#list.change(key, () => ({ state: "cancelled", id: undefined, time: undefined }));
        if (error instanceof Ended)
          return this.#list.change(key, () => ({ state: "refused", remark: messageOf(error), id: undefined }));
        // An order needs a final account, and that wait is no node's fault.
        return error instanceof GaveUp && (awaitedFunds || this.#awaitsFunds) && !call.stop.signal.aborted
          ? advance()
          : Promise.reject(error);
      });
    };
    const problem = await navigator.locks
      .request(this.#lockOf(entry), { mode: "shared" }, advance)
      .catch((error: unknown) => error);
    if (call.stop.signal.aborted) return;
    this.#calls.delete(key);
    this.#problems.set(key, problem);
    if (lacksAccount(problem) || problem instanceof MustMigrate)
      await this.#list.change(key, ({ state }) => (state === "unsent" ? { cancelAsked: false } : {}));
  }

  async #advance(entry: Entry, signal: AbortSignal): Promise<void> {
    const [{ wallet }, { key, to, amount, reference }] = [this, entry];
    const request = entry.link ? parseRequest(entry.link, { asRead: true }) : undefined;
    const order = request ? orderOfRequest(request) : { key, to, amount, reference };
    const pay = (want: Firmness, options: PayOptions) =>
      request ? wallet.payRequest(request, want, options) : wallet.pay(order, want, options);
    const note = ({ state, id, block, place }: OrderOutcome) =>
      this.#list.change(key, () =>
        state === "paid" || state === "cancelled" || state === "committed"
          ? { state, id, fork: block.fork, time: place?.time }
          : {},
      );
    if (entry.cancelAsked) {
      const outcome = await wallet.cancel(order, { signal });
      // What beat the cancel may have had other terms.
      return note(outcome.state === "paid" ? await wallet.outcome(order, { signal }) : outcome);
    }
    if (!isWanted(entry)) return note(await wallet.outcome(order, { signal }));
    const onSending = (_: string, [id]: string[]) =>
      this.#list.change(key, (now) => {
        if (now.cancelAsked) throw new Error("it is being cancelled");
        return now.state === "committed" ? {} : { state: "sent", id };
      });
    const outcome = entry.state === "committed" ? undefined : await pay("committed", { signal, onSending });
    if (outcome) await note(outcome);
    if (outcome?.state !== "paid") await note(await pay("final", { signal, onSending }));
  }

  async #act(entry: Entry, action: Action): Promise<void> {
    const wish = action === "Cancel" ? { cancelAsked: true } : { askedAt: Date.now() };
    this.#problems.delete(entry.key);
    this.#rest(true);
    setTimeout(() => this.#rest(false), restMs);
    await this.#list.change(entry.key, () => wish);
    await this.#work({ ...entry, ...wish }, entry.state === "unsent" ? signingMs : patienceMs);
  }

  #rest(resting: boolean): void {
    this.#resting = resting;
    for (const button of element("orders").querySelectorAll("button")) button.disabled = resting;
  }

  #show(entries: Entry[], locks: Set<string | undefined>): void {
    const rows = new Map<string, HTMLElement>();
    for (const entry of entries) {
      const problem = this.#problems.get(entry.key);
      const view = viewOf(entry, {
        working: locks.has(this.#lockOf(entry)),
        awaitsFunds: this.#awaitsFunds,
        fork: this.#fork,
        problem,
      });
      const remarks = {
        id: entry.id ? `${entry.state === "cancelled" ? "Cancel" : "Transaction"} ${entry.id}` : "",
        time: entry.time && isClosed(entry) ? `in a block at ${new Date(Number(entry.time)).toLocaleString()}` : "",
        ...remarksOn(entry, problem),
      };
      const gist = JSON.stringify([entry.key, view, remarks]);
      rows.set(gist, this.#rows.get(gist) ?? this.#row(entry, view, remarks));
    }
    const list = element("orders");
    for (const [gist, row] of this.#rows) if (!rows.has(gist)) row.remove();
    for (const [i, row] of [...rows.values()].entries())
      if (list.children[i] !== row) list.insertBefore(row, list.children[i] ?? null);
    this.#rows = rows;
    element("older").hidden = entries.length < closedKept;
  }

  #row(entry: Entry, [state, detail, ...actions]: View, remarks: Record<string, string>): HTMLElement {
    const row = element<HTMLTemplateElement>("row").content.firstElementChild?.cloneNode(true) as HTMLElement;
    const name = entry.link ? `for the request ${parseRequest(entry.link, { asRead: true }).id}` : `named ${entry.key}`;
    const named = /^auto-\d/.test(entry.key) ? "" : name;
    const reference = `${entry.reference ? `with reference ${entry.reference}` : ""} ${named}`;
    const texts = { amount: amountText(entry.amount), to: entry.to, reference, state, detail, ...remarks };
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
