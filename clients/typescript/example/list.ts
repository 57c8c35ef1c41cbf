// The orders that were entered in this browser. The ledger keeps them from paying twice, and this only lets the page show and finish them.

import { browserStore, orderOfRequest, parseRequest, toJSON } from "../src/index.js";
import { amountText } from "./forms.js";

export interface Entry {
  key: string;
  to: string;
  amount: bigint;
  reference: bigint;
  /** A payment request's, which has its terms. The fields above then only sum them up. */
  link?: string;
  /** A refused order's name was used before, and no wallet can sign an invalid one. Their remarks say why. */
  state: "unsent" | "sent" | "committed" | "paid" | "cancelled" | "refused" | "invalid" | "expired";
  /** Says that it had paid before this browser sent anything. */
  earlier?: boolean;
  /** The latest transactions that this browser has signed for it, or to cancel it. */
  signed?: string[];
  /** When its user last asked for it to be paid. */
  askedAt: number;
  cancelAsked?: boolean;
  remark?: string;
  /** Its latest transaction, and the fork and the time of the block that has it. */
  id?: string | undefined;
  fork?: bigint | undefined;
  time?: bigint | undefined;
}

export const closedKept = 50;
export const isClosed = ({ state }: Entry) => state !== "unsent" && state !== "sent" && state !== "committed";
/** Such an order has left its name unused. */
const isVoid = ({ state }: Entry) => state === "invalid" || state === "expired";

export const equalIsOpen = "An equal order is still open below. Let it end or cancel it, or give both a reference of their own.";

/** Two may be one debt if they differ only in that one has no reference. */
const alike = (a: Entry, b: Entry) =>
  a.to === b.to && a.amount === b.amount && (a.reference === b.reference || !a.reference || !b.reference);

const termsOf = ({ link }: Entry) => link && toJSON(orderOfRequest(parseRequest(link, { asRead: true })).transfers);

const advice: Partial<Record<Entry["state"], string>> = {
  paid: "and it has paid. A second payment needs a new name.",
  cancelled: "and it was cancelled. To pay it, give it a new name.",
  refused: "and it was refused, as it says below.",
};

const revive = (field: string, value: unknown) =>
  ["amount", "reference", "fork", "time"].includes(field) ? BigInt(value as string) : value;

/** All tabs share one text, which each changes in one step. */
export class List {
  readonly #store = browserStore();

  constructor(private readonly name: string) {}

  read(): Promise<Entry[]> {
    return this.#update((entries) => entries);
  }

  async add(entry: Entry): Promise<void> {
    await this.#update((all) => {
      const entries = all.filter((other) => other.key !== entry.key || !isVoid(other));
      const known = entries.find(({ key }) => key === entry.key);
      if (known && entry.link)
        throw new Error(
          termsOf(known) === termsOf(entry)
            ? "This request is already listed below, and it pays only once."
            : `A request with this ID and other terms is listed below, for ${amountText(known.amount)}. One ID pays only once, so ask its payee for a request with a new one.`,
        );
      if (!entry.link && entries.some((other) => !isClosed(other) && alike(other, entry))) throw new Error(equalIsOpen);
      if (!known) return [...entries, entry];
      throw new Error(
        `There is already an order of this name, for ${amountText(known.amount)}, ${advice[known.state] ?? "and it is still open below."}`,
      );
    });
  }

  /** Changes an order unless it is closed. */
  async change(key: string, change: (entry: Entry) => Partial<Entry>): Promise<void> {
    await this.#update((entries) =>
      entries.map((entry) => (entry.key === key && !isClosed(entry) ? { ...entry, ...change(entry) } : entry)),
    );
  }

  async #update(change: (entries: Entry[]) => Entry[]): Promise<Entry[]> {
    let entries: Entry[] = [];
    await this.#store.update(this.name, (text) => {
      entries = change(JSON.parse(text || "[]", revive));
      const old = entries.filter(isClosed).slice(0, -closedKept);
      entries = entries.filter((entry) => !old.includes(entry));
      return toJSON(entries);
    });
    return entries;
  }
}
