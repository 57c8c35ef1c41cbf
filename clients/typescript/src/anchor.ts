import { hasCode, messageOf } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { within } from "./http.js";
import { newSeed } from "./key.js";
import type { Get, Members } from "./members.js";
import { continues, verifyEntry, verifyTerms } from "./proof.js";
import { Entry, fromJSON, type Header, Terms } from "./shapes.js";

/** An Anchor asks the anchor which certificates count, and holds it to what it has said before. */
export class Anchor {
  #last?: Terms;

  constructor(
    private readonly members: Members,
    private readonly genesis: Genesis,
    private readonly patienceMs: number,
    /** Throws unless a batch is a tip or one of its ancestors. */
    private readonly checkAncestor: (batch: Header["tip"], tip: Header["tip"], signal: AbortSignal) => Promise<void>,
  ) {}

  /** The latest terms that any call has had. */
  get last(): Terms | undefined {
    return this.#last;
  }

  /** Returns terms that were signed after this call began, so calls never share a request. */
  async terms(signal: AbortSignal, cursor = 0n): Promise<Terms> {
    try {
      return await within(signal, this.patienceMs, (signal) =>
        this.members.first(signal, (get, signal) => this.#ask(get, signal, cursor, this.#last)),
      );
    } catch (cause) {
      throw new Error(`the anchor: ${messageOf(cause)}`, { cause });
    }
  }

  /** Returns the first block that the anchor accepted at or past both a height and a batch's seq. */
  firstProof(height: bigint, seq: bigint, signal: AbortSignal): Promise<Header> {
    return within(signal, this.patienceMs, (signal) =>
      this.members.first(signal, async (get) => {
        const entry = fromJSON(Entry, await get(`/v1/first-proof?height=${height}&seq=${seq}`));
        verifyEntry(this.genesis, entry);
        return entry.proof;
      }),
    );
  }

  async #ask(get: Get, signal: AbortSignal, cursor: bigint, last?: Terms): Promise<Terms> {
    const challenge = newSeed();
    const query = `challenge=${challenge}&cursor=${cursor}${last ? `&since=${last.log.len}&have=${last.set_hash}` : ""}`;
    let said: Terms;
    try {
      said = fromJSON(Terms, await get(`/v1/terms?${query}`));
    } catch (error) {
      // A restored anchor may have lost that part of its log, and then this client starts as a new one does.
      if (last && hasCode((error as Error).cause, "gone")) return this.#ask(get, signal, cursor);
      throw error;
    }
    const restored = last && !continues(said, last) && (await this.#losesNothing(last, said, signal).catch(() => false));
    const terms = verifyTerms(this.genesis, said, challenge, restored ? { ...last, log: said.since } : last);
    if (!last || restored || terms.log.len >= (this.#last?.log.len ?? 0n)) this.#last = terms;
    return terms;
  }

  /**
   * Reports whether a log that has changed still has every final batch of the last terms, and its fork.
   * A restore keeps those, but may lose entries that no validator had yet, or log them anew.
   */
  async #losesNothing({ checkpoint: final }: Terms, next: Terms, signal: AbortSignal): Promise<boolean> {
    if (next.fork < final.fork || next.checkpoint.height < final.height) return false;
    if (next.checkpoint.tip.id === final.tip.id || !final.tip.seq) return true;
    await this.checkAncestor(final.tip, (await this.firstProof(final.height, final.tip.seq, signal)).tip, signal);
    return true;
  }
}
