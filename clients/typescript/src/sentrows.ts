// The keys of a payroll's rows that have been sent and may yet pay. They only serve to refuse a run that has changed one of those rows.

import * as v from "valibot";
import { type OrderKey, orderLifeSeconds, stopKeyOf } from "./kinds.js";
import type { Sight } from "./series.js";
import { max, Uint } from "./shapes.js";
import type { Store } from "./store.js";
import { Text } from "./text.js";

/** The keys are in hex, with spaces between. No payment of theirs was signed from a later second than since. */
const Note = v.object({ keys: v.string(), since: Uint });
type Note = v.InferOutput<typeof Note>;

const none: Note = { keys: "", since: 0n };

export class SentRows {
  readonly #text: Text<Note>;

  constructor(store: Store, name: string) {
    this.#text = new Text(store, name, Note);
  }

  async open(sight: Sight, signal: AbortSignal): Promise<OrderKey[]> {
    return stillOpen((await this.#text.read(signal)) ?? none, sight);
  }

  /** Adds some keys, and drops those that a sight has closed. */
  async note(keys: OrderKey[], since: bigint, sight: Sight, signal: AbortSignal): Promise<void> {
    await this.#text.change(signal, (note = none) => ({
      keys: [...new Set([...stillOpen(note, sight), ...keys])].map((key) => key.toString(16)).join(" "),
      since: max(note.since, since),
    }));
  }
}

function stillOpen({ keys, since }: Note, { at, floor, records }: Sight): OrderKey[] {
  if (!keys || since <= floor || at.second > since + orderLifeSeconds) return [];
  return keys
    .split(" ")
    .map((hex) => BigInt(`0x${hex}`))
    .filter((key) => !records.has(key) && !records.has(stopKeyOf(key)));
}
