// What the stories are played on.

import { digest, hexOf } from "../../src/digest.js";
import { ensure } from "../../src/errors.js";
import * as kestrel from "../../src/index.js";
import { numbers, type OrderKey } from "../../src/kinds.js";
import { orderKeyOf, paying, termsOf } from "../../src/transaction.js";
import { Cluster } from "./cluster.js";
import { idOf, payer, sign, type Use } from "./ledger.js";
import type { Time } from "./time.js";
import { converted, noPlain, noTerms, recordKey, settingsKey, txOf } from "./transactions.js";

export type Stories = Record<string, (s: Scene) => Promise<void>>;
export type Debt = kestrel.OrderName & kestrel.Row;

export const to = digest("bob");
export const order = (n: number, more: Partial<Debt> = {}): Debt => ({ key: `k${n}`, to, amount: BigInt(n), ...more });
export const briefly = (ms = 1000) => ({ signal: AbortSignal.timeout(ms) });
export const [minute, day] = [60_000, 86_400_000];

export function same(got: unknown, want: string): void {
  ensure(String(got) === want, `got ${got}, want ${want}`);
}

export async function fails(call: Promise<unknown>, cause: RegExp): Promise<void> {
  const got = await call.then(kestrel.toJSON, String);
  ensure(cause.test(got), `got ${got}, want ${cause}`);
}

const secondOf = (date?: Date | number) => BigInt(Math.floor(Number(date ?? 0) / 1000));
const keyOf = ({ key, placed }: kestrel.OrderName) => orderKeyOf({ payer, id: digest(key), date: secondOf(placed) });

function signed(unsigned: Omit<kestrel.Payment, "from" | "signature">): kestrel.Payment {
  return { ...unsigned, from: payer, signature: sign(payer, idOf({ ...unsigned, from: payer })) };
}

/** These return payments as earlier releases signed them. */
export const byNonce = (nonce: number, { amount, reference = 0n }: Debt) =>
  signed({ to, amount, reference, nonce: BigInt(nonce), expires: secondOf(Date.now()) + 1200n });

export function plainly(debt: Debt, since: Date | number, kind: "order" | "void" | "conversion" = "order"): kestrel.Payment {
  const key = kind === "conversion" ? 0n : keyOf(debt);
  const nonce = (1n << 51n) + { order: 0n, void: 1n, conversion: 2n }[kind] * numbers + (key % numbers);
  const terms = kind === "order" ? { to, amount: debt.amount } : { to: payer, amount: 0n };
  return signed({
    ...terms,
    reference: debt.reference ?? 0n,
    nonce,
    expires: ((key / numbers) << 32n) + secondOf(since) + 1200n,
  });
}

/** Returns what an entry has moved. A cancel moves 0. */
export const transfersOf = ({ paid, payment }: Use) =>
  !paid ? [] : txOf(payment)?.transfers.length ? (txOf(payment)?.transfers ?? []) : [payment];

export class Scene {
  readonly cluster: Cluster;
  readonly wallet: kestrel.Wallet;
  /** The date of the stories' dated orders. */
  readonly placed: Date;
  #clients = 0;

  constructor(readonly time: Time) {
    this.cluster = new Cluster(time, 100_000n);
    this.wallet = this.open();
    this.placed = new Date(time.now);
  }

  dated = (n: number, more: Partial<Debt> = {}) => order(n, { placed: this.placed, ...more });
  plainly = (debt: Debt, kind?: "void" | "conversion") => plainly(debt, debt.placed ?? this.time.now, kind);

  client = () => new kestrel.Client(this.cluster.config(this.#clients++));

  /** Opens a wallet on another device. */
  open = () => new kestrel.Wallet(this.client(), kestrel.signerOf(payer));

  /** Returns what a call has posted that no node has any more. */
  async lost(call: (options: kestrel.CallOptions) => Promise<unknown>): Promise<kestrel.Payment[]> {
    const before = this.cluster.posted.length;
    this.cluster.stalled = true;
    await fails(call(briefly(2000)), /^Unsettled/);
    await this.time.pass(200);
    for (const node of this.cluster.nodes) node.restart();
    this.cluster.stalled = false;
    return [...new Set(this.cluster.posted.slice(before))];
  }

  lose = async (debt: Debt) => (await this.lost((options) => this.wallet.pay(debt, "final", options)))[0] as kestrel.Payment;

  /** Lets payments that came from elsewhere become final. */
  async enter(...payments: kestrel.Payment[]): Promise<void> {
    this.cluster.replay(payments);
    await this.time.pass(3000);
  }

  /** Does what `kestrel wallet migrate` does, with orders that paid, and other keys. */
  async migrate(paid: Debt[], others: (Debt | OrderKey)[] = []): Promise<void> {
    this.cluster.ledger.migration = (block) => {
      block.nonce |= converted | noPlain;
      block.records.set(settingsKey, `${hexOf(secondOf(this.time.now), 4)}0000`);
      for (const debt of paid)
        block.records.set(recordKey(keyOf(debt)), `04${termsOf(paying([{ reference: 0n, ...debt }]), 0n)}`);
      for (const other of others) block.records.set(recordKey(typeof other === "bigint" ? other : keyOf(other)), `04${noTerms}`);
    };
    await this.time.pass(3000);
  }

  /** Lets so much time pass, with other payers' orders before and after. */
  async later(ms: number): Promise<void> {
    for (const jump of [0, ms]) {
      this.time.jump(jump);
      this.cluster.ledger.strangers = 1;
      await this.time.pass(3000);
    }
  }

  /** Makes the ledger's table and every node forget all that has happened. */
  async forget(): Promise<void> {
    await this.later(2 * day);
    this.cluster.prune();
  }

  /** Returns the amounts that the chain has paid, once all that was ever posted has come again. A cancel or conversion is 0. */
  async amounts(): Promise<bigint[]> {
    for (const node of this.cluster.nodes) Object.assign(node, { down: false, lying: false });
    await this.enter(...this.cluster.posted);
    return this.cluster.ledger.uses.flatMap(transfersOf).map(({ amount }) => amount);
  }

  async paid(amounts: string): Promise<void> {
    same(await this.amounts(), amounts);
  }
}
