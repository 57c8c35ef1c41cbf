// The single orders that a store has seen paid, by payee. The book lists only the last few, and a payroll may be like any.

import * as v from "valibot";
import { alike } from "./compare.js";
import type { Terms } from "./identity.js";
import { Hash, Uint } from "./shapes.js";
import type { Store } from "./store.js";
import { Text } from "./text.js";

/** One is followed once a payroll has paid a like row, whose caller has so called it another debt. */
const PaidOrder = v.object({ key: v.string(), id: v.string(), to: Hash, amount: Uint, reference: Uint, followed: v.boolean() });
export type PaidOrder = v.InferOutput<typeof PaidOrder>;

/** Payees with the same first byte share a text, which keeps this many. */
const mostKept = 200;

export class PaidOrders {
  constructor(
    private readonly store: Store,
    private readonly name: string,
  ) {}

  async add(order: PaidOrder, signal: AbortSignal): Promise<void> {
    await this.#text(order.to).change(signal, (orders = []) =>
      orders.some(({ key, followed }) => key === order.key && followed)
        ? orders
        : [...orders.filter(({ key }) => key !== order.key), order].slice(-mostKept),
    );
  }

  /** Returns those of its own and some others that are like a row, and are not followed. */
  async like(rows: Terms[], others: PaidOrder[], signal: AbortSignal): Promise<PaidOrder[]> {
    const starts = [...new Set(rows.map(({ to }) => to.slice(0, 2)))];
    // Node warns of a signal that many calls listen to.
    const kept = await Promise.all(starts.map((start) => this.#text(start).read(AbortSignal.any([signal]))));
    const orders = [...new Map([...others, ...kept.flatMap((some) => some ?? [])].map((order) => [order.key, order])).values()];
    const rowsLike = new Map<string, Terms[]>(orders.map(({ to, amount }) => [to + amount, []]));
    for (const row of rows) rowsLike.get(row.to + row.amount)?.push(row);
    return orders.filter((order) => !order.followed && rowsLike.get(order.to + order.amount)?.some((row) => alike(row, order)));
  }

  #text(payee: string): Text<PaidOrder[]> {
    return new Text(this.store, `${this.name}.${payee.slice(0, 2)}`, v.array(PaidOrder));
  }
}
