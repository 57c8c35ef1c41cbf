// Every order of a key up to an anchored block. It decides the orders that have no date, or that the ledger has forgotten.
// It is one text, so that no loss of data can leave its claim to be whole without its records.

import * as v from "valibot";
import { pageAt, placeOfCursor } from "./history.js";
import { orGiveUp, staysInPatiences, within } from "./http.js";
import {
  conversionKey,
  isConversion,
  isConverted,
  keyOf,
  namesOrder,
  numbers,
  type OrderKey,
  sentBy,
  seriesFlag,
  sinceOf,
} from "./kinds.js";
import type { Node } from "./node.js";
import type { Proven } from "./proof.js";
import { verdictOf } from "./reasons.js";
import type { Moment, Records, Search } from "./search.js";
import { Hash, Header, Holding, max, Uint } from "./shapes.js";
import type { Store } from "./store.js";
import type { Verdict } from "./table.js";
import { Text } from "./text.js";

const Register = v.object({
  through: v.optional(v.object({ account: Holding, block: Header, second: Uint })),
  /** The records up to there, each as " key=verdict". A long string is quick to save and to search, where a long list is not. */
  records: v.optional(v.string(), ""),
  /** The anchored payments that are known past there. */
  later: v.optional(v.array(v.object({ id: Hash, seq: Uint, record: v.string() })), []),
  /** The latest seconds from which single orders that paid were signed. */
  sinces: v.optional(v.array(Uint), []),
  /** How many nonce payments came before the key's conversion, and up to which date that bars orders. */
  conversion: v.optional(v.object({ nonces: Uint, since: Uint })),
  /** The second before which its user has given up the records that it lacks. */
  waivedBefore: v.optional(Uint, "0"),
});
export type Register = v.InferOutput<typeof Register>;
export type WholeRegister = Register & { through: Moment };

/** A wallet that dates its orders may never need the register, and must not pay for its growth. */
const mostOwnKept = 1000;

const recordOf = (key: OrderKey, verdict: Verdict) => ` ${key.toString(36)}=${verdict}`;
const seqOf = ({ through }: Register) => through?.block.tip.seq ?? -1n;
const reaches = (register: Register, { block }: Moment): register is WholeRegister => seqOf(register) >= block.tip.seq;

export function verdictIn({ records }: Register, key: OrderKey): Verdict {
  return (new RegExp(` ${key.toString(36)}=(\\w+)`).exec(records)?.[1] as Verdict | undefined) ?? "open";
}

/** For how many of a key's latest orders a wallet can guess the date. */
export const sincesKept = 256;

/** Returns the keys that have paid, in base 36. */
export const paidIn = ({ records }: Register): Set<string> => new Set(records.match(/\w+(?==paid)/g));

function withSinces(register: Register, records: { key: OrderKey; since: bigint; verdict: Verdict }[]): Register {
  const paid = records.filter(({ key, verdict }) => verdict === "paid" && key < seriesFlag * numbers);
  const sinces = new Set([...register.sinces, ...paid.map(({ since }) => since)]);
  return { ...register, sinces: [...sinces].sort((a, b) => Number(a - b)).slice(-sincesKept) };
}

function withRows(register: Register, rows: Proven[]): Register {
  const later = new Map(register.later.map((row) => [row.id, row]));
  let { conversion } = register;
  for (const { id, payment, place, status } of rows) {
    if (isConversion(payment)) conversion = { nonces: payment.reference, since: sinceOf(payment) };
    if (place && place.seq > seqOf(register) && namesOrder(payment))
      later.set(id, { id, seq: place.seq, record: recordOf(keyOf(payment), verdictOf(payment, status === "final")) });
  }
  const entered = rows.filter(({ place, payment }) => place && namesOrder(payment));
  return withSinces(
    { ...register, conversion, later: [...later.values()] },
    entered.map(({ payment, status }) => ({
      key: keyOf(payment),
      since: sinceOf(payment),
      verdict: verdictOf(payment, status === "final"),
    })),
  );
}

/** An account counts its payments, and none can enter twice. So this many are missing from the register at a later moment. */
function missing({ through, later, conversion }: Register, { account, block }: Moment): bigint {
  if (!isConverted(account)) return 0n;
  const counted = max(through ? sentBy(through.account) : 0n, conversion?.nonces ?? 0n);
  return sentBy(account) - counted - BigInt(later.filter(({ seq }) => seq <= block.tip.seq).length);
}

function advanced(register: Register, through: Moment, records: string[] = []): Register {
  if (reaches(register, through)) return register as Register;
  const passed = ({ seq }: { seq: bigint }) => seq <= through.block.tip.seq;
  const added = new Set([...records, ...register.later.filter(passed).map(({ record }) => record)]);
  return {
    ...register,
    through,
    records: register.records + [...added].join(""),
    later: register.later.filter((row) => !passed(row)),
  };
}

/** No order comes before a conversion, so all else that the account counts was paid by nonce. */
function conversionIn({ moment, found }: Records): Register["conversion"] {
  const converting = found.find(({ key }) => key === conversionKey);
  return converting && { nonces: sentBy(moment.account) - BigInt(found.length), since: converting.since };
}

export class Registrar {
  readonly #text: Text<Register>;
  #queue: Promise<unknown> = Promise.resolve();

  constructor(store: Store, name: string) {
    this.#text = new Text(store, name, Register);
  }

  /** Notes an anchored payment of this key, so that no node need remember it. */
  async learn(proven: Proven, signal: AbortSignal): Promise<void> {
    await this.#change(signal, (now) =>
      now.later.length < mostOwnKept || isConversion(proven.payment) ? withRows(now, [proven]) : now,
    );
  }

  /**
   * Moves the register on to a moment, if it lacks only some of a payroll's records up to there, which no single order needs.
   * It reports whether a register that is in use stays behind.
   */
  async pass(
    records: { key: OrderKey; second: bigint; afterSeq: bigint }[],
    moment: Moment,
    signal: AbortSignal,
  ): Promise<boolean> {
    const register = await this.#change(signal, (now) => {
      const known = new Set(now.later.map(({ record }) => record.slice(1, record.indexOf("="))));
      const lacked = records.filter(
        ({ key, second, afterSeq }) =>
          (second > (now.through?.second ?? 0n) || afterSeq >= seqOf(now)) && !known.has(key.toString(36)),
      );
      return missing(now, moment) === BigInt(lacked.length) ? advanced(now, moment) : now;
    });
    return !!register.through && !reaches(register, moment);
  }

  /** Brings the register up to a moment by the ledger's table, if that reaches back far enough. */
  byTable(search: Search, moment: Moment): Promise<WholeRegister | undefined> {
    return this.#inTurn(search, moment, async (from) => {
      const table = await search.records(from.through?.second ?? 0n);
      if (!table) return;
      const conversion = conversionIn(table);
      const records = table.found.map(({ key, verdict }) => recordOf(key, verdict));
      await this.#change(search.signal, (now) =>
        // The store may have lost the register that this set out from.
        seqOf(now) < seqOf(from)
          ? now
          : advanced({ ...withSinces(now, table.found), conversion: now.conversion ?? conversion }, table.moment, records),
      );
    });
  }

  /** Does the same by the nodes' histories. It saves as it goes, so a call that gives up is not wasted. */
  byCount(search: Search, moment: Moment): Promise<WholeRegister | undefined> {
    return this.#inTurn(search, moment, (from) => search.seek((node) => this.#list(search, node, from, moment)));
  }

  /** Takes the register for whole with the table's records from a second on, and returns how many older payments it lacks. */
  async waive(table: Records, since: bigint, signal: AbortSignal): Promise<bigint> {
    const { moment, found } = table;
    const records = found.map(({ key, verdict }) => recordOf(key, verdict));
    let lacked = 0n;
    await this.#change(signal, (before) => {
      if (reaches(before, moment)) return before;
      const now = { ...before, conversion: before.conversion ?? conversionIn(table) };
      const known = new Set(now.later.map(({ record }) => record));
      lacked = missing(now, moment) - BigInt(records.filter((record) => !known.has(record)).length);
      return { ...advanced(now, moment, records), waivedBefore: lacked > 0n ? since : now.waivedBefore };
    });
    return max(lacked, 0n);
  }

  /** One call's work serves those that wait behind it. */
  #inTurn(search: Search, moment: Moment, fill: (from: Register) => Promise<unknown>): Promise<WholeRegister | undefined> {
    const before = this.#queue;
    const turn = orGiveUp(before, search.signal, "an earlier call").then(async () => {
      let register = await this.#count([], moment, search.signal);
      if (!reaches(register, moment)) {
        await fill(register);
        register = await this.#count([], moment, search.signal);
      }
      return reaches(register, moment) ? register : undefined;
    });
    this.#queue = turn.catch(() => before);
    return turn;
  }

  #list({ chain, payer, signal }: Search, node: Node, from: Register, moment: Moment): Promise<Register | undefined> {
    const stayMs = staysInPatiences * chain.patienceMs;
    return within(signal, stayMs, async (listing, stay) => {
      const known = new Set(from.later.map(({ id }) => id));
      for (let cursor: string | undefined; ; ) {
        const { page, covers } = await pageAt(chain, node, payer, { cursor, newestFirst: true, sentOnly: true }, listing, known);
        if (covers.final < moment.block.height)
          throw new Error(`it is behind: block ${moment.block.height} is not yet final there`);
        const register = await this.#count(page.rows, moment, signal);
        if (reaches(register, moment)) return register;
        const isPast = placeOfCursor(page.next).seq <= seqOf(register) || page.rows.some(({ payment }) => !namesOrder(payment));
        if (!page.more || isPast) return undefined;
        if (page.rows.length) stay.allow(stayMs);
        cursor = page.next;
      }
    });
  }

  #count(rows: Proven[], moment: Moment, signal: AbortSignal): Promise<Register> {
    return this.#change(signal, (before) => {
      const now = withRows(before, rows);
      return missing(now, moment) === 0n ? advanced(now, moment) : now;
    });
  }

  #change(signal: AbortSignal, change: (register: Register) => Register): Promise<Register> {
    return this.#text.change(signal, (register = v.parse(Register, {})) => change(register));
  }
}
