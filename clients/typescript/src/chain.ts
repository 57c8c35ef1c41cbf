import type { Ancestry } from "./ancestry.js";
import type { Anchor } from "./anchor.js";
import { ensure } from "./errors.js";
import type { Nodes } from "./failover.js";
import type { Genesis } from "./genesis.js";
import type { Members } from "./members.js";
import { type Covers, cutOff } from "./node.js";

/** A Chain is what the calls of one client share. */
export interface Chain {
  genesis: Genesis;
  nodes: Nodes;
  anchor: Anchor;
  members: Members;
  floor: Floor;
  ancestry: Ancestry;
  patienceMs: number;
}

export type Position = { fork: bigint; height: bigint };

/** Orders blocks. Every block of a fork is later than all of the forks before it. */
export const compare = (a: Position, b: Position): number => Number(a.fork - b.fork || a.height - b.height);

/** A Floor is how far signatures have shown the chain to have come. An answer from below it is stale. */
export class Floor {
  constructor(
    private head: Position = { fork: 0n, height: 0n },
    private final = 0n,
  ) {}

  raise(block: Position, anchored: boolean): void {
    if (compare(block, this.head) > 0) this.head = block;
    if (anchored && block.height > this.final) this.final = block.height;
  }

  /** A call keeps the floor that it began with, or proofs that arrive meanwhile could stay ahead of its answers. */
  copy(): Floor {
    return new Floor(this.head, this.final);
  }

  check(covers: Covers): void {
    ensure(!covers.cutOff, cutOff);
    ensure(
      compare(covers, this.head) >= 0,
      `it is behind: it has not reached block ${this.head.height} of fork ${this.head.fork}`,
    );
    this.checkFinal(covers.final);
  }

  checkFinal(height: bigint): void {
    ensure(height >= this.final, `it is behind: block ${this.final} is anchored, and not yet final there`);
  }
}

/** Adds the anchor's last word to what proofs have shown. Its fork is not kept, since a restore can lose a reset. */
export function floorNow({ floor, anchor: { last } }: Chain): Floor {
  const raised = floor.copy();
  // The checkpoint is still of the old fork until the new one has anchored a block.
  if (last) raised.raise({ fork: last.fork, height: last.checkpoint.height }, true);
  return raised;
}
