import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { parseAddress } from "./address.js";
import { type CallOptions, type Client, signalOf, type WaitOptions } from "./client.js";
import { GaveUp, messageOf, Refusal } from "./errors.js";
import { paymentID } from "./hashes.js";
import { untilAborted } from "./http.js";
import type { Signer } from "./key.js";
import type { Proven } from "./proof.js";
import { checkFirmness, type Firmness, isSettled } from "./receipts.js";
import { browserStore, type Claim, edit, type Record, type Store } from "./record.js";
import { Hash, type Hex, max, maxUint64, type Payment, shaped } from "./shapes.js";

/** An Order is a payment to be signed. */
export interface Order {
  to: string;
  amount: bigint;
  /** The payer's note to the payee. */
  reference?: bigint;
  /** How long the payment may take to enter a block, up to an hour. The default is 10 to 20 minutes. */
  expirySeconds?: number;
}

/** A payment was signed, and its outcome is not known. Settle this very payment again: a new one could pay twice. */
export class Unsettled extends Error {
  override name = "Unsettled";
  constructor(
    readonly payment: Payment,
    cause: unknown,
  ) {
    super(`the payment may have paid, or may yet: ${messageOf(cause)}`, { cause });
  }
}

/** How long a wallet goes by its own count of nonces, and so how long a lost payment can hold up new ones. */
const rereadEveryMs = 30_000;
const maxPayments = 1000;

const now = () => Math.floor(Date.now() / 1000);

/** A Wallet signs with one key, and records each payment before any node sees it. */
export class Wallet {
  readonly address: Hex;
  #read: { at: number; nonce: bigint } | undefined;
  #signing: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly client: Client,
    private readonly signer: Signer,
    private readonly store: Store = browserStore(),
  ) {
    this.address = shaped(Hash, signer.address);
  }

  /** Signs an order and settles it. Check the outcome's status. After any error but Unsettled, no node has a payment. */
  async pay(order: Order, want: Firmness, options: WaitOptions = {}): Promise<Proven> {
    checkFirmness(want);
    const signal = signalOf(options);
    const payment = await this.#sign(order, true, signal);
    return this.#settle(payment, want, { ...options, signal }, true);
  }

  /** Takes a nonce and signs, but does not send. Later payments wait for this one, until it is settled or expires. */
  sign(order: Order, options: CallOptions = {}): Promise<Payment> {
    return this.#sign(order, false, signalOf(options));
  }

  /** Is Client.settle for a payment of this wallet. It also frees a nonce that turns out to be unused. */
  async settle(payment: Payment, want: Firmness, options: WaitOptions = {}): Promise<Proven> {
    checkFirmness(want);
    if (payment.from !== this.address) throw new TypeError("the payment is another wallet's");
    const first = await this.#edit((record) => {
      const claim = record.claims.find((c) => c.payment.signature === payment.signature);
      const unsent = claim?.sent === false;
      if (claim) claim.sent = true;
      else record.claims.push({ payment, sent: true });
      return unsent;
    });
    return this.#settle(payment, want, options, first);
  }

  /** Returns the payments whose nonces are not known to be final. A page settles these when it loads. */
  unsettled(): Promise<Payment[]> {
    return this.#edit((record) => record.claims.map((claim) => claim.payment));
  }

  #edit<T>(change: (record: Record) => T): Promise<T> {
    return edit(this.store, `${this.client.genesis.chainID}/${this.address}`, change);
  }

  /** Only on a payment's first sending does a refusal show that no node has it. */
  async #settle(payment: Payment, want: Firmness, options: WaitOptions, first: boolean): Promise<Proven> {
    // A failure to save only leaves a nonce claimed until the next reread, so it must not hide the outcome.
    const note = (change: (record: Record) => void) => this.#edit(change).catch(() => {});
    const outcome = await this.client.settle(payment, want, options).catch(async (error: unknown) => {
      this.#read = undefined;
      if (!first || !(error instanceof Refusal)) throw new Unsettled(payment, error);
      await note((record) => release(record, [payment]));
      throw error;
    });
    // Someone else signs with this key, or a gap has opened.
    if (!outcome.place) this.#read = undefined;
    if (isSettled(outcome.status)) {
      await note((record) => {
        release(record, [payment]);
        if (outcome.place || outcome.rival) record.floor = max(record.floor, payment.nonce + 1n);
      });
    }
    return outcome;
  }

  async #sign(order: Order, sent: boolean, signal: AbortSignal): Promise<Payment> {
    // The expiry is drawn, so that equal orders on two devices don't become one payment that each takes for its own.
    const { amount, reference = 0n, expirySeconds = 600 + Math.floor(600 * Math.random()) } = order;
    for (const [name, n] of Object.entries({ amount, reference })) {
      if (typeof n !== "bigint" || n < 0n || n > maxUint64)
        throw new RangeError(`the ${name} is ${n}; want a bigint from 0 to 2⁶⁴ − 1`);
    }
    if (!Number.isInteger(expirySeconds) || expirySeconds < 1 || expirySeconds > 3600) {
      throw new RangeError(`the expiry is ${expirySeconds}; want 1 to 3,600 whole seconds`);
    }
    const terms = { from: this.address, to: parseAddress(order.to), amount, reference };
    const before = this.#signing;
    const signing = untilAborted(before, signal).then(async () => {
      if (signal.aborted) throw new GaveUp("gave up, and nothing was signed", { cause: signal.reason });
      const committed = await this.#reread(signal);
      // A signer may take its time, so the record can't be held meanwhile. If another tab takes the nonce, this signs again.
      for (;;) {
        const nonce = await this.#edit((record) => freeNonce(record, committed));
        const unsigned = { ...terms, nonce, expires: BigInt(now() + expirySeconds) };
        const signature = await this.signer.sign(hexToBytes(paymentID(this.client.genesis.chainID, unsigned)));
        const payment = { ...unsigned, signature: bytesToHex(signature) };
        this.client.idOf(payment); // A signature of the wrong length must not reach the record.
        const claim = (record: Record) => freeNonce(record, committed) === nonce && record.claims.push({ payment, sent });
        if (await this.#edit(claim)) return payment;
      }
    });
    this.#signing = signing.catch(() => before);
    return signing;
  }

  /** Returns the chain's next nonce. It also sends again what new payments would wait for, since its tab may have closed. */
  async #reread(signal: AbortSignal): Promise<bigint> {
    if (this.#read && Math.abs(Date.now() - this.#read.at) < rereadEveryMs) return this.#read.nonce;
    const { committed, final } = await this.client.account(this.address, { signal });
    const due = ({ payment, sent }: Claim) => payment.nonce >= committed.nonce && (sent || payment.expires < now());
    const open = await this.#edit((record) => record.claims.filter(due).map((claim) => claim.payment));
    // It takes both the nodes and the clock to free a nonce. A node may lie, and a reset will carry an expired payment that it reverted.
    const expired = open.length ? await this.client.resend(open.slice(0, maxPayments), { signal }).catch(() => []) : [];
    await this.#edit((record) => {
      release(record, expired);
      // The nodes' word moves the floor only over nonces that were claimed here, so no false figure can stay in the record.
      for (const { payment } of record.claims)
        if (payment.nonce < final.nonce) record.floor = max(record.floor, payment.nonce + 1n);
    });
    this.#read = { at: Date.now(), nonce: committed.nonce };
    return committed.nonce;
  }
}

/** After a reset the chain's nonce falls back, but the reverted payments still have their claims. */
function freeNonce({ floor, claims }: Record, committed: bigint): bigint {
  const claimed = new Set(claims.map(({ payment }) => payment.nonce));
  let nonce = max(floor, committed);
  while (claimed.has(nonce)) nonce++;
  return nonce;
}

function release(record: Record, payments: Payment[]): void {
  record.claims = record.claims.filter((claim) => !payments.some((p) => p.signature === claim.payment.signature));
}
