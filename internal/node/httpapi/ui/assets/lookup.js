// Looks up the payment or account that the URL's fragment names. Both are 64 hex digits, so it asks for each.
import { byID, element, facts, fill, get, number, table } from "./common.js";

const meanings = {
  pending: "This node holds it. Nothing is promised yet.",
  committed: "Paid, but not anchored: a reset can still undo it.",
  failed: "Did not pay, in a block that is not anchored.",
  reverted: "A reset discarded its block. It is being re-included.",
  final: "Paid and anchored. Nothing can undo it.",
  dropped: "Did not pay, and never can.",
};

const badge = (status) => element("span", `badge ${status}`, status === "final" || status === "dropped" ? status.toUpperCase() : status);
const note = (text) => element("p", "dim", text);
const link = (hex) => Object.assign(element("a", "", element("code", "", `${hex.slice(0, 12)}…`)), { href: `#${hex}` });

function showPayment(receipt) {
  const pairs = [["Payment", element("code", "", receipt.id)]];
  if (receipt.height) pairs.push(["Block", `${receipt.height} of fork ${receipt.fork}`]);
  if (receipt.reason) pairs.push(["Reason", receipt.reason.replaceAll("_", " ")]);
  return [element("p", "", badge(receipt.status), " ", meanings[receipt.status]), element("dl", "", ...facts(pairs))];
}

async function showAccount(address, account) {
  const page = await get(`v1/accounts/${address}/payments?order=newest&limit=5`);
  const rows = page.payments.map(({ payment, receipt }) => [
    badge(receipt.status),
    receipt.reason ? `${number(payment.amount)} unpaid` : (payment.from === payment.to ? "" : payment.to === address ? "+" : "−") + number(payment.amount),
    link(payment.to === address ? payment.from : payment.to),
    payment.reference,
    link(receipt.id),
  ]);
  const balance = (status) => [badge(status), `${number(account[status].balance)}, next nonce ${account[status].nonce}`];
  return [
    element("dl", "", ...facts([balance("final"), balance("committed")])),
    rows.length ? table(["Newest payments", "Amount", "With", "Reference", "ID"], rows) : note("This node has no payments of the account."),
  ];
}

async function find(typed) {
  const hex = typed.trim().toLowerCase().replace(/^0x/, "");
  if (!hex) return [];
  if (!/^[0-9a-f]{64}$/.test(hex)) return [note(`“${typed.slice(0, 100)}” is not an ID or an address: both are 64 hex digits.`)];
  try {
    return showPayment(await get(`v1/payments/${hex}`));
  } catch (error) {
    if (error.refusal !== "not_found") throw error;
  }
  const account = await get(`v1/accounts/${hex}`);
  if (account.committed.exists || account.final.exists) return showAccount(hex, account);
  return [note("This node knows no such payment or account.")];
}

let asked = "";

export async function refreshLookup() {
  const mine = asked;
  const shown = await find(mine).catch((error) => [note(`No answer: ${error.message}`)]);
  if (mine === asked) fill("found", ...shown);
}

function ask(text) {
  asked = byID("query").value = text;
  refreshLookup();
}

const fromFragment = () => new URLSearchParams(`q=${location.hash.slice(1)}`).get("q");

byID("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = encodeURIComponent(byID("query").value.trim());
});
addEventListener("hashchange", () => ask(fromFragment()));
ask(fromFragment());
