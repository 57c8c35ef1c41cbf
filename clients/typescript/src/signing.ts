// Giving an order its payment.

import { type Account, agreedAccount } from "./accounts.js";
import { entryOf, freeNonce, give, type IfHeld, promote, vet } from "./book.js";
import { compare } from "./compare.js";
import { type Desk, signPayment } from "./desk.js";
import { Refusal } from "./errors.js";
import { orGiveUp, sleep } from "./http.js";
import { move, needsPayment, type Terms } from "./orders.js";
import type { Payment } from "./shapes.js";

/** A Request is one call's wish to have an order signed. */
export interface Request extends Terms {
  key: string;
  /** Whether the caller chose the key. Only then can a payment from elsewhere have been meant as this order. */
  keyed: boolean;
  ifHeld: IfHeld | undefined;
  expirySeconds: number;
  /** Whether the payment is about to be posted, and not only handed to the caller. */
  send: boolean;
  signal: AbortSignal;
  /** The payments that this call has put in the book, or begun to. */
  signed: Payment[];
}

/** Signing takes a wallet's calls one at a time, so that they don't vie for a nonce. */
export class Signing {
  #queue: Promise<unknown> = Promise.resolve();
  #surveysBegun = 0;
  #survey?: { number: number; account: Account; compared: boolean };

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
  async #account({ keyed, send, signal }: Request, staleSurveys: number): Promise<Account> {
    const { chain, address, record } = this.desk;
    if (!this.#survey || this.#survey.number <= staleSurveys) {
      const number = ++this.#surveysBegun;
      let account = await agreedAccount(chain, address, signal);
      if (send && isEmpty(account)) {
        await sleep(chain.patienceMs, signal); // It may just have been paid.
        account = await agreedAccount(chain, address, signal);
      }
      const terms = chain.anchor.last;
      if (terms) await record.edit(signal, (book) => promote(book, chain.genesis.chainID, terms));
      this.#survey = { number, account, compared: false };
    }
    const survey = this.#survey;
    if (send && isEmpty(survey.account))
      throw new Refusal("unknown_sender", "this wallet has never been paid, so nothing was signed");
    if (keyed && !survey.compared) {
      await compare(this.desk, survey.account, signal);
      survey.compared = true;
    }
    return survey.account;
  }

  /** A signer may take its time, so the book can't be held meanwhile. If another tab takes the nonce, this signs again. */
  async #sign(request: Request, account: Account): Promise<void> {
    const { key, keyed, ifHeld, expirySeconds, send, signal } = request;
    for (let payment: Payment | undefined; ; ) {
      const nonce = await this.desk.record.edit(signal, (book) => {
        const entry = entryOf(book, key);
        if (!entry || !needsPayment(entry) || (keyed && !vet(book, entry, ifHeld))) return undefined;
        const nonce = freeNonce(book, account.committed.nonce);
        if (payment?.nonce !== nonce) return nonce;
        give(entry, "sign", payment);
        if (send) move(entry, "send");
        request.signed.push(payment);
        return undefined;
      });
      if (nonce === undefined) return;
      payment = await signPayment(this.desk, request, nonce, expirySeconds, signal);
    }
  }
}

const isEmpty = ({ committed }: Account) => committed.balance === 0n && committed.nonce === 0n;
