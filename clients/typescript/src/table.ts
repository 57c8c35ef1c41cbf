// Proofs of an account, and of its records in the ledger's table of orders. They call nobody, and throw unless everything holds.

import { digest } from "./digest.js";
import { ensure } from "./errors.js";
import { merkleJoin, merkleRoot, zero } from "./hashes.js";
import { conversionKey, inSeries, isConverted, type OrderKey, stopKeyOf } from "./kinds.js";
import { type AccountProof, type Batch, type Hex, type Holding, min, type OrderProof, type Span } from "./shapes.js";

const [leafAccounts, leafRecords] = [16n, 16n];
/** Below a record's key are its second less the span's start (13 bits), that second less its since (11), and its outcome (2). */
const detailBits = 26n;
const keys = 1n << 70n;

const recorded = ["paid", "failed", "voided", "stopped"] as const;
/** An order is barred if it is dated no later than its key's conversion, so that a nonce payment may have paid it. */
export type Verdict = (typeof recorded)[number] | "barred" | "open";

export interface OrderRecord {
  key: OrderKey;
  /** The second of the payment's batch. */
  second: bigint;
  since: bigint;
  verdict: Verdict;
}

export function verifyAccount(proof: AccountProof, batch: Batch, address: Hex): Holding {
  const holding = proof.accounts[proof.addresses.indexOf(address)];
  ensure(holding && proof.accounts.length === proof.addresses.length, `the proof holds no account for ${address}`);
  const figures = proof.accounts.flatMap(({ balance, nonce }) => [balance, nonce]);
  const leaf = digest("kestrel/accounts/v1", [digest("kestrel/addresses/v1", proof.addresses)], figures);
  const root = digest("kestrel/ledger/v1", [merkleRoot(leaf, proof.leaf, proof.path)], [proof.total]);
  ensure(root === batch.ledger_root, "the account's proof does not lead to the ledger root");
  return holding;
}

/** Returns an account's place in the ledger, from a proof that has passed verifyAccount. */
export const indexOf = ({ leaf, addresses }: AccountProof, address: Hex): bigint =>
  leaf * leafAccounts + BigInt(addresses.indexOf(address));

/** Throws unless the roots of the orders, the rules and the supply are those of a proof that has passed verifyAccount. */
export function verifyAnnex({ total, path }: AccountProof, roots: [Hex, Hex, Hex], what: string): void {
  let height = 0;
  while (leafAccounts << BigInt(height) < total) height++;
  // A ledger has one step above its accounts only if it has an annex.
  const above = roots.every((root) => root === zero) ? "" : digest("kestrel/annex/v1", roots);
  ensure(path.length >= height && path.slice(height).join() === above, `${what} does not lead to the ledger root`);
}

/** A View is what a proof shows of one payer's orders after one batch. The caller must know that the batch is anchored. */
export class View {
  readonly account: Holding;
  /** The batch's, so no later batch has an earlier one. */
  readonly second: bigint;
  /** No payment can enter whose since is not above it. */
  readonly floor: bigint;
  readonly #index: bigint;
  readonly #table: OrderProof["table"];

  constructor({ account, table }: OrderProof, batch: Batch, payer: Hex) {
    this.account = verifyAccount(account, batch, payer);
    ensure(table || !isConverted(this.account), "the account has orders, and the proof has no table");
    ensure(!table || annexOf(table) === account.path.at(-1), "the order proof does not lead to the ledger root");
    this.second = batch.time / 1000n;
    this.floor = table?.floor ?? 0n;
    this.#index = indexOf(account, payer);
    this.#table = table;
  }

  /** Returns the record that decides an order, given its date: its own first one, or else its series' stop, or else the conversion. */
  find(key: OrderKey, since: bigint): OrderRecord {
    for (const deciding of inSeries(key) ? [key, stopKeyOf(key), conversionKey] : [key, conversionKey]) {
      const isConversion = deciding === conversionKey;
      // A conversion goes by its own since, so that it bars no more if a reset makes it enter again later.
      const record = this.records(since, deciding, deciding).find((record) => !isConversion || record.since >= since);
      if (record) return isConversion && key !== conversionKey ? { ...record, verdict: "barred" } : record;
    }
    return { key, second: 0n, since: 0n, verdict: "open" };
  }

  /** Returns all the records from a second on, for the keys from first to last. */
  records(since: bigint, first: OrderKey = 0n, last: OrderKey = keys - 1n): OrderRecord[] {
    if (!this.#table || !isConverted(this.account)) return [];
    const [{ before, spans }, base] = [this.#table, this.#index * keys];
    ensure(!before.records || before.last < since, `the order proof starts only after second ${before.last}`);
    return spans
      .filter((span) => span.last >= since)
      .flatMap((span) => recordsIn(span, base + first, base + last).map((packed) => unpack(packed, span)))
      .filter(({ second }) => second >= since);
  }
}

const widthOf = (span: Span) => (span.count + leafRecords - 1n) / leafRecords;

/** Returns a span's records from one account's key to another. It throws if a leaf that is not shown could hold one. */
function recordsIn(span: Span, first: bigint, last: bigint): bigint[] {
  const found: bigint[] = [];
  // The first leaf that could hold one.
  let next = 0n;
  for (const { index, records } of span.leaves) {
    for (const record of records.map((hex) => BigInt(`0x${hex}`))) {
      if (record >> detailBits < first) next = index;
      ensure(index === next, "the order proof lacks a leaf");
      if (record >> detailBits > last) return found;
      if (record >> detailBits >= first) found.push(record);
    }
    next++;
  }
  ensure(next === widthOf(span), "the order proof lacks a leaf");
  return found;
}

function unpack(packed: bigint, { start }: Span): OrderRecord {
  const key = (packed >> detailBits) % keys;
  const second = start + ((packed >> 13n) % 8192n);
  return { key, second, since: second - ((packed >> 2n) % 2048n), verdict: recorded[Number(packed % 4n)] as Verdict };
}

function annexOf({ before, spans, floor, kept_spans, rules = zero, deposits = zero }: NonNullable<OrderProof["table"]>): Hex {
  const trail = spans.reduce(
    ({ hash, records, last }, span) => ({
      hash: digest("kestrel/span/v1", [hash, topOf(span)], [records, last, span.count, span.start, span.last]),
      records: records + span.count,
      last: span.last,
    }),
    before,
  );
  const orders = digest("kestrel/orders/v1", [trail.hash], [trail.records, trail.last, floor, kept_spans]);
  // A lasting order converts its key, and puts nothing in the table.
  const isEmpty = trail.hash === zero && !trail.records && !trail.last && !floor;
  return digest("kestrel/annex/v1", [isEmpty ? zero : orders, rules, deposits]);
}

/** Folds the leaves that are shown. */
function topOf(span: Span): Hex {
  const leaves = span.leaves.map(({ index, records }, i) => {
    const fits = index > (span.leaves[i - 1]?.index ?? -1n) && index < widthOf(span);
    ensure(fits && BigInt(records.length) === min(leafRecords, span.count - index * leafRecords), "a leaf does not fit its span");
    return { index, hash: digest("kestrel/records/v1", records) };
  });
  const top = merkleJoin(leaves, widthOf(span), span.siblings);
  ensure(top, "a span of the order proof lacks a leaf, or has the wrong number of siblings");
  return top;
}
