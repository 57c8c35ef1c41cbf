// What a call says of an order.

import type { Ending } from "./errand.js";
import { Cancelled } from "./errors.js";
import { kindOf } from "./kinds.js";
import type { State } from "./look.js";
import type { Name } from "./order.js";
import type { Proven } from "./proof.js";
import type { Header } from "./shapes.js";

/** What is proven of an order. It has an ID and a place if it rests on an entry, and a payment if an earlier release signed that. */
export interface OrderOutcome extends Partial<Proven> {
  key: string;
  state: State;
  block: Header;
  /** Says that this call has sent nothing. */
  earlier: boolean;
}

/** Its status is dropped only if an earlier release's payment of the order overdrew. */
export type Result = OrderOutcome & Pick<Proven, "status">;

export function outcomeOf({ key }: Name, { state, block, entry, earlier }: Ending): OrderOutcome {
  if (!entry) return { key, state, block, earlier };
  const { payment, ...proven } = entry;
  return { ...proven, ...(kindOf(payment) !== "transaction" && { payment }), key, state, earlier };
}

export function resultOf(name: Name, ending: Ending): Result {
  if (ending.state === "cancelled") throw new Cancelled(name.key);
  const status = ending.state === "paid" ? "final" : ending.state === "dropped" ? "dropped" : "committed";
  return { ...outcomeOf(name, ending), status };
}
