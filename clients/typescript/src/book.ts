// A wallet's orders: one text for each, and a list. The ledger keeps an order from paying twice, and this only saves asking it.

import * as v from "valibot";
import { digest } from "./digest.js";
import { Entry, isClosed, sameDate } from "./entry.js";
import type { Released } from "./released.js";
import { type Header, Uint } from "./shapes.js";
import type { Store } from "./store.js";
import { Text } from "./text.js";

/** How many closed orders stay in the list. */
const closedListed = 50;

/** A line is only a hint of its order's text. It has a height while the order is in a block that may not be anchored. */
const Line = v.object({ key: v.string(), closed: v.boolean(), height: v.optional(Uint) });
type Line = v.InferOutput<typeof Line>;

export class Book {
  readonly #list: Text<Line[]>;

  constructor(
    private readonly store: Store,
    private readonly name: string,
    private readonly released: Released,
  ) {
    this.#list = new Text(store, name, v.array(Line));
  }

  async find(key: string, signal: AbortSignal): Promise<Entry | undefined> {
    return present(await this.#text(key).read(signal)) ?? this.released.find(key, signal);
  }

  /** Records an order, unless the book has one with its key that is not to be replaced. It returns the book's. */
  async enter(entry: Entry, signal: AbortSignal, replaces: (other: Entry) => boolean): Promise<Entry> {
    await this.#list.change(signal, (lines = []) =>
      withLine(
        lines.filter(({ key, closed }) => key !== entry.key || !closed),
        entry.key,
      ),
    );
    const entered = await this.#text(entry.key).change(signal, (now = entry) => (now.withdrawn || replaces(now) ? entry : now));
    return isClosed(entered) ? this.change(entered, signal, () => undefined) : entered;
  }

  /** Changes an order in one step, unless it is closed. If the book lacks it, it starts as given. */
  async change(entry: Entry, signal: AbortSignal, change: (entry: Entry) => Partial<Entry> | undefined): Promise<Entry> {
    // An order must be listed before its payment can leave, or no later page would see it through.
    await this.#list.change(signal, (lines = []) => withLine(lines, entry.key));
    const changed = await this.#text(entry.key).change(signal, (saved) => {
      const now = present(saved) ?? entry;
      return isClosed(now) || !sameDate(now, entry) ? now : { ...now, ...change(now) };
    });
    const { key, outcome } = changed;
    const line = { key, closed: isClosed(changed), height: isClosed(changed) ? undefined : outcome?.block.height };
    if (outcome || line.closed) await this.#list.change(signal, (lines = []) => withLine(lines, key, line));
    return changed;
  }

  /** Takes an order out, if nothing has been signed for it. Its line stays, since another call may be about to sign. */
  async withdraw(entry: Entry, signal: AbortSignal): Promise<void> {
    const isUnsigned = (now: Entry) => (now.state === "recorded" || now.state === "held") && !now.payment && !now.void;
    await this.#text(entry.key).change(signal, (now = entry) =>
      isUnsigned(now) && sameDate(now, entry) ? { ...now, withdrawn: true } : now,
    );
  }

  /** Lists the open orders and the latest closed ones, oldest first. */
  async orders(signal: AbortSignal): Promise<Entry[]> {
    const [old, lines = []] = await Promise.all([this.released.orders(signal), this.#list.read(signal)]);
    return this.#findAll([...new Set([...old, ...lines].map(({ key }) => key))], signal);
  }

  /** Lists the keys of the open orders and the latest closed ones. */
  async keys(signal: AbortSignal): Promise<string[]> {
    return ((await this.#list.read(signal)) ?? []).map(({ key }) => key);
  }

  /** Lists the open orders that were in a block no higher than an anchored one. */
  async certifiedBy({ height }: Header, signal: AbortSignal): Promise<Entry[]> {
    const lines = (await this.#list.read(signal)) ?? [];
    const keys = lines.filter((line) => line.height !== undefined && line.height <= height).map(({ key }) => key);
    return this.#findAll(keys, signal);
  }

  async #findAll(keys: string[], signal: AbortSignal): Promise<Entry[]> {
    // Node warns of a signal that many calls listen to.
    return (await Promise.all(keys.map((key) => this.find(key, AbortSignal.any([signal]))))).filter((entry) => !!entry);
  }

  #text(key: string): Text<Entry> {
    return new Text(this.store, `${this.name}.${digest(key)}`, Entry);
  }
}

const present = (entry: Entry | undefined) => (entry?.withdrawn ? undefined : entry);

function withLine(lines: Line[], key: string, update?: Line): Line[] {
  const all = lines.some((line) => line.key === key) ? lines : [...lines, { key, closed: false }];
  const updated = all.map((line) => (line.key === key && !line.closed ? (update ?? line) : line));
  const old = new Set(updated.filter(({ closed }) => closed).slice(0, -closedListed));
  return updated.filter((line) => !old.has(line));
}
