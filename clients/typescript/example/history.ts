// The account's final payments, from the chain. A browser that has lost its orders still shows these.

import { type Client, formatAddress, type Hex, isConversion, isExit, kindOf, type Proven } from "../src/index.js";
import { amountText, element } from "./forms.js";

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
    const { rows, more, fromHeight } = await this.client.history(this.address, query, { signal });
    const fees = await this.client.feesOf(rows, { signal });
    const lines = rows.map(
      (row, i) => `${new Date(Number(row.place?.time)).toLocaleString()}: ${this.#describe(row, fees[i] ?? 0n)}`,
    );
    element("payments").replaceChildren(
      ...lines.map((textContent) => Object.assign(document.createElement("li"), { textContent })),
    );
    element("payments").dataset.empty = more || fromHeight > 1n ? "None of late." : "None yet.";
    element("more").hidden = !more;
    element("pruned").hidden = more || fromHeight <= 1n;
  }

  #describe({ payment, status }: Proven, charged: bigint): string {
    const { from, to, amount, reference } = payment;
    const sum = amountText(amount) + (reference ? ` with reference ${reference}` : "");
    const fee = status === "final" ? `the fee of ${amountText(charged)}` : "nothing";
    if (kindOf(payment) === "deposit") return `received a deposit of ${sum}`;
    if (from !== this.address) return `received ${sum} from ${formatAddress(from)}`;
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
