// A chain with one validator and one paying account, which keeps the rules for plain orders and transactions and makes true proofs.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { digest } from "../../src/digest.js";
import type { Genesis } from "../../src/genesis.js";
import { batchID, entryHash, paymentID, setHash, termsHash, voteHash, zero } from "../../src/hashes.js";
import { expiryOf, isConversion, keyOf, kindOf, sinceOf } from "../../src/kinds.js";
import { type Batch, type Header, type Hex, type Holding, max, type Payment } from "../../src/shapes.js";
import { ed25519 } from "./curves.js";
import { type Held, Table } from "./table.js";
import { enter, noPast, noPlain, refusalOf, supplyRootOf, txOf } from "./transactions.js";

export const payer = digest("payer");
/** The one address that has no account. */
export const unopened = digest("carol");
const [chainID, anchorKey, validator] = [digest("chain"), digest("anchor"), digest("validator")];
const validators = [{ key: validator, stake: 1n }];
const set_hash = setHash(validators);
const [usedNonces, converted] = [1n << 51n, 1n << 52n];

export const sign = (key: Hex, hash: Hex) => bytesToHex(ed25519.sign(hexToBytes(hash), hexToBytes(key)));
export const idOf = (payment: Omit<Payment, "signature">): Hex => paymentID(chainID, payment);

/** A payment in a block. */
export interface Use {
  id: Hex;
  payment: Payment;
  paid: boolean;
  index: number;
  block: Block;
}

export interface Block extends Holding {
  header: Header;
  batch: Batch;
  table: Table;
  /** What it adds to the table. */
  fresh: Held[];
  /** The lasting records, by key. */
  records: Map<Hex, Hex>;
  holds: Map<bigint, bigint>;
  /** The levels of the receipts' tree, from the leaves up. */
  tree: Hex[][];
  uses: Use[];
}

/** Reports whether a payment may enter on top of a block, whatever the time. */
export function mayEnter(payment: Payment, block: Block, withUses = false): boolean {
  const [{ nonce, table, fresh }, tx] = [block, txOf(payment)];
  if (tx) return !refusalOf(tx, withUses ? block : { ...block, fresh: [] });
  if (nonce & noPlain) return false;
  if (kindOf(payment) === "nonce") return payment.nonce === nonce;
  const [key, since] = [keyOf(payment), sinceOf(payment)];
  if (since <= table.floor || table.bars(key, since)) return false;
  if (withUses && fresh.some((held) => held.key === key || (!held.key && held.since >= since))) return false;
  return isConversion(payment) ? nonce === payment.reference : nonce === 0n || nonce >= converted;
}

export class Ledger {
  readonly genesis: Genesis;
  fork = 0n;
  anchored = 0;
  blocks: Block[] = [];
  /** What the next block adds to the account, and how many orders of other payers it has. */
  deposit: bigint;
  strangers = 0;
  /** What the next block makes of the account, as a migration would. */
  migration: ((block: Block) => void) | undefined;
  /** How many records the table keeps. */
  tableSize = 10_000;

  constructor(balance: bigint, now: number) {
    this.deposit = balance;
    this.commit(now, []);
    const rules = { fee: 1n, fee_account: anchorKey, opening_fee: 0n, new_accounts: 1n, max_batch: 1n, order_table: 1n };
    const start = { block: this.head.header, time: 0n, ledgerRoot: chainID };
    this.genesis = { chainID, name: "model", anchor: anchorKey, fee: 1n, rules, blockIntervalMs: 1000, ...start };
  }

  get head(): Block {
    return this.blocks.at(-1) as Block;
  }

  get final(): Block {
    return this.blocks[this.anchored] as Block;
  }

  get uses(): Use[] {
    return this.blocks.flatMap(({ uses }) => uses);
  }

  isFinal = (use: Use): boolean => use.block.header.height <= this.anchored;

  commit(now: number, waiting: Payment[]): void {
    const [last, second] = [this.blocks.at(-1), BigInt(Math.floor(now / 1000))];
    const before = { balance: (last?.balance ?? 0n) + this.deposit, nonce: last?.nonce ?? 0n, table: last?.table ?? new Table() };
    const lasting = { records: new Map(last?.records), holds: new Map(last?.holds) };
    const block = { ...before, ...lasting, uses: [] as Use[], fresh: [] as Held[] } as Block;
    this.migration?.(block);
    this.migration = undefined;
    for (const payment of block.balance + block.nonce ? waiting : []) {
      const [isOrder, tx] = [kindOf(payment) !== "nonce", txOf(payment)];
      const from = tx ? max(tx.since, tx.date) : isOrder ? sinceOf(payment) : 0n;
      if (second > expiryOf(payment) || second < from || !mayEnter(payment, block, true)) continue;
      const paid = !!tx || payment.amount + 1n <= block.balance;
      block.uses.push({ id: idOf(payment), payment, paid, index: block.uses.length, block });
      if (tx) {
        enter(tx, block);
        continue;
      }
      if (paid) block.balance -= payment.amount + 1n;
      const outcome = { order: paid ? 0n : 1n, void: 2n }[kindOf(payment) as string] ?? 3n;
      if (isOrder) block.fresh.push({ account: 0n, key: keyOf(payment), since: sinceOf(payment), outcome });
      block.nonce = ((block.nonce + 1n) & ~noPast) | (isOrder ? converted : 0n) | (isConversion(payment) ? usedNonces : 0n);
    }
    block.table = block.table.with(second, block.fresh, this.strangers, this.tableSize);
    [this.deposit, this.strangers] = [0n, 0];
    block.tree = treeOf(block.uses.map(({ id, paid }) => digest("kestrel/receipt", [id], [paid])));
    const seq = BigInt(this.blocks.length);
    const leaf = digest("kestrel/accounts/v1", [digest("kestrel/addresses/v1", [payer])], [block.balance, block.nonce]);
    const annex = annexOf(block);
    block.batch = {
      parent: last?.header.tip.id ?? zero,
      seq,
      time: BigInt(now),
      count: BigInt(block.uses.length),
      body_hash: zero,
      receipts_root: block.tree.at(-1)?.[0] ?? zero,
      ledger_root: digest("kestrel/ledger/v1", [annex ? digest("\x01", [leaf, annex]) : leaf], [1n]),
    };
    const tip = { id: batchID(block.batch), seq };
    const fixed = { parent: zero, cursor: 0n, cursor_hash: zero, set_cursor: 0n, set_hash, carrying: false };
    block.header = { fork: this.fork, height: seq, tip, ...fixed };
    this.blocks.push(block);
  }

  /** Discards the blocks that are not anchored, and returns them. */
  reset(): Block[] {
    this.fork++;
    return this.blocks.splice(this.anchored + 1);
  }

  carry(blocks: Block[]): void {
    for (const old of blocks) {
      const block = { ...old, header: { ...old.header, fork: this.fork } };
      block.uses = old.uses.map((use) => ({ ...use, block }));
      this.blocks.push(block);
    }
  }

  copy(): Ledger {
    const copy = Object.assign(new Ledger(0n, 0), this, { blocks: [...this.blocks] });
    return Object.assign(copy, { isFinal: (use: Use) => use.block.header.height <= copy.anchored });
  }

  accountProof() {
    const [{ balance, nonce }, annex] = [this.final, annexOf(this.final)];
    return { total: 1, leaf: 0, addresses: [payer], accounts: [{ balance, nonce }], path: annex ? [annex] : [] };
  }

  entryOf({ header }: Block): object {
    const entry = { index: 0n, prev: zero, time: 0n, proof: header, signature: "" };
    return { ...entry, signature: sign(anchorKey, entryHash(chainID, entry)) };
  }

  statusOf(use: Use): string {
    return (this.isFinal(use) ? ["dropped", "final"] : ["failed", "committed"])[Number(use.paid)] as string;
  }

  /** Returns the proof that a payment has entered, or that a rival has. */
  inclusion(use: Use, payment = use.payment): object {
    const path = use.block.tree.slice(0, -1).map((level, depth) => level[(use.index >> depth) ^ 1] ?? zero);
    const rival = payment === use.payment ? undefined : use.payment;
    return { payment, inclusion: { rival, paid: use.paid, index: use.index, path }, ...this.seal(use.block) };
  }

  terms(challenge: Hex, history: Hex): object {
    const log = { len: 1n, hash: history };
    const terms = { challenge, log, since: log, fork: this.fork, checkpoint: this.final.header, set_hash, validators };
    const whole = { ...terms, required: 0n, registrations: 0n, cursor: 0n, signature: "" };
    return { ...whole, signature: sign(anchorKey, termsHash(chainID, whole)) };
  }

  seal(block: Block): object {
    const { header, batch } = block;
    if (header.height <= this.anchored) return { batches: [batch], anchored: this.entryOf(block) };
    const vote = { header, round: 0n, step: 3n, signers: [0n], signatures: [] };
    return { batches: [batch], certificate: { ...vote, signatures: [sign(validator, voteHash(chainID, vote))] } };
  }
}

function annexOf(block: Block): Hex | undefined {
  const parts = [block.table.root, zero, supplyRootOf(block)];
  return parts.every((part) => part === zero) ? undefined : digest("kestrel/annex/v1", parts);
}

function treeOf(level: Hex[]): Hex[][] {
  if (level.length < 2) return [level];
  const above = level.flatMap((left, i) => (i % 2 ? [] : [digest("\x01", [left, level[i + 1] ?? zero])]));
  return [level, ...treeOf(above)];
}
