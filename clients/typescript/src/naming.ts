// The spellings of a payroll's name. The first to be sealed wins, and stops its rivals as it would earlier rounds.

import type { Desk } from "./desk.js";
import { plain, spellings } from "./entry.js";
import { ensure, Lasting } from "./errors.js";
import { paymentID } from "./hashes.js";
import { conversionKey, type Unsigned } from "./kinds.js";
import { Wait } from "./receipts.js";
import { otherSheet } from "./seal.js";
import { Search } from "./search.js";
import { Series } from "./series.js";
import { max, maxUint64 } from "./shapes.js";

/** Ends a run whose seal has lost to that of another spelling. */
export class Respelled extends Lasting {}

interface Spelled {
  name: string;
  given: boolean;
  booked: boolean;
  paid: boolean;
  /** The second of its first record. */
  began: bigint;
}

const never = maxUint64;

/** The plain one is last. The given one will do only if every device looks it up. */
const chosenOf = <S extends Spelled>(all: S[]): S | undefined =>
  all.findLast(({ paid }) => paid) ??
  all.findLast(({ began }) => began < never && all.every((other) => began <= other.began)) ??
  all.findLast(({ booked }) => booked) ??
  all.findLast(({ given, name }) => given && spellings(plain(name)).includes(name)) ??
  all.at(-1);

/** Returns the others that may have rows on their way. A run that sealed later than the chosen one gives way by itself. */
const rivalsIn = <S extends Spelled>(all: S[], chosen = chosenOf(all)): S[] =>
  all.filter(
    ({ name, given, booked, paid, began }) =>
      chosen &&
      name !== chosen.name &&
      ((name !== plain(name) && (booked || given)) || paid || (began < never && began <= chosen.began)),
  );

export class Naming {
  readonly #began = performance.now();
  /** The round in which this call stops each other name. */
  readonly #stopping = new Map<string, number>();

  constructor(
    private readonly desk: Desk,
    private readonly given: string,
    private readonly placed: bigint,
    private readonly signal: AbortSignal,
  ) {}

  /** Returns the name that the payroll goes on under, and how many others a run must stop. */
  async choose(): Promise<{ name: string; rivals: number }> {
    const all = await this.#see();
    return { name: chosenOf(all)?.name ?? this.given, rivals: rivalsIn(all).length };
  }

  /** Follows the seal of the chosen name. */
  async stopOthers(chosen: string): Promise<void> {
    for (let last: string | undefined; ; ) {
      const all = await this.#see();
      if ((chosenOf(all)?.name ?? chosen) !== chosen && !this.#stopping.size)
        throw new Respelled("another device has begun the payroll under another spelling of its name");
      const others = rivalsIn(
        all,
        all.find(({ name }) => name === chosen),
      );
      const next = others.find(({ name, open }) => open <= (this.#stopping.get(name) ?? open));
      if (!next) {
        const labels = all.flatMap(({ name, labelOf }) => labelOf(this.#stopping.get(name) ?? -1) ?? []);
        await Promise.allSettled(labels.map((label) => this.#post(label))); // the stops bind without them
        const paid = others.find((n) => n.paid);
        if (paid) throw new Lasting(`${otherSheet}, which it spells ${JSON.stringify(paid.name)}, and has paid rows`);
        return;
      }
      ensure(next.name !== last, "no node shows that another spelling of the payroll's name is stopped");
      last = next.name;
      this.#stopping.set(last, this.#stopping.get(last) ?? next.open);
      await this.#post(next.stop);
    }
  }

  async #post(unsigned: Unsigned): Promise<void> {
    const { desk, signal } = this;
    const payment = await desk.sign(unsigned, signal);
    const id = paymentID(desk.chain.genesis.chainID, payment);
    const outcome = await new Wait(desk.chain, { id, payment, want: "final" }, signal).round();
    if (outcome?.place) await desk.registrar.learn(outcome, signal);
  }

  /** Asks no node if the name has only one spelling. */
  async #see() {
    const [{ desk, signal }, placed, names] = [this, this.placed, spellings(this.given)];
    if (names.length === 1) return [];
    const search = await Search.begin(desk.chain, desk.address, signal, this.#began);
    const all = [];
    for (const name of names) {
      const series = new Series(desk.address, name, placed);
      const { records, rounds, at } = await series.see(search);
      const open = rounds.findIndex(({ stop }) => !stop);
      all.push({
        name,
        open,
        stop: series.stop(open, max(at.second, placed)),
        labelOf: (round: number) => {
          const { seal, stop, labelled, isForeign } = rounds[round] ?? {};
          return stop && !seal && !labelled && !isForeign ? series.label(round, stop.second) : undefined;
        },
        paid: [...records.values()].some(({ verdict }) => verdict === "paid"),
        began: [...records].reduce(
          (first, [key, { second }]) => (key !== conversionKey && second < first ? second : first),
          never,
        ),
        given: name === this.given,
        booked: await desk.hasSentRows(name, placed, signal),
      });
    }
    return all;
  }
}
