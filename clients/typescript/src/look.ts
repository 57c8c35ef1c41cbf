// One node's proof of all that decides an order, and what that makes of it. The Go wallet judges alike.

import * as v from "valibot";
import { isPayees } from "./access.js";
import { headersInProof } from "./ancestry.js";
import type { Chain } from "./chain.js";
import { ensure, KeyReused, MustMigrate, NeedsTerms, OldOrder, Refusal } from "./errors.js";
import type { Visit } from "./failover.js";
import { formatKey, keyOf, kindOf, needsConversion, type OrderKey } from "./kinds.js";
import type { Name } from "./order.js";
import { type Proven, verifyTip } from "./proof.js";
import { checkProof, type Firmness } from "./receipts.js";
import { Batch, Bytes, Entry, type Header, type Hex, type LedgerRules, OrderProof, Proof, Uint } from "./shapes.js";
import { View } from "./table.js";
import { formerPayrollKeyOf, orderKeyOf, paying, readTransaction, type Steps, type Transfer, termsOf } from "./transaction.js";
import { type LastingOrder, never, Records, RecordsProof } from "./trie.js";
import type { Hints } from "./words.js";

const Answer = v.object({
  proof: RecordsProof,
  batch: Batch,
  anchored: v.optional(Entry),
  table: v.optional(OrderProof),
  decided: v.optional(v.object({ ...Proof.entries, transaction: v.optional(Bytes) })),
  stamp: v.optional(v.object({ second: Uint, table: OrderProof })),
});
type Answer = v.InferOutput<typeof Answer>;

/** Only the last three never change. An open order is a payroll that has begun, and a dropped one an earlier release's overdraft. */
export type State = "unpaid" | "committed" | "open" | "paid" | "cancelled" | "dropped";

export interface Question {
  name: Name;
  /** The order's terms, if they are to be compared with the ledger's. */
  steps?: Steps | undefined;
  /** Other terms that count as the order's in a lookup: those of its capture, and of its withdrawal. */
  alike?: Steps[];
  /** Says that it pays out to the key of the account's address, which must so be the one that signs. */
  toOwnKey?: boolean | undefined;
  want: Firmness;
  hints?: Hints;
  /** The first and the last second in which a signing may count. */
  opens?: bigint | undefined;
  closes?: bigint | undefined;
}

/** A Look is what is proven of an order at an anchored block. */
export interface Look {
  state: State;
  block: Header;
  records: Records;
  /** The proof of the sponsor's account, if the order is to be signed. */
  sponsor?: Pick<Look, "block" | "records">;
  /** Those in force, if the order is to be signed for their fees. */
  rules?: LedgerRules;
  /** A lasting order's. */
  record?: LastingOrder;
  /** The table's, if the order has a date. */
  floor?: bigint;
  /** The entry that ended a dated order, if the node still has it. */
  entry?: Proven;
  /** Why an order that has not ended can't go on. A later block may lift it. */
  bar?: Error | undefined;
}

export const stampSeconds = 86_400n;
/** A proof of an old date has a part for every span of the table since. */
const oldSpans = { mostBytes: 65 << 20, heldMs: 10_000 };

const listed = (field: string, keys: (OrderKey | undefined)[]) => {
  const distinct = [...new Set(keys)].flatMap((key) => (key ? formatKey(key) : []));
  return distinct.length ? `&${field}=${distinct.join()}` : "";
};

export const routeOfGrants = (...keys: (OrderKey | undefined)[]): string =>
  `records?headers=${headersInProof}${listed("grants", keys)}`;

/** Has one node prove some of an account's records. */
export async function proveRecords(chain: Chain, visit: Visit, account: Hex, route: string, limits = {}) {
  const { node, signal } = visit;
  const { said, covers } = await visit.timed("look", node.ask(`/v1/accounts/${account}/${route}`, Answer, signal, limits));
  const block = await chain.anchor.check(said, signal, verifyTip);
  return { said, covers, block, records: new Records(said.proof, said.batch, account) };
}

export async function look(chain: Chain, visit: Visit, question: Question): Promise<Look> {
  const [{ name }, ends] = [question, question.steps?.ends ?? []];
  const [key, undated] = [orderKeyOf(name), orderKeyOf({ ...name, date: 0n })];
  const seriesOf = (spelling: string) =>
    [name.placed || name.date, 0n].map((date) => formerPayrollKeyOf(name.payer, spelling, date));
  const former = [...new Set(name.spellings?.flatMap(seriesOf))];
  const ofID = name.made ? "" : `${listed("orders", [undated, ...former, ...ends])}&stamp=${formatKey(undated)}`;
  const ofDate = name.date ? `&dated=${formatKey(key)}&since=${name.date}` : "";
  const route = routeOfGrants(name.grant, question.steps?.grant && key, ...ends) + ofID + ofDate;
  const { said, covers, block, records } = await proveRecords(chain, visit, name.payer, route, name.date ? oldSpans : {});
  const found: Pick<Look, "state" | "record" | "entry" | "floor"> = name.date
    ? ((await byEntry(chain, visit, question, said)) ?? byTable(question, said, covers.first))
    : byRecord(question, records);
  // A payroll that has begun beside an old one may be cancelled, and may not go on.
  const wouldPay = found.state === "open" && question.steps;
  const lacksRows = name.date ? found.state === "unpaid" : !found.record?.terms;
  if ((wouldPay || lacksRows) && former.some((key) => records.order(key).state === "old"))
    throw new OldOrder(
      name.key,
      "may have been run before its key migrated; `kestrel wallet migrate --rest` lists the rows that it left",
    );
  const isUnproven = found.state === "paid" && !question.steps && isPayees(name.space);
  const bar = found.state === "unpaid" ? barOf(name, records, said) : isUnproven ? new NeedsTerms(name.key) : undefined;
  return { block, records, ...found, bar };
}

function byRecord({ name, steps, alike = [] }: Question, records: Records): Pick<Look, "state" | "record"> {
  const record = records.order(orderKeyOf(name));
  // No earlier release had spaces, so an import is only the payer's word.
  if (record.state === "old" && name.space)
    throw new KeyReused(name.key, "that the account's controller has closed, and not paid");
  if (record.state === "old" && !record.terms)
    throw new OldOrder(name.key, "was used before its key migrated, and may have paid; see `kestrel wallet migrate --show`");
  const isAlike = [steps, ...alike].some((own) => own && termsOf(own, name.placed) === record.terms);
  if (steps && record.terms && !isAlike) throw new KeyReused(name.key, "with other terms");
  return { state: record.state === "unknown" ? "unpaid" : record.state === "old" ? "paid" : record.state, record };
}

/** The table's record names no terms, so only the entry that made it shows that an order has paid on these. */
async function byEntry(chain: Chain, { node, signal }: Visit, { name, steps, alike = [], want }: Question, { decided }: Answer) {
  if (!decided || (!decided.anchored && want === "final")) return undefined;
  const entry = (await checkProof(chain, node, decided, signal)).proven;
  const [{ payment, status }, kind] = [entry, kindOf(entry.payment)];
  const plain = { id: entry.id, account: payment.from, key: keyOf(payment), cancels: kind === "void", transfers: [payment] };
  const did = kind === "order" || kind === "void" ? plain : readTransaction(decided.transaction ?? "");
  ensure(
    entry.place && did?.id === entry.id && did.account === name.payer && did.key === orderKeyOf(name),
    "it shows another order",
  );
  const isAlike = !steps || [steps, ...alike].some(({ root }) => root === paying(did.transfers).root);
  if (!decided.anchored)
    return status === "committed" && !did.cancels && isAlike ? { state: "committed" as const, entry } : undefined;
  if (!did.cancels && !isAlike) throw new KeyReused(name.key, describe(did.transfers));
  return { state: did.cancels ? "cancelled" : status === "final" ? "paid" : "dropped", entry } as const;
}

const describe = ([first, ...more]: Transfer[]) =>
  first && !more.length
    ? `of ${first.amount} to ${first.to} with reference ${first.reference}`
    : `of ${more.length + 1} transfers`;

function byTable({ name, steps }: Question, { table, batch }: Answer, firstHeight: bigint): Pick<Look, "state" | "floor"> {
  if (!table) throw new Refusal("gone", "it keeps no table of orders from the order's date", firstHeight);
  const view = new View(table, batch, name.payer);
  const { verdict } = view.find(orderKeyOf(name), name.date);
  if (verdict === "barred" || verdict === "stopped")
    throw new OldOrder(name.key, "is dated before its key's conversion, so a payment by nonce may have paid it");
  if (verdict === "paid" && steps)
    throw new Refusal("gone", "something has paid this order, and its terms are pruned", firstHeight);
  return {
    state: ({ open: "unpaid", paid: "paid", voided: "cancelled", failed: "dropped" } as const)[verdict],
    floor: view.floor,
  };
}

/** That an ID is free needs no proof, since the ledger checks. */
function barOf(name: Name, records: Records, { stamp, batch }: Answer): Error | undefined {
  if (name.date ? needsConversion(records.account) : records.cutover === never) return new MustMigrate();
  if (name.made) return undefined;
  const undated = orderKeyOf({ ...name, date: 0n });
  if (records.order(undated).state !== "unknown") return new KeyReused(name.key, "with no date");
  if (!stamp) return undefined;
  const table = new View(stamp.table, batch, name.payer);
  const takes = ({ second }: { second: bigint }) => second > table.floor && second + stampSeconds > table.second;
  ensure(table.records(stamp.second, undated, undated).some(takes), "its proof does not show that the ID is taken");
  return new KeyReused(name.key, name.date ? "with another date, or with none" : "with a date");
}
