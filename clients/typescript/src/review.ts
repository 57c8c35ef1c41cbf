// Finding out, from anchored proofs alone, what has become of an order, or else from which second it may be signed.

import type { Ruling } from "./compare.js";
import type { Desk } from "./desk.js";
import { dateInKey, type Entry } from "./entry.js";
import { ensure, NeedsArchive } from "./errors.js";
import type { Identity } from "./identity.js";
import { conversionKey, isConverted, namesOrder, needsConversion, sinceOf, usedNonces } from "./kinds.js";
import type { Proven } from "./proof.js";
import { verdictOf } from "./reasons.js";
import { verdictIn, type WholeRegister } from "./register.js";
import type { Moment, Search } from "./search.js";
import { maxUint64 } from "./shapes.js";
import type { Verdict, View } from "./table.js";

export type Finding =
  /** This payment or void decided the order. */
  | { is: "decided"; outcome: Proven }
  /** The ledger has a record of it, but no node still has the payment or void. */
  | { is: "paid" | "failed" | "voided"; at: Moment }
  /** The key must convert first. */
  | { is: "unconverted"; at: Moment }
  /** Nothing had decided it by then, so it may be signed from that second. The key has used at most so many nonces. */
  | { is: "clear"; at: Moment; compared: Entry["compared"]; nonces: bigint; register: WholeRegister | undefined };

export async function review(desk: Desk, search: Search, entry: Entry, order: Identity, ruling: Ruling): Promise<Finding> {
  const certified = entry.outcome?.place && (await search.settle(entry.outcome));
  if (certified) return { is: "decided", outcome: certified };
  const standing = await standingOf(desk, search, entry, order);
  if ("is" in standing) return standing;
  const { verdict, at, barredThrough, register, mayBePaidByNonce } = standing;
  if (needsConversion(at.account)) return { is: "unconverted", at };
  let compared: boolean | undefined;
  if (register && mayBePaidByNonce && verdict !== "paid") {
    try {
      const record = verdict === "failed" ? "dropped" : verdict === "voided" ? "cancelled" : "open";
      const outcome = await desk.comparison.decide(search, entry, record, register.conversion?.nonces, ruling);
      if (typeof outcome !== "boolean") return { is: "decided", outcome };
      compared = outcome;
    } catch (error) {
      // A doubt must not hold a void back. It comes up again before the order is called cancelled.
      if (!(error instanceof NeedsArchive) || verdict !== "open" || entry.state !== "cancelling") throw error;
      compared = false;
    }
  }
  if (verdict === "paid" || verdict === "failed" || verdict === "voided") {
    const outcome = await search.entered(order.key, order.placed, (p) => verdictOf(p.payment, p.status === "final") === verdict);
    return outcome ? { is: "decided", outcome } : { is: verdict, at };
  }
  ensure(at.second > (barredThrough ?? -1n), "no batch is anchored yet that is later than the key's conversion");
  const conversion = mayBePaidByNonce ? register?.conversion : undefined;
  const nonces = usedNonces(at.account) ? (conversion?.nonces ?? maxUint64) : 0n;
  return { is: "clear", at, compared, nonces, register };
}

interface Standing {
  verdict: Verdict;
  at: Moment;
  /** The conversion's since, if the order is dated no later. */
  barredThrough?: bigint | undefined;
  /** It is here unless one proof of the table was enough. */
  register?: WholeRegister;
  mayBePaidByNonce?: boolean;
}

async function standingOf(
  desk: Desk,
  search: Search,
  entry: Entry,
  order: Identity,
  registrar = desk.registrar,
): Promise<Standing | Finding> {
  const { key, placed } = order;
  // No release that paid by nonces made such keys.
  const isDoubted = !entry.compared && !dateInKey(entry.key);
  const read = (view: View) => ({ own: view.find(key, placed), conversion: view.find(conversionKey, placed) });
  const table = placed ? await search.table(placed, key, read) : undefined;
  if (table) {
    const { own, conversion } = table.found;
    const barredThrough = conversion.verdict === "open" ? undefined : conversion.since;
    if (barredThrough === undefined || !isDoubted || own.verdict === "paid")
      return { verdict: own.verdict, at: table.moment, barredThrough };
  }
  const moment = await search.moment();
  let register = await registrar.byTable(search, moment);
  if (!register) {
    // A failure or a void decides the order only if it could have entered after no payment of it.
    const outcome = await search.entered(
      key,
      placed,
      ({ status, payment }) => verdictOf(payment, status === "final") === "paid" || sinceOf(payment) <= placed,
    );
    if (outcome) return { is: "decided", outcome };
    register = (await registrar.byCount(search, moment)) ?? search.lacks(unseen);
  }
  const { through: at, conversion, waivedBefore } = register;
  const verdict = verdictIn(register, key);
  const signedBefore = entry.payment && (namesOrder(entry.payment) ? sinceOf(entry.payment) : 0n) < waivedBefore;
  if (verdict === "open" && signedBefore) return standingOf(desk, search, entry, order, desk.unwaived);
  const barredThrough = isConverted(at.account) && usedNonces(at.account) ? (conversion?.since ?? waivedBefore - 1n) : -1n;
  return barredThrough < placed
    ? { verdict, at, register }
    : { verdict, at, barredThrough, register, mayBePaidByNonce: isDoubted };
}

const unseen = "no node shows all of this key's past orders, and one of them may have been this one";
