// Finding out, from anchored proofs alone, what has become of an order, or else from which second it may be signed.

import type { Ruling } from "./compare.js";
import type { Desk } from "./desk.js";
import { dateInKey, type Entry } from "./entry.js";
import { ensure } from "./errors.js";
import type { Identity } from "./identity.js";
import { isConverted, namesOrder, needsConversion, sinceOf, usedNonces } from "./kinds.js";
import type { Proven } from "./proof.js";
import { verdictOf } from "./reasons.js";
import { verdictIn, type WholeRegister } from "./register.js";
import type { Moment, Search } from "./search.js";
import type { Verdict } from "./table.js";

export type Finding =
  /** This payment or void decided the order. */
  | { is: "decided"; outcome: Proven }
  /** The ledger has a record of it, but no node still has the payment or void. */
  | { is: "paid" | "failed" | "voided"; at: Moment }
  /** The key must convert first. */
  | { is: "unconverted"; at: Moment }
  /** Nothing had decided it by then, so it may be signed from that second. */
  | { is: "clear"; at: Moment; compared: boolean };

export async function review(desk: Desk, search: Search, entry: Entry, order: Identity, ruling: Ruling): Promise<Finding> {
  const certified = entry.outcome?.place && (await search.settle(entry.outcome));
  if (certified) return { is: "decided", outcome: certified };
  const standing = await standingOf(desk, search, entry, order);
  if ("is" in standing) return standing;
  const { verdict, at, barredThrough, register } = standing;
  if (needsConversion(at.account)) return { is: "unconverted", at };
  if (register && verdict !== "paid") {
    // Only an order that is about to be paid is held.
    const ruled = verdict !== "open" || entry.state === "cancelling" ? ({ ifHeld: "pay" } as const) : ruling;
    const outcome = await desk.comparison.decide(search, entry, register.conversion?.nonces, ruled);
    if (outcome) return { is: "decided", outcome };
  }
  if (verdict === "paid" || verdict === "failed" || verdict === "voided") {
    const outcome = await search.entered(order.key, order.placed, (p) => verdictOf(p.payment, p.status === "final") === verdict);
    return outcome ? { is: "decided", outcome } : { is: verdict, at };
  }
  ensure(at.second > (barredThrough ?? -1n), "no batch is anchored yet that is later than the key's conversion");
  return { is: "clear", at, compared: !!register };
}

interface Standing {
  verdict: Verdict;
  at: Moment;
  /** The conversion's since, if the order is dated no later. */
  barredThrough?: bigint | undefined;
  /** It is here if a nonce payment may have paid the order. */
  register?: WholeRegister | undefined;
}

async function standingOf(desk: Desk, search: Search, entry: Entry, order: Identity): Promise<Standing | Finding> {
  const { key, placed } = order;
  // No release that paid by nonces made such keys.
  const isDoubted = !entry.compared && !dateInKey(entry.key);
  const table = placed ? await search.table(placed, key, (view) => view.find(key, placed)) : undefined;
  if (table && (table.found.verdict !== "barred" || !isDoubted)) {
    const { verdict, since } = table.found;
    return { verdict, at: table.moment, barredThrough: verdict === "barred" ? since : undefined };
  }
  const moment = await search.moment();
  let register = await desk.registrar.byTable(search, moment);
  if (!register) {
    // A failure or a void decides the order only if it could have entered after no payment of it.
    const outcome = await search.entered(
      key,
      placed,
      ({ status, payment }) => verdictOf(payment, status === "final") === "paid" || sinceOf(payment) <= placed,
    );
    if (outcome) return { is: "decided", outcome };
    register = (await desk.registrar.byCount(search, moment)) ?? search.lacks(unseen);
  }
  const { through: at, conversion, waivedBefore } = register;
  const verdict = verdictIn(register, key);
  const signedBefore = entry.payment && namesOrder(entry.payment) && sinceOf(entry.payment) < waivedBefore;
  if (verdict === "open" && signedBefore && entry.state !== "lapsed") {
    const outcome = await search.entered(key, placed, ({ status, payment }) => verdictOf(payment, status === "final") === "paid");
    return { is: "decided", outcome: outcome ?? search.lacks("its payment may be one of those that were waived") };
  }
  const barredThrough = isConverted(at.account) && usedNonces(at.account) ? (conversion?.since ?? waivedBefore - 1n) : -1n;
  return barredThrough < placed ? { verdict, at } : { verdict, at, barredThrough, register: isDoubted ? register : undefined };
}

const unseen = "no node shows all of this key's past orders, and one of them may have been this one";
