// To the ledger, a key with another date or other padding is another order. Only a wallet can catch such a slip, before it signs.
// An order's hash hides both, so the wallet can only try likely ones.

import * as v from "valibot";
import type { Desk } from "./desk.js";
import { clockSlackSeconds, type Entry, plain, secondOf } from "./entry.js";
import { ensure, hasCode, KeyReused } from "./errors.js";
import { paymentID } from "./hashes.js";
import { within } from "./http.js";
import { Identity, isForward, sameTerms } from "./identity.js";
import { signed } from "./key.js";
import { formatKey, inSeries, keyOf, kindOf, namesOrder, orderLifeSeconds, sinceOf } from "./kinds.js";
import { cutOff, type Node } from "./node.js";
import { prove } from "./receipts.js";
import { paidIn, sincesKept, type WholeRegister } from "./register.js";
import { Search } from "./search.js";
import { type Hex, list, max, min, Payment, Uint } from "./shapes.js";

/** A key and a date under which the ledger has paid an order. There is no payment if the nodes have pruned it. */
export interface Alias {
  key: string;
  placed: bigint;
  payment?: Payment | undefined;
}

const [daysTried, widestTried, daySeconds] = [62, 64, 86_400n];
/** Keeps what each dated order reads to a few kilobytes. */
const likesTried = 10;

const Rows = list(v.object({ payment: Payment, receipt: v.object({ status: v.string() }) }));
const Page = v.object({ payments: Rows, reverted: Rows, more: v.boolean(), from_height: v.optional(Uint, "1") });
const Report = v.object({ outcome: v.optional(v.string()), proof: v.optional(v.unknown()) });

/** A payment that a node lists as paid, or as reverted by a reset. */
type Listed = Payment & { reverted: boolean };

const hasPaid = ({ status }: { status: string }) => status === "committed" || status === "final";

/** Is for an order that will be posted with no review. It asks each node at most once, since such a one must need no history. It fails if none answers. */
export function recentAlias(desk: Desk, entry: Entry, signal: AbortSignal): Promise<Alias | undefined> {
  const { nodes, patienceMs } = desk.chain;
  const placed = secondOf(entry.placed);
  const among = (node: Node, listed: Listed[]) => {
    const sinces = listed.map(sinceOf);
    const dates = !listed.length ? undefined : placed ? [...nearDates(placed, sinces), 0n] : likelyDates(sinces, nodes.now());
    return provenAmong(desk, node, entry, dates ? aliasesOf(entry, dates) : [], listed, signal);
  };
  // It waits for each list only a little longer than the pruner's took, since on an old chain every node has pruned a quiet account's.
  const keptByOthers = async (pruner: Node, tookMs: number) => {
    for (const node of nodes.all.filter((node) => node !== pruner)) {
      const kept = await within(signal, patienceMs / 3 + 3 * tookMs, (briefly) => latestLike(desk, node, entry, briefly))
        .then(async ({ listed, isPruned, isStale }) => ({ alias: await among(node, listed), isWhole: !isPruned && !isStale }))
        .catch(() => undefined);
      if (kept && (kept.alias || kept.isWhole)) return kept.alias;
    }
    return undefined;
  };
  const searchAt = async (node: Node) => {
    const asked = performance.now();
    const { listed, isPruned, isStale } = await latestLike(desk, node, entry, signal);
    const tookMs = performance.now() - asked;
    const shown = await among(node, listed);
    ensure(shown || !isStale, cutOff);
    const alias = shown ?? (isPruned ? await keptByOthers(node, tookMs) : undefined);
    if (alias || !isPruned || !placed) return alias;
    const path = `/v1/accounts/${desk.address}/orders/${formatKey(new Identity(desk.address, entry.key, 0n).key)}?since=0`;
    const report = await node
      .ask(path, Report, signal)
      .catch((error) => (hasCode(error, "gone", "not_found") ? undefined : Promise.reject(error)));
    ensure(report?.said.outcome !== "paid" || report.said.proof, "it has pruned the key's payment");
    return undefined;
  };
  return nodes.sweep(signal, searchAt);
}

/** Returns the latest payments like an order. For an undated one, it adds what has paid since the review that it was signed from. */
async function latestLike(desk: Desk, node: Node, { to, amount, placed, payment }: Entry, signal: AbortSignal) {
  const sent = await listPaid(desk, node, desk.address, `order=newest&sent=true&limit=${likesTried}`, signal);
  // The list of a busy payer is soon full, and its payee's may not be.
  const received = sent.more ? await listPaid(desk, node, to, `order=newest&limit=${likesTried}`, signal) : { ...sent, paid: [] };
  const like = [...sent.paid, ...received.paid].filter((paid) => paid.to === to && paid.amount === amount);
  const later = !placed && payment && namesOrder(payment) ? (await paidSince(desk, node, sinceOf(payment), signal)).paid : [];
  return { listed: [...like, ...later], isPruned: received.isPruned, isStale: sent.isStale };
}

const paidSince = (desk: Desk, node: Node, second: bigint, signal: AbortSignal) =>
  listPaid(desk, node, desk.address, `order=newest&sent=true&limit=${sincesKept}&since=${1000n * second}`, signal);

/** Is for an order that the register leaves open. */
export async function aliasOfUndated(
  desk: Desk,
  search: Search,
  entry: Entry,
  register: WholeRegister,
): Promise<Alias | undefined> {
  const { signal } = search;
  const datesOf = (sinces: bigint[]) => likelyDates(sinces, register.through.second, register.conversion?.since);
  const unanchored = await search.seek(async (node) => {
    const { paid, isStale } = await paidSince(desk, node, register.through.second, signal);
    ensure(!isStale, cutOff);
    const aliases = paid.length ? aliasesOf(entry, datesOf(paid.map(sinceOf))) : [];
    return { alias: await provenAmong(desk, node, entry, aliases, paid, signal) };
  });
  if (unanchored?.alias) return unanchored.alias;
  const paid = paidIn(register);
  for (const alias of paid.size ? aliasesOf(entry, datesOf(register.sinces)) : []) {
    const { key } = new Identity(desk.address, alias.key, alias.placed);
    if (!paid.has(key.toString(36)) || (!alias.placed && (await desk.book.find(alias.key, signal)))) continue;
    const outcome = await search.entered(key, alias.placed, hasPaid);
    if (!outcome || !isForward(outcome.payment)) return { ...alias, payment: outcome?.payment };
  }
  return undefined;
}

/** Is for an order whose void has won, since a cancel is a race, and an order that was refused as an alias needs one too. */
export async function aliasOfCancelled(desk: Desk, entry: Entry, signal: AbortSignal): Promise<Alias | undefined> {
  const recent = await recentAlias(desk, entry, signal).catch(() => undefined);
  if (recent || entry.placed) return recent;
  const search = await Search.begin(desk.chain, desk.address, signal);
  const moment = await search.moment();
  const register = (await desk.registrar.byTable(search, moment)) ?? (await desk.registrar.byCount(search, moment));
  return register && aliasOfUndated(desk, search, entry, register);
}

export const reuseOf = ({ key, placed, payment }: Alias): KeyReused =>
  new KeyReused(key, { ...payment, ...(placed ? { placed: new Date(1000 * Number(placed)) } : {}) });

/**
 * Reports whether a key is what is left of one that a wallet made, since an equal order with that one's date has paid.
 * Such an order is dated a little before it is signed.
 */
export async function isStump(desk: Desk, search: Search, entry: Entry): Promise<boolean> {
  const [{ address }, { signal }] = [desk, search];
  const date = BigInt(/^auto-([1-9]\d{9})(-[a-z2-7]{0,15})?$/.exec(entry.key)?.[1] ?? 0);
  if (!date) return false;
  const own = new Identity(address, entry.key, 0n).key;
  const query = `sent=true&limit=${sincesKept}&since=${1000n * (date + clockSlackSeconds - 1n)}`;
  return !!(await search.seek(async (node) => {
    const { paid, isStale } = await listPaid(desk, node, address, query, signal);
    ensure(!isStale, cutOff);
    const made = paid.find((payment) => sinceOf(payment) === date && sameTerms(payment, entry) && keyOf(payment) !== own);
    return !!made && isBorneOut(desk, node, made, signal);
  }));
}

/** Those of some fresh orders, and the last midnights. A fresh order is signed from its date, unless the key's conversion bars that. */
function likelyDates(sinces: bigint[], now: bigint, barred = 0n): bigint[] {
  if (!sinces.length) return [];
  const dates = new Set(sinces);
  const oldest = sinces.reduce((a, b) => min(a, b));
  for (let date = oldest - orderLifeSeconds; date <= barred; date++) dates.add(date);
  for (let day = 0n; day < daysTried; day++) dates.add((now / daySeconds - day) * daySeconds);
  return [...dates].filter((date) => date > 0n);
}

/** Returns those that fresh orders may have had. One that is further off may be that of a debt which recurs. */
function nearDates(placed: bigint, sinces: bigint[]): bigint[] {
  const [oldest, newest, dates] = [sinces.reduce((a, b) => min(a, b)), sinces.reduce((a, b) => max(a, b)), [] as bigint[]];
  for (let date = max(placed, oldest) - orderLifeSeconds; date <= min(placed + orderLifeSeconds, newest); date++)
    if (date > 0n && date !== placed) dates.push(date);
  return dates;
}

function aliasesOf(entry: Entry, dates: bigint[]): Alias[] {
  const own = plain(entry.key);
  const redated = [...new Set([own, entry.key, own.normalize("NFD")])].flatMap((key) => dates.map((placed) => ({ key, placed })));
  const padded = paddingsOf(own).filter((key) => key !== entry.key);
  return [...redated, ...padded.map((key) => ({ key, placed: secondOf(entry.placed) }))];
}

/** Returns those that typing, pasting and columns of a fixed width leave. */
export function paddingsOf(key: string): string[] {
  const ends = ["", " ", "  ", "\u00a0"];
  const padded = ends.flatMap((before) => ends.map((after) => before + key + after)).slice(1);
  for (let spaces = 3; [...key].length + spaces <= widestTried; spaces++) padded.push(key + " ".repeat(spaces));
  return padded;
}

/** No node can make a payment up. One that is reverted has no proof but its signature, and nor has a commit while the anchor is down. */
async function isBorneOut({ chain }: Desk, node: Node, payment: Listed, signal: AbortSignal): Promise<boolean> {
  const id = paymentID(chain.genesis.chainID, payment);
  const isSigned = () => signed(payment.from, id, payment.signature);
  if (payment.reverted) return isSigned();
  return prove(chain, node, id, signal).then(
    ({ proven }) => hasPaid(proven),
    (error: unknown) => isSigned() || Promise.reject(error),
  );
}

/** If the order has paid under its own name too, its repeat must say so. */
async function provenAmong(desk: Desk, node: Node, entry: Entry, aliases: Alias[], listed: Listed[], signal: AbortSignal) {
  const [{ address }, byKey] = [desk, new Map(listed.map((payment) => [keyOf(payment), payment]))];
  if (byKey.has(new Identity(address, entry.key, secondOf(entry.placed)).key)) return undefined;
  for (const alias of aliases) {
    const payment = byKey.get(new Identity(address, alias.key, alias.placed).key);
    if (!payment || isForward(payment)) continue;
    if (await isBorneOut(desk, node, payment, signal)) return { ...alias, payment };
  }
  return undefined;
}

/** Returns a node's word of the payer's single orders that have paid, in a page of an account's payments. They need not be anchored. */
async function listPaid({ address }: Desk, node: Node, account: Hex, query: string, signal: AbortSignal) {
  const path = `/v1/accounts/${account}/payments?version=2&status=committed&${query}`;
  const { payments, reverted, more, from_height, isStale } = await node.ask(path, Page, signal).then(
    ({ said, covers }) => ({ ...said, isStale: covers.cutOff }),
    (error: unknown) =>
      hasCode(error, "gone", "not_found")
        ? { payments: [], reverted: [], more: false, from_height: 1n, isStale: false }
        : Promise.reject(error),
  );
  const paid = [
    ...payments.filter(({ receipt }) => hasPaid(receipt)).map(({ payment }) => ({ ...payment, reverted: false })),
    ...reverted.map(({ payment }) => ({ ...payment, reverted: true })),
  ];
  return {
    paid: paid.filter((p) => p.from === address && kindOf(p) === "order" && !inSeries(keyOf(p))),
    more,
    isStale,
    isPruned: !more && from_height > 1n,
  };
}
