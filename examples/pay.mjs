// Pays from a devnet wallet and waits until the payment is final, with only Node's own library (18 or later).
//
//   node examples/pay.mjs NODE_URL WALLET_NUMBER TO AMOUNT [REFERENCE]
//
// It believes the one node that it asks. The Go package `client` checks proofs.
import { createHash, createPrivateKey, createPublicKey, sign } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const [url, wallet, to, amount, reference = "0"] = process.argv.slice(2).map((word) => word.trim());
const sha256 = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

function bytes(hex) {
  const digits = hex.replace(/^0x/i, "");
  if (!/^[0-9a-f]{64}$/i.test(digits)) throw new Error(`${hex} is not 64 hex digits`);
  return Buffer.from(digits, "hex");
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
    if (!response.headers.has("Retry-After") || tries === 30) throw new Error(answer.error.message);
    await sleep(answer.error.retry_after_ms ?? 1000 * response.headers.get("Retry-After"));
  }
}

async function pay() {
  if (!amount) throw new Error("usage: node pay.mjs NODE_URL WALLET_NUMBER TO AMOUNT [REFERENCE]");
  // Node takes an Ed25519 seed only inside a PKCS #8 envelope.
  const seed = sha256(Buffer.from(`kestrel/devnet/${wallet}`));
  const key = createPrivateKey({ key: Buffer.concat([Buffer.from("302e020100300506032b657004220420", "hex"), seed]), format: "der", type: "pkcs8" });
  const from = createPublicKey(key).export({ format: "der", type: "spki" }).subarray(-32).toString("hex");

  const { chain_id } = await call("/v1/status");
  const { nonce } = (await call(`/v1/accounts/${from}`)).committed;
  const expires = Math.floor(Date.now() / 1000) + 600;
  const id = sha256(Buffer.from("kestrel/payment/v1"), ...[chain_id, from, to].map(bytes), ...[amount, nonce, expires, reference].map(uint64));
  const payment = { from, to, amount, nonce, expires, reference, signature: sign(null, id, key).toString("hex") };

  let receipt = await call("/v1/payments", payment);
  console.log(receipt.status, receipt.id);
  while (receipt.status !== "final" && receipt.status !== "dropped") {
    const before = receipt.status;
    const wait = before === "committed" || before === "failed" ? "final" : "committed";
    receipt = await call(`/v1/payments/${receipt.id}?wait=${wait}&timeout=10s`);
    if (receipt.reason === "given_up") receipt = await call("/v1/payments", payment);
    if (receipt.status !== before) console.log(receipt.status, receipt.id);
  }
  if (receipt.status === "dropped") throw new Error(`the payment did not pay: ${receipt.reason}`);
}

pay().catch((error) => {
  console.error(error.message, error.cause?.message ?? "");
  process.exitCode = 1;
});
