// What the list says of an order.

import { GaveUp, NoFunds, Refusal, Unsettled } from "../src/index.js";
import { messageOf } from "./forms.js";
import { type Entry, isClosed } from "./list.js";

/** How long an order waits for a node before it is signed. */
export const signingMs = 30_000;

/** The page keeps sending an order for 20 minutes. After that it only looks, so that nothing pays days later unasked. */
export const isWanted = ({ askedAt }: Entry) => Math.abs(Date.now() - askedAt) < 20 * 60_000;

export type Action = "Send" | "Cancel";
export type View = [label: string, detail: string, ...actions: Action[]];

/** What the page knows beside the list. */
export interface Facts {
  /** Some tab has a call under way for the order. */
  working: boolean;
  /** The newest fork that the anchor is known to require. */
  fork: bigint;
  /** The wallet has been paid, but has no final account yet. */
  awaitsFunds: boolean;
  /** How this tab's last call for the order failed. */
  problem: unknown;
}

export const lacksAccount = (error: unknown) => error instanceof Refusal && error.code === "unknown_sender";

export function viewOf(entry: Entry, { working, fork, awaitsFunds, problem }: Facts): View {
  const { state, cancelAsked, remark } = entry;
  if (state === "paid" && entry.earlier)
    return [
      "PAID EARLIER",
      `Nothing was paid now, and a second payment needs a new ${entry.link ? "request" : "name"}. ${remark ?? ""}`,
    ];
  if (state === "invalid") return ["NOT SENT", `No wallet can sign it, so enter it anew: ${remark}`];
  if (state === "expired") return ["EXPIRED", "The request is past its time, and is not paid. Ask its payee for a new one."];
  if (state === "paid") return ["PAID", cancelAsked ? "The cancel came too late." : ""];
  if (state === "refused")
    return ["REFUSED", `This name was used before, so look at the final payments before you pay it anew: ${remark}`];
  if (state === "cancelled")
    return [
      "CANCELLED",
      cancelAsked
        ? "The cancel's fee is among the final payments."
        : "This name was cancelled elsewhere. To pay it, give it a new name.",
    ];
  if (cancelAsked)
    return [
      "Cancelling",
      state === "unsent"
        ? "Nothing has been sent for it."
        : "It may still pay, if it gets there first. If not, the cancel costs the fee.",
    ];
  if (state === "committed" && (entry.fork ?? fork) < fork)
    return [
      "Unconfirmed",
      "A reset has undone its block, unless that was final by then. It has paid or may still pay, so don't enter it again.",
    ];
  if (state !== "unsent" && !isWanted(entry))
    return [
      "Open",
      "It is not known to have paid, and this page has stopped sending it. Don't enter it again.",
      "Send",
      "Cancel",
    ];
  if (state === "committed") return ["Committed", "It is in a block, and not yet final."];
  if (problem instanceof NoFunds)
    return ["Needs money", "It stays open, and may pay as soon as the balance covers it.", "Send", "Cancel"];
  if (state === "sent") return ["Sending", "It may have paid, or may yet. Don't enter it again.", "Cancel"];
  if (working && awaitsFunds)
    return ["Waiting", "This wallet's first funds are not final yet. The order will be sent once they are.", "Cancel"];
  if (working)
    return [
      "Connecting",
      `It will be sent if a node answers within ${signingMs / 1000} seconds, and otherwise waits for you.`,
      "Cancel",
    ];
  return ["Not sent", "Nothing has been sent, and nothing will be unless you ask. A cancel costs the fee.", "Send", "Cancel"];
}

/** A call that ran out of time has not ended a transaction that was sent, since the page calls again. */
export function remarksOn(entry: Entry, failure: unknown): { waiting: string; problem: string } {
  const error = failure instanceof Unsettled ? failure.cause : failure;
  const saying = (problem: string, waiting = "") => ({ waiting, problem });
  if (!error || isClosed(entry)) return saying("");
  if (failure instanceof NoFunds)
    return saying(entry.cancelAsked ? "The balance does not cover the cancel's fee, so the order is still open." : "");
  if (lacksAccount(error))
    return saying("This wallet has no account, so it can't send or cancel anything until someone pays it.");
  if (!(error instanceof GaveUp) || (entry.state === "unsent" && !entry.cancelAsked)) return saying(messageOf(error));
  if (entry.state === "committed") return saying("", "Still waiting for the anchor to make it final.");
  const answers = messageOf(error).split("\n").slice(1).join("\n");
  const waiting = `Still waiting for ${entry.cancelAsked ? "the cancel" : "its transaction"}.`;
  return saying("", answers ? `${waiting} The nodes' last word on that:\n${answers}` : waiting);
}
