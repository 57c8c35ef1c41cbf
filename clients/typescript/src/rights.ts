// Reads from proofs who signs an order, and until when. Only the ledger counts fees against a limit. The Go wallet judges alike.

import { formatAddress } from "./address.js";
import { Expired, Lasting, NoGrant, OverLimit } from "./errors.js";
import { addressOf, type Keyholders } from "./keyholders.js";
import { type OrderKey, orderLifeSeconds } from "./kinds.js";
import type { Look, Question } from "./look.js";
import { type Hex, max, min } from "./shapes.js";
import type { Authority, Envelope, Steps } from "./transaction.js";
import { never, type Records } from "./trie.js";
import { describeGranted, type Hints, nameOfGrant, quoted, secondText } from "./words.js";

export const noGrant = (account: Hex, key: OrderKey, hints: Hints): NoGrant =>
  new NoGrant(`${formatAddress(account)} has no grant ${nameOfGrant(account, key, hints)}; it has been ended, or was never made`);

export const needsTo = (): RangeError =>
  new RangeError("the key of this account's address does not sign for it here, so the withdrawal needs its to");

/** Reports that all the grants which an order is to end were made, and are gone. */
export const haveEnded = ({ ends = [] }: Steps, records: Records): boolean =>
  ends.every((key) => !records.grant(key) && records.order(key).state === "paid");

/** Returns why an order that has not ended can't be signed. A later block may lift that. */
export function lackOfRights(question: Question, steps: Steps, { state, records, sponsor }: Look): Error | undefined {
  const { name, hints = {}, opens = 0n, closes = never } = question;
  const since = max(records.second, opens);
  const checkGrant = (of: Records, key: OrderKey | undefined, payee?: Hex) => {
    if (!key) return undefined;
    const [grant, called] = [of.grant(key), nameOfGrant(of.address, key, hints)];
    if (!grant) return noGrant(of.address, key, hints);
    if (since > grant.end) return new NoGrant(`the grant ${called} lasts only until ${secondText(grant.end)}`);
    if (grant.payee === payee) return undefined;
    const scope = grant.payee
      ? `is only for a wallet with the payee ${formatAddress(grant.payee)}`
      : "names no payee, so give none";
    return new Lasting(`the grant ${called} ${scope}`);
  };
  const missing = steps.ends?.find((key) => !records.grant(key));
  if (missing) return noGrant(name.payer, missing, hints);
  const unfit = checkGrant(records, name.grant, name.space) ?? (sponsor && checkGrant(sponsor.records, name.sponsor?.grant));
  if (unfit) return unfit;
  // On every proof, since the first may be from before a handover.
  if (question.toOwnKey && (name.grant || records.controller)) return needsTo();
  if (records.second > closes) return new Expired(`it has expired at ${secondText(closes)}, and ${quoted(name.key)} is not paid`);
  // A node that holds the loser of a race would only say that it waits.
  if (name.grant && state === "unpaid" && steps.total > (records.grant(name.grant, since)?.left ?? 0n))
    return overLimit(question, { records });
  return undefined;
}

export function overLimit({ name, hints = {} }: Question, { records, sponsor }: Pick<Look, "records" | "sponsor">): OverLimit {
  const terms = (of: Records | undefined, key: OrderKey | undefined) => {
    const grant = key && of?.grant(key);
    return of && key && grant ? `the grant ${nameOfGrant(of.address, key, hints)} is ${describeGranted(grant)}` : [];
  };
  return new OverLimit(
    name.key,
    [terms(records, name.grant), terms(sponsor?.records, name.sponsor?.grant)].flat().join(", and "),
  );
}

/** Returns those whom the ledger wants, or nothing for the account's own key. */
function signersOf({ grant, keyholders }: Omit<Authority, "account">, records: Records): Keyholders | undefined {
  if (grant) return records.grant(grant)?.keyholders;
  return records.controller ?? (keyholders && addressOf(keyholders) === records.address ? keyholders : undefined);
}

/** Gives every signing the longest life, so that workers who sign on the same proof sign the same transaction. */
export function rightsIn({ name, closes = never }: Question, { records, sponsor }: Look, since: bigint) {
  const endOf = (of: Records | undefined, key: OrderKey | undefined) => (key && of?.grant(key)?.end) || never;
  const ends = [closes, endOf(records, name.grant), endOf(sponsor?.records, name.sponsor?.grant)];
  return {
    expiry: ends.reduce(min, since + orderLifeSeconds),
    keyholders: signersOf(name, records),
    sponsor: name.sponsor && sponsor && { ...name.sponsor, keyholders: signersOf(name.sponsor, sponsor.records) },
  } satisfies Partial<Envelope>;
}
