// A book as a store keeps it: one text for what is open or recent, and one for each older order.

import * as v from "valibot";
import { Book, emptyBook, entryOf } from "./book.js";
import { messageOf } from "./errors.js";
import { digest } from "./hashes.js";
import { orGiveUp } from "./http.js";
import { automatic, Entry, isClosed, isVoid, samePayment } from "./orders.js";
import { including } from "./ranges.js";
import { isSettled } from "./receipts.js";
import { Payment, type Shape, shaped, toJSON, Uint } from "./shapes.js";
import type { Store } from "./store.js";

/** How many closed orders stay in the book's own text, and so can be listed. */
const recent = 50;

/** What version 0.1 stored. */
const Claims = v.object({ floor: Uint, claims: v.array(v.object({ payment: Payment, sent: v.boolean() })) });

function migrated({ floor, claims }: v.InferOutput<typeof Claims>): Book {
  const orders = claims.map(({ payment, sent }): Entry => {
    const { to, amount, reference, signature } = payment;
    return { key: automatic + signature.slice(0, 32), to, amount, reference, state: sent ? "sent" : "signed", payment };
  });
  // The floor says that those nonces are used, but not by which payments.
  return { ...emptyBook(), orders, floor, unsureUntil: 0n };
}

const Book3 = v.object({
  ...v.pick(Book, ["orders", "shelved", "floor", "voids", "freed", "strangers"]).entries,
  compared: Uint,
  own: v.array(Uint),
});

/** Returns the nonce whose anchored payment an order shows, if any. */
function shownBy({ outcome }: Entry): bigint[] {
  const shows = outcome && isSettled(outcome.status) && (outcome.place || (outcome.rival && isVoid(outcome.rival)));
  return shows ? [outcome.payment.nonce] : [];
}

/** Version 3 also counted as compared the nonces that it had only a node's word for, had waived, or found below a floor. */
function mended({ compared, own, ...kept }: v.InferOutput<typeof Book3>): Book {
  const book = { ...emptyBook(), ...kept, unlisted: kept.shelved > 0n, unsureUntil: 0n };
  const met = kept.strangers.map(({ nonce }) => nonce).filter((nonce) => nonce < compared);
  for (const nonce of [...kept.orders.flatMap(shownBy), ...met, ...own]) book.known = including(book.known, nonce);
  return book;
}

const StoredBook = v.lazy((value) => {
  if ("claims" in Object(value)) return v.pipe(Claims, v.transform(migrated));
  return Object(value).version === "3" ? v.pipe(Book3, v.transform(mended)) : Book;
});

export class Record {
  /** Most steps only read, and checking a long book's shape is most of their cost. */
  #parsed = { text: "", book: emptyBook() };

  constructor(
    private readonly store: Store,
    private readonly name: string,
  ) {}

  /** Changes the book in one step, and returns what the change returned. */
  edit<T>(signal: AbortSignal, change: (book: Book) => T): Promise<T> {
    return this.#update(this.name, signal, (text) => {
      const book = structuredClone(this.#bookOf(text));
      const result = change(book);
      return [toJSON(book), result];
    });
  }

  /** The book that this returns is shared, and must not be changed. */
  read(signal: AbortSignal): Promise<Readonly<Book>> {
    return this.#update(this.name, signal, (text = "") => [text, this.#bookOf(text)]);
  }

  async find(key: string, signal: AbortSignal): Promise<Entry | undefined> {
    return structuredClone(entryOf(await this.read(signal), key)) ?? this.#shelved(key, signal);
  }

  /** Returns the order that has an entry's key, which is that entry if there was none. */
  async enter(entry: Entry, signal: AbortSignal): Promise<Entry> {
    for (;;) {
      const before = await this.read(signal);
      const known = entryOf(before, entry.key) ?? (await this.#shelved(entry.key, signal));
      if (known) return structuredClone(known);
      await this.edit(signal, (book) => {
        // If any order has been shelved meanwhile, it may be this one.
        if (book.shelved === before.shelved && !entryOf(book, entry.key)) book.orders.push(entry);
      });
    }
  }

  /** Moves the older closed orders out, so that a change costs the same however many have been paid. */
  async shelve(signal: AbortSignal): Promise<void> {
    const closed = (await this.read(signal)).orders.filter(isClosed);
    if (closed.length < 2 * recent) return;
    const old = closed.slice(0, -recent);
    for (const entry of old) await this.#update(this.#shelf(entry.key), signal, (text) => [text || toJSON(entry), undefined]);
    const keys = new Set(old.map(({ key }) => key));
    await this.edit(signal, (book) => {
      book.orders = book.orders.filter(({ key }) => !keys.has(key));
      book.shelved += BigInt(keys.size);
    });
  }

  /** Lets a converted book know its shelved orders' payments. Until a store can list them, they are looked up like any that it lacks. */
  async recallShelved(signal: AbortSignal): Promise<void> {
    if (!(await this.read(signal)).unlisted || !this.store.names) return;
    const entries: Entry[] = [];
    for (const name of await orGiveUp(this.store.names(`${this.name}.`), signal, "the wallet's store")) {
      const entry = await this.#entryAt(name, signal);
      if (entry) entries.push(entry);
    }
    await this.edit(signal, (book) => {
      for (const nonce of entries.flatMap(shownBy)) book.known = including(book.known, nonce);
      book.strangers = book.strangers.filter((stranger) => !entries.some(({ payment }) => samePayment(payment, stranger)));
      book.unlisted = false;
    });
  }

  #bookOf(text = ""): Book {
    if (text !== this.#parsed.text) this.#parsed = { text, book: text ? parse(StoredBook, this.name, text) : emptyBook() };
    return this.#parsed.book;
  }

  #shelf(key: string): string {
    return `${this.name}.${digest(key)}`;
  }

  #shelved(key: string, signal: AbortSignal): Promise<Entry | undefined> {
    return this.#entryAt(this.#shelf(key), signal);
  }

  #entryAt(name: string, signal: AbortSignal): Promise<Entry | undefined> {
    return this.#update(name, signal, (text) => [text ?? "", text ? parse(Entry, name, text) : undefined]);
  }

  async #update<T>(name: string, signal: AbortSignal, change: (text?: string) => [string, T]): Promise<T> {
    let result!: T;
    const updating = this.store.update(name, (before) => {
      signal.throwIfAborted(); // The caller has been told that nothing happened.
      const [after, returned] = change(before);
      result = returned;
      return after;
    });
    await orGiveUp(updating, signal, "the wallet's store");
    return result;
  }
}

function parse<T>(shape: Shape<T>, name: string, text: string): T {
  try {
    return shaped(shape, JSON.parse(text));
  } catch (cause) {
    throw new Error(`the store's text ${name} is damaged, or of a later version: ${messageOf(cause)}`, { cause });
  }
}
