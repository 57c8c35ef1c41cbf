// The bytes of a transaction: see docs/transactions.md.

import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { digest, digestBytes, hexOf, writeHex } from "./digest.js";
import { ensure } from "./errors.js";
import { type Grant, packGrant, readGrant } from "./grant.js";
import { merklePaths, merkleRoot, paymentID } from "./hashes.js";
import { isPasskey, type Keyholder, type Keyholders, oneKey, packKeyholders, readKeyholders } from "./keyholders.js";
import { leadOf, numbers, type OrderKey, packKey, seriesFlag } from "./kinds.js";
import { Reader } from "./reader.js";
import { type Hex, max, maxUint64 } from "./shapes.js";

/** The reference is a number of up to 256 bits. */
export interface Transfer {
  to: Hex;
  amount: bigint;
  reference: bigint;
}

export const [transfersInStep, mostSteps] = [1000, 256];
const [opTransfer, opCancel, opGrant, opEnd, opControl, transferBytes] = [1, 2, 3, 4, 5, 73];
const [madeFlag, spaceFlag, sponsorFlag] = [1, 2, 4];
const [keyholdersFlag, grantFlag] = [1, 2];

/** A Step is operations that happen wholly or not at all. */
export interface Step {
  transfers?: Transfer[];
  cancels?: boolean;
  grant?: Grant | undefined;
  /** The keys of the grants that it ends, in rising order. */
  ends?: OrderKey[];
  /** The account's new controller. */
  control?: Keyholders | undefined;
}

/** An Authority says who signs for an account, and by what right. */
export interface Authority {
  account: Hex;
  /** They may be left out for the account's own key. */
  keyholders?: Keyholders | undefined;
  /** The key of the grant that they sign under, unless they control the account. */
  grant?: OrderKey | undefined;
}

/** A Signature is one keyholder's of an envelope's hash. The last two fields are a passkey's. */
export interface Signature {
  by: Keyholder;
  signature: Hex;
  authenticatorData?: Hex | undefined;
  clientDataJSON?: Hex | undefined;
}

/** Steps are all that an order does, ready to be signed under any envelope. */
export interface Steps extends Pick<Step, "grant" | "ends" | "control"> {
  /** The first of its transfers, by which like payments are sought. */
  like?: Transfer | undefined;
  encoded: Uint8Array[];
  paths: Hex[][];
  root: Hex;
  total: bigint;
}

/** An Envelope is what a key signs, with the root and the total of the steps. Its times are Unix seconds. */
export interface Envelope extends Omit<Authority, "account"> {
  chain: Hex;
  payer: Hex;
  /** It pays the fees. */
  sponsor?: Authority | undefined;
  /** It keeps a payee's IDs, or the controller's, apart from the payer's own. */
  space?: Hex | undefined;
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
  const cut = (_: unknown, number: number) => ({
    transfers: transfers.slice(number * transfersInStep, (number + 1) * transfersInStep),
  });
  return doing(...Array.from({ length: Math.ceil(transfers.length / transfersInStep) }, cut));
}

export const cancelling = (): Steps => doing({ cancels: true });

export function doing(...steps: Step[]): Steps {
  const total = steps.reduce((sum, { transfers = [] }) => transfers.reduce((sum, { amount }) => sum + amount, sum), 0n);
  if (total > maxUint64) throw new RangeError("the amounts add up to more than 2⁶⁴ − 1");
  const [encoded, { grant, ends = [], control }] = [steps.map(encodeStep), steps[0] ?? {}];
  const like = steps[0]?.transfers?.[0];
  return {
    like,
    encoded,
    total,
    grant,
    ends,
    control,
    ...merklePaths(encoded.map((step) => digestBytes("kestrel/step/v1", step))),
  };
}

function encodeStep({ transfers = [], cancels, grant, ends = [], control }: Step, number: number): Uint8Array {
  const others = [
    cancels && hexOf(opCancel, 1),
    grant && hexOf(opGrant, 1) + packGrant(grant),
    ...ends.map((key) => hexOf(opEnd, 1) + packKey(key)),
    control && hexOf(opControl, 1) + packKeyholders(control),
  ].filter(Boolean);
  const [othersAt, rest] = [4 + transferBytes * transfers.length, others.join("")];
  const bytes = new Uint8Array(othersAt + rest.length / 2);
  const view = new DataView(bytes.buffer);
  view.setUint32(0, (number << 16) | (transfers.length + others.length));
  writeHex(rest, bytes, othersAt);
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
export function orderKeyOf({ payer, space, id, date }: Pick<Envelope, "payer" | "space" | "id" | "date">): OrderKey {
  const owner = space ? digest("kestrel/space/v1", [payer, space]) : payer;
  const hash = digest("kestrel/order/v1", [seriesHashOf(owner, "", date), id]);
  return seriesIn(hash) * numbers + max(BigInt(`0x${hash.slice(16, 32)}`) % numbers, 1n);
}

/** Returns the key of the stop of a payroll that plain payments paid. A migration leaves its record there. */
export const formerPayrollKeyOf = (payer: Hex, name: string, placed: bigint): OrderKey =>
  (seriesFlag + seriesIn(seriesHashOf(payer, name, placed))) * numbers;

function packAuthority({ account, keyholders = oneKey(account), grant }: Authority): Hex {
  const isOwnKey = keyholders.keys.join() === account;
  const flags = (isOwnKey ? 0 : keyholdersFlag) | (grant ? grantFlag : 0);
  return account + hexOf(flags, 1) + (isOwnKey ? "" : packKeyholders(keyholders)) + (grant ? packKey(grant) : "");
}

export function packSignatures({ account, keyholders = oneKey(account) }: Authority, all: Map<Keyholder, Signature>): Hex {
  const sized = (data: Hex = "") => hexOf(data.length / 2, 2) + data;
  const packed = keyholders.keys.flatMap((key, place) => {
    const s = all.get(key);
    return s ? hexOf(place, 1) + s.signature + (isPasskey(key) ? sized(s.authenticatorData) + sized(s.clientDataJSON) : "") : [];
  });
  ensure(packed.length >= keyholders.need, `${keyholders.need} keyholders must sign for ${account}, and ${packed.length} have`);
  return packed.slice(0, keyholders.need).join("");
}

/** A Draft is an order that lacks only its signatures. Each serves all of its steps. */
export class Draft {
  /** What each keyholder signs. */
  readonly hash: Hex;
  /** The envelope's bytes. */
  readonly encoded: Hex;
  readonly #authorities: Authority[];

  constructor(
    readonly envelope: Envelope,
    readonly steps: Steps,
  ) {
    const e = envelope;
    const flags = (e.made ? madeFlag : 0) | (e.space ? spaceFlag : 0) | (e.sponsor ? sponsorFlag : 0);
    const order = `01${hexOf(flags, 1)}${e.chain}${e.id}${hexOf(e.date, 4)}`;
    const terms = steps.root + hexOf(steps.encoded.length, 2) + hexOf(steps.total, 8) + hexOf(e.placed, 4) + hexOf(0, 4);
    const window = hexOf(e.since, 4) + hexOf(e.expiry, 4) + hexOf(e.cutover, 4) + hexOf(e.maxFee, 8);
    this.#authorities = [{ ...e, account: e.payer }, ...(e.sponsor ? [e.sponsor] : [])];
    const [payer, sponsor = ""] = this.#authorities.map(packAuthority);
    this.encoded = order + terms + window + payer + (e.space ?? "") + sponsor;
    this.hash = digest("kestrel/transaction/v1", [this.encoded]);
  }

  /** @internal */
  static signatureOf(by: Hex, signature: Uint8Array): Signature {
    if (signature.length !== 64) throw new TypeError(`a signature has 64 bytes, and this one has ${signature.length}`);
    return { by, signature: bytesToHex(signature) };
  }

  /** Returns a transaction for each step, if one Ed25519 key is all that must sign. */
  signedWith(signature: Uint8Array): Transaction[] {
    const [by = this.envelope.payer, ...others] = this.envelope.keyholders?.keys ?? [];
    ensure(!others.length && !isPasskey(by), "the order is not one Ed25519 key's, so it needs a proposal");
    return this.signedBy(new Map([[by, Draft.signatureOf(by, signature)]]));
  }

  /** @internal */
  signedBy(all: Map<Keyholder, Signature>): Transaction[] {
    const [envelope, signatures] = [hexToBytes(this.encoded), this.#authorities.map((a) => packSignatures(a, all)).join("")];
    return this.steps.encoded.map((step, number) => ({
      id: idOf(this.envelope, this.hash, number),
      bytes: concatBytes(envelope, step, hexToBytes((this.steps.paths[number]?.join("") ?? "") + signatures)),
    }));
  }
}

const idOf = (e: Envelope, hash: Hex, step: number) =>
  paymentID(e.chain, leadOf(hash, step, e.expiry, e.date ? orderKeyOf(e) : 0n));

function readAuthority(r: Reader): Authority {
  const [account, flags] = [r.take(32), Number(r.uint(1))];
  const keyholders = flags & keyholdersFlag ? readKeyholders(r) : undefined;
  return { account, keyholders, grant: flags & grantFlag ? r.orderKey() : undefined };
}

function readEnvelope(r: Reader) {
  ensure(r.uint(1) === 1n, "the transaction is of a later version");
  const [flags, chain, id, date] = [Number(r.uint(1)), r.take(32), r.take(32), r.uint(4)];
  const [root, steps, total, placed, asset] = [r.take(32), r.uint(2), r.uint(8), r.uint(4), r.uint(4)];
  const window = { since: r.uint(4), expiry: r.uint(4), cutover: r.uint(4), maxFee: r.uint(8) };
  const { account: payer, ...right } = readAuthority(r);
  const [space, sponsor] = [flags & spaceFlag ? r.take(32) : undefined, flags & sponsorFlag ? readAuthority(r) : undefined];
  const envelope: Envelope = { chain, payer, id, date, made: !!(flags & madeFlag), placed, ...window, ...right, space, sponsor };
  return { envelope, root, steps: Number(steps), terms: shortTerms(root, [steps, total, placed, asset]) };
}

/** It stops at an operation that this library does not know, such as a migration's. */
export function readStep(r: Reader) {
  const [number, count] = [Number(r.uint(2)), Number(r.uint(2))];
  const step: Step & Required<Pick<Step, "transfers" | "cancels" | "ends">> = { transfers: [], cancels: false, ends: [] };
  for (let i = 0; i < count; i++) {
    const code = Number(r.uint(1));
    if (code === opTransfer) step.transfers.push({ to: r.take(32), amount: r.uint(8), reference: r.uint(32) });
    else if (code === opCancel) step.cancels = true;
    else if (code === opGrant) step.grant = readGrant(r);
    else if (code === opEnd) step.ends.push(r.orderKey());
    else if (code === opControl) step.control = readKeyholders(r);
    else return { ...step, number, isKnown: false };
  }
  return { ...step, number, isKnown: true };
}

/** It writes all that it has read anew, so that the bytes can hold nothing which the draft does not show. */
export function readDraft(envelope: Hex, encoded: Hex[]): Draft {
  const steps = encoded.map((step) => readStep(new Reader(step)));
  ensure(
    steps.every(({ isKnown }) => isKnown),
    "the order does something that this library does not know; use `kestrel wallet`",
  );
  const draft = new Draft(readEnvelope(new Reader(envelope)).envelope, doing(...steps));
  const isSame = draft.encoded === envelope && draft.steps.encoded.map(bytesToHex).join() === encoded.join();
  ensure(steps.length && isSame, "its steps are not the envelope's");
  return draft;
}

/** Reads a transaction of any keyholders, and checks no signature. Of a migration's it gives no operation. */
export function readAnyTransaction(bytes: Hex) {
  const r = new Reader(bytes);
  const [[{ envelope, root, steps, terms }, signed], [{ number, ...step }, encoded]] = [r.part(readEnvelope), r.part(readStep)];
  if (step.isKnown) {
    const path = Array.from({ length: Math.ceil(Math.log2(steps)) }, () => r.take(32));
    ensure(
      merkleRoot(digest("kestrel/step/v1", [encoded]), BigInt(number), path) === root,
      "the step is not one of its envelope's",
    );
  }
  const id = idOf(envelope, digest("kestrel/transaction/v1", [signed]), number);
  return { ...step, id, envelope, terms, step: number, steps };
}

/** Is readAnyTransaction, but gives nothing for one that does more than pay or cancel. */
export function readTransaction(bytes: Hex) {
  const { id, envelope, terms, step, steps, transfers, cancels, ...more } = readAnyTransaction(bytes);
  if (!more.isKnown || more.grant || more.ends.length || more.control) return undefined;
  return { id, account: envelope.payer, key: orderKeyOf(envelope), terms, step, steps, transfers, cancels };
}

/** Joins transactions as a post has them. */
export const bodyOf = (all: Transaction[]): Uint8Array<ArrayBuffer> =>
  concatBytes(...all.flatMap(({ bytes }) => [hexToBytes(hexOf(bytes.length, 4)), bytes]));
