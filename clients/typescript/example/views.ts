// What the list says of an order.

import { type Entry, expiryOf, GaveUp, type State } from "../src/index.js";
import type { VoidCost } from "./fees.js";
import { amountText, messageOf } from "./forms.js";

/** How long an order waits for a node before it is signed. It starts afresh if that is cut short. */
export const signingMs = 30_000;

export type Action = "Send" | "Check again" | "Pay again" | "Pay anyway" | "That was this order" | "Cancel";
export type View = [label: string, detail: string, ...actions: Action[]];

/** What the page knows beside the book. */
export interface Facts {
  /** Some tab has a call under way for the order. */
  working: boolean;
  /** The newest fork that the anchor is known to require. */
  fork: bigint;
  fee: bigint;
  /** What the void that took the place of its payment cost, if there is one. */
  voidCost: VoidCost | undefined;
  /** A cancel was asked for in this browser. */
  cancelAsked: boolean;
}

const views: Record<State, View> = {
  recorded: ["Not sent", "Nothing has been sent, and nothing will be unless you ask.", "Send", "Cancel"],
  signed: ["Not sent", "It is signed, and this wallet has not sent it.", "Send", "Cancel"],
  held: [
    "Held",
    "It may have been paid from elsewhere, by a payment that another order has taken, or that can't be checked since it is too old or a node is down.",
    "Check again",
    "Pay anyway",
    "Cancel",
  ],
  sent: ["Sending", "It may have paid, or may yet. Don't enter it again.", "Cancel"],
  cancelling: ["Cancelling", "It may still pay, if it gets there first."],
  lapsed: ["Not paid", "Its payment expired or was replaced.", "Pay again", "Cancel"],
  paid: ["PAID", ""],
  dropped: ["NOT PAID", "The balance was too low."],
  cancelled: ["CANCELLED", ""],
};

const costText = (cost: VoidCost, fee: bigint) =>
  ({
    fee: `cost the fee of ${amountText(fee)}`,
    nothing: "cost nothing",
    unknown: `may have cost the fee of ${amountText(fee)}`,
  })[cost];

/** The fork of the block that an open order's payment was last proven to be in. */
export const certifiedFork = ({ state, outcome }: Entry) =>
  state === "sent" && (outcome?.status === "committed" || outcome?.status === "failed") ? outcome.block.fork : undefined;

export function viewOf(entry: Entry, { working, fork, fee, voidCost, cancelAsked }: Facts): View {
  const { state, match, outcome } = entry;
  const certified = certifiedFork(entry);
  if (certified !== undefined && certified < fork)
    return [
      "Unconfirmed",
      "A reset has undone its block, unless that was final by then. It has paid or may still pay, so don't enter it again.",
    ];
  if (certified !== undefined && outcome?.status === "committed") return ["Committed", "It is in a block, and not yet final."];
  if (certified !== undefined) return ["Failing", "The balance was too low. That is not yet final."];
  if (working && ["recorded", "lapsed", "held"].includes(state))
    return [
      "Connecting",
      `It will be sent if a node answers within ${signingMs / 1000} seconds, and otherwise waits for you.`,
      "Cancel",
    ];
  if (state === "cancelling")
    return [
      views[state][0],
      `${views[state][1]} If not, the cancel costs the fee of ${amountText(fee)}, if the balance covers it.`,
    ];
  if (state === "paid" && cancelAsked) return [views[state][0], "The cancel came too late."];
  if (state === "cancelled" && voidCost) return [views[state][0], `The cancel ${costText(voidCost, fee)}.`];
  if (state === "lapsed" && voidCost) {
    const [label, detail, ...actions] = views[state];
    return [label, `${detail} Freeing its place for later payments ${costText(voidCost, fee)}.`, ...actions];
  }
  if (state === "held" && match) {
    // A payment enters a block at most an hour before it expires.
    const earliest = new Date(Number(expiryOf(match) - 3600n) * 1000).toLocaleString();
    const reference = match.reference ? `reference ${match.reference}` : "no reference";
    return [
      "Held",
      `This amount was sent to this payee with ${reference} some time after ${earliest}, and within an hour of that, from another device or before this browser lost its data. There may be older payments like it.`,
      "That was this order",
      "Pay anyway",
      "Cancel",
    ];
  }
  return views[state];
}

/** A call that ran out of time has not ended a payment that was sent, since the page calls again. */
export function remarksOn(entry: Entry, error: unknown): { waiting: string; problem: string } {
  const { state } = entry;
  if (!error || ["paid", "dropped", "cancelled"].includes(state)) return { waiting: "", problem: "" };
  if (!(error instanceof GaveUp) || (state !== "sent" && state !== "cancelling"))
    return { waiting: "", problem: messageOf(error) };
  if (certifiedFork(entry) !== undefined) return { waiting: "Still waiting for the anchor to make it final.", problem: "" };
  const answers = error.message.split("\n").slice(1).join("\n");
  const waiting = state === "sent" ? "Still waiting for its payment." : "Still waiting for the cancel, a payment of 0.";
  return { waiting: answers ? `${waiting} The nodes' last word on that:\n${answers}` : waiting, problem: "" };
}

export function timeOf({ payment, outcome }: Entry): string {
  if (outcome?.place) return `in a block at ${new Date(Number(outcome.place.time)).toLocaleString()}`;
  return payment ? `with an expiry of ${new Date(Number(expiryOf(payment)) * 1000).toLocaleString()}` : "";
}
