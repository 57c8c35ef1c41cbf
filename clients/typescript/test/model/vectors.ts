// Runs the vectors that the Go client's book runs too.

import vectors from "../../../../client/testdata/book.json" with { type: "json" };
import { emptyBook, freeNonce, type IfHeld, notice, vet } from "../../src/book.js";
import { ensure } from "../../src/errors.js";
import { checkKey, type Entry, type Move, next, type State } from "../../src/orders.js";

const paymentOf = ({ to = 0, amount = 0, reference = 0, nonce = 0 }) => ({
  from: "",
  to: String(to),
  amount: BigInt(amount),
  reference: BigInt(reference),
  nonce: BigInt(nonce),
  expires: 0n,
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
  for (const { name, strangers, unseen, if_held, orders, want } of vectors.holds) {
    const book = emptyBook();
    for (const stranger of strangers) notice(book, paymentOf(stranger));
    const got = orders.map((terms) => {
      const entry: Entry = { ...paymentOf(terms), key: "", state: "recorded" };
      if (vet(book, entry, BigInt(unseen), (if_held || undefined) as IfHeld)) return { move: "sign" };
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
