// All final postings, worked out from whole batches that lead to the anchor's signature. So no node can add, change or hide one.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { isExit } from "./address.js";
import { type BatchRef, headersAtOnce } from "./ancestry.js";
import type { Chain } from "./chain.js";
import { digest } from "./digest.js";
import { ensure, messageOf, Unknown } from "./errors.js";
import { retry } from "./failover.js";
import { batchID, merkleRoot, paymentID, zero } from "./hashes.js";
import { cursorAt, endOf, endOfBatch, placeOfCursor, startCursor } from "./history.js";
import { sleep, staysInPatiences } from "./http.js";
import { kindOf, postingIn, transferIn } from "./kinds.js";
import type { Node } from "./node.js";
import { type Amendment, charge, rulesAt, rulesOf } from "./rules.js";
import { decode, entrySize } from "./scan.js";
import { type Batch, Hash, type Hex, type LedgerRules, min, type Payment, shaped } from "./shapes.js";

/** Whatever its kind, `from` loses `amount`, `fee` and `held` and gains `freed`, `to` gains `amount`, and `feeAccount` gains `fee`. */
export interface FeedPosting {
  cursor: string;
  /** In Unix milliseconds. */
  time: bigint;
  kind: "genesis" | "payment" | "transfer" | "withdrawal" | "charge" | "deposit" | "claim";
  id?: Hex;
  transaction?: Hex;
  from?: Hex;
  to?: Hex;
  amount: bigint;
  fee: bigint;
  feeAccount?: Hex;
  held: bigint;
  freed: bigint;
  /** The whole of it, in up to 256 bits. */
  reference: bigint;
}

export interface FeedPage {
  /** It may be empty, since the cursor passes idle batches too. */
  postings: FeedPosting[];
  next: string;
  /** No later posting is dated before it. */
  time: bigint;
}

/** A Watchlist is any number of addresses whose deposits are wanted. It may grow while it is watched. */
export class Watchlist {
  readonly #addresses = new Set<Hex>();

  constructor(addresses: Iterable<Hex> = []) {
    for (const address of addresses) this.add(address);
  }

  /** Call it before anyone is told the address. */
  add(address: Hex): void {
    this.#addresses.add(shaped(Hash, address, "the address"));
  }

  /** Takes an address as postings spell it, in lower case. */
  has(address: Hex): boolean {
    return this.#addresses.has(address);
  }
}

const [runSize, leafSize, accountSize, headerSize, pageSize] = [4096, 16, 40, 148, 10_000];
const [mostBytes, mostSlack] = [180 << 20, 32];
const nothing = { amount: 0n, fee: 0n, held: 0n, freed: 0n, reference: 0n };

type WholeBatch = Batch & BatchRef & { body: Uint8Array };

const hexIn = (bytes: Uint8Array, at: number): Hex => bytesToHex(bytes.subarray(at, at + 32));
const numbersIn = (bytes: Uint8Array) => new DataView(bytes.buffer, bytes.byteOffset, bytes.length);

/** Yields what follows a cursor until the signal ends. With a list, it yields only the postings that pay its addresses. */
export async function* feed(chain: Chain, start: string, signal: AbortSignal, list?: Watchlist): AsyncGenerator<FeedPage> {
  const source = new Source(chain, signal);
  const first = list ? endOf(chain.genesis.block.tip) : "";
  for (let cursor = start && start !== startCursor ? start : first; !signal.aborted; ) {
    const pages = await source.after(cursor, list).catch((error: unknown) => {
      if (signal.aborted) return [];
      throw error instanceof Unknown
        ? new Unknown("no node has the postings after that cursor, so name an archive", { cause: error })
        : error;
    });
    for (const page of pages) {
      cursor = page.next;
      yield page;
    }
  }
}

class Source {
  /** The changes of rules up to a batch that is anchored. */
  #proven: { amendments: Amendment[]; tip: BatchRef } | undefined;
  /** How many times its usual stay a node has. That rises only when none has given news in time, so the link is slow. */
  #slack = 1;

  constructor(
    private readonly chain: Chain,
    private readonly signal: AbortSignal,
  ) {}

  /** Goes round the nodes while none has news, so that one which lags or lies can't hold the feed up. */
  after(cursor: string, list?: Watchlist): Promise<Iterable<FeedPage>> {
    const { chain, signal } = this;
    const place = cursor ? placeOfCursor(cursor) : { seq: 0n, index: -1n };
    return retry(signal, async () => {
      let [isIdle, isSlow] = [false, false];
      const ask = async (node: Node) => {
        const [began, stayMs] = [performance.now(), staysInPatiences * node.patienceMs];
        const path = `/v1/postings/proof?cursor=${cursor}&timeout=${Math.round(node.patienceMs)}ms`;
        const bytes = await node.downloadAll(path, mostBytes, stayMs * this.#slack, signal).catch((error: unknown) => {
          isSlow ||= performance.now() - began >= stayMs * this.#slack;
          throw error;
        });
        if (bytes.length && performance.now() - began < stayMs / 2) this.#slack = 1;
        if (!place.seq && place.index !== endOfBatch) return [opening(chain, bytes, place.index + 1n, list)];
        isIdle ||= !bytes.length;
        const batches = await batchesIn(bytes, cursor);
        const last = batches.at(-1);
        ensure(last, "it has no later batch");
        const amendments = await this.#checkFinal(node, last).catch((error) => Promise.reject(new Error(messageOf(error))));
        return pagesOf(chain, batches, place, amendments, list);
      };
      return chain.nodes.sweep<Iterable<FeedPage>>(signal, ask).catch(async (error: unknown) => {
        if (isSlow) this.#slack = Math.min(2 * this.#slack, mostSlack);
        if (!isIdle) throw error;
        // In case no node waits as it was asked to.
        await sleep(chain.patienceMs / 100, signal);
        return [];
      });
    });
  }

  async #checkFinal(node: Node, batch: BatchRef): Promise<Amendment[]> {
    const { chain, signal } = this;
    if (!this.#proven || this.#proven.tip.seq < batch.seq) {
      const { amendments, block } = await rulesAt(chain, node, signal);
      ensure(block.tip.seq >= batch.seq, "it gave a batch that it does not prove final");
      this.#proven = { amendments, tip: block.tip };
    }
    const { tip } = this.#proven;
    const fromNearest = async () => {
      const nearer = await chain.anchor.firstProof(0n, batch.seq, signal).catch(() => undefined);
      return chain.ancestry.check(node, batch, nearer && nearer.tip.seq >= batch.seq ? nearer.tip : tip, signal);
    };
    // The node may be an archive with a gap before that tip.
    await (tip.seq - batch.seq > headersAtOnce
      ? fromNearest()
      : chain.ancestry.check(node, batch, tip, signal).catch(fromNearest));
    return this.#proven.amendments;
  }
}

/** Checks a run of opening balances against the genesis file, and returns those from an index of the ledger on. */
function opening({ genesis }: Chain, bytes: Uint8Array, from: bigint, list?: Watchlist): FeedPage {
  const [numbers, { time }, { id }] = [numbersIn(bytes), genesis, genesis.block.tip];
  const [total, run] = [numbers.getBigUint64(0), numbers.getBigUint64(8)];
  const first = run * BigInt(runSize);
  ensure(total && run === min(from, total - 1n) / BigInt(runSize), "it gave other opening balances than were asked for");
  const postings = Array.from({ length: Number(min(total - first, BigInt(runSize))) }, (_, i) => {
    const [at, cursor] = [16 + i * accountSize, cursorAt(0n, first + BigInt(i), id)];
    return { ...nothing, cursor, time, kind: "genesis" as const, to: hexIn(bytes, at), amount: numbers.getBigUint64(at + 32) };
  });
  let level = Array.from({ length: Math.ceil(postings.length / leafSize) }, (_, leaf) => {
    const some = postings.slice(leaf * leafSize, (leaf + 1) * leafSize);
    const [addresses, figures] = [some.map(({ to }) => to), some.flatMap(({ amount }) => [amount, 0n])];
    return digest("kestrel/accounts/v1", [digest("kestrel/addresses/v1", addresses)], figures);
  });
  // A short run's node lies as high as the others', unless it is the only one.
  for (let width = run ? runSize / leafSize : level.length; width > 1; width = Math.ceil(width / 2))
    level = level.flatMap((left, i, all) => (i % 2 ? [] : digest("\x01", [left, all[i + 1] ?? zero])));
  const path: Hex[] = [];
  for (let at = 16 + postings.length * accountSize; at < bytes.length && path.length < 64; at += 32) path.push(hexIn(bytes, at));
  const root = digest("kestrel/ledger/v1", [merkleRoot(level[0] ?? zero, run, path)], [total]);
  ensure(root === genesis.ledgerRoot, "the opening balances do not lead to the genesis file's ledger root");
  const end = first + BigInt(postings.length);
  const wanted = postings.slice(Number(from - first)).filter(({ to }) => list?.has(to) ?? true);
  return { postings: wanted, next: cursorAt(0n, end < total ? end - 1n : endOfBatch, id), time };
}

/** Reads batches that follow a cursor with no gap, and holds each body to its header. They are final only if the last one is. */
async function batchesIn(bytes: Uint8Array<ArrayBuffer>, cursor: string): Promise<WholeBatch[]> {
  const [batches, numbers, { index }] = [[] as WholeBatch[], numbersIn(bytes), placeOfCursor(cursor)];
  for (let at = 0; at < bytes.length; ) {
    const [seq, time, count] = [numbers.getBigUint64(at + 32), numbers.getBigUint64(at + 40), numbers.getUint32(at + 48)];
    const roots = { body_hash: hexIn(bytes, at + 52), receipts_root: hexIn(bytes, at + 84), ledger_root: hexIn(bytes, at + 116) };
    const header = { parent: hexIn(bytes, at), seq, time, count: BigInt(count), ...roots };
    const [id, body, before] = [
      batchID(header),
      bytes.subarray(at + headerSize, at + headerSize + count * entrySize),
      batches.at(-1),
    ];
    const place = index === endOfBatch ? endOf({ seq: seq - 1n, id: header.parent }) : cursorAt(seq, index, id);
    ensure(before ? header.parent === before.id : place === cursor, "its batches do not follow the cursor");
    // The platform's hash is several times as fast, but costs a turn of the event loop.
    const sum = count > 256 && crypto.subtle ? new Uint8Array(await crypto.subtle.digest("SHA-256", body)) : sha256(body);
    ensure(bytesToHex(sum) === header.body_hash, "the batch's body is not its header's");
    batches.push({ ...header, id, body });
    at += headerSize + count * entrySize;
  }
  return batches;
}

function* pagesOf(
  chain: Chain,
  batches: WholeBatch[],
  after: { seq: bigint; index: bigint },
  amendments: Amendment[],
  list?: Watchlist,
): Generator<FeedPage> {
  let postings: FeedPosting[] = [];
  for (const batch of batches) {
    const [{ seq, id, time, body }, rules] = [batch, rulesOf(chain, amendments, batch.seq)];
    for (let index = seq === after.seq ? Number(after.index) + 1 : 0; index * entrySize < body.length; index++) {
      const [at, result] = [index * entrySize, body[(index + 1) * entrySize - 1]];
      if (!result || (list && !list.has(hexIn(body, at + 32)))) continue;
      const entry = decode(body.slice(at, at + entrySize));
      const terms = termsOf(entry, rules, result === 2);
      const cursor = cursorAt(seq, BigInt(index), id);
      const posting = { ...nothing, cursor, time, id: paymentID(chain.genesis.chainID, entry), ...terms };
      if (list ? !posting.to : posting.kind === "charge" && !(posting.fee || posting.held || posting.freed)) continue;
      postings.push(posting.fee ? { ...posting, feeAccount: rules.fee_account } : posting);
      if (postings.length < pageSize) continue;
      yield { postings, next: cursor, time };
      postings = [];
    }
    if (batch === batches.at(-1)) yield { postings, next: endOf(batch), time };
  }
}

/** Returns what a paid entry says. One that moves no money is a charge of nothing. */
function termsOf(entry: Payment, rules: LedgerRules, opens: boolean): Pick<FeedPosting, "kind"> & Partial<FeedPosting> {
  const [{ from, to, amount, reference }, kind, fee] = [entry, kindOf(entry), charge(rules, opens)];
  const pay = (kind: "payment" | "transfer") => ({
    kind: isExit(to) ? ("withdrawal" as const) : kind,
    from,
    to,
    amount,
    reference,
  });
  if (kind === "nonce" || kind === "order" || kind === "forced") return { ...pay("payment"), fee };
  if (kind === "void" || kind === "stop") return { kind: "charge", from, fee };
  if (kind === "deposit") return { kind, to, amount, reference };
  if (kind === "claim") return { kind, from, amount };
  if (kind === "opening" || kind === "transaction") return { kind: "charge" };
  const [transfer, own] = [kind === "transfer" && transferIn(entry), postingIn(entry)];
  if (transfer) return { ...pay("transfer"), ...transfer };
  ensure(own, "a final entry is of a kind that this release does not know; upgrade it");
  return { kind: "charge", transaction: own.transaction, from: own.account, fee: own.fee, held: own.held, freed: own.freed };
}
