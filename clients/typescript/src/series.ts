// What the ledger's table shows of a payroll. The names of its orders are the Go wallet's, so either can go on with the other's run.

import { ensure, isTooLarge, Lasting } from "./errors.js";
import { Identity, memoOf, seriesHashOf, stopOf, type Terms } from "./identity.js";
import { conversionKey, needsConversion, numbers, type OrderKey, sentBy, sinceOf, stopKeyOf, type Unsigned } from "./kinds.js";
import type { Node } from "./node.js";
import type { Moment, Search } from "./search.js";
import { type Hex, max } from "./shapes.js";
import type { OrderRecord } from "./table.js";

/** One of the orders that can pay a row. round counts the payroll's stops, and tries the row's orders that paid nothing in that round. */
export interface Attempt {
  round: number;
  tries: number;
  /** Numbers equal rows, which only the Go wallet pays. */
  twin: number;
  order: Identity;
}

/** A Round is one series of a payroll, which one sheet may seal and a stop ends. */
export interface Round {
  seal: OrderRecord | undefined;
  stop: OrderRecord | undefined;
  /** Rows are signed from the second of the last seal. */
  lastSeal: OrderRecord | undefined;
  lastStop: OrderRecord | undefined;
  /** The first second in which any payroll sealed its series. */
  firstSealed: bigint | undefined;
  /** Whose its stop is, if a label shows that. */
  labelled: "own" | "foreign" | undefined;
  /** The hash of the sheet that has sealed a round which is not stopped, if a node shows that. */
  sheet?: bigint | undefined;
  /** Says that the stop is proven to be another payroll's, whose series has the same short hash. */
  isForeign?: boolean;
  /** Says that the stop leaves a former name's rows to the plain one. */
  yields?: boolean;
}

const ownBits = 1n << 25n;
/** The top 24 bits of a seal's number. They show that a record is some payroll's seal, and the other bits show whose. */
const sealMark = numbers - ownBits;
/** The same for the label of a stop. */
const labelMark = sealMark - ownBits;

/** Reports whether only another payroll had sealed a round's series by some second. */
const isNamesakes = (round: Round | undefined, second: bigint) =>
  round?.firstSealed !== undefined && round.firstSealed <= second && !(round.seal && round.seal.second <= second);

/** A stop only moves the rows on if the next round was sealed in an earlier second, or if it is another payroll's. */
export function isCancelled(rounds: Round[], round: number): boolean {
  const { stop, isForeign, yields } = rounds[round] ?? {};
  if (!stop || isForeign || yields) return false;
  const isEarlier = (record: OrderRecord | undefined) => !!record && record.second < stop.second;
  // Another payroll's stop may have spent the round after it.
  const next = rounds.slice(round + 1).find((later) => isEarlier(later.seal) || !isEarlier(later.stop));
  return !isEarlier(next?.seal);
}

/** A Sight has the first record of each of a payroll's keys, and lacks none up to its moment. */
export interface Sight {
  at: Moment;
  floor: bigint;
  /** How many payments the key had made by the newest of its proofs. */
  sentAtMost: bigint;
  records: Map<OrderKey, OrderRecord>;
  /** The last is neither sealed nor stopped. */
  rounds: Round[];
  /** The second of the Go wallet's last note that it undoes the earlier cancels. */
  undoneBefore: bigint;
}

/** A range is cut into at most 64 proofs. The largest payroll needs 4. */
const smallestPart = numbers / 64n;

/** How many equal rows may have stayed unpaid before one that paid. It is shared among the records that are looked at. */
const twinsTried = 250_000;

const barred =
  "this key has paid by nonce, and was not converted before the payroll's date, so some rows may have paid; the Go wallet can compare them, and a later date would pay them again";

export class Series {
  /** The hash of each round's series. */
  readonly #rounds: Hex[] = [];
  /** The payments behind some records, as far as they have been proven. */
  readonly #payments = new Map<string, Terms>();
  readonly #foreignRows = new Set<OrderKey>();

  constructor(
    private readonly payer: Hex,
    readonly name: string,
    readonly placed: bigint,
  ) {}

  attempt({ to, amount, reference }: Terms, round = 0, tries = 0, twin = 0): Attempt {
    return { round, tries, twin, order: this.#order(`${to}/${amount}/${reference}/${twin}/${tries}`, round) };
  }

  /** All of a round's seals have one key, so only one of those that are signed from one sight enters. */
  seal(round: number, sheet: bigint, since: bigint): Unsigned {
    const plain = this.#order("seal", round).void(since);
    return { ...plain, nonce: plain.nonce | sealMark, reference: sheet };
  }

  /** No plan can know how often a seal will run out, so only the first costs a fee. */
  renewal(round: number, sheet: bigint, since: bigint): Unsigned {
    return memoOf(this.payer, this.#sealKey(round), sheet, since);
  }

  /** Shows whose stop has ended a round that has no seal. */
  label(round: number, stopped: bigint): Unsigned {
    return memoOf(this.payer, this.#sealKey(round) - ownBits, 0n, stopped + 1n);
  }

  /** The last release takes a former name's stop for a cancel, and this for a paid row that its sheet lacks, so it refuses the sheet. */
  get forwarding(): Identity {
    return this.#order("forward", 0);
  }

  stop(round: number, since: bigint): Unsigned {
    const { key } = this.#order("seal", round);
    return stopOf(this.payer, this.#rounds[round] as Hex, key, since);
  }

  /** Reports whether any of some paid records may be this payroll's. Its series is short, but a row's key covers its whole name. */
  async ownsAny(search: Search, paid: OrderRecord[], { records, rounds }: Sight): Promise<boolean> {
    const twins = Math.max(twinsTried / paid.length, 8);
    for (const record of paid.filter(({ key }) => !this.#foreignRows.has(key))) {
      const terms = await this.#paymentOf(search, record);
      const round = rounds.findIndex((_, i) => stopKeyOf(this.#order("", i).key) === stopKeyOf(record.key));
      if (!terms && !isNamesakes(rounds[round], record.second)) return true;
      for (let twin = 0; terms && twin < twins; twin++) {
        for (let tries = 0, key = 0n; !tries || records.has(key); tries++) {
          key = this.attempt(terms, round, tries, twin).order.key;
          if (key === record.key) return true;
        }
      }
      this.#foreignRows.add(record.key);
    }
    return false;
  }

  /** Follows a row to the attempt that paid, or else to the first that is open. It also returns the last record on the way that did more than move it. */
  follow(terms: Terms, from: Attempt, { records, rounds }: Sight): { attempt: Attempt; last: OrderRecord | undefined } {
    for (let attempt = from, last: OrderRecord | undefined; ; ) {
      const { round, tries, twin, order } = attempt;
      const record = records.get(order.key) ?? records.get(stopKeyOf(order.key));
      if (record && (record.verdict !== "stopped" || isCancelled(rounds, round))) last = record;
      if (!record || record.verdict === "paid") return { attempt, last };
      attempt =
        record.verdict === "stopped" ? this.attempt(terms, round + 1, 0, twin) : this.attempt(terms, round, tries + 1, twin);
    }
  }

  /** Returns the attempt by which an equal row has paid. Such rows can't be told apart, so that is the one which a sheet has kept. */
  paidTwin(terms: Terms, sight: Sight): Attempt | undefined {
    for (let twin = 1; ; twin++) {
      const { attempt, last } = this.follow(terms, this.attempt(terms, 0, 0, twin), sight);
      if (last?.verdict === "paid") return attempt;
      if (!sight.rounds.some((_, round) => sight.records.has(this.attempt(terms, round, 0, twin).order.key))) return undefined;
    }
  }

  /** Returns an equal row that was voided under a later seal than a dropped one was signed from. That is the one which the sheet had kept. */
  voidedTwin(terms: Terms, dropped: OrderRecord, sight: Sight): Attempt | undefined {
    for (let twin = 1; ; twin++) {
      const first = this.attempt(terms, 0, 0, twin);
      const { last } = this.follow(terms, first, sight);
      if (!last || last.verdict === "stopped") return undefined;
      const isLater = sight.rounds.some(({ seal }) => seal && dropped.since < seal.second && seal.second <= last.second);
      if (last.verdict === "voided" && isLater) return first;
    }
  }

  async see(search: Search): Promise<Sight> {
    const sight = await search.seek((node) => this.#seeAt(search, node));
    if (sight) return this.#withReferences(search, sight);
    search.conclude();
    throw new Lasting(
      "the ledger no longer remembers the orders of the payroll's date; go on with the Go wallet, since a later date would pay all rows again",
    );
  }

  /** It is safe to do without them: a seal then passes for another sheet's, and a stop for the payroll's own. */
  async #withReferences(search: Search, sight: Sight): Promise<Sight> {
    search.floor.raise(sight.at.block, true);
    for (const [i, round] of sight.rounds.entries()) {
      if (round.stop && isCancelled(sight.rounds, i)) {
        const stop = await this.#paymentOf(search, round.stop);
        const byRecords = round.labelled ? round.labelled === "foreign" : isNamesakes(round, round.stop.second);
        round.isForeign = stop ? stop.reference !== this.stop(i, 0n).reference : byRecords;
      } else if (round.lastSeal && !round.stop) {
        round.sheet = (await this.#paymentOf(search, round.lastSeal))?.reference;
      }
    }
    return sight;
  }

  async #paymentOf(search: Search, { key, second, since }: OrderRecord): Promise<Terms | undefined> {
    const payment =
      this.#payments.get(`${key}/${second}`) ??
      (await search.entered(key, second, (proven) => sinceOf(proven.payment) === since))?.payment;
    if (payment) this.#payments.set(`${key}/${second}`, payment);
    return payment;
  }

  async #seeAt(search: Search, node: Node): Promise<Sight | undefined> {
    let sight: Sight | undefined;
    let newest = 0n;
    const noteKey = this.#order("resumed", 0).key;
    let sealsAndStops: OrderRecord[] = [];
    const read = async (first: OrderKey, last: OrderKey): Promise<void> => {
      const part = await search
        .tableAt(node, this.placed, [first, last])
        .catch((error) => (isTooLarge(error) && last - first > smallestPart ? undefined : Promise.reject(error)));
      if (!part) return read(first, (first + last) / 2n).then(() => read((first + last) / 2n + 1n, last));
      const { moment, view } = part;
      // A stop comes first in its series. An older part could lack a row that paid before it.
      ensure(moment.block.tip.seq >= newest, "its proofs of the payroll go back in time");
      newest = moment.block.tip.seq;
      sight ??= { at: moment, floor: view.floor, sentAtMost: 0n, records: new Map(), rounds: [], undoneBefore: 0n };
      sight.sentAtMost = sentBy(moment.account);
      const conversion = view.find(conversionKey, this.placed);
      if (conversion.verdict !== "open") sight.records.set(conversionKey, conversion);
      const records = view.records(this.placed, first, last);
      sealsAndStops.push(...records.filter(({ key, verdict }) => verdict === "stopped" || key % numbers >= labelMark));
      for (const { key, second } of records) if (key === noteKey) sight.undoneBefore = max(sight.undoneBefore, second);
      // A Go book with a waiver may have paid a key that had failed.
      for (const record of records.reverse())
        if (sight.records.get(record.key)?.verdict !== "paid") sight.records.set(record.key, record);
    };
    for (let round = 0; ; round++) {
      const key = this.#sealKey(round);
      sealsAndStops = [];
      await read(stopKeyOf(key), stopKeyOf(key) + numbers - 1n);
      const [seal, stop] = [sight?.records.get(key), sight?.records.get(stopKeyOf(key))];
      sealsAndStops.sort((a, b) => Number(a.second - b.second));
      const [lastSeal, lastStop] = [key, stopKeyOf(key)].map((key) => sealsAndStops.findLast((record) => record.key === key));
      const firstSealed = sealsAndStops.find(({ key, verdict }) => verdict === "voided" && key % numbers >= sealMark)?.second;
      const hasLabel =
        stop && !seal && sealsAndStops.some(({ key, since }) => (key & sealMark) === labelMark && since === stop.second + 1n);
      const labelled = sight?.records.has(key - ownBits) ? "own" : hasLabel ? "foreign" : undefined;
      sight?.rounds.push({ seal, stop, lastSeal, lastStop, firstSealed, labelled });
      if (!seal && !stop) return sight;
    }
  }

  #sealKey(round: number): OrderKey {
    return this.#order("seal", round).key | sealMark;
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
