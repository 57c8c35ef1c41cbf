// What the ledger's record and a key's nonce payments make of a single order.
// The Go wallet has the same function, and both run client/testdata/verdicts.json.

/** What a book and an anchored proof show of an order, and what its caller wants. */
export interface Facts {
  /** How the ledger has ended the order. */
  record: "open" | "paid" | "dropped" | "cancelled";
  /** A void is wanted. */
  cancelling?: boolean;
  /** A nonce payment has the salt of the order's key. It fits if it is on the order's terms, and no other order's. */
  salt?: "fits" | "misfits" | undefined;
  /** How many nonce payments are on the order's very terms. */
  equals?: number;
  /** One that no order owns is like the order. */
  alike?: boolean;
  /** Some can't be seen. */
  unseen?: boolean;
  ifHeld?: "pay" | "skip" | undefined;
  /** A skip names a like payment. */
  accepted?: boolean;
}

/** A salted order was paid by the nonce payment with its salt, and an accepted one by that which its caller named. */
export type Verdict = Facts["record"] | "salted" | "accepted" | "held";

/** Keeps the chance that a salt's 21 bits match by accident under 1 in 100,000. */
const mostEquals = 20;

export function verdictOn({ record, cancelling, salt, equals = 0, alike, unseen, ifHeld, accepted }: Facts): Verdict {
  if (record === "paid") return "paid";
  if (salt === "fits" && equals <= mostEquals) return "salted";
  if (accepted) return "accepted";
  if (salt === "fits" && ifHeld === "skip") return "salted";
  if (ifHeld === "pay" || !(salt || alike || unseen)) return record;
  // A doubt holds no void back, and comes up again before the order is called cancelled.
  return record === "open" && cancelling ? "open" : "held";
}
