// A payroll's sheet, what it costs, and which of its rows have paid.

import * as v from "valibot";
import { sightAccount } from "./accounts.js";
import type { Chain } from "./chain.js";
import { NeedsArchive, PayrollChanged, Refusal, Unknown } from "./errors.js";
import { retry } from "./failover.js";
import { orderLifeSeconds } from "./kinds.js";
import type { Look } from "./look.js";
import type { Node } from "./node.js";
import { type Name, type Row, transfersOf } from "./order.js";
import { checkUnopened, type Payee, unopenedOf } from "./payee.js";
import { mostFee, presentRules } from "./rules.js";
import { Bytes, Hash, list, max } from "./shapes.js";
import {
  byTerms,
  mostSteps,
  orderKeyOf,
  paying,
  readTransaction,
  type Steps,
  type Transfer,
  termsOf,
  transfersInStep,
} from "./transaction.js";
import type { LastingOrder } from "./trie.js";

/** A Payroll is one order of many rows. Its name is its ID, and pays once for ever, so a recurring one needs its month. */
export interface Payroll {
  name: string;
  /** Its own date, if it has one, which is a part of its terms. */
  placed?: Date;
  /** They may come in any order. */
  rows: Row[];
  /** Allows rows that have one payee and amount, and not a reference each of their own. */
  payDuplicates?: boolean;
}

export interface PayrollOutcome {
  name: string;
  state: Look["state"];
  /** Says of each row whether it has paid, and is final. It is empty unless the rows are the sheet that began. */
  paid: boolean[];
  /** Names the payrolls that have corrected a cancelled one, and have paid rows. Those count in paid, and not in the state. */
  corrections: string[];
  /** Says that a correction is open or may be on its way, so that a row which has not paid still may. */
  correcting: boolean;
  /** Says that this call has sent nothing. */
  earlier: boolean;
}

export interface Preview extends PayrollOutcome {
  total: bigint;
  /** What the unpaid rows add up to, and the most that they cost in fees. */
  owed: bigint;
  fees: bigint;
  /** What the balance must cover. A payroll that has begun holds what it owes, and needs only its fees. */
  needed: bigint;
  /** The final balance, or the committed one if that is more and the final one falls short. */
  balance: bigint;
  /** How many payees have no account yet. */
  unopened: number;
  /** The rows that may be the same debt as another. */
  duplicates: number[];
}

/** A Sheet is a payroll's rows as its steps have them. */
export class Sheet {
  readonly steps: Steps;
  /** Each has its place among the caller's rows. */
  readonly sorted: (Transfer & Payee & { row: number })[];

  constructor(
    readonly name: Name,
    readonly rows: Row[],
  ) {
    const transfers = transfersOf(rows, "rows", mostSteps * transfersInStep);
    this.sorted = transfers
      .map(({ to, amount, reference }, row) => ({ to, amount, reference, row, typed: rows[row]?.to ?? to }))
      .sort(byTerms);
    this.steps = paying(this.sorted);
  }

  began(record: LastingOrder | undefined): boolean {
    return record?.terms === termsOf(this.steps, this.name.placed);
  }

  outcome({ state, record }: Pick<Look, "state" | "record">, earlier = true): PayrollOutcome {
    const paid = new Array<boolean>(this.began(record) || !record?.terms ? this.rows.length : 0).fill(state === "paid");
    for (let step = 0; state !== "paid" && step * transfersInStep < paid.length; step++)
      if (record?.has(step))
        for (const { row } of this.sorted.slice(step * transfersInStep, (step + 1) * transfersInStep)) paid[row] = true;
    return { name: this.name.key, state, paid, corrections: [], correcting: false, earlier };
  }

  /** It throws if a row that is still to pay has a doubtful payee. */
  async preview(chain: Chain, seen: Look, signal: AbortSignal, outcome = this.outcome(seen)): Promise<Preview> {
    const begins = seen.state === "unpaid";
    const due = begins || seen.state === "open" ? this.sorted.filter(({ row }) => !outcome.paid[row]) : [];
    const [rules, strangers] = await Promise.all([presentRules(chain, signal), unopenedOf(chain, due, signal)]);
    await checkUnopened(chain, strangers, signal);
    const unopened = new Set(strangers.map(({ to }) => to)).size;
    const expiry = new Date(1000 * Number(chain.nodes.now() + orderLifeSeconds));
    // The payroll's own record costs as much as a new account.
    const [fee, openings] = [mostFee(rules, expiry), BigInt(unopened + Number(begins))];
    const fees = BigInt(due.length) * fee + openings * (mostFee(rules, expiry, true) - fee);
    const owed = due.reduce((sum, { amount }) => sum + amount, 0n);
    const [needed, final] = [begins ? owed + fees : fees, seen.records.account.balance];
    const balance = final >= needed ? final : max(final, (await sightAccount(chain, this.name.payer, signal)).committed.balance);
    return { ...outcome, total: this.steps.total, owed, fees, needed, balance, unopened, duplicates: this.#duplicates() };
  }

  #duplicates(): number[] {
    const repeats = ({ to, amount, reference }: Transfer, before?: Transfer) =>
      before?.to === to && before.amount === amount && (before.reference === reference || !before.reference);
    return this.sorted
      .filter((transfer, i) => repeats(transfer, this.sorted[i - 1]))
      .map(({ row }) => row)
      .sort((a, b) => a - b);
  }

  /** Marks an unpaid row for each of some transfers that has one. */
  mark(paid: boolean[], transfers: Transfer[]): void {
    const left = transfers.toSorted(byTerms).reverse();
    for (const transfer of this.sorted.filter(({ row }) => !paid[row])) {
      const compare = () => byTerms(left.at(-1) as Transfer, transfer);
      while (left.length && compare() < 0) left.pop();
      if (left.length && !compare()) paid[transfer.row] = !!left.pop();
    }
  }

  /** Returns the caller's rows, less one for each that has paid. */
  without(paid: Transfer[]): Row[] {
    const [gone, taken] = [paid.toSorted(byTerms), new Set<number>()];
    for (const transfer of this.sorted) {
      const next = gone[taken.size];
      if (next && !byTerms(next, transfer)) taken.add(transfer.row);
    }
    const lacking = gone[taken.size];
    if (lacking) throw new PayrollChanged(this.name.key, lacking);
    return this.rows.filter((_, row) => !taken.has(row));
  }
}

const Postings = v.object({
  postings: list(v.object({ posting: v.object({ transaction: Hash }) })),
  next: v.string(),
  more: v.boolean(),
});
const Signed = v.object({ transaction: Bytes });

/** Returns the rows that a payroll has paid. Its record's terms bear each step out, so they need no other proof. */
export function paidRows(chain: Chain, name: Name, record: LastingOrder, signal: AbortSignal): Promise<Transfer[]> {
  const [found, key] = [new Map<number, Transfer[]>(), orderKeyOf(name)];
  let wanted =
    record.state === "paid" ? mostSteps : Array.from({ length: mostSteps }).filter((_, step) => record.has(step)).length;
  const search = async (node: Node) => {
    for (let cursor = "", more = true; found.size < wanted; ) {
      if (!more) throw new Refusal("gone", "it lacks some of the payroll's transactions");
      const path = `/v1/accounts/${name.payer}/postings?status=final&order=newest&limit=1000${cursor}`;
      const { said } = await node.ask(path, Postings, signal);
      [cursor, more] = [`&cursor=${encodeURIComponent(said.next)}`, said.more];
      for (const { posting } of said.postings) {
        if (found.size >= wanted) break;
        const read = readTransaction(
          (await node.ask(`/v1/transactions/${posting.transaction}/proof`, Signed, signal)).said.transaction,
        );
        if (read?.key !== key || read.terms !== record.terms || !record.has(read.step)) continue;
        found.set(read.step, read.transfers);
        wanted = Math.min(wanted, read.steps);
      }
    }
    return [...found.values()].flat();
  };
  return retry(signal, () => chain.nodes.sweep(signal, search)).catch((error: unknown) => {
    throw error instanceof Unknown ? new NeedsArchive(name.key, error) : error;
  });
}
