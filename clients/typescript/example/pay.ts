// A page that pays. A real one ships its genesis file and URLs, and keeps its key in WebCrypto.

import { Client, formatAddress, type Outcome, type Payment, parseGenesis, signerOf, Wallet } from "../src/index.js";

const element = (id: string) => document.getElementById(id) as HTMLElement;
const forever = new AbortController().signal;

const words: Record<Outcome["status"], string> = {
  pending: "pending",
  committed: "committed, which a reset could still undo",
  failed: "failed for lack of funds, unless a reset changes that",
  reverted: "undone by a reset, and being included again",
  final: "FINAL",
  dropped: "DROPPED",
};

function report(error: unknown): void {
  element("problem").textContent = String(error);
}

function onSubmit(id: string, act: (form: FormData) => Promise<void>): void {
  const form = element(id) as HTMLFormElement;
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    report("");
    act(new FormData(form)).catch(report);
  });
}

async function follow(wallet: Wallet, payment: Payment): Promise<void> {
  const row = element("payments").appendChild(document.createElement("li"));
  const show = (text: string) => row.replaceChildren(`${payment.amount} to ${formatAddress(payment.to)}: ${text}`);
  show("signed");
  await wallet.settle(payment, "final", { signal: forever, onChange: ({ status }) => show(words[status]) }).catch(show);
}

onSubmit("open", async (form) => {
  const client = new Client({
    genesis: parseGenesis(await (form.get("genesis") as File).text()),
    anchor: String(form.get("anchor")),
    nodes: String(form.get("nodes")).split(","),
  });
  const wallet = new Wallet(client, signerOf(String(form.get("seed"))));
  element("open").hidden = true;
  element("pay").hidden = false;

  onSubmit("pay", async (form) => {
    // An empty form can't be sent, so a double click pays once.
    (element("pay") as HTMLFormElement).reset();
    await follow(wallet, await wallet.sign({ to: String(form.get("to")), amount: BigInt(String(form.get("amount"))) }));
  });
  for (const payment of await wallet.unsettled()) void follow(wallet, payment);

  for await (const { type } of client.events(wallet.address)) {
    if (type !== "gap" && type !== "final") continue;
    const proven = await client.balance(wallet.address).catch(report);
    if (proven) element("balance").textContent = `${formatAddress(wallet.address)} has ${proven.balance}, final and proven.`;
  }
});
