// Pays from a devnet wallet and waits until the payment is final, with only Node's own library (18.3 or later).
//
//   node examples/pay.mjs NODE_URL WALLET_NUMBER TO AMOUNT [REFERENCE] [--id ID]
//
// It believes the one node that it asks. The Go package `client` checks proofs.
// A payment is kept in a file in the current folder, so one ID pays once from there, however often it is repeated.
import { createHash, createPrivateKey, createPublicKey, randomInt, sign } from "node:crypto";
import { existsSync, fsyncSync, linkSync, openSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

const { values: flags, positionals } = parseArgs({ options: { id: { type: "string" } }, allowPositionals: true });
const [url, wallet, to, amount, reference = "0"] = positionals.map((word) => word.trim());
const sha256 = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

function bytes(hex) {
  const digits = hex.replace(/^0x/i, "");
  if (!/^[0-9a-f]{64}$/i.test(digits)) throw new Error(`${hex} is not 64 hex digits`);
  return Buffer.from(digits, "hex");
}

// The case of an address's letters is a checksum, unless all have the same. It returns the address with that checksum.
function checkAddress(address) {
  const sum = sha256(Buffer.from("kestrel/address/v1"), bytes(address));
  const [typed, lower] = [address.slice(-64), address.slice(-64).toLowerCase()];
  const summed = lower.replace(/[a-f]/g, (letter, i) => (sum[i >> 3] & (128 >> i % 8) ? letter.toUpperCase() : letter));
  if (![lower, lower.toUpperCase(), summed].includes(typed)) throw new Error(`${address} fails its checksum, so it is mistyped`);
  return summed;
}

// Amounts go up to 2^64-1, which a JavaScript number can't hold.
function uint64(value) {
  if (!/^\d+$/.test(value)) throw new Error(`${value} is not a whole number`);
  const buffer = Buffer.alloc(8);
  buffer.writeBigUInt64BE(BigInt(value));
  return buffer;
}

async function call(path, body) {
  for (let tries = 1; ; tries++) {
    const response = await fetch(new URL(path, url), body && { method: "POST", body: JSON.stringify(body) });
    const answer = await response.json();
    if (response.ok) return answer;
    if (!response.headers.has("Retry-After") || tries === 30) throw Object.assign(new Error(answer.error.message), { code: answer.error.code });
    await sleep(answer.error.retry_after_ms ?? 1000 * response.headers.get("Retry-After"));
  }
}

// In a reset the committed nonce falls back, but the reverted payments still hold theirs.
async function freeNonce(from) {
  for (let nonce = BigInt((await call(`/v1/accounts/${from}`)).committed.nonce); ; ) {
    const { payments, resetting } = await call(`/v1/accounts/${from}/unanchored?from=${nonce}`);
    const held = new Set((payments ?? []).filter((p) => Number(BigInt(p.expires) % 2n ** 32n) >= Date.now() / 1000).map((p) => BigInt(p.nonce)));
    if (resetting) await sleep(1000);
    else if (!held.has(nonce)) return String(nonce);
    while (held.has(nonce)) nonce++;
  }
}

// Only a receipt ends a payment that may have been sent. Posting it again is safe, but signing another could pay twice.
async function follow({ payment, id }, resumed, forget) {
  for (let receipt, shown, failures = 0; ; ) {
    try {
      const wait = shown === "committed" || shown === "failed" ? "final" : "committed";
      const lost = !receipt || receipt.reason === "given_up";
      receipt = await (lost ? call("/v1/payments", payment) : call(`/v1/payments/${id}?wait=${wait}&timeout=10s`));
    } catch (error) {
      if (error.code && !resumed && !shown && failures === 0) {
        forget(); // The very first post was refused.
        throw error;
      }
      if (++failures === 120) throw new Error(`payment ${id} may have paid, or may yet; run this again, from this folder:`, { cause: error });
      receipt = undefined;
      await sleep(1000);
      continue;
    }
    if (receipt.status !== shown) console.log(receipt.status, id);
    shown = receipt.status;
    if (shown === "final" || shown === "dropped") return receipt;
  }
}

// The file gets its name only once it is whole. linkSync fails if the name is taken, and renameSync does not.
function save(file, content, place) {
  const draft = `${file}.${process.pid}.draft`;
  try {
    writeFileSync(draft, JSON.stringify(content), { flush: true });
    place(draft, file);
    if (process.platform !== "win32") fsyncSync(openSync(".", "r")); // or a power cut could lose the name
  } finally {
    rmSync(draft, { force: true });
  }
}

async function pay() {
  if (!amount) throw new Error("usage: node pay.mjs NODE_URL WALLET_NUMBER TO AMOUNT [REFERENCE] [--id ID]");
  const checksummed = checkAddress(to);
  // Node reads each byte that is not UTF-8 as U+FFFD, so two such IDs would pass for one.
  if (flags.id?.trim() === "" || flags.id?.includes("\ufffd")) throw new Error("the ID is empty, or is not UTF-8");
  // Node takes an Ed25519 seed only inside a PKCS #8 envelope.
  const seed = sha256(Buffer.from(`kestrel/devnet/${wallet}`));
  const key = createPrivateKey({ key: Buffer.concat([Buffer.from("302e020100300506032b657004220420", "hex"), seed]), format: "der", type: "pkcs8" });
  const from = createPublicKey(key).export({ format: "der", type: "spki" }).subarray(-32).toString("hex");

  const { chain_id } = await call("/v1/status");
  const nonce = await freeNonce(from);
  // The bits above the time are a salt, so that equal orders from two folders are two payments.
  const expires = Math.floor(Date.now() / 1000) + 600 + randomInt(2 ** 21) * 2 ** 32;
  const id = sha256(Buffer.from("kestrel/payment/v1"), ...[chain_id, from, to].map(bytes), ...[amount, nonce, expires, reference].map(uint64));
  const payment = { from, to, amount, nonce, expires, reference, signature: sign(null, id, key).toString("hex") };

  const termsOf = (p) => sha256(...[chain_id, p.from, p.to].map(bytes), ...[p.amount, p.reference].map(uint64)).toString("hex").slice(0, 16);
  // An ID's file is never deleted, since another run may be paying from it.
  const unnamed = `payment-${termsOf(payment)}.json`;
  const file = flags.id === undefined ? unnamed : `order-${sha256(Buffer.from(flags.id)).toString("hex")}.json`;
  const forget = () => file === unnamed && rmSync(file, { force: true });
  const left = existsSync(unnamed) && JSON.parse(readFileSync(unnamed, "utf8")).id.slice(0, 16);
  // Equal terms don't say whether this is the same debt or the next one.
  if (left && file === unnamed) throw new Error(`an earlier run left ${unnamed}; to go on with that payment add --id ${left}, and for a new debt a new ID`);
  if (left === flags.id) renameSync(unnamed, file);
  const resumed = existsSync(file);
  if (resumed) console.log(`going on with the payment in ${file}`);
  else if (!to.endsWith(checksummed) && !(await call(`/v1/accounts/${checksummed}`)).committed.exists)
    throw new Error(`the address has no checksum and no account; check every digit, and give ${checksummed}`);
  else save(file, { payment, id: id.toString("hex") }, linkSync);

  const saved = JSON.parse(readFileSync(file, "utf8"));
  if (termsOf(saved.payment) !== termsOf(payment)) throw new Error(`the ID ${flags.id} was used with other terms`);
  if (saved.receipt) console.log(saved.receipt.status, saved.id);
  const receipt = saved.receipt ?? (await follow(saved, resumed, forget));
  if (file !== unnamed && !saved.receipt) save(file, { ...saved, receipt }, renameSync);
  forget();
  if (receipt.status === "dropped") throw new Error(`the payment did not pay: ${receipt.reason}`);
}

pay().catch((error) => {
  console.error(error.message, error.cause?.message ?? "");
  process.exitCode = 1;
});
