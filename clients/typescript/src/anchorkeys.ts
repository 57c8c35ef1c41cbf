import * as v from "valibot";
import { digest } from "./digest.js";
import { ensure } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { signedSlowly } from "./key.js";
import { type Handover, Hash, type Hex } from "./shapes.js";
import type { Store } from "./store.js";
import { Text } from "./text.js";

export const retired = "signed by a key that the anchor has replaced";

/** AnchorKeys are those that a client knows the anchor to have had. Only the last counts, since a thief can backdate anything. */
export class AnchorKeys {
  #all: Hex[];
  /** These have been the anchor's, by the word of the config or of a wallet's store. */
  readonly #trusted = new Set<Hex>();
  /** A node has shown a hand-over by each of these. That ends the key, but a thief may have named the next. */
  readonly #ended = new Set<Hex>();
  /** The line that each node last showed. */
  readonly #shown = new Map<string, Hex[]>();
  readonly #unread = new Set<Text<Hex[]>>();
  #memory?: Text<Hex[]>;

  constructor(
    private readonly genesis: Genesis,
    trusted = genesis.anchor,
  ) {
    this.#all = [genesis.anchor];
    this.#trusted.add(trusted);
  }

  get all(): readonly Hex[] {
    return this.#all;
  }

  get current(): Hex {
    return this.#all.at(-1) ?? this.genesis.anchor;
  }

  /** Reports whether the anchor is known to have a later key. */
  get behind(): boolean {
    return this.#fallsShort(this.#all);
  }

  #fallsShort(line: Hex[]): boolean {
    return this.#ended.has(line.at(-1) ?? "") || [...this.#trusted, this.current].some((key) => !line.includes(key));
  }

  /** Returns the keys that some hand-overs lead through, from that of genesis on. */
  lineOf(handovers: Handover[] = []): Hex[] {
    let [from, hash] = [this.genesis.anchor, this.genesis.chainID];
    const line = [from];
    for (const { key, given, taken } of handovers) {
      hash = digest("kestrel/handover/v1", [hash, key]);
      const known = this.#all[line.length];
      ensure(!known || known === key, "the anchor's keys are not those that it showed before, so one of them may be stolen");
      ensure(
        known || (!line.includes(key) && signedSlowly(from, hash, given) && signedSlowly(key, hash, taken)),
        `the hand-over to ${key} is not signed by this chain's anchor`,
      );
      line.push(key);
      from = key;
    }
    return line;
  }

  /** Takes the line of checked terms, and refuses one that ends at a retired key. */
  async follow(line: Hex[], signal: AbortSignal): Promise<void> {
    ensure(!this.#fallsShort(line), `the terms are ${retired}`);
    if (line.length === this.#all.length) return;
    ensure(!this.#disputed(line), "the nodes show other keys than the terms do, so one of the anchor's may be stolen");
    this.#all = line;
    if (this.#memory) await this.#save(this.#memory, signal);
  }

  /** Reports whether a line has a new key which no more nodes show than show another in its place. */
  #disputed(line: Hex[]): boolean {
    const settled = Math.max(this.#all.length, line.findLastIndex((key) => this.#trusted.has(key)) + 1);
    return line.some((key, i) => {
      const shown = [...this.#shown.values()].flatMap((theirs) => theirs[i] ?? []);
      return i >= settled && shown.length > 0 && 2 * shown.filter((other) => other === key).length <= shown.length;
    });
  }

  /** Takes the hand-overs that a node shows. */
  hear(node: string, handovers: Handover[]): void {
    const line = this.lineOf(handovers);
    this.#shown.set(node, line);
    for (const key of line.slice(0, -1)) this.#ended.add(key);
    const vouched = line.slice(0, line.findLastIndex((key) => this.#trusted.has(key)) + 1);
    if (vouched.length > this.#all.length) this.#all = vouched;
  }

  /** Trusts the keys that a store names, from the next `recall` on. The latest store is told of those to come. */
  rememberIn(store: Store): void {
    this.#memory = new Text(store, `anchor.${this.genesis.chainID}`, v.array(Hash));
    this.#unread.add(this.#memory);
  }

  async recall(signal: AbortSignal): Promise<void> {
    for (const text of this.#unread) {
      const saved = (await text.read(signal)) ?? [];
      for (const key of saved) this.#trusted.add(key);
      if (this.#all.length > 1 && !this.behind && !saved.includes(this.current)) await this.#save(text, signal);
      this.#unread.delete(text);
    }
  }

  #save(text: Text<Hex[]>, signal: AbortSignal): Promise<Hex[]> {
    return text.change(signal, (saved = []) => [...new Set([...saved, this.current])]);
  }
}
