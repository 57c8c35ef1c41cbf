// What the ledger's table shows of a payroll. The names of its orders are the Go wallet's, so either can go on with the other's run.

import { ensure, isTooLarge, Lasting } from "./errors.js";
import { Identity, seriesHashOf, type Terms } from "./identity.js";
import { conversionKey, needsConversion, numbers, type OrderKey, stopKeyOf } from "./kinds.js";
import type { Node } from "./node.js";
import type { Moment, Search } from "./search.js";
import type { Hex } from "./shapes.js";
import type { OrderRecord } from "./table.js";

/** One of the orders that can pay a row. round counts the payroll's stops, and tries the row's orders that paid nothing in that round. */
export interface Attempt {
  round: number;
  tries: number;
  order: Identity;
}

/** A Sight has the first record of each of a payroll's keys, and lacks none up to its moment. */
export interface Sight {
  at: Moment;
  floor: bigint;
  records: Map<OrderKey, OrderRecord>;
}

/** A range is cut into at most 64 proofs. The largest payroll needs 4. */
const smallestPart = numbers / 64n;

const barred =
  "this key has paid by nonce, and was not converted before the payroll's date, so some rows may have paid; the Go wallet can compare them, and a later date would pay them again";

export class Series {
  /** The hash of each round's series. */
  readonly #rounds: Hex[] = [];

  constructor(
    private readonly payer: Hex,
    readonly name: string,
    readonly placed: bigint,
  ) {}

  attempt({ to, amount, reference }: Terms, round = 0, tries = 0): Attempt {
    return { round, tries, order: this.#order(`${to}/${amount}/${reference}/0/${tries}`, round) };
  }

  /** Follows a row to the attempt that paid, or else to the first that is open. It also returns the last record on the way. */
  follow(terms: Terms, from: Attempt, { records }: Sight): { attempt: Attempt; last: OrderRecord | undefined } {
    for (let attempt = from, last: OrderRecord | undefined; ; ) {
      const { round, tries, order } = attempt;
      const record = records.get(order.key) ?? records.get(stopKeyOf(order.key));
      last = record ?? last;
      if (!record || record.verdict === "paid") return { attempt, last };
      attempt = record.verdict === "stopped" ? this.attempt(terms, round + 1) : this.attempt(terms, round, tries + 1);
    }
  }

  async see(search: Search): Promise<Sight> {
    const sight = await search.seek((node) => this.#seeAt(search, node));
    if (sight) return sight;
    search.conclude();
    throw new Lasting(
      "the ledger no longer remembers the orders of the payroll's date; go on with the Go wallet, since a later date would pay all rows again",
    );
  }

  async #seeAt(search: Search, node: Node): Promise<Sight | undefined> {
    let sight: Sight | undefined;
    let newest = 0n;
    const read = async (first: OrderKey, last: OrderKey): Promise<void> => {
      const part = await search
        .tableAt(node, this.placed, [first, last])
        .catch((error) => (isTooLarge(error) && last - first > smallestPart ? undefined : Promise.reject(error)));
      if (!part) return read(first, (first + last) / 2n).then(() => read((first + last) / 2n + 1n, last));
      const { moment, view } = part;
      // A stop comes first in its series. An older part could lack a row that paid before it.
      ensure(moment.block.tip.seq >= newest, "its proofs of the payroll go back in time");
      newest = moment.block.tip.seq;
      sight ??= { at: moment, floor: view.floor, records: new Map() };
      const conversion = view.find(conversionKey, this.placed);
      if (conversion.verdict !== "open") sight.records.set(conversionKey, conversion);
      for (const record of view.records(this.placed, first, last).reverse()) sight.records.set(record.key, record);
    };
    for (let round = 0; ; round++) {
      const stop = stopKeyOf(this.#order("", round).key);
      await read(stop, stop + numbers - 1n);
      if (!sight?.records.has(stop)) return sight;
    }
  }

  #order(id: string, round: number): Identity {
    const name = round ? `${this.name}\0${round}` : this.name;
    this.#rounds[round] ??= seriesHashOf(this.payer, name, this.placed);
    return new Identity(this.payer, id, this.placed, name, this.#rounds[round]);
  }
}

/** Throws if a payment by nonce may have paid a row. */
export function checkUnbarred({ at, records }: Sight): void {
  if (needsConversion(at.account) || records.has(conversionKey)) throw new Lasting(barred);
}
