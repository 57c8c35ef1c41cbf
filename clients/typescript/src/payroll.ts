// A payroll, and the checks that it must pass before anything is signed.

import { unopenedAmong } from "./accounts.js";
import { readAddress } from "./address.js";
import type { Chain } from "./chain.js";
import { checkDate, checkKey, checkNumbers } from "./entry.js";
import { messageOf } from "./errors.js";
import type { Terms } from "./identity.js";
import { orderLifeSeconds } from "./kinds.js";
import { mostFee, presentRules } from "./rules.js";
import type { Hex } from "./shapes.js";
import { mistypedAmong } from "./subgroup.js";

/** A Payroll is a list of debts, each to be paid once however often it is run, and from wherever. */
export interface Payroll {
  /** The name and the date say which runs are of one payroll. With another of either, every row pays again. */
  name: string;
  placed: Date;
  /** A row is known by its payee, amount and reference, so a later run may add some or reorder them. */
  rows: { to: string; amount: bigint; reference?: bigint }[];
  /** Allows a run to leave out or change rows that have paid. A changed row is a new debt. */
  corrected?: boolean;
  /** The keys or payment IDs of single orders that are like rows, but were for other debts. */
  besides?: string[];
}

/** How a row has ended, by an anchored proof. The next run tries a dropped one again. */
export interface PayrollResult extends Terms {
  /** "unverified" means that the ledger has paid the row's key, and no node still shows on what terms. */
  state: "paid" | "dropped" | "cancelled" | "unverified";
  /** The ID of the payment that paid it. */
  id?: Hex;
  /** Says that it had ended before this call. */
  earlier: boolean;
}

const mostRows = 250_000;

/** Returns the rows' terms. It leaves the slow check of their payees to checkDue. */
export function rowsOf({ name, placed, rows }: Payroll): Terms[] {
  checkKey(name, "a payroll's name");
  checkDate(placed);
  if (!Array.isArray(rows) || rows.length > mostRows) throw new RangeError("a payroll's rows must be an array of up to 250,000");
  const terms = rows.map(({ to: typed, amount, reference = 0n }, i) => {
    try {
      checkNumbers({ amount, reference });
      const to = readAddress(typed);
      return { to, amount, reference };
    } catch (cause) {
      throw new RangeError(`rows[${i}]: ${messageOf(cause)}`, { cause });
    }
  });
  checkUnlike(terms);
  return terms;
}

/** Refuses two rows with one payee and amount, unless each has a reference of its own. */
function checkUnlike(rows: Terms[]): void {
  const [rowsTo, references] = [new Map<Hex, number>(), new Map<string, Set<bigint>>()];
  for (const { to } of rows) rowsTo.set(to, (rowsTo.get(to) ?? 0) + 1);
  rows.forEach(({ to, amount, reference }, i) => {
    if (rowsTo.get(to) === 1) return;
    const known = references.get(to + amount) ?? new Set();
    if (known.has(reference) || known.has(0n) || (known.size && !reference))
      throw new RangeError(
        `rows[${i}] may be the same debt as an earlier row; if both are owed, give each a reference of its own`,
      );
    references.set(to + amount, known.add(reference));
  });
}

/** Throws unless the rows that are still to pay have wallets as payees. It returns what they cost, with so many seals and stops. */
export async function checkDue(chain: Chain, due: Terms[], toSeal: number, signal: AbortSignal): Promise<bigint> {
  const rules = await presentRules(chain, signal);
  // A slip does not lead to an address that has an account, so only the others need the curve's arithmetic.
  const unopened = await unopenedAmong(chain, [...new Set(due.map(({ to }) => to))], signal);
  const mistyped = await mistypedAmong(unopened);
  if (mistyped) throw new RangeError(`${mistyped} is no wallet's address, so it is mistyped`);
  const expiry = new Date(1000 * Number(chain.nodes.now() + orderLifeSeconds));
  const fees =
    BigInt(toSeal + due.length - unopened.length) * mostFee(rules, expiry) +
    BigInt(unopened.length) * mostFee(rules, expiry, true);
  return due.reduce((sum, { amount }) => sum + amount, fees);
}
