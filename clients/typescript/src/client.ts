import { grantKey, grantName } from "./access.js";
import { type Account, provenBalance, sightAccount } from "./accounts.js";
import { Ancestry } from "./ancestry.js";
import { Anchor } from "./anchor.js";
import { AnchorKeys } from "./anchorkeys.js";
import { type Chain, Floor, floorNow } from "./chain.js";
import { awaitRequest, pays } from "./checkout.js";
import { Errand } from "./errand.js";
import { hasCode, Lasting, messageOf, Unknown } from "./errors.js";
import { type Claimed, claim, type Escrow, escrowOf } from "./escrow.js";
import { type ChainEvent, events } from "./events.js";
import { Nodes, retry, type Visit } from "./failover.js";
import { type FeedPage, feed, type Watchlist } from "./feed.js";
import type { Genesis } from "./genesis.js";
import type { Granted } from "./grant.js";
import { paymentID } from "./hashes.js";
import { endOf, type HistoryPage, type HistoryQuery, placeOfCursor, startCursor, userAt } from "./history.js";
import { serverAt } from "./http.js";
import { type Keyholders, oneKey } from "./keyholders.js";
import { Listing } from "./listing.js";
import { proveRecords, routeOfGrants } from "./look.js";
import { Members } from "./members.js";
import { Node } from "./node.js";
import { type OrderOutcome, outcomeOf, resultOf } from "./outcome.js";
import { Patience } from "./patience.js";
import { type PostingsPage, readPostings } from "./postings.js";
import type { Outcome, Proven } from "./proof.js";
import { mayRepeatWords, type Proposal, Unsigned } from "./proposal.js";
import { checkFirmness, type Firmness, presentOutcome, Wait } from "./receipts.js";
import type { PaymentRequest } from "./request.js";
import { type Charged, feesOf, presentRules, type Rules } from "./rules.js";
import { send } from "./sending.js";
import { Anything, Hash, type Header, type Hex, type Holding, type Payment, parsePayment, shaped, toJSON } from "./shapes.js";
import type { Transaction } from "./transaction.js";
import { firstPage, type Records } from "./trie.js";

export interface Config {
  genesis: Genesis;
  /** The URL of the anchor's HTTP API, or those of its members, as an array or with commas. */
  anchor: string | string[];
  /** A key that the anchor has had. The client then believes none from before it. */
  anchorKey?: Hex;
  /** The URLs of nodes' HTTP APIs, which are tried in order. */
  nodes: string[];
  /** How many nodes must agree on what has no proof. The default is 2, or 1 if there is only one node. */
  witnesses?: number;
  /** How long a node gets before the next is asked. The default is 3 s. It grows while none answers. */
  patienceMs?: number;
}

export interface CallOptions {
  /** A call retries until this ends, and then throws GaveUp. The default ends after a minute. */
  signal?: AbortSignal;
}

export interface WaitOptions extends CallOptions {
  /** Is told each new status on the way, and the last one too. It is a poll, so it can miss a brief one. */
  onChange?: (outcome: Outcome) => void;
}

export type Balance = Holding & { block: Header };

/** Holdings are all that an account has and allows, as of one final block. Over 2 MB of grants come in pages, which may be of earlier ones. */
export interface Holdings extends Balance {
  /** What its grants and its open payrolls hold, besides the balance. */
  reserved: bigint;
  controller: Keyholders;
  /** The ledger keeps no names, so each has one that is made from its key. */
  grants: (Granted & { name: string })[];
}

type Prover = (route: string) => Promise<{ records: Records; block: Header }>;

/** An answer has up to 2 MB of grants in hex, and lists them again. */
const listedGrants = { mostBytes: 16 << 20 };

export const signalOf = (options: CallOptions): AbortSignal => options.signal ?? AbortSignal.timeout(60_000);

/** A Client reads and sends on one chain. It believes an outcome only with a proof. */
export class Client {
  readonly genesis: Genesis;
  /** @internal */
  readonly chain: Chain;

  /** Checks the config, and calls nobody yet. */
  constructor(config: Config) {
    const servers = [...new Map(config.nodes.map(serverAt).map((server) => [server.url, server])).values()];
    const { genesis, patienceMs = 3000, witnesses = Math.min(2, servers.length) } = config;
    if (!Number.isInteger(witnesses) || witnesses < 1 || witnesses > servers.length) {
      throw new RangeError(
        `${witnesses} witnesses among ${servers.length} nodes; want at least 1, and no more than there are nodes`,
      );
    }
    const patience = new Patience(patienceMs, servers.length);
    const all = servers.map((server) => new Node(server, genesis.chainID, patience));
    const [nodes, ancestry] = [new Nodes(all, witnesses, config.witnesses !== undefined), new Ancestry()];
    const keys = new AnchorKeys(genesis, shaped(Hash, config.anchorKey ?? genesis.anchor, "anchorKey"));
    const members = new Members(config.anchor, patienceMs);
    const anchor = new Anchor(members, genesis, keys, nodes, (batch, tip, signal) =>
      nodes.sweep(signal, (node) => ancestry.check(node, batch, tip, signal)),
    );
    // Until some have been timed, a held call may take a block to commit, and one more to be final.
    nodes.usualMs.set("committed", genesis.blockIntervalMs).set("final", 2 * genesis.blockIntervalMs);
    this.genesis = genesis;
    this.chain = {
      genesis,
      nodes,
      anchor,
      members,
      floor: new Floor(),
      ancestry,
      get patienceMs() {
        return patience.ms;
      },
    };
  }

  /** Asks the anchor and each node, and names each that is down or not of this chain. A settings page calls it. */
  async check(options: CallOptions = {}): Promise<{ usable: boolean; problems: string[] }> {
    const signal = signalOf(options);
    // One silence may be this device's own, as when it is busy.
    for (let tries = 1; ; tries++) {
      const patientUntil = performance.now() + this.chain.patienceMs / 2;
      const found = await this.#checkOnce(signal);
      if (!found.problems.length || performance.now() < patientUntil || tries === 3 || signal.aborted) return found;
    }
  }

  async #checkOnce(signal: AbortSignal) {
    const { anchor, nodes } = this.chain;
    const problemOf = (call: Promise<unknown>, prefix = "") =>
      call.then(
        () => [],
        (error: unknown) => [prefix + messageOf(error)],
      );
    const asking = nodes.all.map((node) => problemOf(node.ask("/v1/status", Anything, signal), `${node.url}: `));
    const [ofAnchor, ofNodes] = [await problemOf(anchor.terms(signal)), await Promise.all(asking)];
    const ofMembers = ofAnchor.length ? ofAnchor : await anchor.faultyMembers(signal);
    const sound = nodes.all.filter((_, i) => !ofNodes[i]?.length);
    return { usable: !ofAnchor.length && nodes.enough(sound), problems: [...ofMembers, ...ofNodes.flat()] };
  }

  /** The newest key of the anchor that the client has followed. A program with no wallet can save it for `anchorKey`. */
  get anchorKey(): Hex {
    return this.chain.anchor.keys.current;
  }

  idOf(payment: Payment): Hex {
    return paymentID(this.genesis.chainID, parsePayment(toJSON(payment)));
  }

  /** Returns the final balance with a proof. It needs the anchor, which says how recent the proof must be. */
  async balance(address: Hex, options: CallOptions = {}): Promise<Balance> {
    return provenBalance(this.chain, shaped(Hash, address, "the address"), signalOf(options));
  }

  /** Is balance, and also proves what is reserved, who controls the account, and all its grants. */
  async holdings(address: Hex, options: CallOptions = {}): Promise<Holdings> {
    const signal = signalOf(options);
    const read = (records: Records, block: Header): Holdings => ({
      ...records.account,
      block,
      reserved: records.reserved,
      controller: records.controller ?? oneKey(records.address),
      grants: records.grants.map(([key, granted]) => ({ ...granted, name: grantName(key) })),
    });
    return this.#records(address, signal, async (prove) => {
      try {
        const { records, block } = await prove("grants");
        return read(records, block);
      } catch (error) {
        if (!hasCode(error, "too_large")) throw error;
      }
      for (let pages = firstPage; ; ) {
        const { records, block } = await prove(`grants?page=${pages.next}`);
        pages = records.follow(pages);
        if (pages.done) return read(records, block);
      }
    });
  }

  /** Proves one of an account's grants, or that it has none of that name. Check its terms before you count on it. */
  async grant(address: Hex, name: string, options: CallOptions = {}): Promise<Granted | undefined> {
    const key = grantKey(shaped(Hash, address, "the address"), name);
    return this.#records(address, signalOf(options), async (prove) => (await prove(routeOfGrants(key))).records.grant(key));
  }

  /** The proof is no older than the call. A node whose proof does not cover what is read is passed over. */
  async #records<T>(address: Hex, signal: AbortSignal, read: (prove: Prover) => Promise<T>): Promise<T> {
    const [{ chain }, account] = [this, shaped(Hash, address, "the address")];
    chain.floor.raise((await retry(signal, () => chain.anchor.terms(signal))).checkpoint, true);
    const floor = floorNow(chain);
    let lacksAccount = false;
    const prove = (visit: Visit) =>
      read(async (route) => {
        const proven = await proveRecords(chain, visit, account, route, listedGrants).catch((error: unknown) => {
          lacksAccount ||= hasCode(error, "no_proof");
          throw error;
        });
        floor.checkFinal(proven.block.height);
        return proven;
      });
    return retry(signal, () =>
      chain.nodes.race(signal, prove).catch(async (error: unknown) => {
        if (lacksAccount) await provenBalance(chain, account, signal); // which throws Unknown if the nodes agree on that
        throw error;
      }),
    );
  }

  /** Returns the committed and final figures on which enough nodes that are up to date agree. */
  async account(address: Hex, options: CallOptions = {}): Promise<Account> {
    return sightAccount(this.chain, shaped(Hash, address, "the address"), signalOf(options));
  }

  /** Returns the fork that the anchor requires now. A reset has undone every block of an earlier one that was not anchored. */
  async fork(options: CallOptions = {}): Promise<bigint> {
    const signal = signalOf(options);
    return (await retry(signal, () => this.chain.anchor.terms(signal))).fork;
  }

  /** Returns the ledger's rules, which say what a payment costs, and the changes that are to come. */
  async rules(options: CallOptions = {}): Promise<Rules> {
    return presentRules(this.chain, signalOf(options));
  }

  /** Returns all the fees that each of some final or dropped payments was charged. A transaction's are with its first transfer. */
  async feesOf(outcomes: Charged[], options: CallOptions = {}): Promise<bigint[]> {
    return feesOf(this.chain, outcomes, signalOf(options));
  }

  /** Returns the books of the anchor's escrow, on its unsigned word. */
  async escrow(options: CallOptions = {}): Promise<Escrow> {
    return escrowOf(this.chain, signalOf(options));
  }

  /** Has the anchor pay out all final withdrawals to an address, as far as its cap allows, also once the chain has closed. Each is paid once. */
  async claim(address: Hex, options: CallOptions = {}): Promise<Claimed> {
    return claim(this.chain, shaped(Hash, address, "the address"), signalOf(options));
  }

  /** Returns a payment's present outcome. It throws Unknown if every node lacks it. */
  async receipt(id: Hex, options: CallOptions = {}): Promise<Outcome> {
    return presentOutcome(this.chain, shaped(Hash, id, "the ID"), signalOf(options));
  }

  /** Returns the payment that used a sender's nonce, with its proven outcome. */
  async byNonce(sender: Hex, nonce: bigint, options: CallOptions = {}): Promise<Proven> {
    const [{ chain }, address, signal] = [this, shaped(Hash, sender, "the address"), signalOf(options)];
    return retry(signal, () => chain.nodes.sweep(signal, (node) => userAt(chain, node, address, nonce, signal)));
  }

  /** Returns a page of the anchored payments to and from an account, each proven, from enough nodes' lists. It throws Unknown if the cursor is pruned. */
  async history(account: Hex, query: HistoryQuery = {}, options: CallOptions = {}): Promise<HistoryPage> {
    const signal = signalOf(options);
    const listing = new Listing(this.chain, shaped(Hash, account, "the address"), checkedQuery(this.chain, query));
    return retry(signal, () => listing.read(signal)).catch(askForArchive);
  }

  /** Is history for the fees and holds of an account's anchored transactions, but from one node's list. */
  async postings(account: Hex, query: Omit<HistoryQuery, "sentOnly"> = {}, options: CallOptions = {}): Promise<PostingsPage> {
    const address = shaped(Hash, account, "the address");
    return readPostings(this.chain, address, checkedQuery(this.chain, query), signalOf(options)).catch(askForArchive);
  }

  /**
   * Yields all final postings after a cursor, each proven, until the signal ends or the loop is left. With no cursor it begins with the
   * opening balances. Save each page's next together with its postings. It throws Unknown if every node has pruned past the cursor.
   */
  feed(cursor = "", options: CallOptions = {}): AsyncGenerator<FeedPage> {
    return feed(this.chain, cursor, options.signal ?? new AbortController().signal);
  }

  /** Is feed for the postings that pay a list's addresses. With no cursor it begins at the first block. */
  deposits(list: Watchlist, cursor = "", options: CallOptions = {}): AsyncGenerator<FeedPage> {
    return feed(this.chain, cursor, options.signal ?? new AbortController().signal, list);
  }

  /** Returns the cursor at the end of what is final, on the anchor's own word. */
  async finalCursor(options: CallOptions = {}): Promise<string> {
    const signal = signalOf(options);
    return endOf((await retry(signal, () => this.chain.anchor.terms(signal))).checkpoint.tip);
  }

  /** Sends a transaction that was signed from a wallet's draft, until it is proven that firm. After any error, go by its order's outcome. */
  async submit(transaction: Transaction, want: Firmness, options: CallOptions = {}): Promise<Proven> {
    checkFirmness(want);
    const [{ chain }, signal] = [this, signalOf(options)];
    return retry(signal, () => chain.nodes.race(signal, (visit) => send(chain, visit, transaction, want)));
  }

  /** Lets a key approve a proposal that may repeat, if a proof shows that its order had not paid by its since. It throws otherwise. */
  async checkProposal(proposal: Proposal, options: CallOptions = {}): Promise<void> {
    if (!proposal.mayRepeat()) return;
    const question = { name: this.#nameOf(proposal), steps: proposal.draft.steps, want: "final" } as const;
    const { state, records } = await new Errand(this.chain, question, signalOf(options)).see();
    if (state !== "unpaid" || records.second < proposal.envelope.since)
      throw new Lasting(`it is ${state}, and ${mayRepeatWords}`);
    proposal.isProvenUnpaid = true;
  }

  #nameOf({ id, envelope }: Proposal) {
    if (envelope.chain !== this.genesis.chainID)
      throw new RangeError(`the proposal is for the chain ${envelope.chain.slice(0, 12)}`);
    return { ...envelope, key: id };
  }

  /** Sends a proposal that has all its signatures. Anyone may, any number of times. It ends as pay or amend does, or as cancel if it cancels. */
  async sendProposal(proposal: Proposal, want: Firmness = "final", options: CallOptions = {}): Promise<OrderOutcome> {
    checkFirmness(want);
    const [{ envelope, hints }, { steps }] = [proposal, proposal.draft];
    if (proposal.lacks().length) throw new Unsigned(proposal);
    const [name, cancels] = [this.#nameOf(proposal), proposal.steps[0]?.cancels];
    const question = { name, hints, opens: envelope.since, closes: envelope.expiry };
    const errand = new Errand(this.chain, { ...question, ...(cancels ? { want: "final" } : { want, steps }) }, signalOf(options));
    return (cancels ? outcomeOf : resultOf)(name, await errand.run({ keys: [], approved: proposal, steps }));
  }

  /** Waits until somebody has paid a request with all its shares, and returns the first final transaction that did. */
  async awaitRequest(request: PaymentRequest, options: CallOptions = {}): Promise<Proven> {
    const signal = signalOf(options);
    return awaitRequest(this.chain, (query) => this.history(request.to, query, { signal }), request, signal);
  }

  /** Returns the transaction of a row of the payee's history if that pays a request in full. A busy shop reads each row once with it. */
  async pays(row: Proven, request: PaymentRequest, options: CallOptions = {}): Promise<Proven | undefined> {
    return pays(this.chain, row, request, signalOf(options));
  }

  /** Returns once a payment that anyone sent has an outcome that is proven that firm. Check its status. */
  async wait(id: Hex, want: Firmness, options: WaitOptions = {}): Promise<Proven> {
    return new Wait(
      this.chain,
      { id: shaped(Hash, id, "the ID"), want, onChange: options.onChange },
      signalOf(options),
    ).untilProven();
  }

  /** Yields the chain's events and an account's, until the signal ends or the loop is left. */
  events(address: Hex, options: CallOptions = {}): AsyncGenerator<ChainEvent> {
    return events(this.chain, shaped(Hash, address, "the address"), options.signal ?? new AbortController().signal);
  }
}

function askForArchive(error: unknown): never {
  throw error instanceof Unknown
    ? new Unknown("every node has pruned that history, so name an archive", { cause: error })
    : error;
}

function checkedQuery(chain: Chain, { limit = 100, ...query }: HistoryQuery): HistoryQuery & { limit: number } {
  if (query.cursor === startCursor && !query.newestFirst) query.cursor = endOf(chain.genesis.block.tip);
  if (query.cursor) placeOfCursor(query.cursor);
  if (!Number.isInteger(limit) || limit < 1 || limit > 1000) throw new RangeError(`the limit is ${limit}; want 1 to 1,000`);
  return { ...query, limit };
}
