// The bytes of a transaction: see docs/transactions.md.

import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { digest, digestBytes, hexOf, writeHex } from "./digest.js";
import { ensure } from "./errors.js";
import { merklePaths, merkleRoot, paymentID } from "./hashes.js";
import { leadOf, numbers, type OrderKey, seriesFlag } from "./kinds.js";
import { type Hex, max, maxUint64 } from "./shapes.js";

/** The reference is a number of up to 256 bits. */
export interface Transfer {
  to: Hex;
  amount: bigint;
  reference: bigint;
}

export const [transfersInStep, mostSteps] = [1000, 256];
const [opTransfer, opCancel, transferBytes] = [1, 2, 73];
const [madeFlag, spaceFlag, sponsorFlag] = [1n, 2n, 4n];

/** Steps are all that an order does, ready to be signed under any envelope. */
export interface Steps {
  encoded: Uint8Array[];
  paths: Hex[][];
  root: Hex;
  total: bigint;
}

/** An Envelope is what a key signs, with the root and the total of the steps. Its times are Unix seconds. */
export interface Envelope {
  chain: Hex;
  payer: Hex;
  /** The SHA-256 of the order's ID. */
  id: Hex;
  /** It is 0 for a lasting order. */
  date: bigint;
  /** Says that the ID holds its date. */
  made: boolean;
  /** A payroll's own date, or 0. */
  placed: bigint;
  since: bigint;
  expiry: bigint;
  cutover: bigint;
  maxFee: bigint;
}

/** A Transaction is one signed step. Anyone may send it, any number of times. */
export interface Transaction {
  id: Hex;
  bytes: Uint8Array;
}

const compare = <T>(a: T, b: T) => (a < b ? -1 : a === b ? 0 : 1);

/** Orders transfers as steps have them, so that a sheet has the same terms in any order. */
export const byTerms = (a: Transfer, b: Transfer): number =>
  compare(a.to, b.to) || compare(a.amount, b.amount) || compare(a.reference, b.reference);

/** Cuts transfers into steps, in the order given. */
export function paying(transfers: Transfer[]): Steps {
  const total = transfers.reduce((sum, { amount }) => sum + amount, 0n);
  if (total > maxUint64) throw new RangeError("the amounts add up to more than 2⁶⁴ − 1");
  const encoded = Array.from({ length: Math.ceil(transfers.length / transfersInStep) }, (_, number) =>
    encodeStep(number, transfers.slice(number * transfersInStep, (number + 1) * transfersInStep)),
  );
  return stepsOf(encoded, total);
}

export const cancelling = (): Steps => stepsOf([Uint8Array.of(0, 0, 0, 1, opCancel)], 0n);

function stepsOf(encoded: Uint8Array[], total: bigint): Steps {
  return { encoded, total, ...merklePaths(encoded.map((step) => digestBytes("kestrel/step/v1", step))) };
}

function encodeStep(number: number, transfers: Transfer[]): Uint8Array {
  const bytes = new Uint8Array(4 + transferBytes * transfers.length);
  const view = new DataView(bytes.buffer);
  view.setUint32(0, (number << 16) | transfers.length);
  for (const [i, { to, amount, reference }] of transfers.entries()) {
    const at = 4 + transferBytes * i;
    bytes[at] = opTransfer;
    writeHex(to, bytes, at + 1);
    view.setBigUint64(at + 33, amount);
    for (let end = at + transferBytes, rest = reference; rest; rest >>= 64n, end -= 8) view.setBigUint64(end - 8, rest);
  }
  return bytes;
}

/** Returns the short hash of an order's terms that its lasting record keeps. */
export const termsOf = ({ root, encoded, total }: Steps, placed: bigint): Hex =>
  shortTerms(root, [BigInt(encoded.length), total, placed, 0n]);
const shortTerms = (root: Hex, figures: bigint[]) => digest("kestrel/terms/v1", [root], figures).slice(0, 32);

const seriesHashOf = (payer: Hex, series: string, date: bigint) => digest("kestrel/series/v1", [payer, digest(series)], [date]);
const seriesIn = (hash: Hex) => BigInt(`0x${hash.slice(0, 8)}`) % seriesFlag;

/** Returns the key by which the ledger knows an order. A plain order with the same payer, ID and date has the same. */
export function orderKeyOf({ payer, id, date }: Pick<Envelope, "payer" | "id" | "date">): OrderKey {
  const hash = digest("kestrel/order/v1", [seriesHashOf(payer, "", date), id]);
  return seriesIn(hash) * numbers + max(BigInt(`0x${hash.slice(16, 32)}`) % numbers, 1n);
}

/** Returns the key of the stop of a payroll that plain payments paid. A migration leaves its record there. */
export const formerPayrollKeyOf = (payer: Hex, name: string, placed: bigint): OrderKey =>
  (seriesFlag + seriesIn(seriesHashOf(payer, name, placed))) * numbers;

/** A Draft is an order that lacks only its signature. One serves all of its steps. */
export class Draft {
  /** What the payer's key signs. */
  readonly hash: Hex;
  readonly #bytes: Uint8Array;

  constructor(
    readonly envelope: Envelope,
    readonly steps: Steps,
  ) {
    const e = envelope;
    const order = `01${hexOf(e.made ? madeFlag : 0, 1)}${e.chain}${e.id}${hexOf(e.date, 4)}`;
    const terms = steps.root + hexOf(steps.encoded.length, 2) + hexOf(steps.total, 8) + hexOf(e.placed, 4) + hexOf(0, 4);
    const window = hexOf(e.since, 4) + hexOf(e.expiry, 4) + hexOf(e.cutover, 4) + hexOf(e.maxFee, 8);
    this.#bytes = hexToBytes(`${order}${terms}${window}${e.payer}00`);
    this.hash = digestBytes("kestrel/transaction/v1", this.#bytes);
  }

  /** Returns a transaction for each step. */
  signedWith(signature: Uint8Array): Transaction[] {
    if (signature.length !== 64) throw new TypeError(`a signature has 64 bytes, and this one has ${signature.length}`);
    const signatures = concatBytes(Uint8Array.of(0), signature);
    return this.steps.encoded.map((step, number) => ({
      id: idOf(this.envelope, this.hash, number),
      bytes: concatBytes(this.#bytes, step, hexToBytes(this.steps.paths[number]?.join("") ?? ""), signatures),
    }));
  }
}

const idOf = (e: Pick<Envelope, "chain" | "payer" | "id" | "date" | "expiry">, hash: Hex, step: number) =>
  paymentID(e.chain, leadOf(hash, step, e.expiry, e.date ? orderKeyOf(e) : 0n));

/** Reads a transaction of any keyholders, and checks no signature. It gives nothing for one that does more than pay or cancel. */
export function readTransaction(bytes: Hex) {
  let at = 0;
  const take = (count: number | bigint) => {
    ensure(at + 2 * Number(count) <= bytes.length, "the transaction is cut short");
    at += 2 * Number(count);
    return bytes.slice(at - 2 * Number(count), at);
  };
  const uint = (count: number) => BigInt(`0x${take(count)}`);
  const authority = () => {
    const [account, flags] = [take(32), uint(1)];
    if (flags & 1n) take((uint(2) % 256n) * 33n);
    if (flags & 2n) take(10);
    return account;
  };
  ensure(uint(1) === 1n, "the transaction is of a later version");
  const [flags, chain, orderID, date, root, steps] = [uint(1), take(32), take(32), uint(4), take(32), uint(2)];
  const terms = shortTerms(root, [steps, uint(8), uint(4), uint(4)]);
  const [, expiry, , account] = [take(4), uint(4), take(12), authority()];
  // A space takes the payer's place in the order's key.
  const payer = flags & spaceFlag ? digest("kestrel/space/v1", [account, take(32)]) : account;
  if (flags & sponsorFlag) authority();
  const [order, stepAt] = [{ chain, payer, id: orderID, date, expiry }, at];
  const id = (step: number) => idOf(order, digest("kestrel/transaction/v1", [bytes.slice(0, stepAt)]), step);
  const [step, count, transfers] = [Number(uint(2)), Number(uint(2)), [] as Transfer[]];
  const read = { id: id(step), account, key: orderKeyOf(order), terms, step, steps: Number(steps), transfers, cancels: false };
  for (let i = 0; i < count; i++) {
    const code = Number(uint(1));
    if (code === opTransfer) transfers.push({ to: take(32), amount: uint(8), reference: uint(32) });
    else if (code === opCancel) read.cancels = true;
    else return undefined;
  }
  const [leaf, path] = [digest("kestrel/step/v1", [bytes.slice(stepAt, at)]), [] as Hex[]];
  while (1n << BigInt(path.length) < steps) path.push(take(32));
  ensure(merkleRoot(leaf, BigInt(step), path) === root, "the step is not one of its envelope's");
  return read;
}

/** Joins transactions as a post has them. */
export const bodyOf = (all: Transaction[]): Uint8Array<ArrayBuffer> =>
  concatBytes(...all.flatMap(({ bytes }) => [hexToBytes(hexOf(bytes.length, 4)), bytes]));
