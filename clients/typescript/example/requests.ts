// The form that pays a payment request. A shop's page or a scanner may put the link after a # in this page's address.

import {
  type Client,
  describeRequest,
  formatAddress,
  orderOfRequest,
  type PaymentRequest,
  parseRequest,
  type Rules,
} from "../src/index.js";
import { amountText, element, onSubmit, part } from "./forms.js";
import type { Orders } from "./orders.js";

const totalOf = (request: PaymentRequest) => orderOfRequest(request).transfers.reduce((sum, { amount }) => sum + amount, 0n);

function previewOf(request: PaymentRequest, rules?: Rules): string {
  const { expires, shares = [] } = request;
  // Each transfer costs the fee, and the request's record the opening fee.
  const fee = rules && amountText(rules.inForce.fee * BigInt(1 + shares.length) + rules.inForce.opening_fee);
  const opening = rules?.inForce.opening_fee
    ? `, with ${amountText(rules.inForce.opening_fee)} more for each payee that has no account`
    : "";
  const end = expires ? ` It ${Number(expires) < Date.now() ? "has expired" : "expires"} at ${expires.toLocaleString()}.` : "";
  return `${describeRequest(request)}That is ${amountText(totalOf(request))} in all, and ${fee ? `a fee of ${fee}` : "the fee"} on top${opening}.${end}`;
}

/** Returns a function that takes the chain's rules whenever they have been read. */
export function takeRequests(client: Client, orders: Orders): (rules: Rules) => void {
  let rules: Rules | undefined;
  const form = element<HTMLFormElement>("request");
  const input = form.elements.namedItem("link") as HTMLInputElement;
  function read(link: string) {
    const request = parseRequest(link);
    if (request.chain !== client.genesis.chainID) throw new Error("it is for another chain");
    return request;
  }
  function showWords(): void {
    try {
      element("asked").textContent = previewOf(read(input.value), rules);
    } catch {
      element("asked").textContent = ""; // The button says what is wrong.
    }
  }
  input.oninput = showWords;
  function takeLink(): void {
    const link = location.hash.slice(1);
    history.replaceState(null, "", location.pathname + location.search);
    if (!link) return;
    // Only an empty field takes it, or another page could swap the link just before a click.
    part(form, "problem").textContent = input.value
      ? "Another link was opened. To see it, empty this field and open it again."
      : "";
    input.value ||= link;
    showWords();
    form.scrollIntoView({ block: "center" });
  }
  addEventListener("hashchange", takeLink);
  takeLink();
  onSubmit(form, async (field) => {
    const request = await field("link", read);
    const { key, transfers } = orderOfRequest(request);
    const to = transfers.map(({ to }) => formatAddress(to)).join(" and ");
    await orders.enter({ key, to, amount: totalOf(request), reference: 0n, link: input.value });
    element("asked").textContent = "";
  });
  return (read) => {
    rules = read;
    showWords();
  };
}
