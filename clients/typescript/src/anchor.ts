import { type AnchorKeys, retired } from "./anchorkeys.js";
import { ensure, hasCode, messageOf } from "./errors.js";
import type { Nodes } from "./failover.js";
import type { Genesis } from "./genesis.js";
import { orGiveUp, within } from "./http.js";
import { newSeed } from "./key.js";
import type { Get, Members } from "./members.js";
import type { Node } from "./node.js";
import { continues, signedBy, unsigned, verifyEntry, verifyTerms } from "./proof.js";
import { Entry, fromJSON, Handovers, type Header, Terms } from "./shapes.js";

/** How long a client goes without asking whether the anchor's key has been replaced. */
const keysLastMs = 60_000;
const reissuesKept = 1024;

const never = Number.NEGATIVE_INFINITY;
const isFresh = (askedAt: number) => Math.abs(Date.now() - askedAt) < keysLastMs;

/** A call for terms has brought none, good or bad. */
export class Unanswered extends Error {}

/** An Anchor asks the anchor which certificates count, and holds it to what it has said before. */
export class Anchor {
  #last?: Terms;
  /** The time of the last question about its key that the anchor or enough nodes answered, and of the last that some node did. */
  #confirmedAt = never;
  #surveyedAt = never;
  #confirming: Promise<unknown> | undefined;
  #surveying: Promise<unknown> | undefined;
  /** The anchor's new entries for old blocks, by key and height. */
  readonly #reissues = new Map<string, Entry>();

  constructor(
    private readonly members: Members,
    private readonly genesis: Genesis,
    readonly keys: AnchorKeys,
    private readonly nodes: Nodes,
    /** Throws unless a batch is a tip or one of its ancestors. */
    private readonly checkAncestor: (batch: Header["tip"], tip: Header["tip"], signal: AbortSignal) => Promise<void>,
  ) {}

  /** The latest terms that any call has had. */
  get last(): Terms | undefined {
    return this.#last;
  }

  /** Returns terms that were signed after this call began, so calls never share a request. */
  async terms(signal: AbortSignal, cursor = 0n): Promise<Terms> {
    await Promise.all([this.keys.recall(signal), orGiveUp(this.#survey(), signal, "the nodes")]);
    let isAnswered = false;
    const noting = (get: Get) => async (path: string) => {
      const text = await get(path);
      isAnswered = true;
      return text;
    };
    try {
      return await within(signal, this.members.patience.ms, (signal) =>
        this.members.first(signal, (get, signal) => this.#ask(noting(get), signal, cursor, this.#last)),
      );
    } catch (cause) {
      throw new (isAnswered ? Error : Unanswered)(`the anchor: ${messageOf(cause)}`, { cause });
    }
  }

  /** Describes each member that gives no sound terms. */
  async faultyMembers(signal: AbortSignal): Promise<string[]> {
    const failures = await within(signal, this.members.patience.ms, (signal) =>
      this.members.failures(signal, (get) => this.#ask(get, signal, 0n, this.#last)),
    );
    return failures.map((failure) => `the anchor: ${failure}`);
  }

  /** Returns the first block that the anchor accepted at or past both a height and a batch's seq. */
  async firstProof(height: bigint, seq: bigint, signal: AbortSignal): Promise<Header> {
    await this.#learnKeys(signal);
    return (await this.#firstEntry(height, seq, signal)).proof;
  }

  /** Runs a check of a proof against the anchor's newest key. If a retired one signed the proof's entry, the anchor's own takes its place. */
  async check<P extends { anchored?: Entry | undefined }, T>(
    proof: P,
    signal: AbortSignal,
    verify: (genesis: Genesis, proof: P) => Promise<T>,
  ): Promise<T> {
    const { anchored } = proof;
    if (anchored) await this.#learnKeys(signal);
    const key = this.keys.current;
    try {
      const verified = await verify(this.#trust(), proof);
      ensure(!anchored || this.keys.current === key, unsigned); // It may have been replaced meanwhile.
      return verified;
    } catch (error) {
      if (!anchored || messageOf(error) !== unsigned) throw error;
    }
    if (!(await Promise.all(this.keys.all.map((old) => signedBy(this.#trust(old), anchored)))).includes(true)) {
      this.#surveyedAt = never;
      await this.terms(signal).catch(() => {});
      ensure(this.keys.current !== key, unsigned);
      return this.check(proof, signal, verify);
    }
    const again = await this.#reissue(anchored.proof.height, signal);
    return verify(this.#trust(), { ...proof, anchored: again });
  }

  #trust(anchor = this.keys.current): Genesis {
    return { ...this.genesis, anchor };
  }

  /** Asks before it believes the key of genesis, which a lying node may have stolen. */
  async #learnKeys(signal: AbortSignal): Promise<void> {
    await this.keys.recall(signal);
    if (isFresh(this.#confirmedAt) && !this.keys.behind) return;
    this.#confirming ??= this.#confirmKeys().finally(() => (this.#confirming = undefined));
    await orGiveUp(this.#confirming, signal, "word of the anchor's key");
    ensure(!this.keys.behind, "the anchor's key has been replaced, and only the anchor can name the new one");
    ensure(isFresh(this.#confirmedAt), "neither the anchor nor enough nodes say whether the anchor's key has been replaced");
  }

  /** Calls share this, so no one call's signal ends it. */
  #confirmKeys(): Promise<unknown> {
    return within(new AbortController().signal, keysLastMs, (signal) => this.terms(signal)).catch(async () => {
      const askedAt = Date.now();
      if (this.nodes.enough(await this.#askNodes(true))) this.#confirmedAt = askedAt;
    });
  }

  /** Returns the nodes that answered. Unless it is to hear all, it stops at the witnesses. */
  async #askNodes(all: boolean): Promise<Node[]> {
    const done = new AbortController();
    const heard: Node[] = [];
    const asking = this.nodes.all.map(async (node) => {
      try {
        const { said } = await node.ask("/v1/handovers", Handovers, done.signal);
        this.keys.hear(node.url, said.handovers);
      } catch (error) {
        if (!hasCode(error, "not_found")) return; // A release with no such call has seen none.
      }
      heard.push(node);
      if (!all && this.nodes.enough(heard)) done.abort();
    });
    await Promise.all(asking);
    return heard;
  }

  /** A thief may run one of the anchor's URLs, as that of a member whose machine was taken. So terms wait for the nodes once a minute. */
  #survey(): Promise<unknown> {
    if (isFresh(this.#surveyedAt)) return Promise.resolve();
    const askedAt = Date.now();
    this.#surveying ??= this.#askNodes(false).then(({ length: answers }) => {
      if (answers) this.#surveyedAt = askedAt;
      this.#surveying = undefined;
    });
    return this.#surveying;
  }

  async #reissue(height: bigint, signal: AbortSignal): Promise<Entry> {
    const name = `${this.keys.current} ${height}`;
    try {
      const entry = this.#reissues.get(name) ?? (await this.#firstEntry(height, 0n, signal));
      if (this.#reissues.size === reissuesKept) this.#reissues.clear();
      this.#reissues.set(name, entry);
      return entry;
    } catch (cause) {
      throw new Error(`the entry is ${retired}, and the anchor did not confirm it: ${messageOf(cause)}`);
    }
  }

  #firstEntry(height: bigint, seq: bigint, signal: AbortSignal): Promise<Entry> {
    return within(signal, this.members.patience.ms, (signal) =>
      this.members.first(signal, async (get) => {
        const entry = fromJSON(Entry, await get(`/v1/first-proof?height=${height}&seq=${seq}`));
        if (await signedBy(this.#trust(), entry)) return entry;
        await this.#ask(get, signal, 0n, this.#last);
        await verifyEntry(this.#trust(), entry);
        return entry;
      }),
    );
  }

  async #ask(get: Get, signal: AbortSignal, cursor: bigint, last?: Terms): Promise<Terms> {
    const [challenge, askedAt] = [newSeed(), Date.now()];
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
    const line = this.keys.lineOf(said.handovers);
    const terms = await verifyTerms(this.#trust(line.at(-1)), said, challenge, restored ? { ...last, log: said.since } : last);
    await this.keys.follow(line, signal);
    // Terms are worth no more than the nodes' word that their key still counts.
    this.#confirmedAt = isFresh(this.#surveyedAt) ? Math.min(askedAt, this.#surveyedAt) : askedAt;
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
    await this.checkAncestor(final.tip, (await this.#firstEntry(final.height, final.tip.seq, signal)).proof.tip, signal);
    return true;
  }
}
