// Closing what the anchored chain has decided of a book's open payments. It only reads, so it can't make one pay.

import * as v from "valibot";
import { type Sight, sightAccount } from "./accounts.js";
import { headersFrom } from "./ancestry.js";
import { certifiedIn, isWithin, openNonces, passTime, promote, take, undated } from "./book.js";
import { clockSlackSeconds, type Desk, maxExpirySeconds } from "./desk.js";
import { ensure, hasCode, messageOf } from "./errors.js";
import { paymentID } from "./hashes.js";
import { signed } from "./key.js";
import { type Proven, verifyBalance } from "./proof.js";
import { isSettled, prove } from "./receipts.js";
import { BalanceProof, type Header, max, Payment } from "./shapes.js";

/** A browser has six connections to a node, and other calls need some. */
const atOnce = 4;

const Details = v.object({ payment: Payment });

/** Reads the account, and brings the book up to date with it. What no node proves stays open. */
export async function survey(desk: Desk, signal: AbortSignal): Promise<Sight> {
  const { chain, address, record } = desk;
  const sight = await sightAccount(chain, address, signal);
  const anchored = sight.final.nonce;
  if (certifiedIn(await record.read(signal)).some(({ payment }) => payment.nonce < anchored)) {
    const terms = await chain.anchor.terms(signal).catch(() => undefined); // Payments must go on while the anchor is down.
    if (terms) await record.edit(signal, (book) => promote(book, chain.genesis.chainID, (p) => isWithin(p, terms.checkpoint)));
  }
  const book = await record.read(signal);
  const open = [...openNonces(book)];
  const used = open.map(([nonce]) => nonce).filter((nonce) => nonce < max(book.floor, anchored));
  const lost = await learnUsers(desk, used, signal, (nonce) => findUser(desk, nonce, true, signal).catch(() => undefined));
  if (lost !== undefined) await passFormerForks(desk, lost, signal);
  const strangerWaits = book.strangers.some(({ nonce }) => nonce >= sight.committed.nonce);
  if (strangerWaits || open.some(([nonce, fork]) => nonce >= anchored && fork !== sight.at.fork)) {
    const ledger = await anchoredLedger(desk, sight, signal).catch(() => undefined);
    if (ledger) await record.edit(signal, (book) => passTime(book, chain.genesis.chainID, ledger));
  }
  if (book.unsureUntil === undated) await dateUnsure(desk, signal);
  return sight;
}

/** Starts the hour after which a book that is unsure need no longer hear every node. */
export function dateUnsure({ chain, record }: Desk, signal: AbortSignal): Promise<void> {
  return record.edit(signal, (book) => {
    if (book.unsureUntil === undated) book.unsureUntil = chain.nodes.now() + BigInt(maxExpirySeconds) + clockSlackSeconds;
  });
}

/** Saves the proven users of some nonces, which are newest first. It stops at one that has none, and returns that. */
export async function learnUsers(
  { chain, record }: Desk,
  nonces: bigint[],
  signal: AbortSignal,
  find: (nonce: bigint) => Promise<Proven | undefined>,
): Promise<bigint | undefined> {
  for (let from = 0; from < nonces.length; from += atOnce) {
    const some = nonces.slice(from, from + atOnce);
    const users = await Promise.all(some.map(find));
    const proven = users.filter((user) => !!user);
    if (proven.length) await record.edit(signal, (book) => proven.map((user) => take(book, chain.genesis.chainID, user)));
    if (proven.length < some.length) return some[users.indexOf(undefined)];
  }
  return undefined;
}

/** Enough nodes have pruned what was asked for. The silent ones have not said so. */
export class Pruned extends Error {
  constructor(
    message: string,
    readonly silent: string[],
  ) {
    super(message);
  }
}

/** Asks each node once for a proof of the payment that used a nonce. */
export async function findUser(
  { chain, address }: Pick<Desk, "chain" | "address">,
  nonce: bigint,
  anchored: boolean,
  signal: AbortSignal,
): Promise<Proven> {
  const { nodes, genesis } = chain;
  const silent = new Set(nodes.all);
  try {
    return await nodes.sweep(signal, async (node) => {
      const { said } = await node.ask(`/v1/accounts/${address}/nonces/${nonce}`, Details, signal).catch((error: unknown) => {
        if (hasCode(error, "gone")) silent.delete(node);
        throw error;
      });
      const { payment } = said;
      const id = paymentID(genesis.chainID, payment);
      ensure(payment.from === address && payment.nonce === nonce, "it gave another payment");
      ensure(signed(address, id, payment.signature), "it gave a forged payment");
      const { proven } = await prove(chain, node, id, signal);
      ensure(proven.place, "it gave a payment that did not use the nonce");
      ensure(isSettled(proven.status) || !anchored, `it is behind: nonce ${nonce} is anchored, and not yet final there`);
      return { ...proven, payment };
    });
  } catch (error) {
    if (signal.aborted || nodes.all.length - silent.size < nodes.witnesses) throw new Error(messageOf(error));
    const urls = [...silent].map(({ url }) => url);
    throw new Pruned(messageOf(error), urls);
  }
}

/**
 * Settles the payments up to a nonce that were committed before a reset, and that nodes have pruned.
 * The anchor keeps every proof, so it can show that their blocks were anchored, or that their batches were carried.
 */
async function passFormerForks({ chain, record }: Desk, upTo: bigint, signal: AbortSignal): Promise<void> {
  const anchored = new Set<Proven["id"]>();
  let proved: Header | undefined;
  for (const proven of certifiedIn(await record.read(signal)).toReversed()) {
    const { payment, place, block, id } = proven;
    if (payment.nonce > upTo || !place) continue;
    if (!proved || !isWithin(proven, proved))
      proved = await chain.anchor.firstProof(block.height, place.seq, signal).catch(() => undefined);
    if (!proved) break;
    const [batch, { tip }] = [{ id: place.batch, seq: place.seq }, proved];
    const carried = () => chain.nodes.sweep(signal, (node) => chain.ancestry.check(node, batch, tip, signal)).then(() => true);
    if (isWithin(proven, proved) || (await carried().catch(() => false))) anchored.add(`${id} ${place.batch}`);
  }
  if (!anchored.size) return;
  await record.edit(signal, (book) => promote(book, chain.genesis.chainID, (p) => anchored.has(`${p.id} ${p.place?.batch}`)));
}

/** Returns the account's next nonce and the ledger's time at an anchored block. No clock can stand in for that. */
export function anchoredLedger({ chain, address }: Desk, { final, finalHeight }: Sight, signal: AbortSignal) {
  return chain.nodes.sweep(signal, async (node) => {
    try {
      const { said } = await node.ask(`/v1/accounts/${address}/proof`, BalanceProof, signal);
      const { nonce, block } = verifyBalance(chain.genesis, said, address);
      ensure(block.height >= finalHeight, "it is behind");
      return { nonce, block, time: said.batch.time };
    } catch (error) {
      // An account's absence has no proof, so this is the witnesses' word. If they lie, the nonce is not accounted
      // for: the order's next payment either takes it again, or is held for the payment that used it.
      const block = chain.anchor.last?.checkpoint;
      if (!hasCode(error, "no_proof") || final.nonce > 0n || !block || block.height > finalHeight) throw error;
      const [tip] = await headersFrom(node, block.tip, 1, signal);
      return { nonce: 0n, block, time: tip?.time ?? 0n };
    }
  });
}
