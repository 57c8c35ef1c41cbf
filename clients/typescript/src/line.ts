// A payroll's line is NAME, NAME/rest, NAME/rest/rest and so on. client/rest.go gives its two rules, which this file keeps too.

import type { Chain } from "./chain.js";
import { Corrected, KeyReused, NoOrder, OldOrder } from "./errors.js";
import type { Look } from "./look.js";
import { checkKey, type Name } from "./order.js";
import { type Payroll, type PayrollOutcome, paidRows, type Sheet } from "./payroll.js";
import { formerPayrollKeyOf } from "./transaction.js";
import type { LastingOrder } from "./trie.js";

const suffix = "/rest";

/** A Part is what the ledger has under one name of a line. */
type Part = Pick<Look, "state" | "record"> & { name: Name };

const hasBegun = (record: LastingOrder | undefined): record is LastingOrder => !!record?.terms && record.state !== "old";

/** Returns a payroll's name, after those of the payrolls that it corrects. */
function lineTo(name: string): string[] {
  const corrected = name.endsWith(suffix) ? name.slice(0, -suffix.length) : "";
  return corrected && !/\p{White_Space}$/u.test(corrected) ? [...lineTo(corrected), name] : [name];
}

/** Hands are what one call of a wallet lends to a line. */
export interface Hands {
  chain: Chain;
  signal: AbortSignal;
  sheetOf(payroll: Payroll): Sheet;
  see(name: Name): Promise<Look>;
  cancel(name: Name): Promise<Pick<Look, "state" | "record">>;
}

/** Returns the parts after one, up to the first unused name. If it ends them, it cancels each that is open or could begin. */
async function walk(hands: Hands, from: Part, ends: boolean): Promise<Part[]> {
  const line: Part[] = [];
  let mayBeSigned = hasBegun(from.record);
  for (let last = from; last.state !== "unpaid" && new TextEncoder().encode(last.name.key + suffix).length <= 200; ) {
    const { name } = hands.sheetOf({ name: last.name.key + suffix, rows: [] });
    let part: Omit<Part, "name"> = await hands
      .see(name)
      .catch((error: unknown) => (error instanceof OldOrder ? { state: "dropped" as const } : Promise.reject(error)));
    // The last release signed a correction past a name that it found cancelled.
    const wasPassed = part.state === "cancelled" && hasBegun(last.record);
    if (ends && (part.state === "open" || (part.state === "unpaid" && mayBeSigned))) part = await hands.cancel(name);
    mayBeSigned = wasPassed || hasBegun(part.record);
    last = { ...part, name };
    line.push(last);
  }
  return line;
}

/** Adds what has become of a cancelled payroll's rows under later names. It first ends those, if it is told to. */
export async function withCorrections(
  hands: Hands,
  sheet: Sheet,
  seen: Omit<Part, "name"> & { earlier?: boolean },
  ends: boolean,
): Promise<PayrollOutcome> {
  const whole = sheet.outcome(seen, seen.earlier);
  if (!ends && (seen.state !== "cancelled" || !hasBegun(seen.record))) return whole;
  let last: Part = { ...seen, name: sheet.name };
  for (const part of await walk(hands, last, ends)) {
    whole.correcting ||= part.state === "open" || (part.state === "unpaid" && hasBegun(last.record));
    last = part;
    if (!hasBegun(part.record)) continue;
    whole.corrections.push(part.name.key);
    if (whole.paid.includes(false)) sheet.mark(whole.paid, await paidRows(hands.chain, part.name, part.record, hands.signal));
  }
  return whole;
}

/** Takes a payroll that has not begun for cancelled if an order with its name and date is. Only a stamp tells the ledger of that. */
export async function heedingDate(hands: Hands, { spellings: _, ...name }: Name, seen: Look): Promise<Look> {
  if (seen.state !== "unpaid" || !name.placed || name.placed > seen.records.second) return seen;
  const dated = await hands
    .see({ ...name, date: name.placed, placed: 0n })
    .catch((error: unknown) => (error instanceof OldOrder || error instanceof KeyReused ? seen : Promise.reject(error)));
  return dated.state === "cancelled" ? { ...seen, state: "cancelled" } : seen;
}

async function correctable(hands: Hands, name: Name, mustHaveBegun: boolean): Promise<Part> {
  const seen = await hands.see(name);
  const former = (name.spellings ?? []).flatMap((spelling) =>
    [name.placed, 0n].map((date) => seen.records.order(formerPayrollKeyOf(name.payer, spelling, date))),
  );
  if ([seen.record, ...former].some((record) => record?.state === "old"))
    throw new OldOrder(name.key, "was used before its key migrated; `kestrel wallet migrate --rest` lists the rows that it left");
  // A slip in the name would otherwise pay the whole sheet again.
  if (mustHaveBegun && !hasBegun(seen.record)) throw new NoOrder(`no payroll named ${JSON.stringify(name.key)} has begun`);
  return { ...seen, name };
}

/** Ends the payroll that a sheet corrects, and returns the sheet's other rows under the next name. With none, it ends that name too. */
export async function restOf(hands: Hands, corrected: Payroll): Promise<Payroll> {
  const names = lineTo(checkKey(corrected.name, "a payroll's name"));
  const rest = { ...corrected, name: checkKey(names.at(-1) + suffix, "a correction's name") };
  hands.sheetOf(rest); // a bad row must cancel nothing
  const parts: Part[] = [];
  for (const [i, name] of names.entries())
    parts.push(await correctable(hands, hands.sheetOf({ ...rest, name, rows: [] }).name, !i || i === names.length - 1));
  for (const part of parts) {
    if (part.state === "open" || part.state === "unpaid") Object.assign(part, await hands.cancel(part.name));
    const paid = hasBegun(part.record) ? await paidRows(hands.chain, part.name, part.record, hands.signal) : [];
    rest.rows = hands.sheetOf({ ...rest, name: part.name.key }).without(paid);
  }
  const last = parts.at(-1) as Part;
  let later = await walk(hands, last, false);
  // Another sheet may be on its way under that name.
  if (!rest.rows.length && later.length === 1) later = await walk(hands, last, true);
  const isOwn = (record: LastingOrder) => rest.rows.length && hands.sheetOf(rest).began(record);
  const other = later.findLast(({ record }, i) => hasBegun(record) && (i > 0 || !isOwn(record)));
  if (other) throw new Corrected(other.name.key);
  return rest;
}
