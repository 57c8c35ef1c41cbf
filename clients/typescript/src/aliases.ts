// The search for an ID's payments under another date or spelling, where no stamp shows them. client/aliases.go says why, and does alike.

import * as v from "valibot";
import { headersInProof } from "./ancestry.js";
import type { Chain } from "./chain.js";
import { digest } from "./digest.js";
import { KeyReused } from "./errors.js";
import { paymentID } from "./hashes.js";
import { within } from "./http.js";
import { keyOf, kindOf, orderLifeSeconds, sinceOf, transferIn } from "./kinds.js";
import { type Look, stampSeconds } from "./look.js";
import type { Node } from "./node.js";
import type { Name } from "./order.js";
import { checkProof } from "./receipts.js";
import { Bytes, type Hex, list, max, maxUint64, min, Payment, Proof } from "./shapes.js";
import { orderKeyOf, readAnyTransaction, type Transfer } from "./transaction.js";
import { never } from "./trie.js";

const [likesListed, likesProved, widestColumn] = [100, 16, 64];
const Page = v.object({ payments: list(v.object({ payment: Payment })), more: v.boolean() });
const Entered = v.object({ ...Proof.entries, transaction: v.optional(Bytes) });

/** A node that has let a search time out is spared the next ones for some patiences. */
const [sparedUntil, sparedPatiences] = [new WeakMap<Node, number>(), 4];

/** Returns those that typing, pasting and columns of a fixed width leave. */
function spellingsOf(key: string): string[] {
  const ends = ["", " ", "  ", "\u00a0"];
  const columns = Array.from({ length: Math.max(widestColumn - [...key].length, 0) }, (_, i) => key + " ".repeat(i + 1));
  return [key.normalize("NFD"), ...columns, ...ends.flatMap((before) => ends.map((after) => before + key + after))];
}

/** Returns a test of a plain payment, which has only the hash of its date and spelling. Another date counts only if it is recent. */
function plainAliases(name: Name): (p: Payment, isRecent: boolean) => boolean {
  const keyOn = (date: bigint) => orderKeyOf({ ...name, date });
  let [spelled, near]: (Set<bigint> | undefined)[] = [];
  return (p, isRecent) => {
    if (kindOf(p) !== "order" || p.from !== name.payer || keyOf(p) === orderKeyOf(name)) return false;
    spelled ??= new Set(spellingsOf(name.key).map((key) => orderKeyOf({ ...name, id: digest(key) })));
    if (spelled.has(keyOf(p)) || !isRecent) return spelled.has(keyOf(p));
    const [first, length] = [max(name.date - orderLifeSeconds, 0n), name.date ? 2 * Number(orderLifeSeconds) + 1 : 0];
    near ??= new Set(Array.from({ length }, (_, i) => keyOn(first + BigInt(i))));
    return near.has(keyOf(p)) || [0n, sinceOf(p), sinceOf(p) - (sinceOf(p) % stampSeconds)].map(keyOn).includes(keyOf(p));
  };
}

/** Throws if any node proves one. A node that fails refuses nothing, or it could stop every payment. */
export async function refuseAliases(chain: Chain, name: Name, like: Transfer, seen: Look, signal: AbortSignal): Promise<void> {
  const [{ second, cutover }, { floor = 0n }] = [seen.records, seen];
  const dayAgo = max(second - stampSeconds, 0n) + 1n;
  const [since, until] = [name.date && cutover ? min(dayAgo, name.date) : dayAgo, max(floor, min(cutover, never - 1n))];
  if (until < since || name.made || name.space || name.spellings) return;
  const [isPlainAlias, textOf] = [plainAliases(name), (at: bigint) => new Date(1000 * Number(at)).toISOString()];
  const reference = like.reference > maxUint64 ? 0n : like.reference;
  const query = `version=3&order=newest&limit=${likesListed}&reference=${reference}&since=${textOf(since)}&until=${textOf(until + 1n)}`;

  const isAlias = async (node: Node, route: string, id: Hex, signal: AbortSignal) => {
    const { said } = await node.ask(`/v1/${route}/${id}/proof?headers=${headersInProof}`, Entered, signal);
    const { status, payment, place } = (await checkProof(chain, node, said, signal, id)).proven;
    const isRecent = (place?.time ?? 0n) >= 1000n * dayAgo;
    if (status !== "final" && status !== "committed") return false;
    if (route === "payments") return isPlainAlias(payment, isRecent);
    const { envelope: e, id: read } = readAnyTransaction(said.transaction ?? "");
    return isRecent && read === id && e.payer === name.payer && e.id === name.id && !e.space && e.date !== name.date;
  };
  const search = async (node: Node, signal: AbortSignal) => {
    const listOf = async (account: Hex, sent: boolean) =>
      (await node.ask(`/v1/accounts/${account}/payments?sent=${sent}&${query}`, Page, signal)).said;
    const sent = await listOf(name.payer, true);
    // One of the two accounts is likely to be quiet.
    const likes = [sent, ...(sent.more ? [await listOf(like.to, false)] : [])]
      .flatMap(({ payments }) => payments.slice(0, likesListed).map(({ payment }) => payment))
      .filter(({ from, to, amount }) => from === name.payer && to === like.to && amount === like.amount);
    const suspects = [
      ...likes.filter((p) => isPlainAlias(p, true)).map((p) => ["payments", paymentID(chain.genesis.chainID, p)] as const),
      ...likes.flatMap((p) => (floor >= dayAgo && transferIn(p)?.transaction) || []).map((id) => ["transactions", id] as const),
    ];
    const proving = suspects.slice(0, likesProved).map(([route, id]) => isAlias(node, route, id, signal).catch(() => false));
    return (await Promise.all(proving)).includes(true);
  };
  const searches = chain.nodes.all
    .filter((node) => performance.now() >= (sparedUntil.get(node) ?? 0))
    .map(async (node) => {
      await within(signal, node.patienceMs, async (briefly) => {
        if (await search(node, briefly).catch(() => false))
          throw new KeyReused(name.key, "with another date or spelling, which has paid");
        if (briefly.aborted && !signal.aborted) sparedUntil.set(node, performance.now() + sparedPatiences * node.patienceMs);
      });
    });
  await Promise.all(searches);
}
