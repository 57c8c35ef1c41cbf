// A chain with one validator and one paying account, which makes true proofs.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { expiryOf } from "../../src/expiry.js";
import type { Genesis } from "../../src/genesis.js";
import { batchID, digest, entryHash, paymentID, setHash, termsHash, voteHash, zero } from "../../src/hashes.js";
import { signerOf } from "../../src/key.js";
import type { Batch, Header, Hex, Holding, Payment } from "../../src/shapes.js";

export const payer = digest("payer");
const [chainID, anchorKey, validator] = [digest("chain"), digest("anchor"), digest("validator")];
const validators = [{ key: validator, stake: 1n }];
const set_hash = setHash(validators);
const sign = (key: Hex, hash: Hex) => bytesToHex(signerOf(key).sign(hexToBytes(hash)) as Uint8Array);

export const idOf = (payment: Payment): Hex => paymentID(chainID, payment);

/** A payment in a block. */
export interface Use {
  id: Hex;
  payment: Payment;
  paid: boolean;
  block: Block;
}

interface Block extends Holding {
  header: Header;
  batch: Batch;
  /** The levels of the receipts' tree, from the leaves up. */
  tree: Hex[][];
  uses: Use[];
}

export class Ledger {
  readonly genesis: Genesis;
  fork = 0n;
  anchored = 0;
  blocks: Block[] = [];
  /** What a block adds to the account. */
  deposit = 0n;

  constructor(balance: bigint, now: number) {
    this.deposit = balance;
    this.commit(now, () => undefined);
    this.genesis = { chainID, name: "model", anchor: anchorKey, fee: 1n, blockIntervalMs: 1000, block: this.head.header };
  }

  get head(): Block {
    return this.blocks.at(-1) as Block;
  }

  get final(): Block {
    return this.blocks[this.anchored] as Block;
  }

  /** Every payment in a block. Its place in the list is its nonce. */
  uses: Use[] = [];

  isFinal = (use: Use): boolean => use.block.header.height <= this.anchored;

  commit(now: number, waiting: (nonce: bigint) => Payment | undefined): void {
    const last = this.blocks.at(-1);
    const block = { balance: (last?.balance ?? 0n) + this.deposit, nonce: last?.nonce ?? 0n, uses: [] as Use[] } as Block;
    this.deposit = 0n;
    for (let payment = waiting(block.nonce); payment; payment = waiting(block.nonce)) {
      const paid = payment.amount + 1n <= block.balance;
      if (paid) block.balance -= payment.amount + 1n;
      block.uses.push({ id: idOf(payment), payment, paid, block });
      block.nonce++;
    }
    block.tree = treeOf(block.uses.map(({ id, paid }) => digest("kestrel/receipt", [id], [paid])));
    const seq = BigInt(this.blocks.length);
    const leaf = digest("kestrel/accounts/v1", [digest("kestrel/addresses/v1", [payer])], [block.balance, block.nonce]);
    block.batch = {
      parent: last?.header.tip.id ?? zero,
      seq,
      time: BigInt(now),
      count: BigInt(block.uses.length),
      body_hash: zero,
      receipts_root: block.tree.at(-1)?.[0] ?? zero,
      ledger_root: digest("kestrel/ledger/v1", [leaf], [1n]),
    };
    const tip = { id: batchID(block.batch), seq };
    block.header = {
      fork: this.fork,
      height: seq,
      parent: zero,
      cursor: 0n,
      cursor_hash: zero,
      set_cursor: 0n,
      set_hash,
      tip,
      carrying: false,
    };
    this.blocks.push(block);
    this.uses.push(...block.uses);
  }

  /** Discards the blocks that are not anchored, and returns their payments. */
  reset(): Payment[] {
    this.fork++;
    this.blocks.length = this.anchored + 1;
    return this.uses.splice(Number(this.final.nonce)).map(({ payment }) => payment);
  }

  carry(blocks: Block[]): void {
    for (const old of blocks) {
      const block = { ...old, header: { ...old.header, fork: this.fork } };
      block.uses = old.uses.map((use) => ({ ...use, block }));
      this.blocks.push(block);
      this.uses.push(...block.uses);
    }
  }

  copy(): Ledger {
    const copy = Object.assign(new Ledger(0n, 0), this);
    return Object.assign(copy, {
      blocks: [...this.blocks],
      uses: [...this.uses],
      isFinal: (use: Use) => use.block.header.height <= copy.anchored,
    });
  }

  balanceProof(): object {
    const { batch, balance, nonce } = this.final;
    const account = { total: 1, leaf: 0, addresses: [payer], accounts: [{ balance, nonce }], path: [] };
    return { account, batch, anchored: this.entryOf(this.final) };
  }

  entryOf({ header }: Block): object {
    const entry = { index: 0n, prev: zero, time: 0n, proof: header, signature: "" };
    return { ...entry, signature: sign(anchorKey, entryHash(chainID, entry)) };
  }

  /** Returns a payment's status and proof, if the chain has decided it. */
  decided(payment: Payment): { status: string; proof: object } | undefined {
    const use = this.uses[Number(payment.nonce)];
    if (use && (use.id === idOf(payment) || this.isFinal(use))) {
      const index = use.block.uses.indexOf(use);
      const path = use.block.tree.slice(0, -1).map((level, depth) => level[(index >> depth) ^ 1] ?? zero);
      const rival = use.id === idOf(payment) ? undefined : use.payment;
      const statuses = this.isFinal(use) ? ["dropped", "final"] : ["failed", "committed"];
      const proof = { payment, inclusion: { rival, paid: use.paid, index, path }, ...this.#seal(use.block) };
      return { status: statuses[Number(use.paid && !rival)] as string, proof };
    }
    const { batch, balance, nonce } = this.final;
    if (batch.time / 1000n <= expiryOf(payment)) return undefined;
    const account = { total: 1, leaf: 0, addresses: [payer], accounts: [{ balance, nonce }], path: [] };
    return { status: "dropped", proof: { payment, account, ...this.#seal(this.final) } };
  }

  terms(challenge: Hex, history: Hex): object {
    const log = { len: 1n, hash: history };
    const terms = {
      challenge,
      log,
      since: log,
      fork: this.fork,
      checkpoint: this.final.header,
      set_hash,
      validators,
      signature: "",
    };
    const whole = { ...terms, required: 0n, registrations: 0n, cursor: 0n };
    return { ...whole, signature: sign(anchorKey, termsHash(chainID, whole)) };
  }

  #seal(block: Block): object {
    const { header, batch } = block;
    if (header.height <= this.anchored) return { batches: [batch], anchored: this.entryOf(block) };
    const vote = { header, round: 0n, step: 3n, signers: [0n], signatures: [] };
    return { batches: [batch], certificate: { ...vote, signatures: [sign(validator, voteHash(chainID, vote))] } };
  }
}

function treeOf(level: Hex[]): Hex[][] {
  if (level.length < 2) return [level];
  const above = level.flatMap((left, i) => (i % 2 ? [] : [digest("\x01", [left, level[i + 1] ?? zero])]));
  return [level, ...treeOf(above)];
}
