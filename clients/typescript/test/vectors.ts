// Answers the questions that vectors_test.go asks, which it compares with the Go side's own answers.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import * as v from "valibot";
import { releasedSalt } from "../src/compare.js";
import { checkKey, dateInKey, secondOf } from "../src/entry.js";
import { ensure } from "../src/errors.js";
import { blockHash, paymentID, setHash } from "../src/hashes.js";
import { Identity } from "../src/identity.js";
import { formatAddress, parseAddress, parseGenesis, parsePayment, signerOf, toJSON } from "../src/index.js";
import { signed } from "../src/key.js";
import { formatKey, kindOf } from "../src/kinds.js";
import { verifyBalance, verifyOrders, verifyProof, verifyTerms } from "../src/proof.js";
import { BalanceProof, fromJSON, Hash, OrdersProof, Proof, Terms, Uint } from "../src/shapes.js";

export interface Question {
  call: keyof ReturnType<typeof callsOn>;
  args: [string, string, string];
}

const Order = v.object({ series: v.string(), id: v.string(), placed: Uint, to: Hash, amount: Uint, reference: Uint });

function orderOf(payer: string, text: string) {
  const terms = fromJSON(Order, text);
  return { terms, order: new Identity(payer, terms.id, terms.placed, terms.series) };
}

function callsOn(genesisFile: string) {
  const genesis = parseGenesis(genesisFile);
  return {
    genesis(text: string) {
      const { chainID, block } = parseGenesis(text);
      return `${chainID} ${blockHash(block)}`;
    },
    address: (text: string) => formatAddress(parseAddress(text)),
    signature: (key: string, hash: string, signature: string) => String(signed(key, hash, signature)),
    async sign(seed: string, text: string) {
      const signer = signerOf(seed);
      const payment = parsePayment(toJSON({ ...parsePayment(text), from: signer.address }));
      return bytesToHex(await signer.sign(hexToBytes(paymentID(genesis.chainID, payment))));
    },
    terms: (text: string, challenge: string, last: string) =>
      setHash(verifyTerms(genesis, fromJSON(Terms, text), challenge, last ? fromJSON(Terms, last) : undefined).validators),
    proof(text: string, id: string, terms: string) {
      const { proven, last } = verifyProof(genesis, fromJSON(Proof, text), id, fromJSON(v.nullable(Terms), terms) ?? undefined);
      const { status, reason = "", place, block } = proven;
      ensure(last.id === block.tip.id, "the proof stops short of the tip");
      return `${status} ${reason} ${place ? `${place.batch} ${place.index} ${place.time}` : "nowhere"} ${blockHash(block)}`;
    },
    order(payer: string, text: string, since: string) {
      const [{ order, terms }, from] = [orderOf(payer, text), BigInt(since)];
      const payments = [order.payment(terms, from), order.void(from)];
      return payments.map((payment) => paymentID(genesis.chainID, payment)).join(" ");
    },
    key(payer: string, id: string, placed: string) {
      checkKey(id);
      return formatKey(new Identity(payer, id, secondOf(dateInKey(id)) || BigInt(placed)).key);
    },
    salt: (from: string, id: string, nonce: string) => String(releasedSalt({ from, nonce: BigInt(nonce) }, id)),
    kind: (payment: string) => kindOf(parsePayment(payment)),
    find(payer: string, text: string, proof: string) {
      const { key, placed } = orderOf(payer, text).order;
      return verifyOrders(genesis, fromJSON(OrdersProof, proof), payer).view.find(key, placed).verdict;
    },
    balance(text: string, address: string) {
      const { balance, nonce, block } = verifyBalance(genesis, fromJSON(BalanceProof, text), address);
      return `${balance} ${nonce} ${blockHash(block)}`;
    },
  };
}

export async function answer(genesisFile: string, questions: Question[]): Promise<string[]> {
  const calls = callsOn(genesisFile);
  const ask = async ({ call, args }: Question) => calls[call](...args);
  return Promise.all(questions.map((question) => ask(question).catch((error) => `refused: ${error}`)));
}
