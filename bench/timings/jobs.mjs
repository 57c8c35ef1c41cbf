// Takes the steps of jobs.go through the TypeScript client. It prints each one's name and its times in milliseconds, as a line of JSON.

import { readFileSync } from "node:fs";
import { Client, formatAddress, linkOf, newSeed, parseGenesis, parseRequest, signerOf, Wallet } from "../../clients/typescript/dist/index.js";

const [genesis, anchor, nodes, ownersSeed, shopsSeed, times] = process.argv.slice(2);
const client = new Client({ genesis: parseGenesis(readFileSync(genesis, "utf8")), anchor, nodes: nodes.split(",") });
const [owner, second, shop] = [ownersSeed, newSeed(), shopsSeed].map(signerOf);
const [account, to, until] = [owner.address, formatAddress(shop.address), new Date(Date.now() + 3_600_000)];

async function step(name, call, count = Number(times)) {
  const ms = [];
  for (let i = 0; i < count; i++) {
    const began = performance.now();
    const { status } = await call(i);
    if (status !== "final") throw new Error(`${name} ended as ${status}`);
    ms.push(performance.now() - began);
  }
  console.log(JSON.stringify({ name, ms }));
}

const board = new Wallet(client, { account, keys: [owner, second] });
const merchant = (grant, sponsor) => new Wallet(client, { account, grant, payee: to, keys: [shop], sponsor });
const order = (key) => ({ key, to, amount: 5n });
const grant = (name, terms) => board.amend({ name, grant: { keyholders: { need: 1, keys: [to] }, payee: to, until, ...terms } });
const controller = { need: 2, keys: [owner.address, second.address].map(formatAddress) };

await step("A payment with one key, to compare", (i) => board.pay(order(`plain${i}`)));
await step("Hand an account to two keys", () => board.amend({ controller }), 1);
await step("Propose, approve twice and send", async (i) => {
  const { proposal } = await new Wallet(client, { account }).pay(order(`bill${i}`)).catch((unsigned) => unsigned);
  for (const key of [owner, second]) await proposal.approve(key);
  return client.sendProposal(proposal);
});
await step("Make a hold", (i) => grant(`hold${i}`, { hold: 100n }));
await step("Capture it", (i) => merchant(`hold${i}`).capture(order(`fare${i}`)));
await step("Subscribe", (i) => grant(`music${i}`, { limit: 100n, periodSeconds: 3600 }));
await step("Pull, with a sponsor", (i) => merchant(`music${i}`, { account: shop.address }).pay(order(`month${i}`)));
await step("Revoke", (i) => board.endGrant(`music${i}`));
await step("Request, pay and await", async (i) => {
  const request = { chain: client.genesis.chainID, to, amount: 7n, id: String(i), reference: `r${i}`, made: new Date() };
  await board.payRequest(parseRequest(linkOf(request)));
  return client.awaitRequest(request);
});
