import * as v from "valibot";
import type { Chain } from "./chain.js";
import { ensure, hasCode } from "./errors.js";
import { chunksOf, sleep, staysInPatiences, Watchdog } from "./http.js";
import { cutOff, type Node } from "./node.js";
import { fromJSON, type Hex, Receipt, Uint } from "./shapes.js";

/** An event is one node's word, and only a reason to ask for a proof. */
export type ChainEvent =
  /** Events may have been missed, so read the balance and any open receipts again. It always comes first. */
  | { type: "gap"; node: string }
  | { type: "block" | "final"; fork: bigint; height: bigint }
  | { type: "reset"; fork: bigint }
  /** A payment to or from the account has a new receipt. */
  | { type: "payment"; id: Hex };

const longestMessage = 16 << 20;
/** A visit ends once the node has been silent for this long after an event. */
const quietMs = 50;
const longestVisitMs = 1000;

const Block = v.object({ fork: Uint, height: Uint });
const Reset = v.object({ fork: Uint });

/** Yields events until the signal ends, from one node after another. */
export async function* events(chain: Chain, address: Hex, signal: AbortSignal): AsyncGenerator<ChainEvent> {
  const pauseMs = Math.min(Math.max(chain.genesis.blockIntervalMs, 250), 1000);
  /** The feed that last answered. If no other does meanwhile, it goes on where it was, and nothing is missed. */
  let last: Feed | undefined;
  while (!signal.aborted) {
    for (const node of chain.nodes.all) {
      const feed = last?.node === node ? last : new Feed(node, address, chain.patienceMs);
      try {
        for (; !signal.aborted; await sleep(pauseMs, signal)) {
          const heard = await feed.visit(signal);
          last = feed;
          yield* heard;
        }
      } catch {
        // Whatever went wrong, the remedy is the next node.
      }
    }
    await sleep(1000, signal);
  }
}

/**
 * A Feed reads a node's stream in brief visits, each resuming after the last. A browser has six connections
 * to a node for all its tabs, so six streams that stayed open would leave none for a payment.
 */
class Feed {
  #lastID = "";
  /** How far the node had come at the last visit. */
  #reached = "";

  constructor(
    readonly node: Node,
    private readonly address: Hex,
    private readonly patienceMs: number,
  ) {}

  async visit(signal: AbortSignal): Promise<ChainEvent[]> {
    const watchdog = new Watchdog(signal, this.patienceMs);
    try {
      const resume = this.#lastID && `&last_event_id=${encodeURIComponent(this.#lastID)}`;
      const { response, covers } = await this.node.open(`/v1/events?account=${this.address}&batches=1${resume}`, watchdog.signal);
      ensure(!covers.cutOff, cutOff);
      const reached = `${covers.fork} ${covers.height} ${covers.final}`;
      const moved = reached !== this.#reached;
      let lastID = this.#lastID;
      const heard: ChainEvent[] = moved && !resume ? [{ type: "gap", node: this.node.url }] : [];
      // A visit that has nothing to resume after waits for an event, to get its ID.
      watchdog.allow(moved || !resume ? longestVisitMs : quietMs);
      const began = performance.now();
      for await (const message of messagesOf(response, watchdog.signal)) {
        if (performance.now() - began > staysInPatiences * this.patienceMs) return this.#startOver();
        // A visit that ended where its ID can't resume would be followed by the very same one.
        watchdog.allow(this.patienceMs);
        if (message === "unfinished") continue;
        const event = eventOf(message.name, message.data);
        if (event) heard.push(event);
        const sharesID = message.id === lastID || mayShareID(message.name, message.data);
        lastID = message.id;
        if (sharesID) continue;
        if (performance.now() - began > longestVisitMs) break;
        watchdog.allow(quietMs);
      }
      this.#lastID = lastID;
      this.#reached = reached;
      return heard;
    } catch (error) {
      if (!this.#lastID || !hasCode(error, "gone")) throw error;
      return this.#startOver();
    } finally {
      watchdog.end();
    }
  }

  /** The next visit tells of a gap. */
  #startOver(): ChainEvent[] {
    this.#lastID = "";
    this.#reached = "";
    return [];
  }
}

/** Yields a stream's whole messages, and word of one that is still arriving, until the signal ends. It throws if the stream ends first. */
async function* messagesOf(response: Response, signal: AbortSignal) {
  let unfinished = "";
  try {
    for await (const chunk of chunksOf(response)) {
      const messages = (unfinished + chunk).split(/\r?\n\r?\n/);
      unfinished = messages.pop() ?? "";
      ensure(unfinished.length < longestMessage, "the event is too long");
      for (const message of messages) {
        const field = (name: string) => new RegExp(`^${name}:(.*)$`, "m").exec(message)?.[1]?.trim() ?? "";
        if (field("id")) yield { id: field("id"), name: field("event"), data: field("data") };
      }
      if (unfinished) yield "unfinished" as const;
    }
    throw new Error("the stream ended");
  } catch (error) {
    if (!signal.aborted) throw error;
  }
}

/** All the payments that one event dropped outside a block come under one ID. */
function mayShareID(type: string, data: string): boolean {
  return type === "payment" && fromJSON(Receipt, data).status === "dropped";
}

function eventOf(type: string, data: string): ChainEvent | undefined {
  switch (type) {
    case "block":
    case "final":
      return { type, ...fromJSON(Block, data) };
    case "reset":
      return { type, ...fromJSON(Reset, data) };
    case "payment":
      return { type, id: fromJSON(Receipt, data).id };
    default:
      return undefined;
  }
}
