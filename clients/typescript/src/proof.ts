// The checks of "A light wallet" in docs/proofs.md. They call nobody, and throw unless everything holds.

import * as v from "valibot";
import { type BatchRef, notAncestor } from "./ancestry.js";
import { digest } from "./digest.js";
import { ensure } from "./errors.js";
import type { Genesis } from "./genesis.js";
import {
  batchID,
  blockHash,
  entryHash,
  merkleJoin,
  merkleRoot,
  paymentID,
  ranked,
  setHash,
  termsHash,
  voteHash,
} from "./hashes.js";
import { signed } from "./key.js";
import { ensureBound, kindOf, namesOrder } from "./kinds.js";
import { byAccount, byRival, byTable, reasons } from "./reasons.js";
import {
  type BalanceProof,
  type Batch,
  type Certificate,
  type Entry,
  Hash,
  Header,
  type Hex,
  type Holding,
  max,
  Payment,
  type Proof,
  type Terms,
  Uint,
} from "./shapes.js";
import { View, verifyAccount } from "./table.js";

export const Proven = v.object({
  id: Hash,
  /** Only committed and final mean that money moved, and only final and dropped never change. */
  status: v.picklist(["committed", "failed", "final", "dropped"]),
  reason: v.exactOptional(v.picklist(reasons)),
  /** The proof covers every field but the signature. */
  payment: Payment,
  /** The payment that kept a dropped one out, if the proof shows that. */
  rival: v.exactOptional(Payment),
  /** The batch's time is in Unix milliseconds. A payment that entered no batch has no place. */
  place: v.exactOptional(v.object({ batch: Hash, seq: Uint, index: Uint, time: Uint })),
  /** Says that it also paid the fee for opening its payee's account. */
  opened: v.exactOptional(v.boolean()),
  /** The block that was signed. The outcome was settled in it or before it. */
  block: Header,
});
/** An outcome that a quorum's certificate or the anchor's signature stands behind. */
export type Proven = v.InferOutput<typeof Proven>;

/** Pending and reverted can't be proven: they are a node's word, and promise nothing. */
export type Outcome = Proven | { id: Hex; status: "pending" | "reverted"; waitsForNonce?: bigint };

const precommit = 3n;

/** The part of the terms that says which certificates count. */
export type SetTerms = Pick<Terms, "fork" | "checkpoint" | "required" | "cursor" | "set_hash" | "validators">;

/**
 * Returns what a proof shows. One with a certificate needs checked terms that are newer than it.
 * If its last batch is not the block's tip, it holds only once the caller has shown that it leads there.
 */
export async function verifyProof(
  genesis: Genesis,
  proof: Proof,
  id: Hex,
  terms?: SetTerms,
): Promise<{ proven: Proven; last: BatchRef }> {
  const { payment, batches, certificate, anchored, parent } = proof;
  const [batch] = batches;
  ensure(paymentID(genesis.chainID, payment) === id, "the proof is for another payment");
  ensureBound(payment);
  ensure(batch, "the proof has no batch");
  const fact = verifyFact(genesis, proof, id, batch);
  const block = certificate?.header ?? anchored?.proof;
  ensure(block && !(certificate && anchored), "the proof must have either a certificate or an anchor entry");
  const last = verifyBatches(batch, batches.slice(1), block);
  if (anchored) await verifyEntry(genesis, anchored);
  if (!certificate) return { proven: { id, payment, block, ...fact }, last };

  ensure(fact.place, "only an anchored block can show that a payment can never enter");
  ensure(
    !parent || (blockHash(parent) === block.parent && parent.tip.seq < batch.seq),
    "the certificate is not that of the block that added the payment",
  );
  await verifyCertificate(genesis, certificate, terms);
  return { proven: { id, payment, block, ...fact, status: fact.status === "final" ? "committed" : "failed" }, last };
}

/** Returns the outcome that holds if the batch is anchored. */
function verifyFact(genesis: Genesis, proof: Proof, id: Hex, batch: Batch): Omit<Proven, "id" | "payment" | "block"> {
  const { payment, inclusion, account, orders } = proof;
  const second = batch.time / 1000n;
  const oneFact = "the proof must have just one of an inclusion, an account and orders";
  ensure([inclusion, account, orders].filter(Boolean).length === 1, oneFact);
  // Such entries share their sender and nonce with others, and no account counts them.
  ensure(
    (inclusion && !inclusion.rival) || ["nonce", "unknown"].includes(kindOf(payment)) || namesOrder(payment),
    "only its own place in a batch says anything of an entry that no sender signs",
  );
  if (account) return { status: "dropped", reason: byAccount(payment, verifyAccount(account, batch, payment.from), second) };
  if (orders) return { status: "dropped", reason: byTable(payment, new View(orders, batch, payment.from)) };
  ensure(inclusion, oneFact);
  const { rival, paid, opened, index, path } = inclusion;
  const included = rival ? paymentID(genesis.chainID, rival) : id;
  ensure(
    index < batch.count &&
      merkleRoot(digest("kestrel/receipt", [included], [paid && opened ? 2n : paid]), index, path) === batch.receipts_root,
    "the Merkle path does not lead to the batch's receipts root",
  );
  if (rival) {
    ensure(included !== id, "the rival is not a different payment");
    return { status: "dropped", reason: byRival(payment, rival, second, paid), rival };
  }
  return entered({ batch: batchID(batch), seq: batch.seq, index, time: batch.time }, paid, opened);
}

function entered(place: NonNullable<Proven["place"]>, paid: boolean, opened?: boolean): Omit<Proven, "id" | "payment" | "block"> {
  return paid
    ? { status: "final", place, ...(opened && { opened }) }
    : { status: "dropped", reason: "insufficient_funds", place };
}

/** A node's word that a payment has a place in some batch. The ID is the caller's own hash of the payment. */
export interface Row {
  id: Hex;
  index: bigint;
}

/** Returns the results that an anchored proof shows for more rows of its batch, a digit each. They count only if it has passed verifyProof. */
export function verifyRows(proof: Proof, rows: Row[]): string {
  const [batch] = proof.batches;
  ensure(proof.anchored, "it lists a payment that is not anchored");
  ensure(batch && proof.rows?.results.length === rows.length, "the proof does not cover the rows that were asked for");
  const { results, siblings } = proof.rows;
  ensure(
    rows.every(({ index }, i) => index < batch.count && index > (rows[i - 1]?.index ?? -1n)),
    "a payment is out of its place in the batch",
  );
  const leaves = rows.map(({ id, index }, i) => ({ index, hash: digest("kestrel/receipt", [id], [BigInt(results.charAt(i))]) }));
  ensure(merkleJoin(leaves, batch.count, siblings) === batch.receipts_root, "the rows do not lead to the batch's receipts root");
  return results;
}

/** The outcome of a payment that entered a batch. */
export type Entered = Proven & Required<Pick<Proven, "place">>;

/** Returns the outcome of a row that verifyRows has given a result, from that of the payment whose proof it shares. */
export function beside(
  { block, place: { batch, seq, time } }: Entered,
  { id, index, payment }: Row & { payment: Payment },
  result: string,
): Proven {
  return { id, payment, block, ...entered({ batch, seq, time, index }, result !== "0", result === "2") };
}

function verifyBatches(first: Batch, later: Batch[], { tip }: Header): BatchRef {
  let last = { id: batchID(first), seq: first.seq };
  for (const batch of later) {
    ensure(batch.parent === last.id && batch.seq === last.seq + 1n, notAncestor);
    last = { id: batchID(batch), seq: batch.seq };
  }
  ensure(last.id === tip.id ? last.seq === tip.seq : last.seq < tip.seq, notAncestor);
  return last;
}

export const unsigned = "the entry is not signed by this chain's anchor";

/** The key, hash and signature that last passed. The proofs of a statement share a few entries. */
let lastSigned = "";

export async function signedBy({ chainID, anchor }: Genesis, entry: Entry): Promise<boolean> {
  const claim = [anchor, entryHash(chainID, entry), entry.signature] as const;
  if (claim.join() !== lastSigned && !(await signed(...claim))) return false;
  lastSigned = claim.join();
  return true;
}

export async function verifyEntry(genesis: Genesis, entry: Entry): Promise<void> {
  ensure(await signedBy(genesis, entry), unsigned);
}

async function verifyCertificate({ chainID }: Genesis, certificate: Certificate, terms?: SetTerms): Promise<void> {
  const { header, signers, signatures } = certificate;
  ensure(certificate.step === precommit, "only precommits commit a block");
  ensure(terms && header.fork === terms.fork, "the certificate is not of the fork that the anchor requires");
  // Validators that anchored state has replaced have nothing to lose by signing a false block.
  ensure(
    header.set_hash === terms.set_hash && terms.cursor === max(header.set_cursor, terms.required),
    "the certificate is not by a validator set that the anchor allows",
  );
  ensure(signers.length === signatures.length, "the certificate has not one signature for each signer");
  const votes = signers.map((index, i) => {
    const validator = terms.validators[Number(index)];
    ensure(validator && index > (signers[i - 1] ?? -1n), `signer ${index} is repeated, out of order or not in the set`);
    return { ...validator, signature: signatures[i] ?? "" };
  });
  const stakeOf = (validators: { stake: bigint }[]) => validators.reduce((sum, { stake }) => sum + stake, 0n);
  ensure(3n * stakeOf(votes) > 2n * stakeOf(terms.validators), "the signers do not hold more than two-thirds of the stake");
  const hash = voteHash(chainID, certificate);
  const sound = await Promise.all(votes.map(({ key, signature }) => signed(key, hash, signature)));
  ensure(!sound.includes(false), `the signature of validator ${votes[sound.indexOf(false)]?.key} is bad`);
}

/** Returns the terms with their set, which the anchor leaves out if it is that of the last terms. */
export async function verifyTerms({ chainID, anchor }: Genesis, terms: Terms, challenge: Hex, last?: Terms): Promise<Terms> {
  ensure(terms.challenge === challenge, "the terms answer another challenge");
  ensure(await signed(anchor, termsHash(chainID, terms), terms.signature), "the terms are not signed by this chain's anchor");
  ensure(!last || continues(terms, last), "the anchor has signed a second history: its log no longer starts as it did");
  if (last?.set_hash === terms.set_hash) return { ...terms, validators: last.validators };
  const validators = ranked(terms.validators);
  ensure(setHash(validators) === terms.set_hash, "the validators are not the set that the anchor signed for");
  return { ...terms, validators };
}

/** Reports whether the log of some terms starts with that of earlier ones. */
export const continues = ({ since }: Terms, { log }: Terms): boolean =>
  !log.len || (since.len === log.len && since.hash === log.hash);

/** Returns an account, and the anchored block at which it held that. The caller must see that the block is recent. */
export async function verifyBalance(genesis: Genesis, proof: BalanceProof, address: Hex): Promise<Holding & { block: Header }> {
  const block = await verifyTip(genesis, proof);
  return { ...verifyAccount(proof.account, proof.batch, address), block };
}

export async function verifyTip(genesis: Genesis, { batch, anchored }: Omit<BalanceProof, "account">): Promise<Header> {
  if (anchored) await verifyEntry(genesis, anchored);
  const block = anchored?.proof ?? genesis.block;
  ensure(verifyBatches(batch, [], block).id === block.tip.id, notAncestor);
  return block;
}
