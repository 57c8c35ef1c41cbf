// Two ways to list an account's anchored payments that take no node's word for what is missing.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { provenBalance } from "./accounts.js";
import { isExit, isSource } from "./address.js";
import { headersAtOnce, headersFrom } from "./ancestry.js";
import type { Chain } from "./chain.js";
import { ensure, messageOf, Unknown } from "./errors.js";
import { retry } from "./failover.js";
import { paymentID } from "./hashes.js";
import { type ListedRow, pageAt, proveListed } from "./history.js";
import { staysInPatiences, within } from "./http.js";
import { isByAnchor, onlyTransacts, sentBy } from "./kinds.js";
import type { Node } from "./node.js";
import type { Proven } from "./proof.js";
import { feesOf } from "./rules.js";
import { type Batch, type Hex, max, type Payment } from "./shapes.js";

/** A payment, and then its result. */
export const entrySize = 161;

/** Costs as much as the whole chain's payments in those batches. */
export async function rowsByBatches(chain: Chain, address: Hex, first: bigint, last: bigint, signal: AbortSignal) {
  const [rows, oldest] = [[] as Proven[], max(first, 1n)];
  if (last < oldest) return rows;
  // A node that lacks a batch may be just behind the anchor, so that is no refusal.
  const fromAny = <T>(ask: (node: Node, signal: AbortSignal) => Promise<T>) =>
    within(signal, staysInPatiences * chain.patienceMs, (stay) =>
      retry(stay, () =>
        chain.nodes.sweep(stay, (node) => ask(node, stay)).catch((error) => Promise.reject(new Error(messageOf(error)))),
      ),
    );
  for (let next = (await retry(signal, () => chain.anchor.firstProof(0n, last, signal))).tip; next.seq >= oldest; ) {
    const count = Math.min(Number(next.seq - oldest) + 1, headersAtOnce);
    for (const header of await fromAny((node, signal) => headersFrom(node, next, count, signal))) {
      if (header.count && header.seq <= last)
        for (const row of await fromAny((node, signal) => rowsIn(chain, node, address, next.id, header, signal))) rows.push(row);
      next = { id: header.parent, seq: header.seq - 1n };
    }
  }
  return rows;
}

/** It leaves out a failed payment to the account, as nodes do. */
async function rowsIn(chain: Chain, node: Node, address: Hex, batch: Hex, header: Batch, signal: AbortSignal) {
  const body = await node.download(`/v1/batches/${batch}/body`, Number(header.count) * entrySize, signal);
  ensure(bytesToHex(sha256(body)) === header.body_hash, "the batch's body is not its header's");
  const [listed, wanted] = [[] as ListedRow[], hexToBytes(address)];
  const isAt = (offset: number) => wanted.every((byte, i) => body[offset + i] === byte);
  for (let at = 0; at < body.length; at += entrySize) {
    if (!isAt(at) && !(isAt(at + 32) && body[at + entrySize - 1])) continue;
    const payment = decode(body.slice(at, at + entrySize));
    listed.push({ id: paymentID(chain.genesis.chainID, payment), payment, batch, index: BigInt(at / entrySize) });
  }
  return proveListed(chain, node, listed, signal);
}

export function decode(entry: Uint8Array): Payment {
  const hex = (from: number, to: number) => bytesToHex(entry.subarray(from, to));
  const number = (at: number) => new DataView(entry.buffer).getBigUint64(at);
  const terms = { to: hex(32, 64), amount: number(64), reference: number(88) };
  return { from: hex(0, 32), ...terms, nonce: number(72), expires: number(80), signature: hex(96, 160) };
}

/** Costs as much as the account's own payments, and throws unless they add up to its proven balance and nonce. */
export async function rowsByTotals(chain: Chain, node: Node, address: Hex, signal: AbortSignal): Promise<Proven[]> {
  ensure(!isExit(address) && !isSource(address), "the escrow's addresses look new after any payment");
  const account = await provenBalance(chain, address, signal).catch((error: unknown) =>
    error instanceof Unknown ? undefined : Promise.reject(error),
  );
  const rows: Proven[] = [];
  if (!account) return rows;
  // What a transaction takes from a balance could hide a payment to it. With plain payments too, the count shows that.
  ensure(!onlyTransacts(account), "the account's postings are not in its list");
  for (let page = { next: "", more: true, rows }; page.more; ) {
    ({ page } = await pageAt(chain, node, address, { cursor: page.next, limit: 1000 }, signal));
    rows.push(...page.rows.filter(({ place }) => place && place.seq <= account.block.tip.seq));
  }
  const sent = rows.filter(({ payment }) => payment.from === address);
  const sum = (some: Proven[]) => some.reduce((sum, { status, payment }) => sum + (status === "final" ? payment.amount : 0n), 0n);
  const spent = (await feesOf(chain, sent, signal)).reduce((sum, fee) => sum + fee, sum(sent));
  ensure(
    sum(rows.filter(({ payment }) => payment.to === address)) - spent === account.balance &&
      BigInt(sent.filter(({ payment }) => !isByAnchor(payment)).length) === sentBy(account),
    "its list does not add up to the account's balance and nonce",
  );
  return rows;
}
