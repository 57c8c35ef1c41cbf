// Money out through the anchor: see docs/escrow.md.
import * as v from "valibot";
import { exitOf } from "./address.js";
import { type Chain, floorNow } from "./chain.js";
import { ensure, hasCode, messageOf, Refusal } from "./errors.js";
import { retry } from "./failover.js";
import { textOf, within } from "./http.js";
import type { Node } from "./node.js";
import { Batch, fromJSON, Hash, type Hex, type Shape, States, Uint } from "./shapes.js";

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
});
/** The escrow's books. The opening and the deposits, less the claims, are the supply's total. */
export type Escrow = v.InferOutput<typeof Escrow>;

const Claimed = v.object({
  /** What this very call had paid out. Another may have come first, so only `left` says whether all is paid. */
  paid: Uint,
  /** What the cap on the outflow holds back until `reopens`, in Unix milliseconds. */
  left: Uint,
  reopens: v.optional(Uint),
});
export type Claimed = v.InferOutput<typeof Claimed>;

async function askAnchor<T>({ members, patienceMs }: Chain, path: string, shape: Shape<T>, signal: AbortSignal, body?: string) {
  const answer = await within(signal, patienceMs + (body ? confirmingMs : 0), (signal) =>
    members.first(signal, (get) =>
      get(path, body).catch((error: unknown) => {
        const { cause } = error as Error;
        if (hasCode(cause, "escrow_closed", "bad_proof")) return cause; // No other member would say otherwise.
        throw new Error(`the anchor: ${messageOf(cause ?? error)}`);
      }),
    ),
  );
  if (typeof answer !== "string") throw answer;
  return fromJSON(shape, answer);
}

export const escrowOf = (chain: Chain, signal: AbortSignal): Promise<Escrow> =>
  retry(signal, () => askAnchor(chain, "/v1/escrow", Escrow, signal));

/** Brings the anchor a proof of an address's exit that is no older than the call. The anchor checks the rest of it. */
export async function claim(chain: Chain, to: Hex, signal: AbortSignal): Promise<Claimed> {
  const claimed = await retry(signal, async () => {
    const { checkpoint } = await chain.anchor.terms(signal);
    const floor = floorNow(chain);
    const deniers = new Set<Node>();
    return chain.nodes.sweep(signal, async (node) => {
      const proof = await proofAt(node, to, signal).catch((error: unknown) =>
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
      return askAnchor(chain, "/v1/claims", Claimed, signal, proof).catch((error: unknown) => {
        throw hasCode(error, "bad_proof") ? new Error(`the anchor refuses its proof: ${error.message}`) : error;
      });
    });
  });
  if (!claimed) throw new Refusal("not_found", `the nodes know of no final withdrawal to ${to}`);
  return claimed;
}

/** Returns the proof as text, to be passed on as it is. */
const proofAt = (node: Node, to: Hex, signal: AbortSignal): Promise<string> =>
  within(signal, node.patienceMs, async (signal) => textOf((await node.open(`/v1/accounts/${to}/exit`, signal)).response));
