// A changed row is a new order, and no proof shows a row that is on its way. So a row is signed only once the
// ledger has anchored its sheet's seal in one round, and a stop of each earlier round: see journal/sealed-payrolls.md.

import { digest } from "./digest.js";
import { ensure, Lasting } from "./errors.js";
import type { Terms } from "./identity.js";
import { orderLifeSeconds, type Unsigned } from "./kinds.js";
import { type Attempt, isCancelled, type Round, type Series, type Sight } from "./series.js";
import { max } from "./shapes.js";
import type { OrderRecord } from "./table.js";

export const otherSheet = "another run has a different sheet under the payroll's name";

/** Stands for some rows, in any order. */
function hashOf(rows: Terms[]): bigint {
  const lines = rows.map(({ to, amount, reference }) => `${to}/${amount}/${reference}`);
  return BigInt(`0x${digest(lines.sort().join("\n")).slice(0, 16)}`);
}

type OpenRow = { terms: Terms; attempt: Attempt };

const openRound = ({ rounds }: Sight) => rounds.findIndex(({ stop }) => !stop);

/** Records have only seconds, so a seal must enter in a later one than this of the round before. */
const began = (round: Round | undefined) => (round?.seal ?? round?.stop)?.second ?? 0n;

/** A Go book that has waived a round's stop may go on to pay or cancel in that round. */
function checkNoneRevived({ rounds, floor }: Sight): void {
  for (const { stop, lastSeal, lastStop } of rounds)
    if (stop && stop.second <= floor && [lastSeal, lastStop].some((later) => later && later.second > stop.second))
      throw new Lasting("another device has gone back to an ended round of the payroll; go on with the Go wallet");
}

/** A Sealing is one call's work on its sheet's seal. */
export class Sealing {
  readonly #sheet: bigint;
  /** The only round in which the call may sign rows, or -1 once that is cancelled. */
  round = 0;
  /** Says that another sheet may have rows on their way, so that this one must be sealed even with nothing to pay. */
  replaces = false;

  constructor(
    private readonly series: Series,
    rows: Terms[],
    /** Reports whether a row that is signed from a second has time to enter. */
    private readonly lasts: (since: bigint, sight: Sight) => boolean,
  ) {
    this.#sheet = hashOf(rows);
  }

  holds(round: Round | undefined): boolean {
    return round?.sheet === this.#sheet;
  }

  /** Reports whether this sheet has gone on after a row's cancels, so lately that its rows may still enter. */
  isResumed({ rounds, floor, at, undoneBefore }: Sight, own: OrderRecord | undefined, former: OrderRecord | undefined): boolean {
    const cancelled = max(own && own.verdict !== "failed" ? own.second : 0n, former?.second ?? 0n);
    const isUndone =
      (own?.verdict === "stopped" && isCancelled(rounds, rounds.length - 3)) ||
      undoneBefore > max(cancelled, rounds.at(-2)?.seal?.second ?? 0n);
    const since = rounds.at(-2)?.lastSeal?.second ?? 0n;
    return this.holds(rounds.at(-2)) && isUndone && since > floor && since + orderLifeSeconds >= at.second;
  }

  /** Picks the round, and returns how many seals and stops must be paid for first. */
  begin(sight: Sight, rows: OpenRow[]): number {
    const [free, newest] = [sight.rounds.length - 1, sight.rounds.at(-2)];
    const isSealed = this.holds(newest);
    this.round = isSealed ? free - 1 : free;
    this.replaces = this.round > openRound(sight);
    return this.round - openRound(sight) + (!isSealed ? 1 : this.#hidesTry(sight, rows) ? 2 : 0);
  }

  /** Rows are signed from their seal's second, so none can enter once the ledger has forgotten that seal. */
  since({ rounds }: Sight): bigint {
    return rounds[this.round]?.lastSeal?.second ?? 0n;
  }

  /** Returns the payment that must enter next, or nothing once the rows may be signed. */
  next(sight: Sight, rows: OpenRow[]): Unsigned | undefined {
    const [open, since] = [openRound(sight), max(sight.at.second, this.series.placed)];
    while (this.round >= 0 && this.round < open) this.round = isCancelled(sight.rounds, this.round) ? -1 : this.round + 1;
    if (this.round < 0) return undefined;
    checkNoneRevived(sight);
    const { lastSeal: seal, sheet } = sight.rounds[this.round] ?? {};
    if (!seal) return this.series.seal(this.round, this.#sheet, max(since, began(sight.rounds[this.round - 1]) + 1n));
    ensure(sheet !== undefined, "no node shows which sheet has sealed the payroll");
    if (sheet !== this.#sheet) throw new Lasting(`${otherSheet}, and has sealed that`);
    // A stop of the seal's own second would pass for a cancel.
    const after = max(since, seal.second + 1n);
    if (open < this.round) return this.series.stop(open, after);
    if (this.#hidesTry(sight, rows)) {
      this.round++;
      return this.next(sight, rows);
    }
    return rows.length && !this.lasts(seal.second, sight) ? this.series.renewal(this.round, this.#sheet, after) : undefined;
  }

  /** A Go book with a waiver could see a renewed seal and not a row's earlier try, so that row needs a new round. */
  #hidesTry(sight: Sight, rows: OpenRow[]): boolean {
    const since = this.since(sight);
    const [lasts, isRenewed] = [this.lasts(since, sight), since !== sight.rounds[this.round]?.seal?.second];
    const firstTried = (terms: Terms) => sight.records.get(this.series.attempt(terms, this.round).order.key)?.second ?? 0n;
    return rows.some(({ terms, attempt }) => attempt.tries && (!lasts || (isRenewed && firstTried(terms) < since)));
  }
}
