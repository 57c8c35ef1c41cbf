// A grant as the ledger has it.

import { hexOf } from "./digest.js";
import { zero } from "./hashes.js";
import { type Keyholders, packKeyholders, readKeyholders } from "./keyholders.js";
import { Reader } from "./reader.js";
import type { Hex } from "./shapes.js";

/** A Grant lets some keyholders spend from an account. Its times are Unix seconds. */
export interface Grant {
  keyholders: Keyholders;
  /** Its last second. */
  end: bigint;
  /** The only address that it may pay, if it names one. */
  payee?: Hex | undefined;
  /** Its limit for each period. With a period of 0 it is a hold, which has left the balance. */
  amount: bigint;
  period: bigint;
}

/** Granted is a grant as of some second. */
export interface Granted extends Grant {
  /** What it may still spend on payments and their fees, in the period that is so many periods after second 0. */
  left: bigint;
  periodNumber: bigint;
  /** The money that it reserves. It does so after its end too, until somebody ends it. */
  held: bigint;
}

export const packGrant = (g: Grant): Hex =>
  packKeyholders(g.keyholders) + hexOf(g.end, 4) + (g.payee ?? zero) + hexOf(g.amount, 8) + hexOf(g.period, 4);

export function readGrant(reader: Reader): Grant {
  const [keyholders, end, payee] = [readKeyholders(reader), reader.uint(4), reader.take(32)];
  return { keyholders, end, payee: payee === zero ? undefined : payee, amount: reader.uint(8), period: reader.uint(4) };
}

/** Reads a grant's record, as a transaction with some since finds it. An earlier period never comes back. */
export function grantedAt(record: Hex, since: bigint): Granted {
  const reader = new Reader(record);
  const [grant, spent, latest] = [readGrant(reader), reader.uint(8), reader.uint(4)];
  const present = grant.period && since / grant.period;
  const [unspent, periodNumber] = present > latest ? [grant.amount, present] : [grant.amount - spent, latest];
  return { ...grant, left: since > grant.end ? 0n : unspent, periodNumber, held: grant.period ? 0n : unspent };
}
