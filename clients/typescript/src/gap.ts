// A key's first order waits for its payments by nonce that a reset has revoked. Those may wait for nonces that nothing holds.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import type { Visit } from "./failover.js";
import { paymentID } from "./hashes.js";
import { orGiveUp } from "./http.js";
import type { Signer } from "./key.js";
import { orderLifeSeconds } from "./kinds.js";
import type { Node } from "./node.js";
import { Anything, min } from "./shapes.js";

/** Nodes count no more. */
const mostMissing = 1000n;

/** A node's word that so many of a key's first nonces are missing. */
export class RevokedGap extends Error {
  constructor(readonly missing: bigint) {
    super("it says that the key's revoked payments wait for a nonce that nothing holds");
  }
}

/** A Gap is voided as far as enough nodes say. One liar could otherwise spend the key's fees, or free a payment that was left behind it on purpose. */
export class Gap {
  readonly #said = new Map<Node, bigint>();
  /** Each is signed once, since a signer may ask its owner. */
  readonly #voids: Promise<string>[] = [];

  constructor(
    private readonly chain: Chain,
    private readonly signer: Signer,
    private readonly since: bigint,
  ) {}

  /** Takes a node's word, and gives that node the voids once enough have said so. */
  async close({ node, signal }: Visit, { missing }: RevokedGap): Promise<void> {
    this.#said.set(node, missing);
    if (!this.chain.nodes.enough(this.#said.keys())) return;
    const count = [...this.#said.values()].reduce(min, mostMissing);
    for (let nonce = 0; nonce < count; nonce++) {
      const signing = this.#voids[nonce] ?? this.#sign(nonce);
      this.#voids[nonce] = signing;
      await node.ask("/v1/payments", Anything, signal, { body: await orGiveUp(signing, signal, "the signer") });
    }
  }

  async #sign(nonce: number): Promise<string> {
    const [{ address }, expires] = [this.signer, this.since + orderLifeSeconds];
    const terms = { from: address, to: address, amount: 0n, nonce: BigInt(nonce), expires, reference: 0n };
    const signature = bytesToHex(await this.signer.sign(hexToBytes(paymentID(this.chain.genesis.chainID, terms))));
    return JSON.stringify({ ...terms, amount: "0", nonce, expires: Number(expires), reference: "0", signature });
  }
}
