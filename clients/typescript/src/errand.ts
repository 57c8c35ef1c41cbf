// The wallet's one loop: look, judge, sign and send, at one node after another. Nothing that it holds must outlive the call.

import { hexToBytes } from "@noble/hashes/utils.js";
import { glance } from "./accounts.js";
import { type Chain, type Floor, floorNow } from "./chain.js";
import { Ended, ensure, hasCode, Lasting, NeedsArchive, NoFunds, Refusal, Unknown, Unsettled } from "./errors.js";
import { retry, type Visit } from "./failover.js";
import { orGiveUp } from "./http.js";
import type { Signer } from "./key.js";
import { orderLifeSeconds } from "./kinds.js";
import { type Look, look, type Question } from "./look.js";
import type { Node } from "./node.js";
import { send, Upload } from "./sending.js";
import { type Hex, max, maxUint64 } from "./shapes.js";
import { Draft, type Steps, type Transaction } from "./transaction.js";

export interface SigningOptions {
  /** The most that each transaction may cost. By default that is whatever the rules say. */
  maxFee?: bigint;
  /** Is told the order's key and its transactions' IDs before they leave. They wait for it, and stay if it throws. */
  onSending?: (key: string, ids: Hex[]) => unknown;
}

export interface Task extends SigningOptions {
  signer: Signer;
  /** The order's own steps, or its cancel. */
  steps: Steps;
  /** Throws if the order is not to be signed. An order that has ended is reported without it. */
  check?: (seen: Look) => Promise<unknown>;
}

/** It is earlier if the call has sent nothing. */
export type Ending = Pick<Look, "state" | "block" | "record" | "entry"> & { earlier: boolean };

/** Nodes take an order that is dated so far ahead. */
const aheadSeconds = 30n;
/** After these a node's next proof tells more, or the same transaction enters. */
const passing = ["id_taken", "cutover", "must_migrate", "unconverted", "time", "ration"];

/** Carries an error that is no node's out of the loop. */
class Unsigned extends Lasting {}

const goesOn = ({ state }: Look) => state === "unpaid" || state === "open";

/** An Errand is one call's work on one order. */
export class Errand {
  #floor: Floor | undefined;
  #checking: Promise<unknown> | undefined;
  /** The latest signing, which all nodes get until one says that it can't enter. */
  #signing: { hash: Hex; all: Promise<Transaction[]>; isSpent: boolean } | undefined;
  #sent = false;
  /** Some node has no final account of the payer, which may never have been paid. */
  #lacksAccount = false;
  readonly #uploads = new Map<Node, Upload>();

  constructor(
    private readonly chain: Chain,
    private readonly question: Question,
    private readonly signal: AbortSignal,
  ) {}

  /** Returns what is true of the order, as of the call or later. */
  see(): Promise<Look> {
    return this.#persist(async (visit) => {
      const seen = await this.#look(visit);
      if (goesOn(seen)) await this.#checkRecent(seen, visit.signal);
      return seen;
    });
  }

  /** Sends the task's steps until the order has ended, by those or otherwise. */
  async run(task: Task): Promise<Ending> {
    try {
      const ending = await this.#persist((visit) => this.#attempt(visit, task));
      return { ...ending, earlier: !this.#sent };
    } catch (thrown) {
      const [error, { key }] = [thrown instanceof Unsigned ? thrown.cause : thrown, this.question.name];
      if (!this.#sent || error instanceof Ended) throw error;
      // Even a node that refuses a transaction may keep it.
      throw error instanceof Refusal && error.refusal === "funds" ? new NoFunds(key, error) : new Unsettled(key, error);
    }
  }

  /** The since is the proof's second, so the ledger refuses the draft if anything has ended the order after that. */
  async draft({ records }: Look, steps: Steps, maxFee = maxUint64): Promise<Draft> {
    const [{ chain }, { name }] = [this, this.question];
    const isAhead = () => name.date > chain.nodes.now() + aheadSeconds;
    if (isAhead()) await glance(chain, name.payer, this.signal); // which sets the clock right
    if (isAhead())
      throw new RangeError(`the order is placed at ${new Date(1000 * Number(name.date)).toISOString()}, which is still to come`);
    const since = name.made ? max(records.second, name.date) : records.second;
    const window = { since, expiry: since + orderLifeSeconds, cutover: name.date ? 0n : records.cutover };
    return new Draft({ ...name, ...window, chain: chain.genesis.chainID, maxFee }, steps);
  }

  async #persist<T>(attempt: (visit: Visit) => Promise<T>): Promise<T> {
    const { chain, signal } = this;
    const explain = async (error: unknown) => {
      if (error instanceof Unknown) throw new NeedsArchive(this.question.name.key, error);
      if (this.#lacksAccount && !this.#sent && !(error instanceof Lasting)) await glance(chain, this.question.name.payer, signal);
      throw error;
    };
    return retry(signal, () => chain.nodes.race(signal, attempt).catch(explain));
  }

  async #look(visit: Visit): Promise<Look> {
    const seen = await look(this.chain, visit, this.question).catch((error: unknown) => {
      this.#lacksAccount ||= hasCode(error, "no_proof");
      throw hasCode(error, "not_found") ? new Refusal("not_switched_on", "it knows no transactions; upgrade the chain") : error;
    });
    if (seen.bar) await this.#checkRecent(seen, visit.signal);
    if (seen.bar) throw seen.bar;
    return seen;
  }

  /** Paying needs no recent proof. An answer that a later block could change does. */
  async #checkRecent({ block }: Look, signal: AbortSignal): Promise<void> {
    if (!this.#floor) this.chain.floor.raise((await this.chain.anchor.terms(signal)).checkpoint, true);
    this.#floor ??= floorNow(this.chain);
    this.#floor.checkFinal(block.height);
  }

  async #attempt(visit: Visit, task: Task): Promise<Omit<Ending, "earlier">> {
    const [{ name, want }, cancels] = [this.question, task.steps !== this.question.steps];
    const upload = this.#uploads.get(visit.node) ?? new Upload();
    this.#uploads.set(visit.node, upload);
    // A node with too short a history can still take what was signed on an archive's proof.
    const orBlind = (error: unknown) =>
      hasCode(error, "gone") && this.#signing?.isSpent === false ? undefined : Promise.reject(error);
    for (let left = Number.POSITIVE_INFINITY, lastWord = ""; ; ) {
      const seen = await this.#look(visit).catch(orBlind);
      if (seen && !goesOn(seen)) return seen;
      const isMissing = (_: unknown, step: number) => cancels || !seen?.record?.has(step);
      ensure(task.steps.encoded.filter(isMissing).length < left, lastWord);
      const all = await orGiveUp(this.#sign(seen, task), visit.signal, "the signer");
      const [missing, only] = [all.filter(isMissing), all.length === 1 && all[0]];
      [left, lastWord, this.#sent] = [missing.length, "it says final, and its proof does not show that", true];
      try {
        const entry = await (only ? send(this.chain, visit, only, want) : upload.send(visit, missing));
        // Only a payroll's record tells which of its steps have paid.
        if (entry && !name.spellings)
          return { state: entry.status !== "final" ? "committed" : cancels ? "cancelled" : "paid", block: entry.block, entry };
      } catch (error) {
        if (!(error instanceof Refusal)) throw error;
        const isSpent = ["order_closed", "expired"].includes(error.code) || error.refusal === "cutover";
        if (isSpent && this.#signing && (await this.#signing.all) === all) this.#signing.isSpent = true;
        if (!isSpent && !passing.includes(error.refusal)) throw error;
        lastWord = error.message;
      }
    }
  }

  async #sign(seen: Look | undefined, task: Task): Promise<Transaction[]> {
    const signWith = async (draft: Draft) => {
      const all = draft.signedWith(await task.signer.sign(hexToBytes(draft.hash)));
      this.signal.throwIfAborted();
      const ids = all.map(({ id }) => id);
      await task.onSending?.(this.question.name.key, ids);
      return all;
    };
    try {
      this.#checking ??= seen && task.check?.(seen);
      await this.#checking;
      const draft = seen && (await this.draft(seen, task.steps, task.maxFee));
      if (draft && (!this.#signing || (this.#signing.isSpent && this.#signing.hash !== draft.hash)))
        this.#signing = { hash: draft.hash, all: signWith(draft), isSpent: false };
      return (await this.#signing?.all) ?? [];
    } catch (cause) {
      throw new Unsigned("the order is not signed", { cause });
    }
  }
}
