// The ledger's rules for transactions of one Ed25519 key, as docs/transactions.md gives them. It reads their bytes by itself.

import { digest, hexOf } from "../../src/digest.js";
import { zero } from "../../src/hashes.js";
import { leadOf, packKey } from "../../src/kinds.js";
import type { Hex, Holding, Payment } from "../../src/shapes.js";
import { orderKeyOf, type Transfer } from "../../src/transaction.js";
import type { Held, Table } from "./table.js";

export const [noPast, noPlain, converted] = [1n << 49n, 1n << 50n, 1n << 52n];
const [open, paid, cancelled] = ["01", "02", "03"];
export const noTerms = "0".repeat(32);

export type Tx = ReturnType<typeof parse>;

interface State extends Holding {
  table: Table;
  fresh: Held[];
  records: Map<Hex, Hex>;
  holds: Map<bigint, bigint>;
}

function parse(bytes: Hex) {
  const part = (at: number, count: number) => bytes.slice(2 * at, 2 * (at + count));
  const uint = (at: number, count: number) => BigInt(`0x${part(at, count)}`);
  const [order, steps, total] = [{ payer: part(140, 32), id: part(34, 32), date: uint(66, 4) }, uint(102, 2), uint(104, 8)];
  const transfers = Array.from({ length: uint(177, 1) === 1n ? Number(uint(175, 2)) : 0 }, (_, i): Transfer => {
    const at = 178 + 73 * i;
    return { to: part(at, 32), amount: uint(at + 32, 8), reference: uint(at + 40, 32) };
  });
  return {
    ...{ bytes, steps, total, transfers, date: order.date, made: uint(1, 1) === 1n, step: uint(173, 2) },
    ...{ since: uint(120, 4), expiry: uint(124, 4), cutover: uint(128, 4), maxFee: uint(132, 8) },
    key: orderKeyOf(order),
    undated: orderKeyOf({ ...order, date: 0n }),
    terms: digest("kestrel/terms/v1", [part(70, 32)], [steps, total, uint(112, 4), 0n]).slice(0, 32),
    hash: digest("kestrel/transaction/v1", [part(0, 173)]),
  };
}

const byLead = new Map<string, { lead: Payment; tx: Tx }>();

/** Returns a transaction's lead, which stands for it among the plain payments. */
export function read(bytes: Hex): Payment {
  const tx = parse(bytes);
  const lead = { ...leadOf(tx.hash, Number(tx.step), tx.expiry, tx.date ? tx.key : 0n), signature: zero + zero };
  if (!byLead.has(lead.to + lead.nonce)) byLead.set(lead.to + lead.nonce, { lead, tx });
  return byLead.get(lead.to + lead.nonce)?.lead ?? lead;
}

export const txOf = ({ to, nonce }: Payment): Tx | undefined => byLead.get(to + nonce)?.tx;

export const settingsKey = "0".repeat(30);
export const recordKey = (key: bigint) => `0000000003${packKey(key)}`;

/** A record's bitmap has its lowest bit in its first byte. */
const reversed = (bytes: Hex) => (bytes.match(/../g) ?? []).reverse().join("");
const stepsIn = (record = "") => BigInt(`0x0${reversed(record.slice(34))}`);
const feeOf = ({ transfers }: Tx) => BigInt(transfers.length || 1);

export function refusalOf(tx: Tx, { balance, nonce, table, fresh, records }: State): string {
  const [record, cancels] = [tx.date ? undefined : records.get(recordKey(tx.key)), !tx.transfers.length];
  const isFresh = (key: bigint) => fresh.some((held) => held.key === key);
  if (
    record &&
    !(record.startsWith(open) && (cancels || (record.startsWith(tx.terms, 2) && !((stepsIn(record) >> tx.step) & 1n))))
  )
    return "taken";
  if (tx.since <= table.floor) return "too_old";
  if (table.bars(tx.date ? tx.key : 0n, tx.since) || (tx.date && isFresh(tx.key))) return "taken";
  if (nonce && nonce < converted) return "unconverted";
  const hasPast = nonce % noPast && !(nonce & (noPast | noPlain));
  if (!tx.date && hasPast) return "must_migrate";
  if (!tx.date && tx.cutover !== BigInt(`0x0${records.get(settingsKey)?.slice(0, 8) ?? ""}`)) return "cutover";
  const isTaken = table.stamp(tx.undated, tx.since) || isFresh(tx.undated) || records.has(recordKey(tx.undated));
  if (!record && !tx.made && isTaken) return "id_taken";
  if (feeOf(tx) > tx.maxFee) return "max_fee";
  return balance < feeOf(tx) + (record ? 0n : tx.total) ? "funds" : "";
}

export function enter(tx: Tx, state: State): void {
  const [record, cancels] = [tx.date ? undefined : state.records.get(recordKey(tx.key)), !tx.transfers.length];
  const sum = tx.transfers.reduce((sum, { amount }) => sum + amount, 0n);
  const held = (record ? (state.holds.get(tx.key) ?? 0n) : tx.total) - sum;
  state.balance += (cancels ? held : 0n) - feeOf(tx) - (record ? 0n : tx.total);
  const fresh = tx.date
    ? [{ key: tx.key, outcome: cancels ? 2n : 0n }, ...(tx.made ? [] : [{ key: tx.undated, outcome: 0n }])]
    : [];
  state.fresh.push(...fresh.map((one) => ({ ...one, account: 0n, since: tx.since })));
  const flags = tx.date ? (state.nonce % noPast || state.nonce & noPlain ? 0n : noPast) : noPlain;
  state.nonce = (state.nonce + BigInt(fresh.length + tx.transfers.length)) | converted | flags;
  if (tx.date) return;
  const steps = stepsIn(record) | (1n << tx.step);
  const bitmap = reversed(hexOf(steps, 32)).replace(/(00)+$/, "");
  const next = steps + 1n === 1n << tx.steps ? paid + tx.terms : open + tx.terms + bitmap;
  state.records.set(recordKey(tx.key), cancels ? cancelled + (record?.slice(2) ?? noTerms) : next);
  state.holds.set(tx.key, held);
}

type Sum = { hash: Hex; bytes: bigint };

function sumOf(records: Hex[], bit = 0n): Sum {
  const bytes = BigInt(records.join("").length / 2);
  if (records.length === 1 || bytes <= 1024n) return { hash: digest("kestrel/trie-leaf/v1", records), bytes };
  const sides = [0n, 1n].map((side) =>
    records.filter((record) => ((BigInt(`0x${record.slice(0, 30)}`) >> (119n - bit)) & 1n) === side),
  );
  if (sides.some((side) => !side.length)) return sumOf(records, bit + 1n);
  const sums = sides.map((side) => sumOf(side, bit + 1n));
  return {
    hash: digest(
      "kestrel/trie-fork/v1",
      sums.map(({ hash }) => hash),
      [bit, ...sums.map(({ bytes }) => bytes)],
    ),
    bytes,
  };
}

export function trieOf({ records }: Pick<State, "records">): { sum: Sum | undefined; bytes: Hex } {
  const all = [...records].map(([key, value]) => key + hexOf(value.length / 2, 1) + value).sort();
  return { sum: all.length ? sumOf(all) : undefined, bytes: all.join("") };
}

export function supplyRootOf(state: Pick<State, "records">): Hex {
  const { sum } = trieOf(state);
  if (!sum) return zero;
  const folded = digest("kestrel/fold/v1", [zero, digest("kestrel/trie/v1", [sum.hash], [sum.bytes])]);
  return digest("kestrel/supply/v1", [`2f7265636f726473${folded.slice(16)}`], [0n, 0n]);
}
