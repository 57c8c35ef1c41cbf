// What an account's controller asks for, checked and put as the ledger knows it.

import { grantKey, keyPrefix } from "./access.js";
import { parseCheckedAddress } from "./address.js";
import type { Grant } from "./grant.js";
import { type Keyholders, parseKeyholders } from "./keyholders.js";
import { checkKey, checkWhole, secondOf } from "./order.js";
import type { Hex } from "./shapes.js";
import { doing, type Steps } from "./transaction.js";
import { never } from "./trie.js";

/** An Amendment is what the controller does in one transaction. Every address in it needs its checksum. */
export interface Amendment {
  /** The ID of its order, and the name of its grant. It serves once, for ever. One with no grant may do without. */
  name?: string;
  grant?: NewGrant;
  /** The names of grants to end, which must exist. */
  end?: string[];
  /** They take the account over. Enough of them must sign too, to show that they can. */
  controller?: Keyholders;
}

/** It has either a hold, which leaves the balance at once, or a limit for each period of at least an hour. */
export type NewGrant = { keyholders: Keyholders; payee?: string } & (
  | { hold: bigint; until: Date }
  | { limit: bigint; periodSeconds: number; until?: Date }
);

const [leastPeriodSeconds, mostEnds] = [3600, 99];

function grantOf(asked: NewGrant): Grant {
  const isHold = "hold" in asked;
  const [amount, period] = isHold ? [asked.hold, 0] : [asked.limit, asked.periodSeconds];
  if (isHold === "limit" in asked || !checkWhole(isHold ? "hold" : "limit", amount, 64))
    throw new RangeError("a grant needs either a hold or a limit, of at least 1");
  if (isHold && !asked.until) throw new RangeError("a hold needs its until, since the payer can't take it back before then");
  if (!isHold && !(Number.isInteger(period) && period >= leastPeriodSeconds && period <= never))
    throw new RangeError(`periodSeconds is ${period}; want a whole number from ${leastPeriodSeconds} to ${never}`);
  const payee = asked.payee === undefined ? undefined : parseCheckedAddress(asked.payee);
  const end = secondOf(asked.until, "until") || never;
  return { keyholders: parseKeyholders(asked.keyholders), end, payee, amount, period: BigInt(period) };
}

export function stepsOfAmendment(account: Hex, { name, grant, end = [], controller }: Amendment): Steps {
  if (grant && checkKey(name ?? "", "a grant's name").startsWith(keyPrefix))
    throw new RangeError(`a grant's name can't begin with ${keyPrefix}`);
  if (end.length > mostEnds) throw new RangeError(`an amendment may end ${mostEnds} grants, not ${end.length}`);
  if (!grant && !end.length && !controller) throw new RangeError("the amendment changes nothing");
  const ends = [...new Set(end.map((name) => grantKey(account, name)))].sort((a, b) => Number(a - b));
  return doing({ grant: grant && grantOf(grant), ends, control: controller && parseKeyholders(controller) });
}
