// Answers the questions that vectors_test.go asks, which it compares with the Go side's own answers.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import * as v from "valibot";
import { digest, hexOf } from "../src/digest.js";
import { ensure } from "../src/errors.js";
import { blockHash, paymentID, setHash } from "../src/hashes.js";
import { formatAddress, parseAddress, parseGenesis, parsePayment, signerOf, toJSON } from "../src/index.js";
import { signed } from "../src/key.js";
import { formatKey, kindOf, numbers, postingIn, transferIn } from "../src/kinds.js";
import { nameOfOrder } from "../src/order.js";
import { verifyBalance, verifyProof, verifyTerms, verifyTip } from "../src/proof.js";
import { BalanceProof, Batch, Entry, fromJSON, Hash, list, OrderProof, Proof, Terms, Uint } from "../src/shapes.js";
import { View } from "../src/table.js";
import {
  byTerms,
  cancelling,
  Draft,
  formerPayrollKeyOf,
  orderKeyOf,
  paying,
  readTransaction,
  termsOf,
} from "../src/transaction.js";
import { Records, RecordsProof } from "../src/trie.js";

export interface Question {
  call: keyof ReturnType<typeof callsOn>;
  args: [string, string, string];
}

const Order = v.object({ series: v.string(), id: v.string(), placed: Uint });

/** A row of an old payroll has its series' key, and a number that only the vectors' hashes give. */
function keyOf(payer: string, { series, id, placed }: v.InferOutput<typeof Order>) {
  if (!series) return orderKeyOf({ payer, id: digest(id), date: placed });
  const hash = digest("kestrel/order/v1", [digest("kestrel/series/v1", [payer, digest(series)], [placed]), digest(id)]);
  return formerPayrollKeyOf(payer, series, placed) + (BigInt(`0x${hash.slice(16, 32)}`) % numbers);
}

const Reference = v.pipe(
  Hash,
  v.transform((hex) => BigInt(`0x${hex}`)),
);
const Drafted = v.object({
  envelope: v.object({
    chain: Hash,
    payer: Hash,
    id: Hash,
    made: v.boolean(),
    date: Uint,
    placed: Uint,
    since: Uint,
    expiry: Uint,
    cutover: Uint,
    maxFee: Uint,
  }),
  transfers: list(v.object({ to: Hash, amount: Uint, reference: Reference })),
});

function callsOn(genesisFile: string) {
  const genesis = parseGenesis(genesisFile);
  return {
    genesis(text: string) {
      const { chainID, block } = parseGenesis(text);
      return `${chainID} ${blockHash(block)}`;
    },
    address: (text: string) => formatAddress(parseAddress(text)),
    signature: async (key: string, hash: string, signature: string) => String(await signed(key, hash, signature)),
    async sign(seed: string, text: string) {
      const signer = signerOf(seed);
      const payment = parsePayment(toJSON({ ...parsePayment(text), from: signer.address }));
      return bytesToHex(await signer.sign(hexToBytes(paymentID(genesis.chainID, payment))));
    },
    terms: async (text: string, challenge: string, last: string) =>
      setHash(
        (await verifyTerms(genesis, fromJSON(Terms, text), challenge, last ? fromJSON(Terms, last) : undefined)).validators,
      ),
    async proof(text: string, id: string, terms: string) {
      const { proven, last } = await verifyProof(
        genesis,
        fromJSON(Proof, text),
        id,
        fromJSON(v.nullable(Terms), terms) ?? undefined,
      );
      const { status, reason = "", place, block } = proven;
      ensure(last.id === block.tip.id, "the proof stops short of the tip");
      return `${status} ${reason} ${place ? `${place.batch} ${place.index} ${place.time}` : "nowhere"} ${blockHash(block)}`;
    },
    order: (payer: string, text: string) => formatKey(keyOf(payer, fromJSON(Order, text))),
    key: (payer: string, key: string, placed: string) =>
      formatKey(orderKeyOf(nameOfOrder(payer, { key, ...(+placed && { placed: new Date(1000 * +placed) }) }))),
    async draft(seed: string, text: string) {
      const { envelope, transfers } = fromJSON(Drafted, text);
      const draft = new Draft(envelope, transfers.length ? paying(transfers.sort(byTerms)) : cancelling());
      const all = draft.signedWith(await signerOf(seed).sign(hexToBytes(draft.hash)));
      return [termsOf(draft.steps, envelope.placed), ...all.flatMap(({ id, bytes }) => [id, bytesToHex(bytes)])].join(" ");
    },
    transaction(bytes: string) {
      const read = readTransaction(bytes);
      if (!read) return "another kind";
      const { id, account, key, terms, cancels, transfers } = read;
      return [
        id,
        account,
        formatKey(key),
        terms,
        cancels,
        ...transfers.flatMap(({ to, amount, reference }) => [to, amount, hexOf(reference, 32)]),
      ].join(" ");
    },
    entry(text: string) {
      const row = parsePayment(text);
      const [transfer, posting] = [transferIn(row), postingIn(row)];
      if (transfer) return `transfer ${transfer.transaction} ${hexOf(transfer.reference, 32)}`;
      return posting ? `posting ${Object.values(posting).join(" ")}` : "neither";
    },
    records(text: string, id: string) {
      const { proof, batch, address } = fromJSON(v.object({ proof: RecordsProof, batch: Batch, address: Hash }), text);
      const records = new Records(proof, batch, address);
      const { state, terms, has } = records.order(orderKeyOf({ payer: address, id: digest(id), date: 0n }));
      const steps = state === "paid" ? [] : Array.from({ length: 256 }, (_, step) => step).filter(has);
      return `${records.cutover} ${state} ${terms || "0".repeat(32)} [${steps.join(" ")}]`;
    },
    kind: (payment: string) => kindOf(parsePayment(payment)),
    async find(payer: string, text: string, proof: string) {
      const order = fromJSON(Order, text);
      const { orders, ...tip } = fromJSON(v.object({ batch: Batch, anchored: v.optional(Entry), orders: OrderProof }), proof);
      await verifyTip(genesis, tip);
      return new View(orders, tip.batch, payer).find(keyOf(payer, order), order.placed).verdict;
    },
    async balance(text: string, address: string) {
      const { balance, nonce, block } = await verifyBalance(genesis, fromJSON(BalanceProof, text), address);
      return `${balance} ${nonce} ${blockHash(block)}`;
    },
  };
}

export async function answer(genesisFile: string, questions: Question[]): Promise<string[]> {
  const calls = callsOn(genesisFile);
  const ask = async ({ call, args }: Question) => calls[call](...args);
  return Promise.all(questions.map((question) => ask(question).catch((error) => `refused: ${error}`)));
}
