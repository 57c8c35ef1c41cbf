// The shapes of what nodes and the anchor send. Nothing from outside is used before it has passed one.

import * as v from "valibot";

/** Bytes, as lower-case hex digits. */
export type Hex = string;

export const maxUint64 = 2n ** 64n - 1n;
export const max = (a: bigint, b: bigint): bigint => (a > b ? a : b);
export const min = (a: bigint, b: bigint): bigint => (a < b ? a : b);

const isHex = (text: string, bytes: number) => text.length === 2 * bytes && !/[^0-9a-f]/.test(text);

const hex = (bytes: number) =>
  v.pipe(
    v.string(),
    v.rawTransform(({ dataset: { value }, addIssue }) => {
      if (isHex(value, bytes)) return value;
      const digits = value.trim().toLowerCase().replace(/^0x/, "");
      if (!isHex(digits, bytes)) addIssue({ message: `want ${2 * bytes} hex digits` });
      return digits;
    }),
  );

const isWhole = (n: unknown) =>
  typeof n === "number" ? Number.isSafeInteger(n) && n >= 0 : typeof n === "string" && /^\d{1,20}$/.test(n);

export const Hash = hex(32);
const Signature = hex(64);
export const Bytes = v.pipe(
  v.string(),
  v.check((text) => isHex(text, text.length >> 1), "want bytes in hex"),
);
export const Uint = v.pipe(
  v.custom<string | number>(isWhole, "want a whole number"),
  v.transform((digits) => BigInt(digits)),
  v.maxValue(maxUint64),
);
/** Go writes an empty list as null. */
export const list = <Item extends v.GenericSchema>(item: Item) => v.nullish(v.array(item), []);

export const Payment = v.object({
  from: Hash,
  to: Hash,
  amount: Uint,
  nonce: Uint,
  expires: Uint,
  reference: Uint,
  signature: Signature,
});
export type Payment = v.InferOutput<typeof Payment>;

export const Header = v.object({
  fork: Uint,
  height: Uint,
  parent: Hash,
  cursor: Uint,
  cursor_hash: Hash,
  set_cursor: Uint,
  set_hash: Hash,
  tip: v.object({ id: Hash, seq: Uint }),
  carrying: v.boolean(),
});
export type Header = v.InferOutput<typeof Header>;

export const Batch = v.object({
  parent: Hash,
  seq: Uint,
  time: Uint,
  count: Uint,
  body_hash: Hash,
  receipts_root: Hash,
  ledger_root: Hash,
});
export type Batch = v.InferOutput<typeof Batch>;

const Certificate = v.object({ header: Header, round: Uint, step: Uint, signers: list(Uint), signatures: list(Signature) });
export type Certificate = v.InferOutput<typeof Certificate>;

/** An entry of the anchor's log. Only one that holds an accepted proof is of use to a wallet. */
export const Entry = v.object({ index: Uint, prev: Hash, time: Uint, proof: Header, signature: Signature });
export type Entry = v.InferOutput<typeof Entry>;

export const Holding = v.object({ balance: Uint, nonce: Uint });
export type Holding = v.InferOutput<typeof Holding>;

export const AccountProof = v.object({
  total: Uint,
  leaf: Uint,
  addresses: list(Hash),
  accounts: list(Holding),
  path: list(Hash),
});
export type AccountProof = v.InferOutput<typeof AccountProof>;

const Span = v.object({
  count: Uint,
  start: Uint,
  last: Uint,
  leaves: list(v.object({ index: Uint, records: list(hex(16)) })),
  siblings: list(Hash),
});
export type Span = v.InferOutput<typeof Span>;

const Table = v.object({
  before: v.object({ hash: Hash, records: Uint, last: Uint }),
  spans: list(Span),
  floor: Uint,
  kept_spans: Uint,
  rules: v.optional(Hash),
  deposits: v.optional(Hash),
});
export const OrderProof = v.object({ account: AccountProof, table: v.optional(Table) });
export type OrderProof = v.InferOutput<typeof OrderProof>;

export const Proof = v.object({
  payment: Payment,
  inclusion: v.optional(
    v.object({ rival: v.optional(Payment), paid: v.boolean(), opened: v.optional(v.boolean()), index: Uint, path: list(Hash) }),
  ),
  account: v.optional(AccountProof),
  orders: v.optional(OrderProof),
  rows: v.optional(v.object({ results: v.pipe(v.string(), v.regex(/^[012]*$/)), siblings: list(Hash) })),
  batches: list(Batch),
  certificate: v.optional(Certificate),
  anchored: v.optional(Entry),
  parent: v.optional(Header),
});
export type Proof = v.InferOutput<typeof Proof>;

export const BalanceProof = v.object({ account: AccountProof, batch: Batch, anchored: v.optional(Entry) });
export type BalanceProof = v.InferOutput<typeof BalanceProof>;

export const LedgerRules = v.object({
  /** What each payment that pays costs its sender, on top of its amount. */
  fee: Uint,
  fee_account: Hash,
  /** What it costs besides if its payee has no account yet. */
  opening_fee: Uint,
  new_accounts: Uint,
  max_batch: Uint,
  order_table: Uint,
});
export type LedgerRules = v.InferOutput<typeof LedgerRules>;

export type Validator = { key: Hex; stake: bigint };

const Prefix = v.object({ len: Uint, hash: Hash });
const Handover = v.object({ key: Hash, given: Signature, taken: Signature });
export type Handover = v.InferOutput<typeof Handover>;

export const Handovers = v.object({ handovers: list(Handover) });

export const Terms = v.object({
  challenge: Hash,
  log: Prefix,
  since: Prefix,
  fork: Uint,
  checkpoint: Header,
  required: Uint,
  registrations: Uint,
  cursor: Uint,
  set_hash: Hash,
  signature: Signature,
  handovers: v.optional(v.array(Handover)),
  validators: list(v.object({ key: Hash, stake: Uint })),
});
export type Terms = v.InferOutput<typeof Terms>;

const Status = v.picklist(["pending", "committed", "failed", "reverted", "final", "dropped"]);
export type Status = v.InferOutput<typeof Status>;

/** A receipt is a node's word, with no proof. */
export const Receipt = v.object({
  id: Hash,
  status: Status,
  fork: v.optional(Uint),
  reason: v.optional(v.string()),
  waits_for_nonce: v.optional(Uint),
  gap: v.optional(Uint),
});
export type Receipt = v.InferOutput<typeof Receipt>;

const State = v.object({ ...Holding.entries, height: Uint, exists: v.optional(v.boolean()) });
export const States = v.object({ committed: State, final: State });

export const NodeError = v.object({
  code: v.string(),
  message: v.string(),
  refusal: v.optional(v.string()),
  retry_after_ms: v.optional(Uint),
});
export const Failure = v.object({ error: NodeError });
export const Anything = v.unknown();

export type Shape<T> = v.GenericSchema<unknown, T>;

/** Returns a value in its shape, or throws an error that names the first field that is wrong. */
export function shaped<T>(shape: Shape<T>, value: unknown, name = "the value"): T {
  const result = v.safeParse(shape, value, { abortEarly: true });
  if (!result.success) {
    const [issue] = result.issues;
    throw new TypeError(`${v.getDotPath(issue) ?? name}: ${issue.message.slice(0, 200)}`);
  }
  return result.output;
}

/** Matches wherever JSON.parse might round a number, or hide that it was not written as a whole one. */
const oddNumber = /[:,[]\s*(?:-|\d+[.eE]|\d{17}|9\d{15})/;

/** Reads JSON. If it has an odd number, all its numbers are quoted first. */
export function fromJSON<T>(shape: Shape<T>, text: string): T {
  if (!oddNumber.test(text)) return shaped(shape, JSON.parse(text));
  // A string need not be closed to match, or a hostile text could be scanned once for each of its quotes.
  // Strings that follow each other are passed in one match, which is faster.
  const quoted = text.replace(/(?:"[^"\\]*(?:\\.[^"\\]*)*"?[:,]?){1,64}|(-?\d[\d.eE+-]*)/gs, (token, number) =>
    number ? `"${token}"` : token,
  );
  return shaped(shape, JSON.parse(quoted));
}

/** Writes JSON with each bigint as a string of digits, which is how to keep a payment. */
export const toJSON = (value: unknown): string => JSON.stringify(value, (_, x) => (typeof x === "bigint" ? String(x) : x));

/** Reads a payment that toJSON or a node wrote. */
export const parsePayment = (text: string): Payment => fromJSON(Payment, text);
