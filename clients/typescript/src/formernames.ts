// A payroll is sealed and signed only under its plain name. Earlier releases signed it as it was given, so each
// other spelling is a former name, which is read, and stopped after the seal as an earlier round is.

import { paddingsOf } from "./aliases.js";
import type { Desk } from "./desk.js";
import { plain, spellings } from "./entry.js";
import type { Terms } from "./identity.js";
import { keyOf, stopKeyOf, type Unsigned } from "./kinds.js";
import type { Search } from "./search.js";
import { Series, type Sight } from "./series.js";
import { max } from "./shapes.js";

interface Former {
  series: Series;
  sight: Sight;
  /** Says that it may have rows on their way. */
  isUnstopped: boolean;
  /** The first round with no stop. */
  open: number;
}

const isForwarded = ({ series, sight }: Pick<Former, "series" | "sight">) => sight.records.has(series.forwarding.key);

export class FormerNames {
  #series: Series[] | undefined;
  /** As of the last look. */
  all: Former[] = [];

  constructor(
    private readonly desk: Desk,
    private readonly given: string,
    private readonly placed: bigint,
  ) {}

  /** The last release kept only a hash of each name in the store, so its padding must be guessed. */
  async #findSeries(signal: AbortSignal): Promise<Series[]> {
    const [{ desk, given, placed }, booked] = [this, [] as string[]];
    for (const name of paddingsOf(plain(given)))
      if ((await desk.hasSentRows(name, placed, signal)) !== undefined) booked.push(name);
    return spellings(given, booked).flatMap((name) => (name === plain(given) ? [] : new Series(desk.address, name, placed)));
  }

  /** Returns a sight of the plain name. That comes last, since its seal says what another's stop means. */
  async see(search: Search, own: Series): Promise<Sight> {
    const seen: Omit<Former, "isUnstopped" | "open">[] = [];
    this.#series ??= await this.#findSeries(search.signal);
    for (const series of this.#series) seen.push({ series, sight: await series.see(search) });
    const [ownSight, all] = [await own.see(search), [] as Former[]];
    for (const { series, sight } of seen) {
      // Such a stop is no cancel, which would stop the plain name too.
      const yielded = sight.rounds.filter(({ stop }) =>
        ownSight.rounds.some(({ seal }) => seal && stop && seal.second < stop.second),
      );
      for (const round of yielded) round.yields = true;
      const open = sight.rounds.findIndex(({ stop }) => !stop);
      const openKey = keyOf(series.stop(open, 0n));
      const isKnown = series.name === this.given || !!(await this.desk.hasSentRows(series.name, this.placed, search.signal));
      const isBegun = [...sight.records.keys()].some((key) => stopKeyOf(key) === openKey);
      all.push({ series, sight, open, isUnstopped: isBegun || (open ? !sight.rounds[open - 1]?.yields : isKnown) });
    }
    this.all = all;
    return ownSight;
  }

  /** Returns the attempt by which a row has paid under one of them, or else has been cancelled. */
  outcomeOf(terms: Terms): ReturnType<Series["follow"]> | undefined {
    const ends = this.all.map(({ series, sight }) => series.follow(terms, series.attempt(terms), sight));
    return ends.find(({ last }) => last?.verdict === "paid") ?? ends.find(({ last }) => last && last.verdict !== "failed");
  }

  /** Reports whether one has yielded, and been stopped anew since a seal. That is a cancel by the last release, which knows no other name. */
  isStoppedAgain(sealed: bigint): boolean {
    return this.all.some(({ sight: { rounds } }) => {
      const yielded = rounds.find(({ yields }) => yields)?.stop;
      return rounds.some(({ lastStop }) => yielded && lastStop && lastStop.second > yielded.second && lastStop.second > sealed);
    });
  }

  /** Counts the stops and forwards that a run must pay for. */
  feesToEnd(): number {
    const toForward = this.all.filter((former) => (former.isUnstopped || former.open) && !isForwarded(former));
    return this.all.filter(({ isUnstopped }) => isUnstopped).length + toForward.length;
  }

  /** Returns the next stop, label or forward that one of them needs. */
  next(since: bigint, lasts: (since: bigint) => boolean): Unsigned | undefined {
    const unstopped = this.all.find(({ isUnstopped }) => isUnstopped);
    if (unstopped) return unstopped.series.stop(unstopped.open, since);
    for (const { series, sight, open } of this.all) {
      const { seal, stop, labelled, isForeign } = sight.rounds[open - 1] ?? {};
      if (stop && !seal && !labelled && !isForeign && lasts(stop.second + 1n)) return series.label(open - 1, stop.second);
      const stopped = sight.rounds[0]?.lastStop?.second;
      if (stopped && !isForwarded({ series, sight })) return series.forwarding.forward(max(since, stopped + 1n));
    }
    return undefined;
  }
}
