// The book of a release that paid by nonces. It is read, and never changed.

import * as v from "valibot";
import { digest } from "./digest.js";
import { Entry, isClosed, isReleasedKey } from "./entry.js";
import { orGiveUp } from "./http.js";
import { samePayment } from "./identity.js";
import { Proven } from "./proof.js";
import { isSettled } from "./receipts.js";
import { list, Payment, Uint } from "./shapes.js";
import type { Store } from "./store.js";
import { Text } from "./text.js";

/** A recall was the wallet's own cancel of a payment, whose order was still wanted. */
const OldEntry = v.pipe(
  v.object({ ...Entry.entries, recalled: v.optional(v.boolean()) }),
  v.transform(({ recalled, ...entry }): Entry => (recalled ? { ...entry, state: "sent" } : entry)),
);

/** The first release kept only these. */
const Claim = v.pipe(
  v.object({ payment: Payment, sent: v.boolean() }),
  v.transform(({ payment, sent }): Entry => {
    const { to, amount, reference, signature } = payment;
    return { key: `auto-${signature.slice(0, 32)}`, to, amount, reference, state: sent ? "sent" : "signed", payment };
  }),
);

const OldBook = v.object({
  version: v.optional(v.picklist(["3", "4"])),
  claims: list(Claim),
  orders: list(OldEntry),
  /** How many closed orders were moved out, each to a text of its own. */
  shelved: v.optional(Uint, "0"),
  certifiedVoids: list(Proven),
  /** Payments that no order owns, and those that an order was skipped for. */
  strangers: list(Payment),
  taken: list(Payment),
  /** The nonces whose anchored payments it knows, as runs from a first to just past a last. Version 3 has the next two instead. */
  known: list(v.tuple([Uint, Uint])),
  own: list(Uint),
  compared: v.optional(Uint, "0"),
  unlisted: v.optional(v.boolean()),
  /** How many strangers it had no room for. */
  forgotten: v.optional(Uint, "0"),
});

/** That release filed a payment that it was only given to settle under a key of its own. The payment's order has another. */
const isForeign = ({ key, payment }: Entry, strangers: Payment[]) =>
  isReleasedKey(key) && strangers.some((stranger) => payment && samePayment(stranger, payment));

export class Released {
  constructor(
    private readonly store: Store,
    private readonly name: string,
  ) {}

  /** Lists the open orders and the latest closed ones. */
  async orders(signal: AbortSignal): Promise<Entry[]> {
    const { claims, orders, strangers } = await this.#book(signal);
    return [...claims, ...orders].filter((entry) => isClosed(entry) || !isForeign(entry, strangers));
  }

  async find(key: string, signal: AbortSignal): Promise<Entry | undefined> {
    const orders = await this.orders(signal);
    // An order was moved to a text of its own only if later ones stayed.
    if (!orders.length) return undefined;
    return orders.find((entry) => entry.key === key) ?? this.#shelved(`${this.name}.${digest(key)}`, signal);
  }

  /** Throws if the book may have cancels that can't be found. Other devices would pay those orders. */
  async checkListable(signal: AbortSignal): Promise<void> {
    if (!this.store.names && (await this.#book(signal)).shelved)
      throw new TypeError(
        "give the wallet's store a names method: it has older orders from a release that paid by nonces, and their cancels must be put on the ledger",
      );
  }

  async givenUp(signal: AbortSignal): Promise<Entry[]> {
    const orders = await this.orders(signal);
    return [...orders, ...(orders.length ? await this.#allShelved(signal) : [])].filter(
      ({ state }) => state === "cancelled" || state === "dropped",
    );
  }

  /** Returns what the book knew of the key's nonce payments. */
  async knowledge(signal: AbortSignal) {
    const book = await this.#book(signal);
    const { version, claims, orders, strangers, taken, unlisted, forgotten } = book;
    const entries = [...claims, ...orders];
    // Version 3 kept no true list of the nonces that it knew, so only its orders can show them.
    if (version === "3" || unlisted) entries.push(...(await this.#allShelved(signal)));
    const outcomes = [...entries.flatMap(({ outcome }) => outcome ?? []), ...book.certifiedVoids];
    const shown = outcomes.filter(({ status, place, rival }) => (place ? isSettled(status) : rival && !rival.amount));
    const met = strangers.filter(({ nonce }) => nonce < book.compared);
    const single = new Set([...book.own, ...[...shown.map(({ payment }) => payment), ...met].map(({ nonce }) => nonce)]);
    return {
      knows: (nonce: bigint) => single.has(nonce) || book.known.some(([from, to]) => from <= nonce && nonce < to),
      proofs: outcomes.filter(({ place }) => place),
      owned: entries.filter((entry) => !isForeign(entry, strangers)).flatMap(({ payment }) => payment ?? []),
      strangers,
      taken,
      forgotten,
    };
  }

  async #book(signal: AbortSignal) {
    return (await new Text(this.store, this.name, OldBook).read(signal)) ?? v.parse(OldBook, {});
  }

  async #allShelved(signal: AbortSignal): Promise<Entry[]> {
    const names = this.store.names ? await orGiveUp(this.store.names(`${this.name}.`), signal, "the wallet's store") : [];
    return (await Promise.all(names.map((name) => this.#shelved(name, AbortSignal.any([signal]))))).filter((entry) => !!entry);
  }

  #shelved(name: string, signal: AbortSignal): Promise<Entry | undefined> {
    return new Text(this.store, name, OldEntry).read(signal);
  }
}
