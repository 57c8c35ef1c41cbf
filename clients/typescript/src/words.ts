// What an approver reads. The Go wallet has the same words.

import { hexToBytes } from "@noble/hashes/utils.js";
import { controllersSpace, grantKey, grantName, isPayees } from "./access.js";
import { exitOf, formatAddress, isExit } from "./address.js";
import { hexOf } from "./digest.js";
import type { Grant, Granted } from "./grant.js";
import { formatKeyholder, type Keyholders, oneKey } from "./keyholders.js";
import type { OrderKey } from "./kinds.js";
import { checkKey } from "./order.js";
import { type Hex, maxUint64 } from "./shapes.js";
import type { Authority, Draft, Envelope, Step, Transfer } from "./transaction.js";
import { never } from "./trie.js";

/** Hints are what an order's bytes have only as hashes. Each is shown only if it leads to its hash. */
export interface Hints {
  /** The names of the grants that the order is signed under, or ends. */
  grants?: string[] | undefined;
  withdrawsTo?: Hex | undefined;
}

const unprintable = /[^\p{L}\p{M}\p{N}\p{P}\p{S} ]/gu;

/** Spells out whatever could hide or reorder the words around it. */
export const quoted = (text: string): string =>
  JSON.stringify(text).replace(unprintable, (letter) => {
    const code = letter.codePointAt(0) ?? 0;
    return code > 0xffff ? `\\U${hexOf(code, 4)}` : `\\u${hexOf(code, 2)}`;
  });

const amountText = (amount: bigint) => amount.toLocaleString("en-US");
export const secondText = (second: bigint): string => new Date(1000 * Number(second)).toISOString().replace(".000", "");

/** Returns the printable text that a reference holds, or nothing. */
export function textOfReference(reference: bigint): string {
  const bytes = hexToBytes(hexOf(reference, 32));
  try {
    const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes).replace(/\0+$/, "");
    return text.search(unprintable) < 0 ? text : "";
  } catch {
    return "";
  }
}

/** Writes a reference as a number if it is short, and otherwise as its text or in hex. */
export function describeReference(reference: bigint): string {
  if (reference <= maxUint64) return `${reference}`;
  const text = textOfReference(reference);
  return text ? quoted(text) : hexOf(reference, 32);
}

export function transferWords({ to, amount, reference }: Transfer): string {
  const exit = isExit(to) ? ", which is an exit from the chain to an address that is not shown" : "";
  return `${amountText(amount)} to ${formatAddress(to)}${exit}${reference ? `, with the reference ${describeReference(reference)}` : ""}.`;
}

export const describeKeyholders = ({ need, keys }: Keyholders): string =>
  (keys.length === 1 ? "" : `any ${need} of `) + keys.map(formatKeyholder).join(", ");

function periodText(seconds: bigint): string {
  const [length, unit] = seconds % 86_400n ? [3600n, "hour"] : [86_400n, "day"];
  if (seconds % length) return `${seconds / 3600n}h${(seconds / 60n) % 60n}m${seconds % 60n}s`;
  return seconds === length ? unit : `${seconds / length} ${unit}s`;
}

function describeGrant({ keyholders, end, payee, amount, period }: Grant): string {
  const what = period ? `a limit of ${amountText(amount)} every ${periodText(period)}` : `a hold of ${amountText(amount)}`;
  const endless = period ? "until it is ended" : "FOR EVER, unless its keyholders release it";
  const whom = payee ? `only ${formatAddress(payee)}` : "anyone";
  return `${what}, ${end === never ? endless : `until ${secondText(end)}`}, from which ${describeKeyholders(keyholders)} may pay ${whom}`;
}

/** Says what a grant allows, and what is left of it. */
export function describeGranted(g: Granted): string {
  const renewal = g.period ? ` before ${secondText((g.periodNumber + 1n) * g.period)}` : "";
  return `${describeGrant(g)}; ${amountText(g.left)} is left for payments and their fees${renewal}`;
}

export function nameOfGrant(account: Hex, key: OrderKey, { grants = [] }: Hints): string {
  const name = grants.find((name) => grantKey(account, name) === key);
  return name ? quoted(checkKey(name)) : grantName(key);
}

function stepWords(
  { payer: account, space }: Envelope,
  { transfers = [], cancels, grant, ends = [], control }: Step,
  hints: Hints,
) {
  const { withdrawsTo } = hints;
  return [
    ...transfers.map((transfer) =>
      withdrawsTo && transfer.to === exitOf(withdrawsTo)
        ? `Withdraw ${amountText(transfer.amount)} from the chain, for the anchor to pay out to ${formatAddress(withdrawsTo)}.`
        : `Pay ${transferWords(transfer)}`,
    ),
    cancels &&
      (space === controllersSpace
        ? "Cancel the change of grants or of the controller that has this ID. THIS STOPS NO PAYMENT."
        : "Cancel this order, so that it never takes effect."),
    grant && `Make a grant: ${describeGrant(grant)}.`,
    ...ends.map((key) => `End the grant ${nameOfGrant(account, key, hints)}.`),
    control && `HAND THE WHOLE ACCOUNT OVER to ${describeKeyholders(control)}. Its grants stay, unless this ends them.`,
  ].map((line) => line && `  ${line}`);
}

const signerWords = ({ account, grant, keyholders = oneKey(account) }: Authority, hints: Hints) =>
  `${grant ? `under the grant ${nameOfGrant(account, grant, hints)}, ` : ""}by ${describeKeyholders(keyholders)}`;

export function wordsOf(id: string, { envelope: e, steps }: Draft, read: Step[], hints: Hints): string {
  const fee = e.maxFee === maxUint64 ? "whatever the chain charges" : `at most ${amountText(e.maxFee)}`;
  const feePayer = e.sponsor ? `The sponsor ${formatAddress(e.sponsor.account)}` : "The account";
  const lines = [
    `The order ${quoted(id)} of the account ${formatAddress(e.payer)}:`,
    ...read.flatMap((step) => stepWords(e, step, hints)),
    steps.total && `It pays ${amountText(steps.total)} in all.`,
    `It is signed ${signerWords({ ...e, account: e.payer }, hints)}.`,
    e.placed && `It is a payroll of ${secondText(e.placed)}.`,
    e.cutover &&
      `It is for the account ${e.cutover === never ? "before its migration" : `since its migration at ${secondText(e.cutover)}`}.`,
    e.date && `It is dated ${secondText(e.date)}, and another date would be another order.`,
    isPayees(e.space) && `Its ID is one of the payee ${formatAddress(e.space)}, and not the account's own.`,
    e.sponsor && `Its sponsor signs ${signerWords(e.sponsor, hints)}.`,
    `${feePayer} pays the fee, which is ${fee}${read.length > 1 ? ` for each of ${read.length} steps` : ""}.`,
    `It counts from ${secondText(e.since)} until ${secondText(e.expiry)}, on the chain ${e.chain}.`,
  ];
  return `${lines.filter(Boolean).join("\n")}\n`;
}
