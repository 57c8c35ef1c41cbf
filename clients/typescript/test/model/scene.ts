// What the stories are played on.

import { releasedSalt } from "../../src/compare.js";
import { digest } from "../../src/digest.js";
import { ensure } from "../../src/errors.js";
import * as kestrel from "../../src/index.js";
import { Cluster } from "./cluster.js";
import { idOf, payer, sign } from "./ledger.js";
import type { Time } from "./time.js";

export type Stories = Record<string, (s: Scene) => Promise<void>>;

export const to = digest("bob");
export const order = (n: number, more: Partial<kestrel.Order> = {}) => ({ key: `k${n}`, to, amount: BigInt(n), ...more });
export const briefly = (ms = 1000) => ({ signal: AbortSignal.timeout(ms) });
export const [minute, day] = [60_000, 86_400_000];

export function same(got: unknown, want: string): void {
  ensure(String(got) === want, `got ${got}, want ${want}`);
}

export async function fails(call: Promise<unknown>, cause: RegExp): Promise<void> {
  const got = await call.then(kestrel.toJSON, String);
  ensure(cause.test(got), `got ${got}, want ${cause}`);
}

/** Returns a payment as a released wallet would sign it. Only the last release salted it with its order's key. */
export function byNonce(nonce: number, { key, amount, reference = 0n }: Omit<kestrel.Order, "to">): kestrel.Payment {
  const place = { from: payer, nonce: BigInt(nonce) };
  const expires = BigInt(Math.floor(Date.now() / 1000) + 1200) + ((key ? releasedSalt(place, key) : 0n) << 32n);
  const unsigned = { ...place, to, amount, reference, expires };
  return { ...unsigned, signature: sign(payer, idOf(unsigned)) };
}

export class Scene {
  readonly cluster: Cluster;
  readonly texts = new Map<string, string>();
  readonly wallet: kestrel.Wallet;
  /** The date of the stories' dated orders. */
  readonly placed: Date;
  #clients = 0;

  constructor(readonly time: Time) {
    this.cluster = new Cluster(time, 100_000n);
    this.wallet = this.open(this.texts);
    this.placed = new Date(time.now);
  }

  dated = (n: number, more: Partial<kestrel.Order> = {}) => order(n, { placed: this.placed, ...more });

  client = () => new kestrel.Client(this.cluster.config(this.#clients++));

  /** Opens a tab, or with texts of its own another device. Its store runs the hook after each step. */
  open(texts = new Map<string, string>(), hook = async (_name: string) => {}): kestrel.Wallet {
    const update: kestrel.Store["update"] = async (name, change) => {
      texts.set(name, change(texts.get(name)));
      await hook(name);
    };
    const names = async (prefix: string) => [...texts.keys()].filter((name) => name.startsWith(prefix));
    return new kestrel.Wallet(this.client(), kestrel.signerOf(payer), { update, names });
  }

  /** Leaves an order that may have been sent, and that no node has. It returns its payment. */
  async lose(order: kestrel.Order & { key: string }): Promise<kestrel.Payment> {
    this.cluster.stalled = true;
    await fails(this.wallet.pay(order, "final", briefly(2000)), /^Unsettled/);
    await this.time.pass(100);
    for (const node of this.cluster.nodes) node.restart();
    this.cluster.stalled = false;
    return (await this.wallet.order(order.key))?.payment as kestrel.Payment;
  }

  /** Lets payments that came from elsewhere become final. */
  async enter(...payments: kestrel.Payment[]): Promise<void> {
    this.cluster.replay(payments);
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

  /** Makes the ledger and every node forget all that has happened. */
  async forget(): Promise<void> {
    await this.later(2 * day);
    this.cluster.prune();
  }

  /** Checks the amounts that the chain has paid, once every payment that was ever posted has come again. A void or conversion is 0. */
  async paid(amounts: string): Promise<void> {
    for (const node of this.cluster.nodes) Object.assign(node, { down: false, lying: false });
    await this.enter(...this.cluster.posted);
    same(
      this.cluster.ledger.uses.flatMap(({ paid, payment }) => (paid ? [payment.amount] : [])),
      amounts,
    );
  }

  async states(want: string): Promise<void> {
    same(
      (await this.wallet.orders()).map(({ state }) => state),
      want,
    );
  }
}
