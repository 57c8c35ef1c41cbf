// For which account keys sign, and by what right.

import { digest } from "./digest.js";
import { formatKey, numbers, type OrderKey, seriesFlag } from "./kinds.js";
import { checkKey } from "./order.js";
import { Hash, type Hex, shaped } from "./shapes.js";
import { type Authority, orderKeyOf } from "./transaction.js";

export interface Access {
  account: string;
  /** The name of the grant that the keys sign under. Without it they sign as the account's controller. */
  grant?: string;
}

/** The controller's changes have their IDs here, so that no hot key can cancel a revocation. */
export const controllersSpace: Hex = /* @__PURE__ */ digest("kestrel/controller/v1");

export const keyPrefix = "key:";

/** Names a grant of which only the key is known, since the ledger keeps no names. */
export const grantName = (key: OrderKey): string => keyPrefix + formatKey(key);

/** A grant's name is the ID of the order that made it, or else is from grantName. */
export function grantKey(account: Hex, typed: string): OrderKey {
  const name = checkKey(typed, "a grant's name");
  const [, series = 0, number = 0] = /^key:(\d+)-(\d+)$/.exec(name) ?? [];
  const key = BigInt(series) * numbers + BigInt(number);
  if (key && key < seriesFlag * numbers && grantName(key) === name) return key;
  return orderKeyOf({ payer: account, space: controllersSpace, id: digest(name), date: 0n });
}

export function authorityOf({ account: typed, grant }: Access): Authority {
  const account = shaped(Hash, typed, "the account");
  return { account, grant: grant === undefined ? undefined : grantKey(account, grant) };
}

/** Reports that a space is that of a grant's payee. */
export const isPayees = (space: Hex | undefined): space is Hex => !!space && space !== controllersSpace;
