// What shows that a payment has entered no block, and never can. Each check throws unless it does.

import { ensure } from "./errors.js";
import { expiryOf, isConversion, isConverted, keyOf, kindOf, namesOrder, sinceOf, usedNonces } from "./kinds.js";
import type { Holding, Payment } from "./shapes.js";
import type { Verdict, View } from "./table.js";

export const reasons = [
  "insufficient_funds",
  "replaced",
  "expired",
  "already_paid",
  "cancelled",
  "stopped",
  "too_old",
  "converted",
] as const;
export type Reason = (typeof reasons)[number];

/** Returns what a payment makes of the order that it names. A void or a stop works even if it can't pay the fee. */
export function verdictOf(payment: Payment, paid: boolean): Verdict {
  if (kindOf(payment) === "order") return paid ? "paid" : "failed";
  return kindOf(payment) === "void" ? "voided" : "stopped";
}

const toRivals = (verdict: Verdict): Reason =>
  verdict === "paid" ? "already_paid" : verdict === "voided" ? "cancelled" : "replaced";

/** The rival is a different payment, which entered a batch at that second. */
export function byRival(payment: Payment, rival: Payment, second: bigint, paid: boolean): Reason {
  const shows = (excludes: boolean, reason: Reason) => {
    ensure(
      excludes && rival.from === payment.from,
      "the rival is not a different payment with the same sender and nonce or order",
    );
    return reason;
  };
  if (kindOf(payment) === "nonce" && isConversion(rival)) return shows(payment.nonce >= rival.reference, "converted");
  if (kindOf(rival) === "nonce" && isConversion(payment)) return shows(rival.nonce >= payment.reference, "replaced");
  if (!namesOrder(payment)) return shows(rival.nonce === payment.nonce, second > expiryOf(payment) ? "expired" : "replaced");
  // Had the payment entered first, it would have kept the rival out, unless that was before the rival's since.
  const overlaps = sinceOf(rival) <= sinceOf(payment) && sinceOf(payment) <= second;
  return shows(namesOrder(rival) && keyOf(rival) === keyOf(payment) && overlaps, toRivals(verdictOf(rival, paid)));
}

export function byAccount(payment: Payment, sender: Holding, second: bigint): Reason {
  if (kindOf(payment) === "nonce" && isConverted(sender) && !usedNonces(sender)) return "converted";
  ensure(second > expiryOf(payment), "the batch is not dated past the payment's expiry");
  ensure(sender.nonce <= payment.nonce, "the payment's nonce is used, perhaps by the payment itself");
  return "expired";
}

/** This says nothing of the order, which a payment with another since may have paid. */
export function byTable(payment: Payment, view: View): Reason {
  ensure(namesOrder(payment), "the payment names no order");
  const { key, since, verdict } = view.find(keyOf(payment), sinceOf(payment));
  if (verdict !== "open" && key === keyOf(payment)) {
    const another = since !== sinceOf(payment) || (verdict === "voided") !== (kindOf(payment) === "void");
    ensure(another, "the payment's order has entered, perhaps by the payment itself");
    return toRivals(verdict);
  }
  if (verdict !== "open") return verdict === "stopped" ? "stopped" : "converted";
  if (isConversion(payment) && view.account.nonce > payment.reference) return "replaced";
  if (view.second > expiryOf(payment)) return "expired";
  ensure(sinceOf(payment) <= view.floor, "the payment may still enter");
  return "too_old";
}
