// A wallet's page: the balance, a form that records orders, and their list.

import {
  type Client,
  checkKey,
  exportBook,
  formatAddress,
  hasPast,
  type LedgerRules,
  parseAddress,
  type Rules,
  Unknown,
  Wallet,
} from "../src/index.js";
import { amountText, element, messageOf, onSubmit, parseWhole, part } from "./forms.js";
import { History } from "./history.js";
import { equalIsOpen } from "./list.js";
import { Orders } from "./orders.js";
import { takeRequests } from "./requests.js";
import { lock, setUp } from "./setup.js";

const refreshMs = 500;
const balanceMs = 5000;
const feesMs = 30_000;
const noHistory = "The final payments can't be read";

const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

function takeOrders(client: Client, wallet: Wallet, orders: Orders): void {
  async function readPayee(text: string): Promise<string> {
    const address = parseAddress(text);
    if (text.trim().endsWith(formatAddress(address))) return address;
    const found = await hasAccount(client, address);
    if (found) return address;
    const doubt = found === false ? "it has no account" : "no node answered whether it has an account";
    throw new Error(
      `it has no checksum in its capital letters, and ${doubt}, so a slip would go unnoticed. Get it from the payee with its capitals, or check every digit and enter ${formatAddress(address)}`,
    );
  }
  // An ID holds the time, and the nodes' answers set a wrong clock right.
  const knowsTime = hasAccount(client, wallet.address);
  onSubmit(element("pay"), async (field) => {
    await knowsTime;
    const to = await field("to", readPayee);
    const amount = await field("amount", parseAmount);
    const reference = await field("reference", (text) => (text.trim() ? parseWhole(text) : 0n));
    const name = await field("order", (text) => text.trim() && checkKey(text, "it")); // The field has no limit, since a name that is cut short is another.
    await orders.enter({ key: name || wallet.newId(), to: formatAddress(to), amount, reference });
  });
}

function parseAmount(text: string): bigint {
  const amount = parseWhole(text);
  if (amount === 0n) throw new Error("0 would pay nothing, and still cost the fee");
  return amount;
}

/** Gives undefined if the nodes don't say. */
const hasAccount = (client: Client, address: string) =>
  client.account(address, { signal: AbortSignal.timeout(balanceMs) }).then(
    ({ committed }) => committed.balance + committed.nonce > 0n,
    () => undefined,
  );

/** Takes the refusal of an equal order away once no order is open. */
async function refreshOrders(orders: Orders): Promise<void> {
  const problem = part(element("pay"), "problem");
  if (!(await orders.refresh()) && problem.textContent === equalIsOpen) problem.textContent = "";
}

async function saveOldBook(client: Client, address: string): Promise<void> {
  const href = URL.createObjectURL(new Blob([await exportBook(client, address)], { type: "application/json" }));
  Object.assign(document.createElement("a"), { href, download: "book.json" }).click();
}

/** Each of these troubles is shown for as long as it lasts. */
const troubles = { orders: "", oldBook: "", balance: "", history: "" };

async function watched(what: keyof typeof troubles, heading: string, work: Promise<void>): Promise<void> {
  troubles[what] = await work.then(
    () => "",
    (error: unknown) => `${heading}: ${messageOf(error)}`,
  );
  show("trouble", Object.values(troubles).join("\n").trim());
}

function show(id: string, text: string): void {
  if (element(id).textContent !== text) element(id).textContent = text;
}

async function showFinalBalance(client: Client, address: string): Promise<void> {
  // Once the trouble shows, a slow link or device gets all the time that it needs.
  const options = troubles.balance ? {} : { signal: AbortSignal.timeout(balanceMs) };
  const balance = await client.balance(address, options).then(
    ({ balance }) => balance,
    (error: unknown) => (error instanceof Unknown ? 0n : Promise.reject(error)),
  );
  show("balance", `Balance (final): ${amountText(balance)}`);
}

/** The last figure stays while the nodes don't say, as the balance does. */
async function showReserved(client: Client, address: string): Promise<void> {
  const holdings = await client.holdings(address, { signal: AbortSignal.timeout(balanceMs) }).catch(() => undefined);
  if (holdings) show("reserved", holdings.reserved ? `On hold, besides that: ${amountText(holdings.reserved)}` : "");
}

async function showCommittedBalance(client: Client, address: string, orders: Orders): Promise<void> {
  const account = await client.account(address, { signal: AbortSignal.timeout(balanceMs) }).catch(() => undefined);
  show("committed", `Committed, which a reset can undo: ${account ? amountText(account.committed.balance) : "not known now"}`);
  if (!account) return;
  element("migrating").hidden = !hasPast(account.committed);
  orders.noteAccount(account);
}

/** Reads the balance when an event says that it may have changed. Events stop in an outage, so it also does so on a timer. */
async function followBalance(client: Client, address: string, history: History, orders: Orders): Promise<void> {
  let wake = () => {};
  let reading = false;
  void (async () => {
    for await (const { type } of client.events(address)) if (type === "payment" || type === "gap") wake();
  })();
  for (;;) {
    const changed = new Promise<void>((resolve) => {
      wake = resolve;
    });
    // Ten proofs may take longer than the balance, which must not wait for them.
    if (!reading) {
      reading = true;
      void watched("history", noHistory, history.refresh()).then(() => (reading = false));
    }
    await Promise.all([
      watched("balance", "The balance can't be read, and may be out of date", showFinalBalance(client, address)),
      showReserved(client, address),
      showCommittedBalance(client, address, orders),
    ]);
    await Promise.race([changed, pause(balanceMs)]);
  }
}

function feesText({ fee, opening_fee }: LedgerRules): string {
  return amountText(fee) + (opening_fee ? `, and ${amountText(opening_fee)} more for a name or a payee with no account,` : "");
}

async function followFees(client: Client, tell: (rules: Rules) => void): Promise<void> {
  for (; ; await pause(feesMs)) {
    const rules = await client.rules().catch(() => undefined); // the balance's trouble says why
    if (!rules) continue;
    tell(rules);
    const changes = rules.toCome.map(
      (change) => ` It is ${feesText(change.rules)} from ${new Date(Number(change.date)).toLocaleString()}.`,
    );
    show("fee", `The fee of ${feesText(rules.inForce)} comes on top.${changes.join("")}`);
  }
}

const { client, signer } = await setUp();
const wallet = new Wallet(client, signer);
const orders = new Orders(client, wallet);
const history = new History(client, wallet.address);
element("more").onclick = () => void watched("history", noHistory, history.more());
element("chain").textContent = client.genesis.name;
element("address").textContent = formatAddress(wallet.address);
element("export").onclick = () => void watched("oldBook", "The old book can't be read", saveOldBook(client, wallet.address));
element("lock").onclick = lock;
takeOrders(client, wallet, orders);
element("opened").hidden = false;
void followFees(client, takeRequests(client, orders));
void followBalance(client, wallet.address, history, orders);
void (async () => {
  for (; ; await pause(refreshMs)) await watched("orders", "The orders can't be read", refreshOrders(orders));
})();
