import * as v from "valibot";
import type { Chain } from "./chain.js";
import { ensure } from "./errors.js";
import { chunksOf, sleep, Watchdog } from "./http.js";
import type { Node } from "./node.js";
import { fromJSON, type Hex, Receipt, Uint } from "./shapes.js";

/** An event is one node's word, and only a reason to ask for a proof. */
export type ChainEvent =
  /** Events may have been missed, so read the balance and any open receipts again. Every stream starts with one. */
  | { type: "gap"; node: string }
  | { type: "block" | "final"; fork: bigint; height: bigint }
  | { type: "reset"; fork: bigint }
  /** A payment to or from the account has a new receipt. */
  | { type: "payment"; id: Hex };

/** Three of a node's heartbeats. */
const silenceMs = 15_000;
const longestLine = 1 << 20;

const Block = v.object({ fork: Uint, height: Uint });
const Reset = v.object({ fork: Uint });

/** Yields events until the signal ends, from one node after another. */
export async function* events(chain: Chain, address: Hex, signal: AbortSignal): AsyncGenerator<ChainEvent> {
  while (!signal.aborted) {
    for (const node of chain.nodes.all) {
      try {
        yield* stream(chain, node, address, signal);
      } catch {
        // Whatever ended the stream, the remedy is the next node.
      }
    }
    await sleep(1000, signal);
  }
}

/** An EventSource would hide the comments, which are how a node says that it is alive or cut off. */
async function* stream(chain: Chain, node: Node, address: Hex, signal: AbortSignal): AsyncGenerator<ChainEvent> {
  const watchdog = new Watchdog(signal, chain.patienceMs);
  try {
    const { response, covers } = await node.open(`/v1/events?account=${address}`, watchdog.signal);
    if (covers.cutOff) return;
    watchdog.allow(silenceMs);
    yield { type: "gap", node: node.url };
    let [name, unfinished] = ["", ""];
    for await (const chunk of chunksOf(response)) {
      const lines = (unfinished + chunk).split(/\r?\n/);
      unfinished = lines.pop() ?? "";
      ensure(unfinished.length < longestLine, "the line is too long");
      for (const line of lines) {
        watchdog.allow(silenceMs);
        if (line === ": cut_off") return;
        if (line.startsWith("event:")) name = line.slice("event:".length).trim();
        const event = line.startsWith("data:") && eventOf(name, line.slice("data:".length));
        if (event) yield event;
      }
    }
  } finally {
    watchdog.end();
  }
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
