// The wallet's one loop: look, judge, sign and send, at one node after another. Nothing that it holds must outlive the call.

import { glance } from "./accounts.js";
import { refuseAliases } from "./aliases.js";
import { type Chain, type Floor, floorNow } from "./chain.js";
import {
  Ended,
  ensure,
  hasCode,
  Lasting,
  messageOf,
  NeedsArchive,
  NoFunds,
  NoGrant,
  Refusal,
  Unknown,
  Unsettled,
} from "./errors.js";
import { retry, type Visit } from "./failover.js";
import { Gap, RevokedGap } from "./gap.js";
import { orGiveUp } from "./http.js";
import { orderLifeSeconds } from "./kinds.js";
import { type Look, look, proveRecords, type Question, routeOfGrants } from "./look.js";
import type { Node } from "./node.js";
import { type Key, Proposal } from "./proposal.js";
import { haveEnded, lackOfRights, overLimit, rightsIn } from "./rights.js";
import { dearestBy, feeInForce, presentRules, rulesIn } from "./rules.js";
import { send, Upload } from "./sending.js";
import { type Hex, type LedgerRules, max, min } from "./shapes.js";
import { Draft, orderKeyOf, type Steps, type Transaction } from "./transaction.js";
import { quoted } from "./words.js";

export interface SigningOptions {
  /** The most that each transaction may cost. By default the wallet signs for the fees in force, and signs anew if they rise. */
  maxFee?: bigint;
  /** When a lasting order's signing begins to count. That gives the approvers of a proposal until then, and 20 minutes more. */
  at?: Date;
  /** Is told the order's key and its transactions' IDs before they leave. They wait for it, and stay if it throws. */
  onSending?: (key: string, ids: Hex[]) => unknown;
}

export interface Task extends SigningOptions {
  keys: Key[];
  /** The only signing that may be sent. */
  approved?: Proposal;
  /** Says that the order counts as paid if another has ended its grants. */
  onlyEnds?: boolean;
  /** The order's own steps, or its cancel. */
  steps: Steps;
  /** Throws if the order is not to be signed. An order that has ended is reported without it. */
  check?: (seen: Look) => Promise<unknown>;
}

/** It is earlier if the call has sent nothing. */
export type Ending = Pick<Look, "state" | "block" | "record" | "entry"> & { earlier: boolean };

/** Nodes take an order that is dated so far ahead. */
const aheadSeconds = 30n;
/** After these the order is signed anew, on a proof that shows why. */
const spending = ["cutover", "signers", "no_grant", "nothing_to_end"];
/** After these a node's next proof tells more, or the same transaction enters. */
const passing = ["id_taken", "must_migrate", "unconverted", "time", "ration"];

/** Carries an error that is no node's out of the loop. */
class Halted extends Lasting {}

const goesOn = ({ state }: Look) => state === "unpaid" || state === "open";

/** An Errand is one call's work on one order. */
export class Errand {
  #floor: Floor | undefined;
  #checking: Promise<unknown> | undefined;
  #searching: Promise<void> | undefined;
  /** The latest signing, which all nodes get until one says that it can't enter. */
  #signing: { hash: Hex; maxFee: bigint; all: Promise<Transaction[]>; isSpent: boolean } | undefined;
  #sent = false;
  #gap: Gap | undefined;
  #latest: Look | undefined;
  /** Some node has no final account of the payer, which may never have been paid. */
  #lacksAccount = false;
  readonly #uploads = new Map<Node, Upload>();

  constructor(
    private readonly chain: Chain,
    private readonly question: Question,
    private readonly signal: AbortSignal,
  ) {}

  /** Returns what is true of the order, as of the call or later. With a task, it also proves who must sign that. */
  see(task?: Pick<Task, "steps">): Promise<Look> {
    return this.#persist(async (visit) => {
      const seen = await this.#look(visit, task);
      if (goesOn(seen)) await this.#checkRecent(seen, visit.signal);
      return seen;
    });
  }

  /** Sends the task's steps until the order has ended, by those or otherwise. */
  async run(task: Task): Promise<Ending> {
    try {
      const ending = await this.#persist((visit) => this.#attempt(visit, task));
      return { ...ending, earlier: !this.#sent };
    } catch (error) {
      const { key } = this.question.name;
      if (!this.#sent || error instanceof Ended || error instanceof Unsettled) throw error;
      if (error instanceof Refusal && error.refusal === "limit" && this.#latest) throw overLimit(this.question, this.#latest);
      // Even a node that refuses a transaction may keep it.
      throw error instanceof Refusal && error.refusal === "funds" ? new NoFunds(key, error) : new Unsettled(key, error);
    }
  }

  /** The since is the proof's second, so the ledger refuses the draft if anything has ended the order after that. */
  async draft(seen: Look, steps: Steps, maxFee?: bigint): Promise<Draft> {
    const { name, opens = 0n } = this.question;
    await this.#checkHasCome(name.date, "the order is placed at");
    await this.#refuseAliases(seen, steps);
    return this.#draftFrom(max(seen.records.second, name.made ? name.date : opens), seen, steps, maxFee);
  }

  async #refuseAliases(seen: Look, { like }: Steps): Promise<void> {
    this.#searching ??= like && refuseAliases(this.chain, this.question.name, like, seen, this.signal);
    await this.#searching;
  }

  async #checkHasCome(second: bigint, what: string): Promise<void> {
    const { chain } = this;
    const isAhead = () => second > chain.nodes.now() + aheadSeconds;
    if (isAhead()) await glance(chain, this.question.name.payer, this.signal); // which sets the clock right
    if (isAhead()) throw new RangeError(`${what} ${new Date(1000 * Number(second)).toISOString()}, which is still to come`);
  }

  #draftFrom(since: bigint, seen: Look, steps: Steps, limit: bigint | undefined): Draft {
    const [{ name }, chain] = [this.question, this.chain.genesis.chainID];
    const cutover = name.date ? 0n : seen.records.cutover;
    const envelope = { ...name, ...rightsIn(this.question, seen, since), since, cutover, chain };
    return new Draft(
      { ...envelope, maxFee: limit ?? feeInForce(seen.rules ?? this.chain.genesis.rules, envelope, steps) },
      steps,
    );
  }

  async #persist<T>(attempt: (visit: Visit) => Promise<T>): Promise<T> {
    const { chain, signal } = this;
    const explain = async (error: unknown) => {
      if (error instanceof Unknown) throw new NeedsArchive(this.question.name.key, error);
      if (this.#lacksAccount && !this.#sent && !(error instanceof Lasting)) await glance(chain, this.question.name.payer, signal);
      throw error;
    };
    return retry(signal, () => chain.nodes.race(signal, attempt).catch(explain)).catch((error: unknown) =>
      Promise.reject(error instanceof Halted ? error.cause : error),
    );
  }

  async #look(visit: Visit, task?: Pick<Task, "steps"> & Partial<Task>): Promise<Look> {
    const { name } = this.question;
    const seen = await look(this.chain, visit, this.question).catch((error: unknown) => {
      this.#lacksAccount ||= hasCode(error, "no_proof");
      throw hasCode(error, "not_found") ? new Refusal("not_switched_on", "it knows no transactions; upgrade the chain") : error;
    });
    // The record comes first, so that a repeat has its first outcome whatever has become of its grant.
    if (task && !seen.bar && goesOn(seen)) {
      if (task.onlyEnds && haveEnded(task.steps, seen.records)) return { ...seen, state: "paid" };
      const { sponsor } = name;
      if (sponsor) seen.sponsor = await proveRecords(this.chain, visit, sponsor.account, routeOfGrants(sponsor.grant));
      if (!task.approved) seen.rules = await this.#rulesFor(visit, seen, task.keys);
      seen.bar = lackOfRights(this.question, task.steps, seen) ?? (task.approved && this.#outdated(task.approved, seen));
      this.#latest = seen;
    }
    // Success must mean a grant that stood at some moment of the call. So one is signed, or found made, only on a recent proof.
    const makesGrant = task?.steps.grant && !this.#sent;
    if (makesGrant && seen.state === "paid" && !seen.records.grant(orderKeyOf(name)))
      seen.bar = new NoGrant(`${quoted(name.key)} was made and has been ended; a name serves once, so choose another`);
    if (seen.bar || makesGrant) await this.#checkRecent(seen, visit.signal);
    if (!seen.bar) return seen;
    throw new Halted("the order can't go on", { cause: seen.bar });
  }

  /** A proposal gets the dearest fees that are announced for its life, since it can't be signed anew. */
  async #rulesFor(visit: Visit, seen: Look, keys: Key[] | undefined): Promise<LedgerRules> {
    const since = max(seen.records.second, this.question.opens ?? 0n);
    const { keyholders, expiry } = rightsIn(this.question, seen, since);
    if (!this.question.opens && (!keys || keys.length >= (keyholders?.need ?? 1))) return rulesIn(this.chain, visit, seen);
    return dearestBy(await presentRules(this.chain, visit.signal), new Date(1000 * Number(expiry)));
  }

  #outdated({ envelope, draft }: Proposal, seen: Look): Error | undefined {
    if (this.#draftFrom(envelope.since, seen, draft.steps, envelope.maxFee).hash === draft.hash) return undefined;
    return new Lasting("the account's keyholders or its cutover are not the proposal's; propose it again under the same ID");
  }

  /** Paying needs no recent proof. An answer that a later block could change does. */
  async #checkRecent({ block, sponsor }: Look, signal: AbortSignal): Promise<void> {
    if (!this.#floor) this.chain.floor.raise((await this.chain.anchor.terms(signal)).checkpoint, true);
    this.#floor ??= floorNow(this.chain);
    this.#floor.checkFinal(min(block.height, (sponsor?.block ?? block).height));
  }

  async #attempt(visit: Visit, task: Task): Promise<Omit<Ending, "earlier">> {
    const [{ name, want }, cancels] = [this.question, task.steps !== this.question.steps];
    const upload = this.#uploads.get(visit.node) ?? new Upload();
    this.#uploads.set(visit.node, upload);
    // A node with too short a history can still take what was signed on an archive's proof.
    const orBlind = (error: unknown) =>
      hasCode(error, "gone") && this.#signing?.isSpent === false ? undefined : Promise.reject(error);
    for (let left = Number.POSITIVE_INFINITY, lastWord = ""; ; ) {
      const seen = await this.#look(visit, task).catch(orBlind);
      if (seen && !goesOn(seen)) return seen;
      const isMissing = (_: unknown, step: number) => cancels || !seen?.record?.has(step);
      ensure(task.steps.encoded.filter(isMissing).length < left, lastWord);
      const all = await orGiveUp(this.#sign(seen, task, visit), visit.signal, "the signer");
      const [missing, only] = [all.filter(isMissing), all.length === 1 && all[0]];
      [left, lastWord, this.#sent] = [missing.length, "it says final, and its proof does not show that", true];
      try {
        const entry = await (only ? send(this.chain, visit, only, want) : upload.send(visit, missing));
        // Only a payroll's record tells which of its steps have paid.
        if (entry && !name.spellings)
          return { state: entry.status !== "final" ? "committed" : cancels ? "cancelled" : "paid", block: entry.block, entry };
      } catch (error) {
        if (error instanceof RevokedGap) await this.#closeGap(visit, task, error);
        if (!(error instanceof Refusal)) throw error;
        const hasRisen = error.refusal === "max_fee" && task.maxFee === undefined && !task.approved;
        const isSpent = ["order_closed", "expired"].includes(error.code) || spending.includes(error.refusal) || hasRisen;
        if (isSpent && this.#signing && (await this.#signing.all) === all) this.#signing.isSpent = true;
        if (!isSpent && !passing.includes(error.refusal)) throw error;
        lastWord = error.message;
      }
    }
  }

  /** Only the account's own key has nonces. The revoked payments then pay, so that key must migrate. */
  async #closeGap(visit: Visit, { keys }: Task, said: RevokedGap): Promise<void> {
    const own = keys.filter((key) => "address" in key).find(({ address }) => address === this.question.name.payer);
    if (own && this.#latest) this.#gap ??= new Gap(this.chain, own, this.#latest.records.second);
    // A node that refuses a void has said nothing of the order.
    await this.#gap
      ?.close(visit, said)
      .catch((error: unknown) => Promise.reject(new Error(`${said.message}: ${messageOf(error)}`)));
  }

  /** Others can't tell a later since from a repeat. An earlier one is as safe, and only shortens the signing's life. */
  async #propose(seen: Look, { keys, steps, maxFee }: Task): Promise<Proposal> {
    const { name, hints = {} } = this.question;
    const proposal = new Proposal(name.key, await this.draft(seen, steps, maxFee), hints);
    const { envelope } = proposal;
    const isFresh = !this.#signing && envelope.since - name.date <= orderLifeSeconds / 2n;
    if (!isFresh || !name.date || proposal.isHeldBy(keys) || !proposal.mayRepeat()) return proposal;
    return new Proposal(name.key, this.#draftFrom(name.date, seen, steps, envelope.maxFee), hints);
  }

  async #sign(seen: Look | undefined, task: Task, { signal }: Visit): Promise<Transaction[]> {
    const { name } = this.question;
    const halt = (cause: unknown) => Promise.reject(new Halted("the order is not signed", { cause }));
    const signAll = async (proposal: Proposal) => {
      const all = await proposal.gather(task.keys, this.signal);
      await this.#checkHasCome(this.question.opens ?? 0n, "the order counts from");
      this.signal.throwIfAborted();
      const ids = all.map(({ id }) => id);
      await task.onSending?.(name.key, ids);
      return all;
    };
    if (seen) {
      this.#checking ??= task.check?.(seen);
      await this.#checking?.catch(halt);
      await this.#refuseAliases(seen, task.steps).catch(halt);
      const proposal = task.approved ?? (await this.#propose(seen, task).catch(halt));
      // The keyholders may have changed since an older proof.
      if (!proposal.isWithin(task.keys)) await this.#checkRecent(seen, signal);
      const [{ hash }, { maxFee }, last] = [proposal.draft, proposal.envelope, this.#signing];
      // A node that holds a signing whose limit the fees have passed only says that it waits.
      if (!last || (last.isSpent && last.hash !== hash) || maxFee > last.maxFee)
        this.#signing = { hash, maxFee, all: signAll(proposal), isSpent: false };
    }
    return (await this.#signing?.all.catch(halt)) ?? [];
  }
}
