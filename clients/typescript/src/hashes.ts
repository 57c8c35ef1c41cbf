// The hashes of docs/wire.md.

import { digest } from "./digest.js";
import type { Batch, Certificate, Entry, Header, Hex, Payment, Terms, Validator } from "./shapes.js";

export const zero: Hex = "0".repeat(64);

export const paymentID = (chainID: Hex, p: Omit<Payment, "signature">): Hex =>
  digest("kestrel/payment/v1", [chainID, p.from, p.to], [p.amount, p.nonce, p.expires, p.reference]);

export const batchID = (b: Batch): Hex =>
  digest("kestrel/batch/v1", [b.parent, b.body_hash, b.receipts_root, b.ledger_root], [b.seq, b.time, b.count]);

export const blockHash = (h: Header): Hex =>
  digest(
    "kestrel/block/v1",
    [h.parent, h.cursor_hash, h.set_hash, h.tip.id],
    [h.fork, h.height, h.cursor, h.set_cursor, h.tip.seq, h.carrying],
  );

export const voteHash = (chainID: Hex, c: Certificate): Hex =>
  digest("kestrel/vote/v1", [chainID, blockHash(c.header)], [c.header.fork, c.header.height, c.round, c.step]);

export const entryHash = (chainID: Hex, e: Entry): Hex =>
  digest("kestrel/anchor-entry/v1", [chainID, e.prev, zero, blockHash(e.proof), zero], [e.index, e.time]);

export const termsHash = (chainID: Hex, t: Terms): Hex =>
  digest(
    "kestrel/anchor-terms/v1",
    [chainID, t.challenge, t.log.hash, t.since.hash, blockHash(t.checkpoint), t.set_hash],
    [t.log.len, t.since.len, t.fork, t.required, t.registrations, t.cursor],
  );

/** Puts validators in the order of a set: by falling stake, and then by rising key. */
export const ranked = (validators: Validator[]): Validator[] =>
  validators.toSorted((a, b) => Number(b.stake - a.stake) || (a.key < b.key ? -1 : 1));

export const setHash = (set: Validator[]): Hex =>
  set.reduce((soFar, { key, stake }) => digest("kestrel/set/v1", [soFar, key], [stake]), zero);

export function merkleRoot(leaf: Hex, index: bigint, path: Hex[]): Hex {
  if (index >> BigInt(path.length) !== 0n) throw new Error("the Merkle path is too short for its index");
  return path.reduce(
    (node, sibling, depth) => digest("\x01", (index >> BigInt(depth)) & 1n ? [sibling, node] : [node, sibling]),
    leaf,
  );
}

/** Returns the root above all of a tree's leaves, and the path of each. */
export function merklePaths(leaves: Hex[]): { root: Hex; paths: Hex[][] } {
  const levels: Hex[][] = [];
  let level = leaves;
  for (; level.length > 1; level = level.flatMap((left, i, all) => (i % 2 ? [] : digest("\x01", [left, all[i + 1] ?? zero]))))
    levels.push(level);
  return { root: level[0] ?? zero, paths: leaves.map((_, i) => levels.map((nodes, depth) => nodes[(i >> depth) ^ 1] ?? zero)) };
}

/** Returns the root above leaves whose indexes rise. The siblings that they don't give come level by level, from left to right. */
export function merkleJoin(leaves: { index: bigint; hash: Hex }[], count: bigint, siblings: Hex[]): Hex | undefined {
  let [level, used] = [leaves.map(({ index, hash }) => ({ index: Number(index), hash })), 0];
  for (let width = count; width > 1n; width = (width + 1n) / 2n) {
    const parents: typeof level = [];
    for (const [i, { index, hash }] of level.entries()) {
      const [parent, next] = [Math.floor(index / 2), level[i + 1]];
      if (parents.at(-1)?.index === parent) continue;
      const other = next?.index === 2 * parent + 1 ? next.hash : (siblings[used++] ?? zero);
      parents.push({ index: parent, hash: digest("\x01", index % 2 ? [other, hash] : [hash, other]) });
    }
    level = parents;
  }
  return used === siblings.length && level.length === 1 && level[0]?.index === 0 ? level[0].hash : undefined;
}
