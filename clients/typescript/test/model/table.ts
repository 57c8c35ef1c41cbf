// The model's table of orders. Each span is one leaf, and a proof shows it whole.

import { digest } from "../../src/digest.js";
import { zero } from "../../src/hashes.js";
import { keyOf, kindOf, sinceOf } from "../../src/kinds.js";
import type { Hex, Payment } from "../../src/shapes.js";

interface Held {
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
  readonly annex: Hex | undefined;

  constructor(
    private readonly spans: Span[] = [],
    /** How many spans it has let go. */
    private readonly gone = 0,
  ) {
    this.floor = spans[gone - 1]?.second ?? 0n;
    const trail = spans.at(-1)?.trail;
    const root =
      trail && digest("kestrel/orders/v1", [trail.hash], [trail.records, trail.last, this.floor, BigInt(spans.length - gone)]);
    this.annex = root && digest("kestrel/annex/v1", [root, zero, zero]);
  }

  /** Reports whether a record that the table still has keeps an order's payment out. */
  bars(key: bigint, since: bigint): boolean {
    const bars = (held: Held, second: bigint) =>
      !held.account && (held.key ? held.key === key && second >= since : held.since >= since);
    return this.spans.slice(this.gone).some(({ held, second }) => held.some((one) => bars(one, second)));
  }

  with(second: bigint, orders: { payment: Payment; paid: boolean }[], strangers: number, size: number): Table {
    const own = orders.map(({ payment, paid }) => {
      const outcome = { order: paid ? 0n : 1n, void: 2n }[kindOf(payment) as string] ?? 3n;
      return { account: 0n, key: keyOf(payment), since: sinceOf(payment), outcome };
    });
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

  /** Returns nothing if the table has let go of records from that second on. */
  prove(since: bigint): { table?: object } | undefined {
    if (!this.spans.length) return {};
    if (this.gone && this.floor >= since) return undefined;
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
        kept_spans: this.spans.length - this.gone,
      },
    };
  }
}
