// Runs the vectors that the Go client's book runs too.

import vectors from "../../../../client/testdata/book.json" with { type: "json" };
import { emptyBook, entryOf, freeNonce, notice } from "../../src/book.js";
import { ensure } from "../../src/errors.js";
import { zero } from "../../src/hashes.js";
import { type IfHeld, vet } from "../../src/hold.js";
import { checkKey, type Entry, type Move, next, type State } from "../../src/orders.js";

const paymentOf = ({ to = 0, amount = 0, reference = 0, nonce = 0, expires = 0 }) => ({
  from: zero,
  to: String(to),
  amount: BigInt(amount),
  reference: BigInt(reference),
  nonce: BigInt(nonce),
  expires: BigInt(expires),
  signature: "",
});

function sentAt(nonce: number): Entry {
  const payment = paymentOf({ nonce });
  return { ...payment, key: "", state: "sent", payment };
}

export function runVectors(): void {
  for (const [state, moves] of Object.entries<Record<string, string>>(vectors.states)) {
    for (const move of vectors.moves) ensure(next(state as State, move as Move) === moves[move], `${state}, ${move}`);
  }
  for (const { name, floor, committed, taken, want } of vectors.nonces) {
    const book = { ...emptyBook(), floor: BigInt(floor), orders: taken.map(sentAt) };
    for (const nonce of want) {
      ensure(freeNonce(book, BigInt(committed)) === BigInt(nonce), name);
      book.orders.push(sentAt(nonce));
    }
  }
  for (const { name, strangers, unseen, orders, want } of vectors.holds) {
    const book = emptyBook();
    for (const stranger of strangers) notice(book, paymentOf(stranger));
    const got = orders.map(({ key, if_held, accept, ...terms }: { key: string; if_held?: string; accept?: number }) => {
      const entry: Entry = entryOf(book, key) ?? { ...paymentOf(terms), key, state: "recorded" };
      if (!entryOf(book, key)) book.orders.push(entry);
      const accepted = strangers.find(({ nonce }) => nonce === accept);
      if (vet(book, entry, { ifHeld: if_held as IfHeld, accept: accepted && paymentOf(accepted) }, unseen > 0))
        return { move: "sign" };
      const match = entry.match ?? entry.payment;
      return { move: entry.state === "held" ? "hold" : "adopt", match: match && Number(match.nonce) };
    });
    ensure(JSON.stringify(got) === JSON.stringify(want), name);
  }
  for (const { key, valid } of vectors.keys) ensure(isValid(key) === valid, key);
}

function isValid(key: string): boolean {
  try {
    checkKey(key);
    return true;
  } catch {
    return false;
  }
}
