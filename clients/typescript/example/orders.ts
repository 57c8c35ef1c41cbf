// Pays and cancels the listed orders, and shows them. Every tab and reload shows the same list.

import {
  type Account,
  Cancelled,
  type Client,
  Ended,
  Expired,
  type Firmness,
  GaveUp,
  MustMigrate,
  type OrderOutcome,
  orderOfRequest,
  type PayOptions,
  parseRequest,
  quoted,
  type Row,
  Unsettled,
  type Wallet,
} from "../src/index.js";
import { amountText, element, messageOf, part, showRows } from "./forms.js";
import { closedKept, type Entry, isClosed, List } from "./list.js";
import { describeEqual, finalAmong } from "./search.js";
import { type Action, isWanted, lacksAccount, remarksOn, signingMs, type View, viewOf } from "./views.js";

/** How long a call goes on before the page says what is in its way. */
const patienceMs = 10_000;
/** The buttons rest for this long after a click, since another may take that one's place before a second click. */
const restMs = 1000;
const forkEveryMs = 2000;
const signedKept = 4;

export class Orders {
  readonly #list: List;
  /** This tab's latest call for each order, while it runs. */
  readonly #calls = new Map<string, { cancels: boolean; stop: AbortController }>();
  readonly #problems = new Map<string, unknown>();
  readonly #nextTry = new Map<string, number>();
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
    element("orders").firstElementChild?.scrollIntoView({ block: "center" }); // On a phone the list is below the screen.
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
        if ((error instanceof Unsettled ? error.cause : error) instanceof Expired)
          return this.#list.change(key, () => ({ state: "expired", id: undefined }));
        // The library refuses bad input before it signs, and will again. Not even a cancel could be signed.
        if (error instanceof RangeError && entry.state === "unsent")
          return this.#list.change(key, ({ state }) =>
            state === "unsent" ? { state: "invalid", remark: messageOf(error) } : {},
          );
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
    // The call counts until the wish is withdrawn, or a refresh in between would take it up again.
    if (lacksAccount(problem) || problem instanceof MustMigrate)
      await this.#list.change(key, ({ state }) => (state === "unsent" ? { cancelAsked: false } : {}));
    if (call.stop.signal.aborted) return;
    this.#calls.delete(key);
    this.#problems.set(key, problem);
  }

  async #advance(entry: Entry, signal: AbortSignal): Promise<void> {
    const [{ wallet }, { key, to, amount, reference }] = [this, entry];
    const request = entry.link ? parseRequest(entry.link, { asRead: true }) : undefined;
    const order = request ? orderOfRequest(request) : { key, to, amount, reference };
    const pay = (want: Firmness, options: PayOptions) =>
      request ? wallet.payRequest(request, want, options) : wallet.pay(order, want, options);
    const note = (outcome: OrderOutcome) => this.#note(key, "transfers" in order ? order.transfers : [order], outcome);
    const signing = (now: Entry, ids: string[]) => ({ signed: [...new Set([...(now.signed ?? []), ...ids])].slice(-signedKept) });
    if (entry.cancelAsked) {
      const outcome = await wallet.cancel(order, {
        signal,
        onSending: (_, ids) => this.#list.change(key, (now) => signing(now, ids)),
      });
      // What beat the cancel may have had other terms.
      return note(outcome.state === "paid" ? await wallet.outcome(order, { signal }) : outcome);
    }
    if (!isWanted(entry)) return note(await wallet.outcome(order, { signal }));
    const onSending = (_: string, ids: string[]) =>
      this.#list.change(key, (now) => {
        if (now.cancelAsked) throw new Error("it is being cancelled");
        return { ...signing(now, ids), ...(now.state !== "committed" && { state: "sent", id: ids[0] }) };
      });
    const outcome = entry.state === "committed" ? undefined : await pay("committed", { signal, onSending });
    if (outcome) await note(outcome);
    if (outcome?.state !== "paid") await note(await pay("final", { signal, onSending }));
  }

  /** A named order's record does not say which transaction ended it, so that is looked for. */
  async #note(key: string, transfers: Row[], outcome: OrderOutcome): Promise<void> {
    const { state, block } = outcome;
    if (state !== "paid" && state !== "cancelled" && state !== "committed") return;
    const known = (await this.#list.read()).find((entry) => entry.key === key);
    const { id, place } = outcome.id ? outcome : await finalAmong(this.client, known?.signed ?? []);
    const earlier = state === "paid" && known?.state === "unsent";
    const remark = earlier && !id ? await describeEqual(this.client, this.wallet.address, transfers) : "";
    await this.#list.change(key, () => ({ state, id, fork: block.fork, time: place?.time, earlier, remark }));
  }

  async #act(entry: Entry, action: Action): Promise<void> {
    const wish = action === "Cancel" ? { cancelAsked: true } : { askedAt: Date.now() };
    this.#problems.delete(entry.key);
    this.#rest(true);
    try {
      await this.#list.change(entry.key, () => wish);
      void this.#work({ ...entry, ...wish }, entry.state === "unsent" ? signingMs : patienceMs);
      await this.refresh(); // The buttons must not wake on a row from before the click.
    } finally {
      setTimeout(() => this.#rest(false), restMs);
    }
  }

  #rest(resting: boolean): void {
    this.#resting = resting;
    for (const button of element("orders").querySelectorAll("button")) button.disabled = resting;
  }

  #show(entries: Entry[], locks: Set<string | undefined>): void {
    const rows = entries.map((entry) => {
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
      return { gist: JSON.stringify([entry.key, view, remarks]), make: () => this.#row(entry, view, remarks) };
    });
    showRows(element("orders"), rows);
    element("older").hidden = entries.length < closedKept;
  }

  #row(entry: Entry, [state, detail, ...actions]: View, remarks: Record<string, string>): HTMLElement {
    const row = element<HTMLTemplateElement>("row").content.firstElementChild?.cloneNode(true) as HTMLElement;
    const name = entry.link
      ? `for the request ${quoted(parseRequest(entry.link, { asRead: true }).id)}`
      : `named ${quoted(entry.key)}`;
    const named = /^auto-\d+-[a-z2-7]{16}$/.test(entry.key) ? "" : name;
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
