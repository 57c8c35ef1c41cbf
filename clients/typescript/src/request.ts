// A payment request and its link: see docs/guides/checkout.md.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { formatAddress, parseCheckedAddress, readAddress, withChecksum } from "./address.js";
import { digest } from "./digest.js";
import { ensure, messageOf } from "./errors.js";
import { zero } from "./hashes.js";
import { checkKey, checkWhole, secondOf, transfersOf } from "./order.js";
import { Hash, type Hex, shaped } from "./shapes.js";
import { byTerms, paying, type Steps, type Transfer } from "./transaction.js";
import { quoted, textOfReference, transferWords } from "./words.js";

/** A PaymentRequest asks for a payment. However often one account pays it, it pays once. Its addresses need their checksums. */
export interface PaymentRequest {
  chain: Hex;
  to: string;
  amount: bigint;
  /** It must be another for each of the payee's requests. */
  id: string;
  /** Up to 32 bytes of text, which each payee sees. */
  reference?: string | undefined;
  /** It takes the place of the text, for a reference that books and searches know as a number. */
  number?: bigint | undefined;
  /** When the payee began to ask. */
  made: Date;
  /** No wallet pays it after this. */
  expires?: Date | undefined;
  /** They are paid to others on top of the amount, in the same transaction. */
  shares?: { to: string; amount: bigint }[];
}

const [scheme, mostIDBytes] = ["kestrel:", 100];
const bytesOf = (text: string) => new TextEncoder().encode(text);

function referenceOf(text: string): bigint {
  const reference = BigInt(`0x${bytesToHex(bytesOf(text).subarray(0, 32)).padEnd(64, "0")}`);
  if (textOfReference(reference) === text) return reference;
  throw new RangeError(`the reference ${quoted(text)} is not printable text of at most 32 bytes`);
}

/** Returns what pays a request. Its key has the payee in it, so that no link can take an ID that the payer uses otherwise. */
export function orderOfRequest(request: PaymentRequest): { key: string; transfers: Transfer[] } {
  const { chain, id, made, expires, shares = [] } = request;
  if (request.number && request.reference) throw new RangeError("a request's reference is a text or a number, and not both");
  const reference = checkWhole("number", request.number ?? 0n, 64) || referenceOf(request.reference ?? "");
  const rows = [request, ...shares].map(({ to, amount }) => ({ to: parseCheckedAddress(to), amount, reference }));
  if (rows.some(({ amount }) => !amount)) throw new RangeError("each payee of a request needs an amount of at least 1");
  if (checkKey(id, "a request's ID") !== id || bytesOf(id).length > mostIDBytes)
    throw new RangeError(
      `a request's ID has up to ${mostIDBytes} bytes, in Unicode's form NFC and with no white space at the ends`,
    );
  if (shaped(Hash, chain, "the request's chain") === zero || !secondOf(made, "made"))
    throw new RangeError("a request needs its chain, and the time when it was made");
  if (expires && secondOf(expires, "expires") < secondOf(made)) throw new RangeError("the request expires before it was made");
  return { key: `request ${rows[0]?.to} ${id}`, transfers: transfersOf(rows, "the payees") };
}

/** Is orderOfRequest as the ledger of a chain knows it. */
export function termsOfRequest(request: PaymentRequest, chain = request.chain): { key: string; steps: Steps } {
  const { key, transfers } = orderOfRequest(request);
  if (request.chain !== chain)
    throw new RangeError(`the request is for the chain ${request.chain.slice(0, 12)}, and this is ${chain.slice(0, 12)}`);
  return { key, steps: paying(transfers.sort(byTerms)) };
}

/** Says what paying a request costs, for its payer to see first. */
export function describeRequest(request: PaymentRequest): string {
  const lines = orderOfRequest(request).transfers.map((transfer) => `  ${transferWords(transfer)}\n`);
  return `The request ${quoted(request.id)} asks for:\n${lines.join("")}`;
}

/** Writes a request's link, which is also the text of its QR code. It throws for one that no wallet would pay. */
export function linkOf(request: PaymentRequest): string {
  termsOfRequest(request);
  const { to, amount, id, made, expires, reference, number, shares = [] } = request;
  const fields = new URLSearchParams({ amount: `${amount}`, id, made: `${secondOf(made)}` });
  if (reference) fields.set("reference", reference);
  if (number) fields.set("number", `${number}`);
  if (expires) fields.set("expires", `${secondOf(expires)}`);
  for (const share of shares) fields.append("share", `${formatAddress(share.to)}.${share.amount}`);
  fields.sort();
  return `${scheme}${formatAddress(to)}?${fields}&chain=${checkedChain(request)}`;
}

/** Writes the chain's ID with a checksum of all the terms in the case of its letters, which an earlier wallet passes over. */
function checkedChain(request: PaymentRequest): string {
  const { id, reference = "", number = 0n, made, expires, shares = [] } = request;
  const [chain, rows] = [shaped(Hash, request.chain), [request, ...shares]];
  const hashes = [chain, digest(id), digest(reference), ...rows.map(({ to }) => readAddress(to))];
  const numbers = [secondOf(made), secondOf(expires), number, ...rows.map(({ amount }) => amount)];
  return withChecksum(chain, hexToBytes(digest("kestrel/request/v1", hashes, numbers)));
}

function cut(text: string, mark: string): [string, string] {
  const [before = "", ...after] = text.split(mark);
  return [before, after.join(mark)];
}

function wholeIn(digits: string | undefined, what: string): bigint {
  ensure(digits && /^\d+$/.test(digits), `its ${what} is no whole number`);
  return BigInt(digits);
}

/** URLSearchParams would mend a broken escape, and so pay under another ID than the payee's. */
function fieldsIn(query: string) {
  const [fields, shares] = [new Map<string, string>(), [] as string[]];
  ensure(!query.includes(";"), "it has a semicolon that is not escaped");
  for (const pair of query.split("&").filter(Boolean)) {
    const [name = "", value = ""] = cut(pair.replaceAll("+", " "), "=").map(decodeURIComponent);
    ensure(!fields.has(name), `it has ${quoted(name)} twice`);
    if (name === "share") shares.push(value);
    else fields.set(name, value);
  }
  return { fields: Object.fromEntries(fields), shares };
}

/**
 * Reads a link. It refuses one that fails its checksum, and a field that it does not know, since that may be a term of the payment.
 * With asRead it also takes an earlier release's, which has no checksum. That is for a link that a program has stored.
 */
export function parseRequest(link: string, { asRead = false } = {}): PaymentRequest {
  const [head, query] = cut(link.trim(), "?");
  try {
    ensure(head.toLowerCase().startsWith(scheme), `it does not begin with ${scheme}`);
    const { fields, shares } = fieldsIn(query);
    const { amount, chain, id = "", made, expires, reference, number, ...unknown } = fields;
    ensure(!Object.keys(unknown).length, `this release does not know its field ${Object.keys(unknown).map(quoted)}`);
    const dateIn = (digits: string | undefined, what: string) => new Date(1000 * Number(wholeIn(digits, what)));
    const request = {
      chain: shaped(Hash, chain, "its chain"),
      to: head.slice(scheme.length),
      amount: wholeIn(amount, "amount"),
      id,
      reference,
      number: number === undefined ? undefined : wholeIn(number, "number"),
      made: dateIn(made, "made"),
      expires: expires === undefined ? undefined : dateIn(expires, "expires"),
      shares: shares.map((share) => cut(share, ".")).map(([to, digits]) => ({ to, amount: wholeIn(digits, "share") })),
    };
    termsOfRequest(request);
    if (chain === checkedChain(request)) return request;
    ensure(chain === request.chain, "it fails its checksum, so it has been damaged");
    ensure(asRead, "it has no checksum in the capital letters of its chain, so damage to it would go unnoticed");
    return request;
  } catch (cause) {
    throw new TypeError(`the link is no sound payment request: ${messageOf(cause)}`, { cause });
  }
}
