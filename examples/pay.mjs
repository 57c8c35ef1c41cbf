// Pays an order from a devnet wallet and waits until it is final, with only Node's own library (18.3 or later).
//
//   node examples/pay.mjs NODE_URL WALLET_NUMBER TO AMOUNT [REFERENCE] [--id ID --placed TIME]
//
// The ledger pays one ID and time once, however often and from wherever they are repeated, so this keeps no files.
// It believes the one node that it asks. The Go and TypeScript clients check proofs.
import { createHash, createPrivateKey, createPublicKey, randomUUID, sign } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

const { values: flags, positionals } = parseArgs({ options: { id: { type: "string" }, placed: { type: "string" } }, allowPositionals: true });
const [url, wallet, to, amount, reference = "0"] = positionals.map((word) => word.trim());
const sha256 = (...parts) => createHash("sha256").update(Buffer.concat(parts.map((part) => Buffer.from(part)))).digest();

function bytes(hex) {
  const digits = hex.replace(/^0x/i, "");
  if (!/^[0-9a-f]{64}$/i.test(digits)) throw new Error(`${hex} is not 64 hex digits`);
  return Buffer.from(digits, "hex");
}

// The case of an address's letters is a checksum, unless all have the same. It returns the address with that checksum.
function checkAddress(address) {
  const sum = sha256("kestrel/address/v1", bytes(address));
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

// Every call is safe to repeat, so only a refusal that will last ends it.
async function call(path, body) {
  for (let tries = 1; ; tries++, await sleep(1000)) {
    try {
      const response = await fetch(url.replace(/\/+$/, "") + path, body && { method: "POST", body: JSON.stringify(body) });
      const answer = await response.json();
      if (response.ok) return answer;
      throw Object.assign(new Error(answer.error.message), { lasts: !response.headers.has("Retry-After") });
    } catch (error) {
      if (error.lasts || tries === 30) throw error;
    }
  }
}

async function pay() {
  if (!amount || !flags.id !== !flags.placed || flags.id === "")
    throw new Error("usage: node pay.mjs NODE_URL WALLET_NUMBER TO AMOUNT [REFERENCE] [--id ID --placed TIME]");
  const { id = randomUUID(), placed = new Date().toISOString() } = flags;
  // Node reads each byte that is not UTF-8 as U+FFFD, so two such IDs would pass for one.
  if (id.includes("\ufffd")) throw new Error("the ID is not UTF-8");
  // The ledger hashes the bytes. The wallets pay any other spelling as this one, once they have looked both up.
  if (id !== id.trim().normalize("NFC")) throw new Error("the ID has a space at an end or is not in Unicode's form NFC, so pay it with kestrel wallet");
  // With no zone, two machines would read one time as two, and so as two orders.
  const date = /^\d{4}-\d\d-\d\dT.+(Z|[+-]\d\d:\d\d)$/.test(placed) && Math.floor(Date.parse(placed) / 1000);
  if (!(date > 0)) throw new Error(`${placed} is not a time such as 2030-01-31T12:00:00Z`);
  const checksummed = checkAddress(to);
  if (!to.endsWith(checksummed) && !(await call(`/v1/accounts/${checksummed}`)).committed.exists)
    throw new Error(`the address has no checksum and no account; check every digit, and give ${checksummed}`);
  // Node takes an Ed25519 seed only inside a PKCS #8 envelope.
  const seed = sha256(`kestrel/devnet/${wallet}`);
  const key = createPrivateKey({ key: Buffer.concat([Buffer.from("302e020100300506032b657004220420", "hex"), seed]), format: "der", type: "pkcs8" });
  const from = createPublicKey(key).export({ format: "der", type: "spki" }).subarray(-32).toString("hex");

  // The order's hash takes the place of the nonce, and salts the expiry.
  const hash = sha256("kestrel/order/v1", sha256("kestrel/series/v1", bytes(from), sha256(""), uint64(date)), sha256(id));
  const [series, number] = [hash.readUInt32BE(0) % 2 ** 20, Number(hash.readBigUInt64BE(8) % 2n ** 49n) || 1];
  const nonce = 2 ** 51 + number;
  const { chain_id } = await call("/v1/status");
  const quoted = /^[\w.:/-]+$/.test(id) ? id : `'${id.replaceAll("'", "'\\''")}'`; // or a shell would make it another ID
  console.log(`after any error, repeat this with --id${id.startsWith("-") ? "=" : " "}${quoted} --placed ${placed}`);
  for (let since = date, shown; ; ) {
    const expires = series * 2 ** 32 + since + 1200;
    const digest = sha256("kestrel/payment/v1", ...[chain_id, from, to].map(bytes), ...[amount, nonce, expires, reference].map(uint64));
    const payment = { from, to, amount, nonce, expires, reference, signature: sign(null, digest, key).toString("hex") };
    const { outcome, final, lapsed, receipt, proof, table } = await call(`/v1/orders?since=${date}&wait=${shown ? "final" : "committed"}`, payment);
    const terms = (p) => Buffer.concat([bytes(p.to), uint64(p.amount), uint64(p.reference)]);
    if ((outcome === "paid" || outcome === "failed") && proof && !terms(proof.payment).equals(terms(payment)))
      throw new Error(`the ID ${id} was used with other terms`);
    if (receipt && receipt.status !== shown) console.log((shown = receipt.status), receipt.id);
    if (final && outcome === "paid" && proof) return;
    if (final && outcome === "paid") throw new Error("the order has paid, by a transaction or long ago; to compare its terms, repeat it with kestrel wallet");
    if (final && outcome === "barred") throw new Error("the order is older than its key's conversion, so pay it with kestrel wallet");
    if (final) throw new Error(`the order did not pay: ${outcome === "failed" ? "insufficient_funds" : outcome}`);
    if (lapsed && !table) throw new Error("the payer has no final account, or the order is older than the ledger remembers; kestrel wallet can tell");
    if (lapsed) {
      // Signing from a time after the order's record would pay it again. So take the time only from a table with no such record.
      const list = await call(`/v1/accounts/${from}/orders?since=${date}&first=${series}-${number}&last=${series}-${number}`);
      if (list.records.length === 0) since = Math.floor(list.table.batch.time / 1000);
    }
    if (outcome === "open") await sleep(1000);
  }
}

await pay().catch((error) => {
  console.error(error.message, error.cause?.message ?? "");
  process.exitCode = 1;
});
// Left to end by itself, Node can deadlock as it waits for its compiler's threads.
process.stdout.write("", () => process.stderr.write("", () => process.exit()));
