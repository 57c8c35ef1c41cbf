// An order's states, and the moves between them. The Go client follows the same table.

import * as v from "valibot";
import { Proven } from "./proof.js";
import { Hash, Payment, Uint } from "./shapes.js";

const State = v.picklist(["recorded", "held", "lapsed", "signed", "sent", "cancelling", "paid", "dropped", "cancelled"]);
/** Only paid, dropped and cancelled are closed. docs/wallets.md says what each means. */
export type State = v.InferOutput<typeof State>;
export type Move = "sign" | "send" | "hold" | "adopt" | "cancel" | "pay" | "overdraw" | "lapse";

const withoutPayment = { sign: "signed", hold: "held", adopt: "sent", cancel: "cancelled" } as const;
const withPayment = { send: "sent", cancel: "cancelling", pay: "paid", overdraw: "dropped", lapse: "lapsed" } as const;
const table: Record<State, Partial<Record<Move, State>>> = {
  recorded: withoutPayment,
  held: withoutPayment,
  lapsed: withoutPayment,
  signed: withPayment,
  sent: withPayment,
  cancelling: { cancel: "cancelling", pay: "paid", overdraw: "cancelled", lapse: "cancelled" },
  paid: {},
  dropped: {},
  cancelled: {},
};

/** Returns nothing if the move is not allowed. */
export const next = (state: State, move: Move): State | undefined => table[state][move];

export const Entry = v.object({
  key: v.string(),
  to: Hash,
  amount: Uint,
  reference: Uint,
  state: State,
  /** The latest payment that was signed for it. */
  payment: v.optional(Payment),
  /** The latest that was proven of that payment. A reset may have undone one that is committed or failed. */
  outcome: v.optional(Proven),
  /** The payment on the chain that a held order resembles, or that has come since a sent one was signed. */
  match: v.optional(Payment),
  /** The match that its caller was last asked about. */
  shown: v.optional(Payment),
  /** How many payments could not be compared when it was signed in spite of them. */
  ruledUnseen: v.optional(Uint),
  /** Whether the wallet began the cancel, which is to end the payment and not the order. */
  recalled: v.optional(v.boolean()),
});
/** An Entry is an order as the book holds it. */
export type Entry = v.InferOutput<typeof Entry>;
export type Terms = Pick<Entry, "to" | "amount" | "reference">;

/** Makes a move if it is allowed. Nothing else changes a state. */
export function move(entry: Entry, move: Move): void {
  if (!next(entry.state, move)) return;
  entry.state = next(entry.recalled ? "sent" : entry.state, move) ?? entry.state;
  delete entry.recalled;
}

export const isClosed = (entry: Entry): boolean => !next(entry.state, "cancel");
export const needsPayment = (entry: Entry): boolean => !!next(entry.state, "sign");
/** A live order has a payment that may have paid, or may yet. */
export const isLive = (entry: Entry): entry is Entry & { payment: Payment } => !!next(entry.state, "pay");

export const isRecallable = ({ state, key }: Entry): boolean => (state === "sent" || state === "signed") && !isAutomatic(key);

export const sameTerms = (a: Terms, b: Terms): boolean => a.to === b.to && a.amount === b.amount && a.reference === b.reference;
/** Two may be one debt if they differ only in that one has no reference. */
export const alike = (a: Terms, b: Terms): boolean =>
  a.to === b.to && a.amount === b.amount && (a.reference === b.reference || a.reference === 0n || b.reference === 0n);
/** Compares two payments of one wallet. A proof doesn't cover the signature, so this leaves it out. */
export const samePayment = (a: Payment | undefined, b: Payment): boolean =>
  a?.nonce === b.nonce && a.expires === b.expires && sameTerms(a, b);

/** A void only uses up its nonce. */
export const isVoid = ({ from, to, amount, reference }: Payment): boolean => to === from && amount === 0n && reference === 0n;

/** The wallet makes the keys that start with this, for orders that come without one. */
export const automatic = "auto-";
/** The shape of those keys, here and in the Go client. Any other is a caller's. */
export const isAutomatic = (key: string): boolean => /^auto-([a-z2-7]{16}|[0-9a-f]{32})$/.test(key);

export function checkKey(key: string): void {
  const bytes = typeof key === "string" ? new TextEncoder().encode(key).length : 0;
  if (bytes < 1 || bytes > 200 || /[\p{Cc}\p{Cs}]/u.test(key)) {
    throw new RangeError("an order's key must be a string of 1 to 200 bytes, with no control characters");
  }
}
