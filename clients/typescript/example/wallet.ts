// A wallet's page: the balance, a form that records orders, and their list.

import {
  alike,
  type Client,
  checkKey,
  formatAddress,
  type LedgerRules,
  needsConversion,
  parseAddress,
  Unknown,
  Wallet,
} from "../src/index.js";
import { amountText, element, messageOf, onSubmit, parseWhole, part } from "./forms.js";
import { History } from "./history.js";
import { Orders } from "./orders.js";
import { lock, setUp } from "./setup.js";
import { adviceOn } from "./views.js";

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
  onSubmit(element("pay"), async (field) => {
    const to = await field("to", readPayee);
    const amount = await field("amount", parseAmount);
    const reference = await field("reference", (text) => (text.trim() ? parseWhole(text) : 0n));
    const key = (await field("order", parseName)) || wallet.newKey();
    // No other tab may enter an order between the look at the book and the write to it.
    await navigator.locks.request(`kestrel-entering/${wallet.address}`, () =>
      enter(wallet, orders, key, { to, amount, reference }),
    );
  });
}

function parseAmount(text: string): bigint {
  const amount = parseWhole(text);
  if (amount === 0n) throw new Error("0 would pay nothing, and still cost the fee");
  return amount;
}

/** The field has no limit of its own, since a name that is cut short is another name. */
function parseName(text: string): string {
  const name = text.trim();
  if (name) checkKey(name, "it");
  return name;
}

/** Gives undefined if the nodes don't say. */
const hasAccount = (client: Client, address: string) =>
  client.account(address, { signal: AbortSignal.timeout(balanceMs) }).then(
    ({ committed }) => committed.balance + committed.nonce > 0n,
    () => undefined,
  );

const equalIsOpen = "An equal order is still open below. Let it end or cancel it, or give both a reference of their own.";
let refused: Parameters<typeof alike>[0] | undefined;

/** Takes that refusal away once the other order has closed. */
async function reviewRefusal(wallet: Wallet): Promise<void> {
  const [terms, problem] = [refused, part(element("pay"), "problem")];
  if (!terms || problem.textContent !== equalIsOpen || (await wallet.pending()).some((open) => alike(open, terms))) return;
  if (terms === refused && problem.textContent === equalIsOpen) problem.textContent = "";
}

/** Returns once the book has the order. From then on the list answers for it. */
async function enter(
  wallet: Wallet,
  orders: Orders,
  key: string,
  terms: { to: string; amount: bigint; reference: bigint },
): Promise<void> {
  if ((await wallet.pending()).some((open) => alike(open, terms))) {
    refused = terms;
    throw new Error(equalIsOpen);
  }
  const known = await wallet.order(key);
  if (known) throw new Error(`There is already an order of this name, for ${amountText(known.amount)}, ${adviceOn(known)}`);
  let ended: unknown;
  void orders.pay({ key, ...terms, to: formatAddress(terms.to) }).then((error) => {
    ended = error;
  });
  for (; ; await pause(50)) {
    const error = ended;
    if (await wallet.order(key)) return orders.refresh();
    if (error) throw error;
  }
}

/** Each of these troubles is shown for as long as it lasts. */
const troubles = { book: "", balance: "", history: "" };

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

async function showCommittedBalance(client: Client, address: string, orders: Orders): Promise<void> {
  const account = await client.account(address, { signal: AbortSignal.timeout(balanceMs) }).catch(() => undefined);
  show("committed", `Committed, which a reset can undo: ${account ? amountText(account.committed.balance) : "not known now"}`);
  if (!account) return;
  element("converting").hidden = !needsConversion(account.committed);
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
      showCommittedBalance(client, address, orders),
    ]);
    await Promise.race([changed, pause(balanceMs)]);
  }
}

function feesText({ fee, opening_fee }: LedgerRules): string {
  return amountText(fee) + (opening_fee ? `, or ${amountText(fee + opening_fee)} for a payee with no account,` : "");
}

async function followFees(client: Client, orders: Orders): Promise<void> {
  for (; ; await pause(feesMs)) {
    const rules = await client.rules().catch(() => undefined); // the balance's trouble says why
    if (!rules) continue;
    const changes = rules.toCome.map(
      (change) => ` It is ${feesText(change.rules)} from ${new Date(Number(change.date)).toLocaleString()}.`,
    );
    orders.fee = rules.inForce.fee;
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
element("lock").onclick = lock;
takeOrders(client, wallet, orders);
element("opened").hidden = false;
void followFees(client, orders);
void followBalance(client, wallet.address, history, orders);
void (async () => {
  for (; ; await pause(refreshMs))
    await watched(
      "book",
      "The orders can't be read",
      orders.refresh().then(() => reviewRefusal(wallet)),
    );
})();
