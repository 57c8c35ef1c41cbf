// Pays a sheet or single payments, or reads the statement, through the TypeScript client. It prints how many rows were paid.

import { readFileSync } from "node:fs";
import { Client, parseGenesis, signerOf, Wallet } from "../../clients/typescript/dist/index.js";

const [genesis, anchor, nodes, seed, sheet] = process.argv.slice(2);
const client = new Client({ genesis: parseGenesis(readFileSync(genesis, "utf8")), anchor, nodes: nodes.split(",") });
const wallet = new Wallet(client, signerOf(seed));
let paid = 0;
if (sheet === "--single") {
  for (let i = 0; i < 100; i++) paid += Number((await wallet.pay({ key: wallet.newId(), to: wallet.address, amount: 1n })).status === "final");
} else if (sheet) {
  const lines = readFileSync(sheet, "utf8").trim().split("\n").slice(1);
  const rows = lines.map((line) => line.split(",")).map(([to, amount, reference]) => ({ to, amount: BigInt(amount), reference: BigInt(reference) }));
  paid = (await wallet.payPayroll({ name: "wages", rows })).paid.filter(Boolean).length;
} else {
  for (let page = { more: true }; page.more; paid += page.rows.filter(({ status }) => status === "final").length)
    page = await client.history(wallet.address, { cursor: page.next, limit: 1000 });
}
console.log(paid);
