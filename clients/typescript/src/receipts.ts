// Following a payment or a transaction until its outcome is proven.

import { headersInProof } from "./ancestry.js";
import type { Chain } from "./chain.js";
import { ensure, hasCode, messageOf } from "./errors.js";
import { retry } from "./failover.js";
import { paymentID } from "./hashes.js";
import { sleep } from "./http.js";
import { cutOff, type Node } from "./node.js";
import { termsFor } from "./outage.js";
import { type Outcome, type Proven, verifyProof } from "./proof.js";
import { type Hex, Proof, Receipt, type Status } from "./shapes.js";

/** How sure an outcome must be. Committed also ends at failed, and final at dropped. */
export type Firmness = "committed" | "final";

const longestStayMs = 30_000;

export const isSettled = (status: Status) => status === "final" || status === "dropped";
const isOpen = (status: Status) => status === "pending" || status === "reverted";
const meets = (status: Status, want: Firmness) => (want === "final" ? isSettled(status) : !isOpen(status));

export function checkFirmness(want: Firmness): void {
  if (want !== "committed" && want !== "final") throw new TypeError(`can't wait for ${want}; want committed or final`);
}

/** A node may hold a new sender's payment for three blocks. */
export const holdOf = (chain: Chain) => Math.min(Math.max(3 * chain.genesis.blockIntervalMs, 1000), 20_000);

/** Gets a proof from one node and checks it. It is outdated if the anchor has passed its batch, so a firmer one exists. */
export async function prove(chain: Chain, node: Node, id: Hex, signal: AbortSignal) {
  const { said } = await node.ask(`/v1/payments/${id}/proof?headers=${headersInProof}`, Proof, signal);
  return checkProof(chain, node, said, signal, id);
}

export async function checkProof(
  chain: Chain,
  node: Node,
  said: Proof,
  signal: AbortSignal,
  id = paymentID(chain.genesis.chainID, said.payment),
) {
  const terms = said.certificate && (await termsFor(chain, node, said.certificate.header, signal));
  const { proven, last } = await chain.anchor.check(said, signal, (genesis, proof) => verifyProof(genesis, proof, id, terms));
  if (last.id !== proven.block.tip.id) await chain.ancestry.check(node, last, proven.block.tip, signal);
  chain.floor.raise(proven.block, !terms);
  return { proven, outdated: terms && proven.place && proven.place.seq <= terms.checkpoint.tip.seq };
}

function wordOf(id: Hex, { status, waits_for_nonce }: Receipt): Outcome | undefined {
  if (!isOpen(status)) return undefined;
  return waits_for_nonce === undefined ? { id, status } : { id, status, waitsForNonce: waits_for_nonce };
}

/** Returns the present outcome. It asks node after node until one proves it. */
export function presentOutcome(chain: Chain, id: Hex, signal: AbortSignal): Promise<Outcome> {
  return retry(signal, async () => {
    let weaker: Proven | undefined;
    let word: Outcome | undefined;
    const heard: Node[] = [];
    const ask = async (node: Node) => {
      const { proven, outdated } = await prove(chain, node, id, signal).catch(async (error: unknown) => {
        if (hasCode(error, "not_found", "gone")) heard.push(node);
        if (!hasCode(error, "no_proof")) throw error;
        const { said, covers } = await node.ask(`/v1/payments/${id}`, Receipt, signal);
        ensure(!covers.cutOff, cutOff);
        word = wordOf(id, said) ?? word;
        if (isOpen(said.status)) heard.push(node);
        throw error;
      });
      weaker = proven;
      ensure(!outdated, "it proves less than the anchor has accepted");
      return proven;
    };
    return chain.nodes.sweep(signal, ask).catch((error: unknown) => {
      if (weaker) return weaker;
      if (word && chain.nodes.enough(heard)) return word;
      throw error;
    });
  });
}

export interface Wish {
  id: Hex;
  want: Firmness;
  onChange?: ((outcome: Outcome) => void) | undefined;
}

/** A Wait follows one payment from node to node. */
export class Wait {
  #shown?: Outcome;
  /** How long a node gets. Each node forwards what it is sent, so this grows when the cluster is slow. */
  #stayMs: number;
  readonly #left = new Set<Node>();

  constructor(
    private readonly chain: Chain,
    private readonly wish: Wish,
    private readonly signal: AbortSignal,
  ) {
    checkFirmness(wish.want);
    this.#stayMs = chain.patienceMs;
  }

  untilProven(): Promise<Proven> {
    // No node's refusal shows that it won't pay. But a dropped transaction will never have a proof.
    const sweep = () => this.chain.nodes.sweep(this.signal, (node) => this.#poll(node));
    return retry(this.signal, () =>
      sweep().catch((error: unknown) => Promise.reject(hasCode(error, "dropped") ? error : new Error(messageOf(error)))),
    );
  }

  /** A browser has six connections to a node for all its tabs, which held calls would use up. So this polls. */
  async #poll(node: Node): Promise<Proven> {
    const { chain, signal } = this;
    const { id, want, onChange } = this.wish;
    for (const began = performance.now(); ; await sleep(Math.min(this.#stayMs / 30, 1000), signal)) {
      this.#leaveIfOutpaced(node);
      const { said, covers } = await node.ask(`/v1/payments/${id}`, Receipt, signal);
      this.#leaveIfOutpaced(node);
      if (meets(said.status, want)) {
        const { proven } = await prove(chain, node, id, signal);
        ensure(meets(proven.status, want), `it says ${said.status}, but proves only ${proven.status}`);
        this.#show(proven);
        return proven;
      }
      ensure(!covers.cutOff, cutOff);
      if (onChange) await this.#showProgress(node, said);
      ensure(said.reason !== "given_up", "it is overloaded, and has given the payment up");
      ensure(said.reason !== "needs_conversion", "the key has paid by nonce, and must be converted first");
      ensure(
        said.reason !== "revoked_gap" && said.reason !== "revoked_first",
        "the key's conversion waits until the payments that a reset has revoked are included again, or have expired",
      );
      if (performance.now() - began > this.#stayMs) {
        this.#stayMs = Math.max(chain.patienceMs, Math.min(1.5 * this.#stayMs, longestStayMs));
        const gap = said.waits_for_nonce === undefined ? "" : `, and waiting for a payment with nonce ${said.waits_for_nonce}`;
        throw new Error(`it says ${said.status}${gap}`);
      }
    }
  }

  /** Each node is left only once, since the quicker ones may lie. */
  #leaveIfOutpaced(node: Node): void {
    if (!this.chain.nodes.isOutpaced(node) || this.#left.has(node)) return;
    this.#left.add(node);
    throw new Error("it drips its answers");
  }

  /** Once a certificate has been shown, only a proof or the anchor's new fork takes it back, and no node's word. */
  async #showProgress(node: Node, said: Receipt): Promise<void> {
    const { id } = this.wish;
    const [shown, word] = [this.#shown, wordOf(id, said)];
    const certified = shown && "block" in shown ? shown.block.fork : undefined;
    if (!word) {
      if (said.status !== shown?.status || said.fork !== certified)
        this.#show((await prove(this.chain, node, id, this.signal)).proven);
    } else if (certified === undefined) {
      if (shown?.status !== "reverted") this.#show(word);
    } else if ((await this.chain.anchor.terms(this.signal)).fork > certified) {
      this.#show({ id, status: "reverted" });
    }
  }

  #show(outcome: Outcome): void {
    const gist = (o: Outcome) => `${o.status} ${"block" in o ? o.block.fork : o.waitsForNonce}`;
    if (this.#shown && gist(this.#shown) === gist(outcome)) return;
    this.#shown = outcome;
    // An error in the page's callback is the page's, and must not pass for a node's.
    queueMicrotask(() => this.wish.onChange?.(outcome));
  }
}
