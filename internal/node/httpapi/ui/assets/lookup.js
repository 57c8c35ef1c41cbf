// Looks up the payment, account or block that the URL's fragment names, and keeps it up to date.
import { byID, element, fill, get, heard, link, note, number } from "./common.js";
import { bare, hashesIn, unquoted } from "./pasted.js";
import { forgetRows, showAccount, showBlock, showPayment } from "./views.js";

// orNull turns "not here" into null, so that the next kind can be tried.
const orNull = (path) => get(path).catch((error) => (["not_found", "gone"].includes(error.refusal) ? null : Promise.reject(error)));

const mostChoices = 20;

// depositNamed returns the newest deposit with an ID. The ledger shows it as a payment from an address that the ID gives.
async function depositNamed(typed) {
  for (const id of new Set([typed, unquoted(typed)].filter((id) => /^[!-~]{1,100}$/.test(id)))) {
    const page = await get(`v1/accounts/${await get(`ui/source?id=${encodeURIComponent(id)}`)}/payments?version=3&order=newest&limit=1`);
    const found = page.reverted?.[0] ?? page.payments[0];
    if (found) return found;
  }
}

async function find({ typed, from }) {
  const [text, { hashes, partial }] = [bare(typed), hashesIn(typed)];
  if (!text) return [];
  if (hashes.length === 1 && !partial) return findHash(hashes[0], typed, from);
  if (hashes.length) {
    return [note("The text has more than one ID, address or hash. Which do you mean?"),
      ...hashes.slice(0, mostChoices).map((hash) => element("p", "", link(hash, element("code", "", hash))))];
  }
  const deposit = await depositNamed(typed);
  if (/^\d{1,19}$/.test(text)) {
    const block = await (deposit ? orNull : get)(`ui/blocks/${text}`);
    const choice = deposit ? [element("p", "", "This is a block's height, and also ", link(deposit.receipt.id, "the ID of a deposit"), ".")] : [];
    if (block) return [...choice, ...(await showBlock(block, Number(from) || 0))];
  }
  if (deposit) return showPayment(deposit);
  return [note(`“${typed.slice(0, 100)}” is not an ID, an address or a hash, which are 64 hex digits, nor a height, nor the ID of a deposit that this node has.`)];
}

// An ID, an address and a hash are all 64 hex digits, so the node is asked about each in turn.
async function findHash(hash, typed, from) {
  const payment = await orNull(`v1/payments/${hash}/details`);
  if (payment) return showPayment(payment);
  const account = await showAccount(hash, from);
  if (account) return account;
  const block = await orNull(`ui/blocks/${hash}`);
  if (block) return showBlock(block, 0);
  const deposit = await depositNamed(typed);
  if (deposit) return showPayment(deposit);
  const { first_height: first } = await get("v1/overview");
  return [note("This node knows no such payment, account or block. If it is a payment's ID, the node can't tell what became of that: " +
    "it may be pending at another node, or have been dropped. An address may be mistyped, or never have been paid." +
    (first > 1 ? ` The node keeps nothing from before block ${number(first)}, so another node may have it in an older block.` : ""))];
}

let asked;

export async function refreshLookup() {
  const mine = asked;
  const shown = await find(mine).catch((error) => [note(error.refusal ? `No answer: ${error.message}` : `${error.message}. The page goes on asking.`)]);
  if (shown.length && heard.overview?.cut_off) shown.unshift(element("p", "notice bad", "This node's answer may be old. It is cut off from the validators, so ask another."));
  if (mine === asked) fill("found", ...shown);
}

// The fragment is what to look up, and after "&from=" where in its list to start.
function ask() {
  const fragment = new URLSearchParams(`q=${location.hash.slice(1)}`);
  asked = { typed: fragment.get("q"), from: fragment.get("from") ?? "" };
  byID("query").value = asked.typed;
  forgetRows();
  // The last answer goes at once, or it would pass for this one's while the node is slow.
  byID("found").replaceChildren(...(asked.typed ? [note("Looking…")] : []));
  if (asked.typed && document.activeElement !== byID("query")) byID("found").focus();
  refreshLookup();
}

byID("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = encodeURIComponent(byID("query").value.trim());
});
addEventListener("hashchange", ask);
ask();
