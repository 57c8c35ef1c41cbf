// The ledger hashes the bytes of a key or a name. A wallet signs the plain spelling, but earlier releases signed what they were given.

import type { Desk } from "./desk.js";
import { dateInKey, type Entry, plain, secondOf, spellings } from "./entry.js";
import { retry } from "./failover.js";
import { Identity } from "./identity.js";
import { conversionKey, kindOf } from "./kinds.js";
import { review } from "./review.js";
import { Search } from "./search.js";
import { Series } from "./series.js";

export async function findBooked({ book }: Desk, key: string, signal: AbortSignal): Promise<Entry | undefined> {
  const entries = await Promise.all(spellings(key).map((spelling) => book.find(spelling, signal)));
  return entries.find((entry) => entry?.state === "paid") ?? entries.find(Boolean);
}

export function mistyped(key: string): RangeError {
  const date = dateInKey(key)?.toISOString();
  const advice = date ? `; if an earlier release made it, also give its date, ${date}` : "";
  return new RangeError(
    `the key ${JSON.stringify(key)} looks made by a wallet, but fails its checksum; check every letter${advice}`,
  );
}

/** Returns the spelling under which the ledger has paid an order, or else one under which it has ended. It signs nothing. */
export function findEnded(desk: Desk, entry: Entry, signal: AbortSignal): Promise<{ key: string; paid: boolean } | undefined> {
  const began = performance.now();
  return retry(signal, async () => {
    const search = await Search.begin(desk.chain, desk.address, signal, began);
    let ended: { key: string; paid: boolean } | undefined;
    for (const key of spellings(entry.key)) {
      const order = new Identity(desk.address, key, secondOf(entry.placed));
      const finding = await review(desk, search, { ...entry, key, compared: true }, order, {});
      const { status, payment } = finding.is === "decided" ? finding.outcome : {};
      if (finding.is === "paid" || (status === "final" && payment && kindOf(payment) === "order")) return { key, paid: true };
      if (finding.is !== "clear" && finding.is !== "unconverted") ended ??= { key, paid: false };
    }
    return ended;
  });
}

/** Returns the name under which the ledger has paid or else begun a payroll, or else the store's, or else the plain one. */
export async function spellPayroll(
  { chain, address, hasSentRows }: Desk,
  given: string,
  placed: Date,
  signal: AbortSignal,
): Promise<string> {
  if (spellings(given).length === 1) return given;
  const began = performance.now();
  return retry(signal, async () => {
    const search = await Search.begin(chain, address, signal, began);
    let [begun, sent]: (string | undefined)[] = [];
    for (const name of new Set([plain(given), ...spellings(given)])) {
      const { records } = await new Series(address, name, secondOf(placed)).see(search);
      if ([...records.values()].some(({ verdict }) => verdict === "paid")) return name;
      if (records.size > Number(records.has(conversionKey))) begun ??= name;
      if (await hasSentRows(name, secondOf(placed), signal)) sent ??= name;
    }
    return begun ?? sent ?? plain(given);
  });
}
