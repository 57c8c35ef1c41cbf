// The model's table of orders. Each span is one leaf, and a proof shows it whole.

import { digest } from "../../src/digest.js";
import { zero } from "../../src/hashes.js";
import type { Hex } from "../../src/shapes.js";

export interface Held {
  account: bigint;
  key: bigint;
  since: bigint;
  outcome: bigint;
}

interface Trail {
  hash: Hex;
  records: bigint;
  last: bigint;
}

interface Span {
  second: bigint;
  held: Held[];
  records: Hex[];
  /** The trail up to and with it. */
  trail: Trail;
}

const noTrail = { hash: zero, records: 0n, last: 0n };

export class Table {
  readonly floor: bigint;
  readonly root: Hex;

  constructor(
    private readonly spans: Span[] = [],
    /** How many spans it has let go. */
    private readonly gone = 0,
  ) {
    this.floor = spans[gone - 1]?.second ?? 0n;
    const trail = spans.at(-1)?.trail;
    const figures = trail && [trail.records, trail.last, this.floor, BigInt(spans.length - gone)];
    this.root = trail ? digest("kestrel/orders/v1", [trail.hash], figures) : zero;
  }

  /** Reports whether a record that the table still has keeps an order's payment out. */
  bars(key: bigint, since: bigint): boolean {
    const bars = (held: Held, second: bigint) =>
      !held.account && (held.key ? held.key === key && second >= since : held.since >= since);
    return this.spans.slice(this.gone).some(({ held, second }) => held.some((one) => bars(one, second)));
  }

  /** Returns the second of a record that takes an ID from a transaction with that since. */
  stamp(key: bigint, since: bigint): bigint | undefined {
    const recent = this.spans.filter(({ second }) => second > this.floor && second + 86_400n > since);
    return recent.find(({ held }) => held.some((one) => !one.account && one.key === key))?.second;
  }

  with(second: bigint, own: Held[], strangers: number, size: number): Table {
    const all = [
      ...own,
      ...Array.from({ length: strangers }, (_, i) => ({ account: 1n, key: BigInt(i), since: second, outcome: 0n })),
    ];
    if (!all.length) return this;
    const spans = [...this.spans];
    for (let from = 0; from < all.length; from += 16) {
      const held = all.slice(from, from + 16);
      const packed = held.map(
        ({ account, key, since, outcome }) => (account << 96n) + (key << 26n) + ((second - since) << 2n) + outcome,
      );
      const records = packed.map((record) => record.toString(16).padStart(32, "0")).sort();
      const [before, count] = [spans.at(-1)?.trail ?? noTrail, BigInt(held.length)];
      const top = digest("kestrel/records/v1", records);
      const hash = digest("kestrel/span/v1", [before.hash, top], [before.records, before.last, count, second, second]);
      spans.push({ second, held, records, trail: { hash, records: before.records + count, last: second } });
    }
    let { gone } = this;
    const isOld = (span?: Span) => !!span && span.second < second - 86_400n;
    while (gone < spans.length - 1 && (spans.slice(gone).flatMap(({ held }) => held).length > size || isOld(spans[gone]))) gone++;
    return new Table(spans, gone);
  }

  /** Returns nothing if records from that second on are neither in the table nor among the old spans, which are from after a second. */
  prove(since: bigint, oldAfter: bigint, deposits: Hex): { table?: object } | undefined {
    if (this.spans.slice(0, this.gone).some(({ second }) => since <= second && second <= oldAfter)) return undefined;
    if (!this.spans.length && deposits === zero) return {};
    const first = this.spans.filter(({ second }) => second < since).length;
    const spans = this.spans.slice(first).map(({ second, records }) => ({
      count: records.length,
      start: second,
      last: second,
      leaves: [{ index: 0, records }],
    }));
    return {
      table: {
        before: this.spans[first - 1]?.trail ?? noTrail,
        spans,
        floor: this.floor,
        deposits,
        kept_spans: this.spans.length - this.gone,
      },
    };
  }
}
