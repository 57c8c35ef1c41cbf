// The books that earlier releases kept in a store, put in the one form that `kestrel wallet migrate` reads. Nothing here changes them.

import * as v from "valibot";
import type { Client } from "./client.js";
import { messageOf } from "./errors.js";
import { kindOf, numbers } from "./kinds.js";
import { Hash, type Hex, list, Payment, type Shape, shaped, toJSON, Uint } from "./shapes.js";
import { browserTexts, type Store } from "./store.js";

const states = {
  paid: "paid",
  dropped: "dropped",
  cancelled: "cancelled",
  cancelling: "cancelled",
  unverified: "unverified",
  signed: "open",
  sent: "open",
  recorded: "unsent",
  held: "unsent",
  lapsed: "unsent",
} as const;

const Outcome = v.object({ status: v.string(), payment: Payment, place: v.optional(v.unknown()) });

const Entry = v.object({
  key: v.string(),
  placed: v.optional(v.pipe(v.string(), v.toDate())),
  to: Hash,
  amount: Uint,
  reference: Uint,
  state: v.picklist(Object.keys(states) as (keyof typeof states)[]),
  payment: v.optional(Payment),
  outcome: v.optional(Outcome),
  /** The wallet itself cancelled its payment, and the order was still wanted. */
  recalled: v.optional(v.boolean()),
  /** It was refused before anything was signed. */
  withdrawn: v.optional(v.boolean()),
});
type Entry = v.InferOutput<typeof Entry>;

/** That of the releases that paid by nonces. The first had only claims, and no keys. */
const NonceBook = v.object({
  claims: list(v.object({ payment: Payment })),
  orders: list(Entry),
  certifiedVoids: list(Outcome),
  /** Payments that no order owns. */
  strangers: list(Payment),
});

/** Each record is " key=outcome", with the key in base 36. */
const Register = v.object({ records: v.optional(v.string(), ""), later: list(v.object({ record: v.string() })) });

/** A payment with this reference only left an order to the plain spelling of its key. */
const forward = 0x666f7277617264n;

/** Returns a file for `kestrel wallet migrate --book`. It reads this browser's book, or a store of your own that can list its names. */
export async function exportBook(client: Client, address: Hex, store?: Store): Promise<string> {
  const [chain, account] = [client.genesis.chainID, shaped(Hash, address, "the address")];
  const name = `${chain}/${account}`;
  const texts = store ? await textsIn(store, name) : await browserTexts(name);
  const read = <T>(shape: Shape<T>, part: string): T => {
    try {
      return shaped(shape, JSON.parse(texts.get(part) || "{}"));
    } catch (cause) {
      throw new Error(`the text ${part} is damaged: ${messageOf(cause)}`, { cause });
    }
  };
  const book = read(NonceBook, name);
  const apart = [...texts].filter(([part, text]) => text && /^(-orders)?\./.test(part.slice(name.length)));
  const claims = book.claims.map(
    ({ payment }): Entry => ({ ...payment, key: `auto-${payment.signature.slice(0, 32)}`, state: "sent", payment }),
  );
  // A payment that a wallet was only given to settle was filed under a made-up key, and its true order has another.
  const isForeign = ({ key, payment }: Entry) =>
    key.startsWith("auto-") && book.strangers.some(({ signature }) => signature === payment?.signature);
  const isForward = ({ payment: p }: Entry) => p?.to === account && !p.amount && p.reference === forward;
  const entries = [...claims, ...book.orders, ...apart.map(([part]) => read(Entry, part))].filter(
    (entry) => !entry.withdrawn && !isForeign(entry) && !isForward(entry),
  );
  const { records, later } = read(Register, `${name}-register`);
  const outcomes = [...book.certifiedVoids, ...entries.flatMap(({ outcome }) => outcome ?? [])];
  return toJSON({
    format: "kestrel-book-export/1",
    chain,
    account,
    orders: entries.map(orderOf),
    records: [...(records + later.map(({ record }) => record).join("")).matchAll(/(\w+)=(paid|failed|voided|stopped)/g)].map(
      recordOf,
    ),
    nonces: outcomes
      .filter(
        ({ status, place, payment }) => place && (status === "final" || status === "dropped") && kindOf(payment) === "nonce",
      )
      .map(({ payment }) => payment.nonce),
  });
}

function orderOf({ key, placed, to, amount, reference, state, payment, outcome, recalled }: Entry) {
  const deciding = state === "paid" && outcome?.place ? outcome.payment : payment;
  const second = Math.floor(Number(placed ?? 0) / 1000);
  return { id: key, placed: second, to, amount, reference, state: recalled ? "open" : states[state], payment: deciding };
}

function recordOf([, digits = "", outcome]: string[]) {
  const key = [...digits].reduce((n, digit) => 36n * n + BigInt(Number.parseInt(digit, 36)), 0n);
  return { key: { series: Number(key / numbers), number: key % numbers }, outcome };
}

async function textsIn(store: Store, prefix: string): Promise<Map<string, string>> {
  if (!store.names) throw new TypeError("give the store a names method, since a book has a text for each order");
  const texts = new Map<string, string>();
  for (const name of await store.names(prefix))
    await store.update(name, (text = "") => {
      texts.set(name, text);
      return text;
    });
  return texts;
}
