// Sets of nonces, as rising runs from a first to just past a last.

import * as v from "valibot";
import { max, min, Uint } from "./shapes.js";

export const Ranges = v.array(v.tuple([Uint, Uint]));
export type Ranges = v.InferOutput<typeof Ranges>;

export const has = (ranges: Ranges, nonce: bigint): boolean => ranges.some(([from, to]) => from <= nonce && nonce < to);

export function including(ranges: Ranges, from: bigint, to = from + 1n): Ranges {
  const touching = ranges.filter(([first, end]) => first <= to && end >= from);
  const joined: Ranges[number] = [min(from, touching[0]?.[0] ?? from), max(to, touching.at(-1)?.[1] ?? to)];
  return [...ranges.filter(([, end]) => end < from), joined, ...ranges.filter(([first]) => first > to)];
}

/** Returns the nonces below one that are not in the set. */
export function lacking(ranges: Ranges, below: bigint): Ranges {
  const starts = [0n, ...ranges.map(([, end]) => end)];
  return starts.map((from, i): Ranges[number] => [from, min(below, ranges[i]?.[0] ?? below)]).filter(([from, to]) => from < to);
}

export const sizeOf = (ranges: Ranges): bigint => ranges.reduce((sum, [from, to]) => sum + to - from, 0n);

export function* newestFirst(ranges: Ranges): Generator<bigint> {
  for (const [from, to] of ranges.toReversed()) for (let nonce = to - 1n; nonce >= from; nonce--) yield nonce;
}
