// Says what an entry of a batch is, and what its status means.
import { get } from "./common.js";

// People need not tell these apart.
const alike = { nonce: "payment", order: "payment", transfer: "payment", void: "cancel" };

// A key can be made to begin with an exit's mark, so the node checks the rest.
const isExit = async (address) => address.startsWith("eeeeeeee") && get(`ui/exit?hex=${address}`);

// kindOf takes the kind that the node gives a row.
export async function kindOf(given, { expires, to }) {
  const kind = alike[given] ?? given;
  if (kind === "stop" && expires < 2 ** 32) return "conversion";
  return kind === "payment" && (await isExit(to)) ? "withdrawal" : kind;
}

export const names = {
  payment: "Payment",
  withdrawal: "Withdrawal",
  cancel: "Cancel of an order",
  stop: "Stop of a series of orders",
  conversion: "Conversion of the key to orders",
  change: "A change of the ledger's rules",
  deposit: "Deposit",
  claim: "Claim of withdrawals",
  opening: "Opening of the escrow",
  transaction: "Transaction",
  posting: "Fee and holds of a transaction",
  replay: "The start of a batch that brings revoked payments back",
};

// nameOf takes a transaction's name from its deed, which is the node's account of what it does.
export const nameOf = (kind, deed) => (deed ? deed.kind?.replace(/^./, (first) => first.toUpperCase()) ?? names.payment : names[kind]);

// A transaction's lead and its postings have their account in place of a signature.
export const senderOf = (kind, { from, signature }) => ({ transaction: signature.slice(64), posting: signature.slice(0, 64) })[kind] ?? from;

export const hasPayee = (kind) => ["payment", "withdrawal", "deposit"].includes(kind);
export const movesNothing = (kind) => ["cancel", "stop", "conversion", "change", "transaction", "posting", "replay"].includes(kind);

const ofPayments = {
  pending: "This node took it. Nothing is promised yet.",
  committed: "Paid, but not anchored: a reset can still undo it.",
  failed: "Did not pay, in a block that is not anchored.",
  reverted: "A reset discarded its block. It is being re-included.",
  final: "Paid and anchored. Nothing can undo it.",
  dropped: "Did not pay, and never can.",
};

// tookEffect says that an entry with no payee is in a block. It then works even if it paid no fee, which its receipt calls a failure.
export const tookEffect = (kind, { height }) => !hasPayee(kind) && Boolean(height);

export const statusOf = (kind, receipt) => (tookEffect(kind, receipt) && { dropped: "final", failed: "committed" }[receipt.status]) || receipt.status;

export function meaningOf(pays, { status, height }) {
  if (pays || ["pending", "reverted"].includes(status)) return ofPayments[status];
  if (!height) return "Did not take effect, and never can.";
  return ["final", "dropped"].includes(status) ? "In effect, and anchored. Nothing can undo it." : "In effect, but not anchored: a reset can still undo it.";
}
