import { ensure, messageOf } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { request, textOf, within } from "./http.js";
import { newSeed } from "./key.js";
import { verifyTerms } from "./proof.js";
import { fromJSON, Terms } from "./shapes.js";

/** An Anchor asks the anchor which certificates count, and holds it to what it has said before. */
export class Anchor {
  #last?: Terms;

  constructor(
    private readonly url: string,
    private readonly genesis: Genesis,
    private readonly patienceMs: number,
  ) {}

  /** Returns terms that were signed after this call began, so calls never share a request. */
  async terms(signal: AbortSignal, cursor = 0n): Promise<Terms> {
    const [challenge, last] = [newSeed(), this.#last];
    const query = `challenge=${challenge}&cursor=${cursor}${last ? `&since=${last.log.len}&have=${last.set_hash}` : ""}`;
    try {
      const text = await within(signal, this.patienceMs, async (signal) => {
        const response = await request(`${this.url}/v1/terms?${query}`, signal);
        ensure(response.status === 200, `HTTP status ${response.status}`);
        return textOf(response);
      });
      const terms = verifyTerms(this.genesis, fromJSON(Terms, text), challenge, last);
      if (terms.log.len >= (this.#last?.log.len ?? 0n)) this.#last = terms;
      return terms;
    } catch (cause) {
      throw new Error(`the anchor: ${messageOf(cause)}`, { cause });
    }
  }
}
