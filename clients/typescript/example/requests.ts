// The form that pays a payment request. A shop's page or a scanner may put the link after a # in this page's address.

import { type Client, describeRequest, formatAddress, orderOfRequest, parseRequest } from "../src/index.js";
import { element, onSubmit } from "./forms.js";
import type { Orders } from "./orders.js";

export function takeRequests(client: Client, orders: Orders): void {
  const form = element<HTMLFormElement>("request");
  const input = form.elements.namedItem("link") as HTMLInputElement;
  function read(link: string) {
    const request = parseRequest(link);
    if (request.chain !== client.genesis.chainID) throw new Error("it is for another chain");
    return request;
  }
  function showWords(): void {
    try {
      element("asked").textContent = describeRequest(read(input.value));
    } catch {
      element("asked").textContent = ""; // The button says what is wrong.
    }
  }
  input.oninput = showWords;
  // Only when the page loads, or another page could swap the link just before a click.
  input.value = location.hash.slice(1);
  history.replaceState(null, "", location.pathname + location.search);
  showWords();
  onSubmit(form, async (field) => {
    const request = await field("link", read);
    const { key, transfers } = orderOfRequest(request);
    const amount = transfers.reduce((sum, { amount }) => sum + amount, 0n);
    const to = transfers.map(({ to }) => formatAddress(to)).join(" and ");
    await orders.enter({ key, to, amount, reference: 0n, link: input.value });
    element("asked").textContent = "";
  });
}
