// Pays from a devnet wallet and waits until the payment is final, with only Node's own library (18 or later).
//
//   node examples/pay.mjs NODE_URL WALLET_NUMBER TO AMOUNT [REFERENCE]
//
// It believes the one node that it asks. The Go package `client` checks proofs.
// Until a payment has ended, it is kept in a file in the current folder. The same command goes on with it from there.
import { createHash, createPrivateKey, createPublicKey, sign } from "node:crypto";
import { existsSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const [url, wallet, to, amount, reference = "0"] = process.argv.slice(2).map((word) => word.trim());
const sha256 = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

function bytes(hex) {
  const digits = hex.replace(/^0x/i, "");
  if (!/^[0-9a-f]{64}$/i.test(digits)) throw new Error(`${hex} is not 64 hex digits`);
  return Buffer.from(digits, "hex");
}

// The case of an address's letters is a checksum, unless all have the same.
function checkAddress(address) {
  const sum = sha256(Buffer.from("kestrel/address/v1"), bytes(address));
  const [typed, lower] = [address.slice(-64), address.slice(-64).toLowerCase()];
  const summed = lower.replace(/[a-f]/g, (letter, i) => (sum[i >> 3] & (128 >> i % 8) ? letter.toUpperCase() : letter));
  if (![lower, lower.toUpperCase(), summed].includes(typed)) throw new Error(`${address} fails its checksum, so it is mistyped`);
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

// Only a receipt ends a payment that may have been sent. Posting it again is safe, but signing another could pay twice.
async function follow({ payment, id }, file, resumed) {
  for (let receipt, shown, failures = 0; ; ) {
    try {
      const wait = shown === "committed" || shown === "failed" ? "final" : "committed";
      const lost = !receipt || receipt.reason === "given_up";
      receipt = await (lost ? call("/v1/payments", payment) : call(`/v1/payments/${id}?wait=${wait}&timeout=10s`));
    } catch (error) {
      if (error.code && !resumed && !shown && failures === 0) {
        rmSync(file); // The very first post was refused.
        throw error;
      }
      if (++failures === 120) throw new Error(`payment ${id} may have paid, or may yet; run this again, and keep ${file}:`, { cause: error });
      receipt = undefined;
      await sleep(1000);
      continue;
    }
    if (receipt.status !== shown) console.log(receipt.status, id);
    shown = receipt.status;
    if (shown === "final" || shown === "dropped") {
      rmSync(file, { force: true });
      return receipt;
    }
  }
}

async function pay() {
  if (!amount) throw new Error("usage: node pay.mjs NODE_URL WALLET_NUMBER TO AMOUNT [REFERENCE]");
  checkAddress(to);
  // Node takes an Ed25519 seed only inside a PKCS #8 envelope.
  const seed = sha256(Buffer.from(`kestrel/devnet/${wallet}`));
  const key = createPrivateKey({ key: Buffer.concat([Buffer.from("302e020100300506032b657004220420", "hex"), seed]), format: "der", type: "pkcs8" });
  const from = createPublicKey(key).export({ format: "der", type: "spki" }).subarray(-32).toString("hex");

  const { chain_id } = await call("/v1/status");
  const { nonce } = (await call(`/v1/accounts/${from}`)).committed;
  const expires = Math.floor(Date.now() / 1000) + 600;
  const id = sha256(Buffer.from("kestrel/payment/v1"), ...[chain_id, from, to].map(bytes), ...[amount, nonce, expires, reference].map(uint64));
  const payment = { from, to, amount, nonce, expires, reference, signature: sign(null, id, key).toString("hex") };

  const terms = sha256(...[chain_id, from, to].map(bytes), ...[amount, reference].map(uint64));
  const file = `payment-${terms.toString("hex").slice(0, 16)}.json`;
  const resumed = existsSync(file);
  if (resumed) console.log(`going on with the payment in ${file}`);
  else writeFileSync(file, JSON.stringify({ payment, id: id.toString("hex") }), { flag: "wx", flush: true });

  const receipt = await follow(JSON.parse(readFileSync(file, "utf8")), file, resumed);
  if (receipt.status === "dropped") throw new Error(`the payment did not pay: ${receipt.reason}`);
}

pay().catch((error) => {
  console.error(error.message, error.cause?.message ?? "");
  process.exitCode = 1;
});
