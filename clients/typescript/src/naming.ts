// The spellings of a payroll's name. One is sealed, and the others are then stopped, as earlier rounds are.

import type { Desk } from "./desk.js";
import { plain, spellings } from "./entry.js";
import { ensure, Lasting } from "./errors.js";
import { paymentID } from "./hashes.js";
import { conversionKey } from "./kinds.js";
import { Wait } from "./receipts.js";
import { otherSheet } from "./seal.js";
import { Search } from "./search.js";
import { Series } from "./series.js";
import { max } from "./shapes.js";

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

  /** Returns the name under which the ledger has paid or else begun the payroll, or else the store's, or else the plain one. */
  async choose(): Promise<string> {
    const all = (await this.#see()).reverse();
    return (all.find((n) => n.paid) ?? all.find((n) => n.begun) ?? all.find((n) => n.booked))?.name ?? plain(this.given);
  }

  /** Follows the seal of the chosen name. */
  async stopOthers(chosen: string): Promise<void> {
    const { desk, signal } = this;
    for (let last: string | undefined; ; ) {
      const others = (await this.#see()).filter(
        ({ name, begun, booked }) => name !== chosen && (begun || (name !== plain(name) && (booked || name === this.given))),
      );
      const next = others.find(({ name, open }) => open <= (this.#stopping.get(name) ?? open));
      if (!next) {
        const paid = others.find((n) => n.paid);
        if (paid) throw new Lasting(`${otherSheet}, which it spells ${JSON.stringify(paid.name)}, and has paid rows`);
        return;
      }
      ensure(next.name !== last, "no node shows that another spelling of the payroll's name is stopped");
      last = next.name;
      this.#stopping.set(last, this.#stopping.get(last) ?? next.open);
      const payment = await desk.sign(next.stop, signal);
      await new Wait(desk.chain, { id: paymentID(desk.chain.genesis.chainID, payment), payment, want: "final" }, signal).round();
    }
  }

  /** Asks no node if the name has only one spelling. It reads the plain one last, since that is sealed before the others are stopped. */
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
        paid: [...records.values()].some(({ verdict }) => verdict === "paid"),
        begun: records.size > Number(records.has(conversionKey)),
        booked: await desk.hasSentRows(name, placed, signal),
      });
    }
    return all;
  }
}
