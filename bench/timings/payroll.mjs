// Pays a sheet, or reads the statement, through the TypeScript client. It prints how many rows were paid.

import { readFileSync, statSync } from "node:fs";
import { Client, parseGenesis, signerOf, Wallet } from "../../clients/typescript/dist/index.js";

const [genesis, anchor, nodes, seed, sheet] = process.argv.slice(2);
const client = new Client({ genesis: parseGenesis(readFileSync(genesis, "utf8")), anchor, nodes: nodes.split(",") });
const wallet = new Wallet(client, signerOf(seed));
let paid = 0;
if (sheet) {
  const lines = readFileSync(sheet, "utf8").trim().split("\n").slice(1);
  const rows = lines.map((line) => line.split(",")).map(([to, amount, reference]) => ({ to, amount: BigInt(amount), reference: BigInt(reference) }));
  const results = await wallet.payMany({ name: "wages", placed: statSync(sheet).mtime, rows });
  paid = results.filter(({ state }) => state === "paid").length;
} else {
  // The payroll's seal is listed too, and moves nothing.
  const isWage = ({ status, payment }) => status === "final" && payment.amount > 0n;
  for (let page = { more: true }; page.more; paid += page.rows.filter(isWage).length)
    page = await client.history(wallet.address, { cursor: page.next, limit: 1000 });
}
console.log(paid);
