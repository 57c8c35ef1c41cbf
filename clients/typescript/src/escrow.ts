// Money out through the anchor: see docs/escrow.md and docs/closing.md.
import * as v from "valibot";
import { exitOf } from "./address.js";
import { type Chain, floorNow } from "./chain.js";
import { digest } from "./digest.js";
import { ensure, hasCode, Lasting, messageOf, Refusal } from "./errors.js";
import { retry, type Visit } from "./failover.js";
import { batchID } from "./hashes.js";
import { textOf, within } from "./http.js";
import type { Node } from "./node.js";
import { Batch, fromJSON, Hash, Header, type Hex, type Shape, States, Uint } from "./shapes.js";
import { firstPage, Records, RecordsProof } from "./trie.js";
import type { Warranting } from "./warrant.js";

/** The anchor holds a claim's answer for up to this long, until a quorum has saved it. */
const confirmingMs = 10_000;

const Sum = v.pipe(
  v.string(),
  v.regex(/^\d{1,39}$/),
  v.transform((digits) => BigInt(digits)),
);

const Escrow = v.object({
  on: v.boolean(),
  supply: v.object({ movements: Uint, total: Uint }),
  opening: Uint,
  deposited: Sum,
  claimed: Sum,
  max_outflow: Uint,
  outflow_room: Uint,
  closed: v.optional(v.object({ id: Hash, block: Header, balance: Uint })),
});
/** The escrow's books. The opening and the deposits, less the claims, are the supply's total. */
export type Escrow = v.InferOutput<typeof Escrow>;

const Claimed = v.object({
  /** What the request that was answered had paid out. Only `left` says whether all is paid. */
  paid: Uint,
  /** What other requests have just had paid. They may be this call's own, which asks a second member beside a slow one. */
  earlier: Uint,
  /** What the cap on the outflow holds back until `reopens`, in Unix milliseconds. */
  left: Uint,
  reopens: v.optional(Uint),
});
export type Claimed = v.InferOutput<typeof Claimed>;

const PaidOut = v.object({
  to: v.optional(Hash),
  amount: Uint,
  /** Says that another request had made the payout: one of this call's own, or one for another address. */
  earlier: v.boolean(),
});
export type PaidOut = v.InferOutput<typeof PaidOut>;

const Posted = v.object({ ...PaidOut.entries, more: v.optional(v.boolean()) });

const Worth = v.object({ batch: Batch, records: RecordsProof });

/** No other member would say otherwise. */
const rulings = ["escrow_closed", "chain_closed", "bad_proof", "bad_withdrawal"];

export async function askAnchor<T>(
  { members, patienceMs }: Chain,
  path: string,
  shape: Shape<T>,
  signal: AbortSignal,
  body?: string,
) {
  const answer = await within(signal, patienceMs + (body ? confirmingMs : 0), (signal) =>
    members.first(signal, (get) =>
      get(path, body).catch((error: unknown) => {
        const { cause } = error as Error;
        if (hasCode(cause, ...rulings)) return cause;
        throw new Error(`the anchor: ${messageOf(cause ?? error)}`);
      }),
    ),
  );
  if (hasCode(answer, "bad_proof")) throw new Error(`the anchor refuses its proof: ${answer.message}`); // Another node's may do.
  if (typeof answer !== "string") throw answer;
  return fromJSON(shape, answer);
}

export const escrowOf = (chain: Chain, signal: AbortSignal): Promise<Escrow> =>
  retry(signal, () => askAnchor(chain, "/v1/escrow", Escrow, signal));

/** Brings the anchor a proof of an address's exit that is no older than the call. The anchor checks the rest of it. */
export async function claim(chain: Chain, to: Hex, signal: AbortSignal): Promise<Claimed> {
  const { closed } = await escrowOf(chain, signal);
  if (closed) {
    const { amount, earlier } = await payOut(chain, closed, { account: exitOf(to), to }, signal);
    return { paid: earlier ? 0n : amount, earlier: earlier ? amount : 0n, left: 0n };
  }
  const claimed = await retry(signal, async () => {
    const { checkpoint } = await chain.anchor.terms(signal);
    const floor = floorNow(chain);
    const deniers = new Set<Node>();
    return chain.nodes.sweep(signal, async (node) => {
      const proof = await textAt(node, `/v1/accounts/${to}/exit`, signal).catch((error: unknown) =>
        hasCode(error, "no_proof") ? "" : Promise.reject(error),
      );
      if (!proof) {
        const { said, covers } = await node.ask(`/v1/accounts/${exitOf(to)}`, States, signal);
        floor.check(covers);
        ensure(
          !said.final.balance && chain.nodes.enough(deniers.add(node)),
          "too few nodes say that nothing was withdrawn to the address",
        );
        return undefined;
      }
      const shown = fromJSON(v.object({ to: Hash, batch: Batch }), proof);
      ensure(shown.to === to && shown.batch.seq >= checkpoint.tip.seq, "its proof is of another address, or is behind");
      return askAnchor(chain, "/v1/claims", Claimed, signal, proof);
    });
  });
  if (!claimed) throw new Refusal("not_found", `the nodes know of no final withdrawal to ${to}`);
  return claimed;
}

interface Claim {
  account: Hex;
  to: Hex;
  /** An exit needs none. */
  warrant?: Warranting;
  /** What `kestrel escrow proofs` has printed. No node is asked then. */
  proofs?: string | undefined;
}

/** Has the anchor of a closed chain pay all of an account. */
export async function payOut(
  chain: Chain,
  closed: NonNullable<Escrow["closed"]>,
  claim: Claim,
  signal: AbortSignal,
): Promise<PaidOut> {
  const { account, to, warrant, proofs } = claim;
  const check = (text: string) => {
    const shown = fromJSON(Worth, text);
    ensure(batchID(shown.batch) === closed.block.tip.id, "its proof is not of the batch at which the chain closed");
    return new Records(shown.records, shown.batch, account);
  };
  /** A large account's claim has a proof for each page. */
  const bodiesOf = async (texts: string[]) => {
    const hash = digest("kestrel/claim/v1", [chain.genesis.chainID, closed.id, account, to]);
    const proven = check(texts[0] ?? "");
    const signed = await warrant?.(hash, proven);
    return texts
      .map((text) => JSON.parse(text))
      .map(({ batch, records }) => JSON.stringify({ account, to, batch, records, warrant: signed }));
  };
  const post = async (bodies: string[]) => {
    for (const body of bodies) {
      const { more, ...paid } = await askAnchor(chain, "/v1/payouts/claims", Posted, signal, body);
      if (!more) return paid;
    }
    throw new Refusal("bad_proof", "a page of the account's grants and holds is missing");
  };
  if (proofs !== undefined) {
    // A proof also names the accounts beside its own.
    const lines = proofs.split("\n").filter((line) => line.includes(account) && JSON.parse(line).account === account);
    if (!lines.length)
      throw new Refusal("not_found", `the proofs lack the account ${account}; if they may be only a part, get them all`);
    const bodies = await bodiesOf(lines);
    return retry(signal, () => post(bodies));
  }
  return retry(signal, async () => {
    const deniers = new Set<Node>();
    let isProven = false;
    const claimAt = async ({ node, signal }: Visit) => {
      const ask = (query: string) => textAt(node, `/v1/accounts/${account}/worth${query}`, signal);
      const whole = await ask("").catch((error: unknown) => {
        if (hasCode(error, "too_large")) return undefined;
        if (!hasCode(error, "no_proof")) throw error;
        ensure(error.finalHeight >= closed.block.height, `it is behind: the chain closed at block ${closed.block.height}`);
        deniers.add(node);
        throw error;
      });
      const texts = whole === undefined ? [] : [whole];
      for (let pages = firstPage; whole === undefined && !pages.done; ) {
        const text = await ask(`?page=${pages.next}`);
        pages = check(text).follow(pages);
        texts.push(text);
      }
      const bodies = await bodiesOf(texts);
      isProven = true;
      return post(bodies);
    };
    return chain.nodes.race(signal, claimAt).catch((error: unknown) => {
      const isDenied = !isProven && !(error instanceof Lasting) && chain.nodes.enough(deniers);
      throw isDenied ? new Refusal("not_found", `the nodes know of no account ${account}`) : error;
    });
  });
}

/** Returns a proof as text, to be passed on as it is. */
export const textAt = (node: Node, path: string, signal: AbortSignal): Promise<string> =>
  within(signal, node.patienceMs, async (signal) => textOf((await node.open(path, signal)).response));
