// What the list says of an order.

import { type Entry, expiryOf, GaveUp, kindOf, Refusal, type State } from "../src/index.js";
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
  /** What its cancel has cost, or else what one costs now, if that is known. */
  fee: bigint | undefined;
  /** A cancel was asked for in this browser. */
  cancelAsked: boolean;
  /** The wallet has been paid, but has no final account yet. */
  awaitsFunds: boolean;
}

const views: Record<State, View> = {
  recorded: ["Not sent", "Nothing has been sent, and nothing will be unless you ask. A cancel costs the fee.", "Send", "Cancel"],
  signed: ["Not sent", "It is signed, and this wallet has not sent it.", "Send", "Cancel"],
  held: [
    "Held",
    "An earlier wallet may have paid it, by a payment that no node still shows.",
    "Check again",
    "Pay anyway",
    "Cancel",
  ],
  sent: ["Sending", "It may have paid, or may yet. Don't enter it again.", "Cancel"],
  cancelling: ["Cancelling", "It may still pay, if it gets there first."],
  lapsed: [
    "Not paid",
    "Its payment expired or was replaced, and no other had paid it when it was last looked up.",
    "Pay again",
    "Cancel",
  ],
  unverified: [
    "Paid, on unknown terms",
    "An order of this name has paid, but no node still shows how much or to whom.",
    "Check again",
  ],
  paid: ["PAID", ""],
  dropped: ["NOT PAID", "The balance was too low. To pay it, enter it again, with no name or under a new name."],
  cancelled: ["CANCELLED", ""],
};

export const lacksAccount = (error: unknown) => error instanceof Refusal && error.code === "unknown_sender";

const feeText = (fee?: bigint) => (fee === undefined ? "the fee" : `the fee of ${amountText(fee)}`);

/** A void is free if the balance does not cover its fee. */
function cancelCost({ outcome, void: signed }: Entry, fee: string): string {
  if (outcome && kindOf(outcome.payment) === "void")
    return outcome.status === "final" ? `The cancel cost ${fee}.` : "The cancel cost nothing.";
  return signed || outcome ? `The cancel may have cost ${fee}.` : "";
}

/** The fork of the block that an open order's payment was last proven to be in. */
export const certifiedFork = ({ state, outcome }: Entry) =>
  state === "sent" && (outcome?.status === "committed" || outcome?.status === "failed") ? outcome.block.fork : undefined;

export function viewOf(entry: Entry, { working, fork, fee, cancelAsked, awaitsFunds }: Facts): View {
  const { state, match, outcome } = entry;
  const certified = certifiedFork(entry);
  if (certified !== undefined && certified < fork)
    return [
      "Unconfirmed",
      "A reset has undone its block, unless that was final by then. It has paid or may still pay, so don't enter it again.",
    ];
  if (certified !== undefined && outcome?.status === "committed") return ["Committed", "It is in a block, and not yet final."];
  if (certified !== undefined) return ["Failing", "The balance was too low. That is not yet final."];
  if (working && cancelAsked && state === "recorded") return ["Cancelling", "Nothing has been sent for it."];
  if (working && awaitsFunds && state === "recorded")
    return ["Waiting", "This wallet's first funds are not final yet. The order will be sent once they are.", "Cancel"];
  if ((state === "cancelled" || state === "dropped") && !entry.payment && !entry.void && !cancelAsked)
    return [
      "NOT SENT",
      `This name was used before, for an order that ${state === "dropped" ? "did not pay" : "was cancelled"}. Nothing was charged now. To pay this one, give it a new name.`,
    ];
  if (working && ["recorded", "lapsed", "held"].includes(state))
    return [
      "Connecting",
      `It will be sent if a node answers within ${signingMs / 1000} seconds, and otherwise waits for you.`,
      "Cancel",
    ];
  if (state === "cancelling")
    return [views[state][0], `${views[state][1]} If not, the cancel costs ${feeText(fee)}, if the balance covers it.`];
  if (state === "paid" && cancelAsked) return [views[state][0], "The cancel came too late."];
  if (state === "cancelled") return [views[state][0], cancelCost(entry, feeText(fee))];
  if (state === "held" && match) {
    // A payment enters a block at most an hour before it expires.
    const earliest = new Date(Number(expiryOf(match) - 3600n) * 1000).toLocaleString();
    const reference = match.reference ? `reference ${match.reference}` : "no reference";
    return [
      "Held",
      `${amountText(match.amount)} was sent to ${match.to === entry.to ? "this" : "another"} payee with ${reference} some time after ${earliest}, and within an hour of that, by an earlier wallet. There may be older payments like it.`,
      "That was this order",
      "Pay anyway",
      "Cancel",
    ];
  }
  return views[state];
}

/** Ends a sentence for someone who enters an order's name again. */
export function adviceOn({ state }: Entry): string {
  if (state === "paid") return "and it has paid. A second payment needs a new name.";
  if (state === "dropped") return "and it did not pay. To pay it, give it a new name.";
  if (state === "cancelled") return "and it was cancelled. To pay it, give it a new name.";
  return "and it is still open below.";
}

/** How the ledger has had an order's name before: with other terms, or with a date that its cancel lacked. */
export type Reuse = "terms" | "date";

const reuses: Record<Reuse, string> = {
  terms: "This name was used before, for this payment. What you entered has not been paid.",
  date: "Another program has paid under this name, with a date. The cancel has not undone that, so don't pay it again.",
};

/** A call that ran out of time has not ended a payment that was sent, since the page calls again. */
export function remarksOn(
  entry: Entry,
  error: unknown,
  reuse: Reuse | undefined,
  cancelAsked: boolean,
): { waiting: string; problem: string } {
  const { state } = entry;
  if (reuse) return { waiting: "", problem: reuses[reuse] };
  if (!error || ["paid", "dropped", "cancelled"].includes(state)) return { waiting: "", problem: "" };
  if (lacksAccount(error)) {
    const cancel = cancelAsked ? "Nothing was cancelled, and nothing will be sent unless you ask. " : "";
    return {
      waiting: "",
      problem: `${cancel}This wallet has no account, so it can't send or cancel anything until someone pays it.`,
    };
  }
  if (!(error instanceof GaveUp) || (state !== "sent" && state !== "cancelling"))
    return { waiting: "", problem: messageOf(error) };
  if (certifiedFork(entry) !== undefined) return { waiting: "Still waiting for the anchor to make it final.", problem: "" };
  const answers = messageOf(error).split("\n").slice(1).join("\n");
  const waiting = state === "sent" ? "Still waiting for its payment." : "Still waiting for the cancel, a payment of 0.";
  return { waiting: answers ? `${waiting} The nodes' last word on that:\n${answers}` : waiting, problem: "" };
}

export function timeOf({ payment, outcome }: Entry): string {
  if (outcome?.place) return `in a block at ${new Date(Number(outcome.place.time)).toLocaleString()}`;
  return payment ? `with an expiry of ${new Date(Number(expiryOf(payment)) * 1000).toLocaleString()}` : "";
}
