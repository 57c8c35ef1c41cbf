// The account's final payments, from the chain. A browser that has lost its orders still shows these.

import {
  type Client,
  describeReference,
  formatAddress,
  type Hex,
  isConversion,
  isExit,
  kindOf,
  type Proven,
  type ProvenPosting,
  transferIn,
} from "../src/index.js";
import { amountText, element, showRows } from "./forms.js";

const perPage = 10;
const patienceMs = 10_000;

export class History {
  #limit = perPage;

  constructor(
    private readonly client: Client,
    private readonly address: Hex,
  ) {}

  more(): Promise<void> {
    this.#limit = Math.min(this.#limit + perPage, 1000);
    return this.refresh();
  }

  async refresh(): Promise<void> {
    const query = { newestFirst: true, limit: this.#limit };
    const signal = AbortSignal.timeout(patienceMs);
    const [{ rows, fromHeight, ...payments }, postings] = await Promise.all([
      this.client.history(this.address, query, { signal }),
      this.client.postings(this.address, query, { signal }),
    ]);
    // A transaction's fee has a line of its own.
    const plain = rows.filter(({ payment }) => payment.from === this.address && kindOf(payment) !== "transfer");
    const fees = await this.client.feesOf(plain, { signal });
    const all = [
      ...rows.map((row) => ({ place: row.place, text: this.#describe(row, fees[plain.indexOf(row)]) })),
      ...postings.rows.map((posting) => ({ place: posting.place, text: describePosting(posting, rows) })),
    ].sort(({ place: a }, { place: b }) => (a && b ? Number(b.seq - a.seq || b.index - a.index) : 0));
    const more = payments.more || postings.more || all.length > this.#limit;
    const lines = all.slice(0, this.#limit).filter(({ text }) => text);
    showRows(
      element("payments"),
      lines.map(({ place, text }) => {
        const textContent = `${new Date(Number(place?.time)).toLocaleString()}: ${text}`;
        return {
          gist: `${place?.seq} ${place?.index} ${text}`,
          make: () => Object.assign(document.createElement("li"), { textContent }),
        };
      }),
    );
    element("payments").dataset.empty = more || fromHeight > 1n ? "None of late." : "None yet.";
    element("more").hidden = !more;
    element("pruned").hidden = more || fromHeight <= 1n;
  }

  #describe({ payment, status }: Proven, charged?: bigint): string {
    const { from, to, amount, reference } = { ...payment, ...transferIn(payment) };
    const sum = amountText(amount) + (reference ? ` with reference ${describeReference(reference)}` : "");
    const fee = status === "final" ? `the fee of ${amountText(charged ?? 0n)}` : "nothing";
    if (kindOf(payment) === "deposit") return `received a deposit of ${sum}`;
    if (from !== this.address) return `received ${sum} from ${formatAddress(from)}`;
    if (charged === undefined) return isExit(to) ? `withdrew ${sum}` : `paid ${sum} to ${formatAddress(to)}`;
    if (to === from && amount === 2n ** 64n - 1n) return "left a payroll's memo, which cost nothing";
    if (kindOf(payment) === "void") return `cancelled an order, which cost ${fee}`;
    if (kindOf(payment) === "stop")
      return `${isConversion(payment) ? "converted this key" : "stopped a payroll"}, which cost ${fee}`;
    if (status === "final" && isExit(to)) return `withdrew ${sum}, and paid ${fee}`;
    return status === "final"
      ? `paid ${sum} to ${formatAddress(to)}, and ${fee}`
      : `had too little to pay ${sum} to ${formatAddress(to)}`;
  }
}

/** A posting comes just before its transaction's transfers, or before a sponsor's posting and then those. */
function describePosting({ transaction, account, fee, held, freed, place }: ProvenPosting, rows: Proven[]): string {
  const transfers = rows.filter(({ payment }) => payment.from === account && transferIn(payment)?.transaction === transaction);
  const sent = transfers.reduce((sum, { payment }) => sum + payment.amount, 0n);
  const isSponsored = sent > 0n && !transfers.some((row) => row.place?.index === place.index + 1n);
  const spent = sent === 0n ? 0n : freed < sent + fee ? freed : sent + fee;
  return [
    isSponsored ? "had a sponsor pay the fee" : fee && `paid a fee of ${amountText(fee)}`,
    held && `put ${amountText(held)} on hold`,
    spent && `spent ${amountText(spent)} from a hold in all`,
    freed - spent && `got ${amountText(freed - spent)} back from a hold`,
  ]
    .filter(Boolean)
    .join(", and ");
}
