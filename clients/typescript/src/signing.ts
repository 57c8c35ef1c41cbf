// Giving an order its payment.

import type { Account, Sight } from "./accounts.js";
import { claimGaps, entryOf, freeNonce, give } from "./book.js";
import { compare, type Unseen } from "./compare.js";
import { type Desk, drawExpires, signPayment } from "./desk.js";
import { Refusal } from "./errors.js";
import { type Answer, vet } from "./hold.js";
import { orGiveUp, sleep } from "./http.js";
import { isLive, move, needsPayment, type Terms } from "./orders.js";
import type { Payment } from "./shapes.js";
import { survey } from "./survey.js";

/** A Request is one call's wish to have an order signed. */
export interface Request extends Terms, Answer {
  key: string;
  /** Whether the caller chose the key. Only then can a payment from elsewhere have been meant as this order. */
  keyed: boolean;
  expirySeconds: number;
  /** Whether the payment is about to be posted, and not only handed to the caller. */
  send: boolean;
  signal: AbortSignal;
  /** The payments that this call has put in the book, or begun to. */
  signed: Payment[];
  /** What its last comparison could not see. */
  unseen?: Unseen;
}

/** Signing takes a wallet's calls one at a time, so that they don't vie for a nonce. */
export class Signing {
  #queue: Promise<unknown> = Promise.resolve();
  #surveysBegun = 0;
  #survey?: { number: number; sight: Sight; unseen?: Unseen };

  constructor(private readonly desk: Desk) {}

  /** Signs the order, holds it or adopts a payment for it, unless another call has moved it first. */
  sign(request: Request): Promise<void> {
    const [before, staleSurveys] = [this.#queue, this.#surveysBegun];
    const signing = orGiveUp(before, request.signal, "an earlier call, and nothing was signed").then(async () => {
      await this.desk.record.shelve(request.signal);
      await this.#sign(request, await this.#account(request, staleSurveys));
    });
    this.#queue = signing.catch(() => before);
    return signing;
  }

  /** Calls at once share a look at the chain, if it began after they did. */
  async #account(request: Request, staleSurveys: number): Promise<Account> {
    const { keyed, send, signal } = request;
    if (!this.#survey || this.#survey.number <= staleSurveys) {
      const number = ++this.#surveysBegun;
      let sight = await survey(this.desk, signal);
      if (send && isEmpty(sight)) {
        await sleep(this.desk.chain.patienceMs, signal); // It may just have been paid.
        sight = await survey(this.desk, signal);
      }
      this.#survey = { number, sight };
    }
    const shared = this.#survey;
    if (send && isEmpty(shared.sight))
      throw new Refusal("unknown_sender", "this wallet has never been paid, so nothing was signed");
    if (keyed && !shared.unseen) {
      let compared = await compare(this.desk, shared.sight, signal);
      // One lost answer is no reason to hold an order, so a node that failed at once gets a second chance.
      if (compared.unseen.unheard.length && !compared.unseen.waitedOut) {
        await sleep(this.desk.chain.patienceMs, signal);
        compared = await compare(this.desk, await survey(this.desk, signal), signal);
      }
      Object.assign(shared, compared);
    }
    if (shared.unseen) request.unseen = shared.unseen;
    return shared.sight;
  }

  /** A signer may take its time, so the book can't be held meanwhile. If another tab takes the nonce, this signs again. */
  async #sign(request: Request, account: Account): Promise<void> {
    const { key, keyed, expirySeconds, send, signal } = request;
    for (let payment: Payment | undefined; ; ) {
      const nonce = await this.desk.record.edit(signal, (book) => {
        const entry = entryOf(book, key);
        if (!entry || !needsPayment(entry)) return undefined;
        if (request.unseen?.nonces) entry.ruledUnseen = request.unseen.nonces;
        else delete entry.ruledUnseen;
        if (keyed && !vet(book, entry, request, isBlind(request.unseen))) {
          if (isLive(entry)) claimGaps(book, account.committed.nonce, entry.payment.nonce);
          return undefined;
        }
        const nonce = freeNonce(book, account.committed.nonce);
        if (payment?.nonce !== nonce) return nonce;
        give(entry, "sign", payment);
        if (send) move(entry, "send");
        request.signed.push(payment);
        return undefined;
      });
      if (nonce === undefined) return;
      payment = await signPayment(this.desk, request, nonce, drawExpires(this.desk, key, nonce, expirySeconds), signal);
    }
  }
}

const isBlind = (unseen?: Unseen) => !!unseen && (unseen.nonces > 0n || unseen.unheard.length > 0);
const isEmpty = ({ committed }: Account) => committed.balance === 0n && committed.nonce === 0n;
