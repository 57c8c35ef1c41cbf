// A withdrawal that goes through the anchor: see docs/closing.md. The Go wallet takes the same steps.

import * as v from "valibot";
import { type Chain, floorNow } from "./chain.js";
import { digest } from "./digest.js";
import type { Ending } from "./errand.js";
import { Ended, ensure, Refusal, Unsettled } from "./errors.js";
import { askAnchor, escrowOf, textAt } from "./escrow.js";
import { retry, type Visit } from "./failover.js";
import { sleep } from "./http.js";
import { formatKey, numbers, type OrderKey, orderLifeSeconds } from "./kinds.js";
import type { Look } from "./look.js";
import { verifyTip } from "./proof.js";
import { Batch, Entry, fromJSON, type Hex, Uint } from "./shapes.js";
import { Records, RecordsProof } from "./trie.js";
import type { Warranting } from "./warrant.js";

export interface Forced {
  key: string;
  order: OrderKey;
  account: Hex;
  to: Hex;
  amount: bigint;
  reference: bigint;
  maxFee: bigint;
  /** Says that the caller has named no payee. */
  toOwnKey: boolean;
  /** Returns a proof of the order that is no older than this call of it, and throws if the order can't be signed. */
  see(): Promise<Look>;
  warrant: Warranting;
}

const Shown = v.object({ proof: RecordsProof, batch: Batch, anchored: v.optional(Entry) });
const Posted = v.object({ movement: Uint });
const longestRestMs = 60_000;

/** Posts a withdrawal until it is final. The ledger fails one while a reset's payments are owed, and it is then posted again. */
export async function force(chain: Chain, forced: Forced, signal: AbortSignal): Promise<Ending> {
  let [sent, restMs] = [false, 1000];
  /** The last post's. Once the ledger has made it, the order's record shows its outcome. */
  let movement: bigint | undefined;
  const attempt = async () => {
    const seen = await forced.see();
    if (seen.state !== "unpaid") return { ...seen, earlier: !sent };
    if (movement === undefined) {
      const posted = await chain.nodes.race(signal, async (visit) => {
        const body = await signAt(chain, visit, forced);
        const hadSent = sent;
        sent = true;
        return askAnchor(chain, "/v1/withdrawals", Posted, signal, body).catch((error: unknown) => {
          if (error instanceof Refusal) sent = hadSent;
          throw error;
        });
      });
      movement = posted.movement;
    } else if (seen.records.movements > movement) {
      await sleep(restMs, signal); // Each post costs the anchor an entry, and a replay can take minutes.
      [movement, restMs] = [undefined, Math.min(2 * restMs, longestRestMs)];
      throw new Error("it has failed in the ledger, as it does while a reset's payments are owed");
    } else if ((await escrowOf(chain, signal)).closed) {
      throw new Refusal("chain_closed", "the chain has closed, so claim the account");
    }
    throw new Error(`the anchor has it as movement ${movement}, which the validators have yet to make final`);
  };
  return retry(signal, attempt).catch((error: unknown) => {
    throw sent && !(error instanceof Ended) ? new Unsettled(forced.key, error) : error;
  });
}

async function signAt(chain: Chain, { node, signal }: Visit, forced: Forced): Promise<string> {
  const { account, to, amount, reference, order, maxFee } = forced;
  const [floor, text] = [
    floorNow(chain),
    await textAt(node, `/v1/accounts/${account}/records?orders=${formatKey(order)}`, signal),
  ];
  const shown = fromJSON(Shown, text);
  floor.checkFinal((await chain.anchor.check(shown, signal, verifyTip)).height);
  const records = new Records(shown.proof, shown.batch, account);
  ensure(records.order(order).state === "unknown", "the order has ended meanwhile");
  ensure(!forced.toOwnKey || !records.controller, "the account has been handed over meanwhile");
  // Censors date the batches, so this goes by no proof. It moves in steps, so that one signature serves every retry.
  const step = orderLifeSeconds / 2n;
  const [expiry, series, number] = [(BigInt(Date.now()) / 1000n / step + 2n) * step, order / numbers, order % numbers];
  const figures = [amount, reference, series, number, maxFee, expiry, records.movements];
  const { batch, proof } = JSON.parse(text);
  return JSON.stringify({
    ...{ account, to, amount: String(amount), reference: String(reference), max_fee: String(maxFee), expiry: Number(expiry) },
    ...{ order: { series: Number(series), number: Number(number) }, batch, records: proof },
    warrant: await forced.warrant(digest("kestrel/force/v1", [chain.genesis.chainID, account, to], figures), records),
  });
}
