// The list of orders. It shows the book and nothing else, so every tab and reload shows the same.

import {
  Cancelled,
  type Entry,
  expiryOf,
  formatAddress,
  Held,
  type Order,
  type State,
  Unsettled,
  type Wallet,
} from "../src/index.js";
import { amountText, element, messageOf, part } from "./forms.js";

type Action = "Send" | "Pay again" | "Pay anyway" | "That was this order" | "Cancel";
type View = [label: string, detail: string, ...actions: Action[]];

const views: Record<State, View> = {
  recorded: ["Not sent", "Nothing has been sent, and nothing will be unless you ask.", "Send", "Cancel"],
  signed: ["Not sent", "It is signed, and this wallet has not sent it.", "Send", "Cancel"],
  held: [
    "Held",
    "It may have been paid from elsewhere, by a payment that can't be checked from here or that another order has taken.",
    "Pay anyway",
    "Cancel",
  ],
  sent: ["Sending", "It may have paid, or may yet. Don't enter it again.", "Cancel"],
  cancelling: ["Cancelling", "It may still pay, if it gets there first."],
  lapsed: ["Not paid", "Its payment expired or was replaced.", "Pay again", "Cancel"],
  paid: ["PAID", ""],
  dropped: ["NOT PAID", "The balance was too low."],
  cancelled: ["CANCELLED", ""],
};

function viewOf({ state, match, outcome }: Entry, working: boolean): View {
  if (state === "sent" && outcome?.status === "committed") return ["Committed", "It is in a block, and not yet final."];
  if (state === "sent" && outcome?.status === "failed") return ["Failing", "The balance was too low. That is not yet final."];
  if (working && ["recorded", "lapsed", "held"].includes(state)) return ["Connecting", "Nothing has been sent yet.", "Cancel"];
  if (state === "held" && match) {
    // A payment enters a block at most an hour before it expires.
    const made = new Date(Number(expiryOf(match)) * 1000).toLocaleString();
    const reference = match.reference ? `reference ${match.reference}` : "no reference";
    return [
      "Held",
      `This amount was sent to this payee with ${reference} in the hour before ${made}, from another device or before this browser lost its data. There may be older payments like it.`,
      "That was this order",
      "Pay anyway",
      "Cancel",
    ];
  }
  return views[state];
}

/** How long a call goes on before the page says what is in its way. */
const patienceMs = 10_000;

export class Orders {
  /** How many calls this tab has under way for each key. */
  readonly #working = new Map<string, number>();
  readonly #problems = new Map<string, string>();
  readonly #nextTry = new Map<string, number>();
  /** A row is made anew only when it changes, or it would lose the focus. */
  #rows = new Map<string, HTMLElement>();

  constructor(private readonly wallet: Wallet) {}

  /** Waits only for a certificate, which the book then shows in every tab. The rest is left to refresh. */
  pay(order: Order & { key: string }): Promise<unknown> {
    return this.#work(order.key, (signal) => this.wallet.pay(order, "committed", { signal }));
  }

  /** Shows the book, and sees through whatever may have been sent, since the tab that sent it may have closed. */
  async refresh(): Promise<void> {
    const entries = await this.wallet.orders();
    for (const { key, state, payment } of entries) {
      if (!payment || (state !== "sent" && state !== "cancelling") || this.#working.get(key)) continue;
      if (performance.now() < (this.#nextTry.get(key) ?? 0)) continue;
      this.#nextTry.set(key, performance.now() + patienceMs);
      void this.#work(key, (signal) => this.wallet.settle(payment, "final", { signal }));
    }
    this.#show(entries.toReversed());
  }

  /** Returns the call's error, if it has one. */
  async #work(key: string, call: (signal: AbortSignal) => Promise<unknown>): Promise<unknown> {
    this.#working.set(key, (this.#working.get(key) ?? 0) + 1);
    try {
      await call(AbortSignal.timeout(patienceMs));
      this.#problems.delete(key);
      return undefined;
    } catch (error) {
      if (error instanceof Held || error instanceof Cancelled) this.#problems.delete(key);
      else this.#problems.set(key, messageOf(error instanceof Unsettled ? error.cause : error));
      return error;
    } finally {
      this.#working.set(key, (this.#working.get(key) ?? 1) - 1);
    }
  }

  #act({ key, to, amount, reference }: Entry, action: Action): Promise<unknown> {
    const order = { key, to, amount, reference };
    this.#problems.delete(key);
    if (action === "Cancel") return this.#work(key, (signal) => this.wallet.cancel(key, { signal }));
    if (action === "Pay anyway") return this.pay({ ...order, ifHeld: "pay" });
    return this.pay(action === "That was this order" ? { ...order, ifHeld: "skip" } : order);
  }

  #show(entries: Entry[]): void {
    const rows = new Map<string, HTMLElement>();
    for (const entry of entries) {
      const view = viewOf(entry, !!this.#working.get(entry.key));
      const closed = ["paid", "dropped", "cancelled"].includes(entry.state);
      const problem = closed ? "" : (this.#problems.get(entry.key) ?? "");
      const gist = JSON.stringify([entry.key, view, problem]);
      rows.set(gist, this.#rows.get(gist) ?? this.#row(entry, view, problem));
    }
    const list = element("orders");
    for (const [gist, row] of this.#rows) if (!rows.has(gist)) row.remove();
    for (const [i, row] of [...rows.values()].entries())
      if (list.children[i] !== row) list.insertBefore(row, list.children[i] ?? null);
    this.#rows = rows;
  }

  #row(entry: Entry, [state, detail, ...actions]: View, problem: string): HTMLElement {
    const row = element<HTMLTemplateElement>("row").content.firstElementChild?.cloneNode(true) as HTMLElement;
    const reference = entry.reference ? `with reference ${entry.reference}` : "";
    const texts = { amount: amountText(entry.amount), to: formatAddress(entry.to), reference, state, detail, problem };
    row.dataset.state = entry.state;
    for (const [name, text] of Object.entries(texts)) part(row, name).textContent = text;
    for (const action of actions) {
      const button = part(row, "actions").appendChild(document.createElement("button"));
      button.textContent = action;
      button.onclick = () => void this.#act(entry, action);
    }
    return row;
  }
}
