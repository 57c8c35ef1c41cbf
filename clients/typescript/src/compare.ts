// Comparing the book with the account's payments. An old copy of the book and a second device look alike.
// Only an anchored proof tells a book who used a nonce. Any signed payment, from any node, may hold an order.

import * as v from "valibot";
import { type Sight, sightAccount } from "./accounts.js";
import { isProvenExpired, isStrange, lacksVoid, maxStrangers, notice, openNonces } from "./book.js";
import { Floor } from "./chain.js";
import type { Desk } from "./desk.js";
import { ensure, hasCode, messageOf } from "./errors.js";
import { expiryOf } from "./expiry.js";
import { Nodes, retry } from "./failover.js";
import { paymentID } from "./hashes.js";
import { sleep, staysInPatiences, Watchdog } from "./http.js";
import { signed } from "./key.js";
import type { Node } from "./node.js";
import { has, lacking, newestFirst, sizeOf } from "./ranges.js";
import { Payment, Uint } from "./shapes.js";
import { anchoredLedger, dateUnsure, findUser, learnUsers, Pruned, survey } from "./survey.js";

/** For how many patiences a node that may be an archive is waited for, when the others have pruned something. */
const absence = 4;

const Unanchored = v.object({ payments: v.nullish(v.array(Payment), []), next: v.optional(Uint), resetting: v.boolean() });

/** What a comparison could not see: how many used nonces, and which nodes never said whether they have them. */
export interface Unseen {
  nonces: bigint;
  silent: string[];
  /** The nodes that gave no list of waiting payments, if the book is unsure. */
  unheard: string[];
  /** Whether some node was silent for all the time that it was given. */
  waitedOut: boolean;
}

/** Notes each payment by this key that the book doesn't know. It saves as it goes, so a call that gives up is not wasted. */
export async function compare(desk: Desk, first: Sight, signal: AbortSignal): Promise<{ sight: Sight; unseen: Unseen }> {
  await desk.record.recallShelved(signal);
  let [tries, unheard, hung] = [0, [] as string[], false];
  const sight = await retry(signal, async () => {
    const sight = tries++ ? await survey(desk, signal) : first;
    const asked = performance.now();
    unheard = await meetUnanchored(desk, sight, signal);
    hung = Math.ceil(performance.now() - asked) >= desk.chain.patienceMs;
    return sight;
  });
  const silent = await meetAnchored(desk, sight, signal);
  if (await isSure(desk, sight, unheard, signal)) unheard = [];
  const nonces = await countUnseen(desk, sight, signal);
  return { sight, unseen: { nonces, silent, unheard, waitedOut: hung || silent.length > 0 } };
}

async function countUnseen(desk: Desk, sight: Sight, signal: AbortSignal): Promise<bigint> {
  const book = await desk.record.read(signal);
  const left = lacking(book.known, sight.final.nonce);
  const own = [...openNonces(book)].filter(([nonce, fork]) => fork === sight.at.fork && has(left, nonce));
  return sizeOf(left) - BigInt(own.length);
}

/** Shows the book what one node has, and counts what it lacks. The book keeps only what is signed or proven. */
export async function compareAt(desk: Desk, node: Node, sight: Sight, signal: AbortSignal): Promise<bigint> {
  const alone = { ...desk, chain: { ...desk.chain, nodes: new Nodes([node], 1) } };
  await desk.record.recallShelved(signal);
  await meetUnanchored(alone, sight, signal);
  await meetAnchored(alone, sight, signal);
  return countUnseen(desk, sight, signal);
}

/** Takes in the anchored payments that the book lacks, back to one that is pruned. It names the nodes that never said if they have that. */
async function meetAnchored(desk: Desk, sight: Sight, signal: AbortSignal): Promise<string[]> {
  const before = await desk.record.read(signal);
  const [open, unknown] = [openNonces(before), [] as bigint[]];
  const proven = before.strangers.filter(({ nonce }) => has(before.known, nonce));
  for (const nonce of newestFirst(lacking(before.known, sight.final.nonce))) {
    if (unknown.length + proven.filter((stranger) => stranger.nonce > nonce).length >= maxStrangers) break;
    if (open.get(nonce) !== sight.at.fork) unknown.push(nonce);
  }
  let silent: string[] = [];
  await learnUsers(desk, unknown, signal, (nonce) => {
    const until = performance.now() + absence * desk.chain.patienceMs;
    return retry(signal, () =>
      findUser(desk, nonce, true, signal).catch((error: unknown) => {
        if (!(error instanceof Pruned) || (error.silent.length && performance.now() < until)) throw error;
        silent = error.silent;
        return undefined;
      }),
    );
  });
  return silent;
}

/**
 * A book that is new, or that meets a payment which it lacks, may not be the key's only one, and the other may have left more
 * at a single node. It is unsure from then on, until it has heard every node, or until whatever was signed by then has expired.
 */
async function isSure(desk: Desk, sight: Sight, unheard: string[], signal: AbortSignal): Promise<boolean> {
  const { record, chain } = desk;
  const { unsureUntil } = await record.read(signal);
  if (!unsureUntil) return true;
  const now = chain.nodes.now();
  // A clock may be fast, so the ledger must say so too.
  const ledger =
    unheard.length && now > unsureUntil ? await anchoredLedger(desk, sight, signal).catch(() => undefined) : undefined;
  const sure = !unheard.length || (!!ledger && ledger.time / 1000n > unsureUntil && ledger.nonce <= sight.committed.nonce);
  if (sure) await record.edit(signal, (book) => Object.assign(book, { unsureUntil: 0n }));
  else await dateUnsure(desk, signal);
  return sure;
}

/** Takes in what any node has of the key's payments that are not anchored, and names the nodes that were not heard. */
async function meetUnanchored(desk: Desk, sight: Sight, signal: AbortSignal): Promise<string[]> {
  const { chain, address, record } = desk;
  const book = await record.read(signal);
  const open = openNonces(book);
  let from = sight.final.nonce;
  while (from < sight.committed.nonce && (open.get(from) === sight.at.fork || has(book.known, from))) from++;

  const { found, unheard } = await listUnanchored(desk, sight, from, signal);
  const now = await record.read(signal);
  const isDead = (payment: Payment) =>
    isProvenExpired(now, payment) || (payment.nonce >= sight.committed.nonce && expiryOf(payment) < now.anchoredSecond);
  const strangers = found
    .filter((payment) => payment.from === address && payment.nonce >= from && !isDead(payment))
    .filter((payment) => isStrange(now, payment) || lacksVoid(now, payment))
    .filter((payment) => signed(address, paymentID(chain.genesis.chainID, payment), payment.signature));
  if (strangers.length) await record.edit(signal, (book) => strangers.map((payment) => notice(book, payment)));
  return unheard;
}

/** Returns those of some nonces that have no stranger, or one that no node which is up to date has. */
export async function deserted(desk: Desk, nonces: bigint[], signal: AbortSignal): Promise<bigint[]> {
  const book = await desk.record.read(signal);
  const others = new Set(book.strangers.map(({ nonce }) => nonce));
  for (const nonce of openNonces(book).keys()) others.delete(nonce);
  if (!nonces.some((nonce) => others.has(nonce))) return nonces;
  const sight = await sightAccount(desk.chain, desk.address, signal);
  const { current } = await listUnanchored(desk, sight, sight.committed.nonce, signal);
  const listed = new Set(current.filter((payment) => expiryOf(payment) >= desk.chain.nodes.now()).map(({ nonce }) => nonce));
  return nonces.filter((nonce) => !others.has(nonce) || (nonce >= sight.committed.nonce && !listed.has(nonce)));
}

/**
 * Returns what the nodes say are the key's payments from a nonce on: in blocks, reverted or waiting. Enough nodes
 * must be on the account's fork and done with its reset, before which they may lack payments that it will bring back.
 * What those list is current. It names the nodes that gave no list, or only a part.
 */
async function listUnanchored({ chain, address }: Desk, sight: Sight, from: bigint, signal: AbortSignal) {
  const { nodes, patienceMs, genesis } = chain;
  const found = new Map<string, Payment>();
  const watchdog = new Watchdog(signal, 2 * staysInPatiences * patienceMs);
  const unheard = new Set(nodes.all);
  let [whole, current] = [0, [] as Payment[]];
  const ask = async (node: Node, path: string) => {
    const own = AbortSignal.any([watchdog.signal]);
    for (const began = performance.now(); ; await sleep(patienceMs / 6, own)) {
      try {
        return await node.ask(path, Unanchored, own);
      } catch (error) {
        if (!hasCode(error, "overloaded") || own.aborted || performance.now() - began > patienceMs) throw error;
      }
    }
  };
  const list = async (node: Node) => {
    const pages = [];
    for (let next: bigint | undefined = from; next !== undefined; ) {
      const path: string = `/v1/accounts/${address}/unanchored?from=${next}`;
      const { said, covers } = await ask(node, path);
      for (const payment of said.payments) found.set(paymentID(genesis.chainID, payment) + payment.signature, payment);
      pages.push({ payments: said.payments, covers, resetting: said.resetting || covers.fork > sight.at.fork });
      ensure(said.next === undefined || said.next > next, "its list does not end");
      next = said.next;
    }
    unheard.delete(node);
    for (const { covers, resetting } of pages) {
      ensure(!resetting, "a reset is under way, and may bring payments back");
      new Floor(sight.at).check(covers);
    }
    current = current.concat(pages.flatMap(({ payments }) => payments));
    // A payment may wait at one node alone, so each gets its full patience.
    if (++whole === nodes.witnesses) watchdog.allow(patienceMs);
    return [];
  };
  const failures = await Promise.all(
    nodes.all.map((node) => list(node).catch((error) => [`  ${node.url}: ${messageOf(error)}`])),
  );
  watchdog.end();
  const listed = whole >= nodes.witnesses && !signal.aborted;
  ensure(listed, `the payments that are not yet anchored can't be listed:\n${failures.flat().join("\n")}`);
  return { found: [...found.values()], current, unheard: [...unheard].map(({ url }) => url) };
}
