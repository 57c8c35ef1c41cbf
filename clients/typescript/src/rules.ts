// The ledger's rules, which say what a payment costs. Their hashes are in docs/wire.md.
import * as v from "valibot";
import { type Chain, floorNow } from "./chain.js";
import { digest, hexOf } from "./digest.js";
import { ensure } from "./errors.js";
import { retry, type Visit } from "./failover.js";
import type { Genesis } from "./genesis.js";
import { zero } from "./hashes.js";
import { isPasskey, type Keyholders } from "./keyholders.js";
import { anchorNonces, isByAnchor, kindOf } from "./kinds.js";
import type { Look } from "./look.js";
import type { Node } from "./node.js";
import { transactionFees } from "./postings.js";
import { type Proven, verifyTip } from "./proof.js";
import { isSettled } from "./receipts.js";
import { AccountProof, Batch, Entry, Hash, type Hex, LedgerRules, list, max, maxUint64, min, toJSON, Uint } from "./shapes.js";
import { verifyAccount, verifyAnnex } from "./table.js";
import type { Envelope, Steps } from "./transaction.js";

const Change = v.object({ number: Uint, date: Uint, rules: LedgerRules });
/** A change of the ledger's rules. No batch before its date, in Unix milliseconds, goes by it. */
export type Change = v.InferOutput<typeof Change>;

const Amendment = v.object({ seq: Uint, time: Uint, change: Change });
export type Amendment = v.InferOutput<typeof Amendment>;

export const RulesProof = v.object({
  rules: v.object({
    account: AccountProof,
    amendments: list(Amendment),
    orders: v.optional(Hash, zero),
    deposits: v.optional(Hash, zero),
  }),
  batch: Batch,
  anchored: v.optional(Entry),
  enacted: list(Change),
});

export interface Rules {
  /** They are proven as of an anchored block. */
  inForce: LedgerRules;
  /** The changes that no anchored batch had made by then, as enough nodes give them. One whose date has passed may already apply. */
  toCome: Change[];
}

export const charge = (rules: LedgerRules, opens = false) => rules.fee + (opens ? rules.opening_fee : 0n);

/** Returns the most that a payment can be charged if it enters a batch by some time. opens says that its payee has no account. */
export const mostFee = ({ inForce, toCome }: Rules, by: Date, opens = false): bigint =>
  holdingBy(toCome, by).reduce((most, { rules }) => max(most, charge(rules, opens)), charge(inForce, opens));

const holdingBy = (toCome: Change[], by: Date) =>
  toCome.filter(({ date }, i) => date <= by.getTime() && toCome[i + 1]?.date !== date);

/** Returns the rules in force, with the highest of each fee that holds by some time. */
export function dearestBy({ inForce, toCome }: Rules, by: Date): LedgerRules {
  const dearest = (fee: "fee" | "opening_fee") =>
    holdingBy(toCome, by).reduce((most, { rules }) => max(most, rules[fee]), inForce[fee]);
  return { ...inForce, fee: dearest("fee"), opening_fee: dearest("opening_fee") };
}

function bodyHash({ number, date, rules: r }: Change): Hex {
  const packed = (bytes: number, ...numbers: bigint[]) => {
    const digits = numbers.map((n) => hexOf(n, bytes)).join("");
    ensure(digits.length === 2 * bytes * numbers.length, "a rule is out of range");
    return digits;
  };
  const entry = [zero, zero, packed(8, 0n, anchorNonces + number, 0n, date)];
  const rules = [r.fee_account, packed(8, r.fee, r.opening_fee), packed(4, r.new_accounts, r.max_batch, r.order_table, 0n)];
  return digest("", [...entry, ...rules, "00"]);
}

/** Returns every change that the ledger had made by an anchored block. The caller must see that the block is recent. */
export async function verifyRules(genesis: Genesis, proof: v.InferOutput<typeof RulesProof>) {
  const { account, amendments, orders, deposits } = proof.rules;
  const block = await verifyTip(genesis, proof);
  verifyAccount(account, proof.batch, account.addresses[0] ?? zero);
  const rules = amendments.reduce((sum, a) => digest("kestrel/amendments/v1", [sum, bodyHash(a.change)], [a.seq, a.time]), zero);
  verifyAnnex(account, [orders, rules, deposits], "the proof of the rules");
  return { amendments, block, hash: rules };
}

export async function rulesAt({ anchor }: Chain, node: Node, signal: AbortSignal) {
  const { said } = await node.ask("/v1/rules/proof", RulesProof, signal);
  return { ...(await anchor.check(said, signal, verifyRules)), enacted: said.enacted };
}

const after = ({ genesis }: Chain, amendments: Amendment[]) => amendments.at(-1)?.change.rules ?? genesis.rules;

/** The last rules that each client has proven, with the hash of their amendments. */
const lastProven = new WeakMap<Chain, { hash: Hex; inForce: LedgerRules }>();

/** Returns those in force as of a look, or later. It asks the node only if they have changed since it last did. */
export async function rulesIn(chain: Chain, { node, signal }: Visit, { records, block }: Look): Promise<LedgerRules> {
  const known = lastProven.get(chain);
  if (records.amendments === zero) return chain.genesis.rules;
  if (known?.hash === records.amendments) return known.inForce;
  const proven = await rulesAt(chain, node, signal);
  ensure(proven.block.height >= block.height, "its proof of the rules is older than that of the account");
  lastProven.set(chain, { hash: proven.hash, inForce: after(chain, proven.amendments) });
  return after(chain, proven.amendments);
}

/** Returns what the dearest step would cost if each of its operations opened an account or a record. */
export function feeInForce(
  rules: LedgerRules,
  { keyholders, sponsor, date }: Pick<Envelope, "keyholders" | "sponsor" | "date">,
  steps: Steps,
): bigint {
  const operations = BigInt(Math.max(...steps.encoded.map(([, , high = 0, low = 0]) => 256 * high + low)));
  const weight = operations - 1n + weightOf(keyholders) + (sponsor ? weightOf(sponsor.keyholders) : 0n);
  return min(rules.fee * weight + rules.opening_fee * (operations + (date ? 0n : 1n)), maxUint64);
}

/** A passkey counts as eight signatures, and the dearest keys count whichever sign. */
const weightOf = ({ need, keys }: Keyholders = { need: 1, keys: [] }) =>
  BigInt(need + 7 * Math.min(need, keys.filter(isPasskey).length));

/** Returns those that a batch was made under, given all amendments before it. */
export const rulesOf = (chain: Chain, amendments: Amendment[], batch: bigint): LedgerRules =>
  amendments.findLast(({ seq }) => seq < batch)?.change.rules ?? chain.genesis.rules;

/** Returns rules that are no older than the call. */
export async function presentRules(chain: Chain, signal: AbortSignal): Promise<Rules> {
  chain.floor.raise((await retry(signal, () => chain.anchor.terms(signal))).checkpoint, true);
  const floor = floorNow(chain);
  return retry(signal, () => {
    const words = new Map<Node, string>();
    return chain.nodes.sweep(signal, async (node) => {
      const { amendments, block, enacted } = await rulesAt(chain, node, signal);
      floor.checkFinal(block.height);
      const word = toJSON(enacted);
      words.set(node, word);
      ensure(
        chain.nodes.enough(chain.nodes.all.filter((other) => words.get(other) === word)),
        "too few others list the same changes of rules",
      );
      const made = amendments.at(-1)?.change.number ?? 0n;
      return { inForce: after(chain, amendments), toCome: enacted.filter(({ number }) => number > made) };
    });
  });
}

/** An outcome with no payment is a transaction's. */
export type Charged = Partial<Pick<Proven, "id" | "status" | "place" | "opened" | "payment">>;

/** Returns all the fees that each settled payment was charged. */
export async function feesOf(chain: Chain, outcomes: Charged[], signal: AbortSignal): Promise<bigint[]> {
  if (!outcomes.every(({ id, status }) => id && status && isSettled(status)))
    throw new TypeError("only a final or dropped outcome with an ID has a proven fee");
  const fees: bigint[] = [];
  const prove = async (node: Node) => {
    const [{ amendments, block }, ofTransaction] = [await rulesAt(chain, node, signal), transactionFees(chain, node, signal)];
    const feeOf = async ({ id = "", status, place, opened, payment }: Charged) => {
      if (status !== "final" || !place) return 0n;
      if (!payment || ["transaction", "transfer"].includes(kindOf(payment))) return ofTransaction({ id, payment }, place);
      if ((isByAnchor(payment) && kindOf(payment) !== "forced") || kindOf(payment) === "posting") return 0n;
      ensure(block.tip.seq >= place.seq, "the payment is not yet final there");
      return charge(rulesOf(chain, amendments, place.seq), opened);
    };
    for (const outcome of outcomes.slice(fees.length)) fees.push(await feeOf(outcome));
    return fees;
  };
  return retry(signal, () => chain.nodes.sweep(signal, prove));
}
