// A wallet's page: the balance, a form that records orders, and their list.

import { type Client, formatAddress, newSeed, parseAddress, Unknown, Wallet } from "../src/index.js";
import { amountText, element, messageOf, onSubmit, parseWhole } from "./forms.js";
import { Orders } from "./orders.js";
import { lock, setUp } from "./setup.js";

const refreshMs = 500;
const balanceMs = 5000;

const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

function takeOrders(wallet: Wallet, orders: Orders): void {
  onSubmit(element("pay"), async (field) => {
    const to = await field("to", parseAddress);
    const amount = await field("amount", parseWhole);
    const reference = await field("reference", (text) => (text.trim() ? parseWhole(text) : 0n));
    const twin = (await wallet.pending()).some(
      (open) => open.to === to && open.amount === amount && open.reference === reference,
    );
    if (twin) throw new Error("An equal order is still open below. Let it end or cancel it, or give this one another reference.");
    const key = newSeed();
    let ended: unknown;
    void orders.pay({ key, to, amount, reference }).then((error) => {
      ended = error;
    });
    // The form is cleared only once the book has the order, and from then on the list answers for it.
    for (; ; await pause(50)) {
      const error = ended;
      if (await wallet.order(key)) return orders.refresh();
      if (error) throw error;
    }
  });
}

/** Each of these troubles is shown for as long as it lasts. */
const troubles = { book: "", balance: "" };

async function watched(what: keyof typeof troubles, heading: string, work: Promise<void>): Promise<void> {
  troubles[what] = await work.then(
    () => "",
    (error: unknown) => `${heading}: ${messageOf(error)}`,
  );
  const text = Object.values(troubles).join("\n").trim();
  if (element("trouble").textContent !== text) element("trouble").textContent = text;
}

async function showBalance(client: Client, address: string): Promise<void> {
  const text = await client.balance(address, { signal: AbortSignal.timeout(balanceMs) }).then(
    ({ balance }) => `Balance: ${amountText(balance)}`,
    (error: unknown) => (error instanceof Unknown ? "This address has never been paid." : Promise.reject(error)),
  );
  if (element("balance").textContent !== text) element("balance").textContent = text;
}

/** Reads the balance when an event says that it may have changed. Events stop in an outage, so it also does so on a timer. */
async function followBalance(client: Client, address: string): Promise<void> {
  let wake = () => {};
  void (async () => {
    for await (const { type } of client.events(address)) if (type === "payment" || type === "gap") wake();
  })();
  for (;;) {
    const changed = new Promise<void>((resolve) => {
      wake = resolve;
    });
    await watched("balance", "The balance can't be read, and may be out of date", showBalance(client, address));
    await Promise.race([changed, pause(balanceMs)]);
  }
}

const { client, signer } = await setUp();
const wallet = new Wallet(client, signer);
const orders = new Orders(wallet);
element("chain").textContent = client.genesis.name;
element("fee").textContent = amountText(client.genesis.fee);
element("address").textContent = formatAddress(wallet.address);
element("lock").onclick = lock;
takeOrders(wallet, orders);
element("opened").hidden = false;
void followBalance(client, wallet.address);
void (async () => {
  for (; ; await pause(refreshMs)) await watched("book", "The orders can't be read", orders.refresh());
})();
