// Proofs of an account's lasting records: see docs/transactions.md. They call nobody, and throw unless everything holds.

import * as v from "valibot";
import { digest, hexOf } from "./digest.js";
import { ensure } from "./errors.js";
import { type Granted, grantedAt } from "./grant.js";
import { zero } from "./hashes.js";
import { type Keyholders, readKeyholders } from "./keyholders.js";
import { hasPast, type OrderKey, packKey } from "./kinds.js";
import { Reader } from "./reader.js";
import { AccountProof, type Batch, Bytes, Hash, type Hex, type Holding, list, Uint } from "./shapes.js";
import { indexOf, verifyAccount, verifyAnnex } from "./table.js";

const Sum = v.object({ hash: Hash, bytes: Uint });
type Sum = v.InferOutput<typeof Sum>;

const Part = v.object({ prefix: Bytes, records: Bytes, path: list(v.object({ bit: Uint, other: Sum })) });
type Part = v.InferOutput<typeof Part>;

export const RecordsProof = v.object({
  account: AccountProof,
  orders: v.optional(Hash, zero),
  rules: v.optional(Hash, zero),
  supply: v.optional(v.object({ movements: Uint, hash: Hash, total: Uint }), { movements: 0, hash: zero, total: 0 }),
  trie: v.optional(Sum),
  parts: list(Part),
  page: v.optional(list(Part)),
});
export type RecordsProof = v.InferOutput<typeof RecordsProof>;

/** The cutover of an account that must migrate before its first lasting order. */
export const never = 2n ** 32n - 1n;

const states = ["unknown", "open", "paid", "cancelled", "old"] as const;

export interface LastingOrder {
  state: (typeof states)[number];
  /** They are empty if it was cancelled before any step, or is old and did not pay. */
  terms: Hex;
  /** Reports whether a step has entered. */
  has(step: number): boolean;
}

const [settingsKind, grantKind, holdKind, orderKind] = [0n, 1n, 2n, 3n];
const [keyBytes, leafBytes, pageBytes] = [15, 1024, 1 << 20];
/** Is "/records" in ASCII. */
const foldMark = "2f7265636f726473";

/** Pages are those that have been read of an account with too many grants and holds for one proof. */
export interface Pages {
  next: string;
  done: boolean;
  values: [Hex, Hex][];
}

export const firstPage: Pages = { next: "first", done: false, values: [] };

/** Records are what a proof shows of one account after one batch. The caller must know that the batch is anchored. */
export class Records {
  readonly account: Holding;
  readonly second: bigint;
  /** How many of the escrow's movements the ledger has made. */
  readonly movements: bigint;
  /** The hash of the changes of rules that it has made. */
  readonly amendments: Hex;
  /** There is none until the account is handed over. */
  readonly controller: Keyholders | undefined;
  readonly #index: bigint;
  readonly #parts: { prefix: Hex; values: Map<Hex, Hex> }[];
  readonly #page: Span | undefined;

  constructor(
    proof: RecordsProof,
    batch: Batch,
    readonly address: Hex,
  ) {
    this.account = verifyAccount(proof.account, batch, address);
    verifyAnnex(proof.account, [proof.orders, proof.rules, supplyRoot(proof)], "the proof of records");
    this.second = batch.time / 1000n;
    this.amendments = proof.rules;
    this.movements = proof.supply.movements;
    this.#index = indexOf(proof.account, address);
    this.#parts = proof.parts.map((part) => ({ prefix: part.prefix, values: verifyPart(part, proof.trie) }));
    this.#page = proof.page?.length ? verifyPage(proof.page, proof.trie) : undefined;
    const keyholders = readKeyholders(new Reader(this.#value(settingsKind, 0n).slice(8) || "0000"));
    this.controller = keyholders.need ? keyholders : undefined;
  }

  /** What the account's lasting orders must name. */
  get cutover(): bigint {
    return hasPast(this.account) ? never : BigInt(`0x0${this.#value(settingsKind, 0n).slice(0, 8)}`);
  }

  grant(key: OrderKey, since = this.second): Granted | undefined {
    const value = this.#value(grantKind, key);
    return value ? grantedAt(value, since) : undefined;
  }

  get grants(): [OrderKey, Granted][] {
    return this.#all(grantKind).map(([key, value]) => [key, grantedAt(value, this.second)]);
  }

  /** All the money that the account has besides its balance: what its grants and its open payrolls hold. */
  get reserved(): bigint {
    const holds = [...this.grants.map(([, { held }]) => held), ...this.#all(holdKind).map(([, value]) => BigInt(`0x${value}`))];
    return holds.reduce((sum, held) => sum + held, 0n);
  }

  order(key: OrderKey): LastingOrder {
    const value = this.#value(orderKind, key);
    const byte = (at: number) => Number.parseInt(value.slice(2 * at, 2 * at + 2) || "0", 16);
    const [state, terms] = [states[byte(0)], value.slice(2, 34)];
    ensure(state, "the order's record has a state that this release does not know");
    const has = (step: number) => state === "paid" || !!((byte(17 + (step >> 3)) >> (step & 7)) & 1);
    return { state, terms: /^0*$/.test(terms) ? "" : terms, has };
  }

  /** Returns the pages so far with this proof's. Once they are done, they are all the grants and holds that it shows. */
  follow({ next, values }: Pages): Pages {
    const index = hexOf(this.#index, 4);
    const [after, before] = [index + (next === firstPage.next ? "" : next), this.#prefixOf(orderKind)].map(wholeKey) as [
      Hex,
      Hex,
    ];
    ensure(this.#page && this.#page.first <= after, "a page of the account's grants and holds is missing");
    const [added, done] = [this.#page.values.filter(([key]) => after < key && key < before), this.#page.last >= before];
    // With short pages a node could keep its reader busy.
    const bytes = added.reduce((sum, [key, value]) => sum + (key.length + value.length) / 2, 0);
    ensure(done || bytes >= pageBytes / 2, "a page of grants and holds is cut short");
    const all = values.concat(added);
    if (done) {
      const listed = new Map(all);
      this.#parts.push(...[grantKind, holdKind].map((kind) => ({ prefix: this.#prefixOf(kind), values: listed })));
    }
    return { next: this.#page.last.slice(index.length), done, values: all };
  }

  #value(kind: bigint, order: OrderKey): Hex {
    const key = this.#prefixOf(kind) + packKey(order);
    return this.#covering(key).get(key) ?? "";
  }

  #all(kind: bigint): [OrderKey, Hex][] {
    const prefix = this.#prefixOf(kind);
    const records = [...this.#covering(prefix)].filter(([key]) => key.startsWith(prefix));
    return records.map(([key, value]) => [new Reader(key.slice(prefix.length)).orderKey(), value]);
  }

  #prefixOf = (kind: bigint) => hexOf(this.#index, 4) + hexOf(kind, 1);

  #covering(keys: Hex): Map<Hex, Hex> {
    const part = this.#parts.find(({ prefix }) => keys.startsWith(prefix));
    ensure(part, "the proof of records does not cover that");
    return part.values;
  }
}

function supplyRoot({ supply: { hash, movements, total }, trie }: RecordsProof): Hex {
  ensure(!hash.startsWith(foldMark), "the proof of records hides the trie");
  const root = trie && digest("kestrel/trie/v1", [trie.hash], [trie.bytes]);
  const folded = root ? foldMark + digest("kestrel/fold/v1", [hash, root]).slice(foldMark.length) : hash;
  return folded === zero && !movements && !total ? zero : digest("kestrel/supply/v1", [folded], [movements, total]);
}

interface Stored {
  key: Hex;
  value: Hex;
  bytes: Hex;
}

/** Returns the values of all the records under a part's prefix, and perhaps of others. */
function verifyPart({ prefix, records, path }: Part, whole: Sum | undefined): Map<Hex, Hex> {
  const [stored, key] = [recordsIn(records), wholeKey(prefix)];
  const [first] = stored;
  ensure(prefix.length <= 2 * keyBytes, "a prefix is longer than a key");
  let sum = first && sumOf(stored);
  for (const { bit, other } of path.toReversed()) {
    // Beyond the prefix, all keys under a fork have it or none has. So one key without it clears the other side.
    const isWhole = bit < 4 * prefix.length || (bit < 8 * keyBytes && !first?.key.startsWith(prefix));
    ensure(sum && isWhole, "a proof of records leaves some out");
    sum = bitOf(key, Number(bit)) ? forkOf(bit, other, sum) : forkOf(bit, sum, other);
  }
  ensure(sum?.hash === whole?.hash && sum?.bytes === whole?.bytes, "a proof of records does not lead to the trie's hash");
  return new Map(stored.map(({ key, value }) => [key, value]));
}

/** A Span has all the records whose keys are from first to last. */
interface Span {
  first: Hex;
  last: Hex;
  values: [Hex, Hex][];
}

/** A page's parts lie side by side. The lengths in each one's path give its place. */
function verifyPage(page: Part[], whole: Sum | undefined): Span {
  const values = page.flatMap((part) => [...verifyPart(part, whole)]);
  const offsets = page.map(({ prefix, path }) =>
    path.reduce((sum, { bit, other }) => sum + (bitOf(wholeKey(prefix), Number(bit)) ? other.bytes : 0n), 0n),
  );
  let end = offsets[0] ?? 0n;
  for (const [i, { records }] of page.entries()) {
    ensure(offsets[i] === end, "a page of records leaves some out");
    end += BigInt(records.length / 2);
  }
  const [[first], [last]] = [values[0] ?? [""], values.at(-1) ?? [""]];
  return { first: offsets[0] ? first : "", last: end === (whole?.bytes ?? 0n) ? "f".repeat(2 * keyBytes) : last, values };
}

const wholeKey = (prefix: Hex) => prefix.padEnd(2 * keyBytes, "0");

const bitOf = (key: Hex, bit: number) => (Number.parseInt(key.charAt(bit >> 2), 16) >> (3 - (bit & 3))) & 1;

const forkOf = (bit: bigint, left: Sum, right: Sum): Sum => ({
  hash: digest("kestrel/trie-fork/v1", [left.hash, right.hash], [bit, left.bytes, right.bytes]),
  bytes: left.bytes + right.bytes,
});

function sumOf(stored: Stored[]): Sum {
  const bytes = stored.map((record) => record.bytes).join("");
  if (stored.length === 1 || bytes.length <= 2 * leafBytes)
    return { hash: digest("kestrel/trie-leaf/v1", [bytes]), bytes: BigInt(bytes.length / 2) };
  let bit = 0;
  while (bitOf(stored[0]?.key ?? "", bit) === bitOf(stored.at(-1)?.key ?? "", bit)) bit++;
  const cut = stored.findIndex(({ key }) => bitOf(key, bit));
  return forkOf(BigInt(bit), sumOf(stored.slice(0, cut)), sumOf(stored.slice(cut)));
}

function recordsIn(bytes: Hex): Stored[] {
  const stored: Stored[] = [];
  const byte = (at: number) => Number.parseInt(bytes.slice(at, at + 2), 16);
  for (let at = 0; at < bytes.length; ) {
    const key = bytes.slice(at, at + 2 * keyBytes);
    // No value is so long that its length takes a varint of over two bytes.
    const [low, high] = [byte(at + key.length), byte(at + key.length + 2)];
    const from = at + key.length + (low < 128 ? 2 : 4);
    const to = from + 2 * (low < 128 ? low : low - 128 + 128 * high);
    ensure(from < to && to <= bytes.length && key > (stored.at(-1)?.key ?? ""), "the records are malformed, or out of order");
    stored.push({ key, value: bytes.slice(from, to), bytes: bytes.slice(at, to) });
    at = to;
  }
  return stored;
}
