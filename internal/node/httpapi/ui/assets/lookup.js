// Looks up the payment, account or block that the URL's fragment names, and keeps it up to date.
import { byID, fill, get, note, number } from "./common.js";
import { showAccount, showBlock, showPayment } from "./views.js";

// orNull turns "not here" into null, so that the next kind can be tried.
const orNull = (path) => get(path).catch((error) => (["not_found", "gone"].includes(error.refusal) ? null : Promise.reject(error)));

// onlyHash finds the one run of 64 hex digits in a label, brackets or a link.
function onlyHash(text) {
  const runs = new Set(text.toLowerCase().match(/[0-9a-f]+/g)?.filter((run) => run.length === 64));
  return runs.size === 1 ? [...runs][0] : undefined;
}

// An ID, an address and a hash are all 64 hex digits, so the node is asked about each in turn.
async function find({ typed, from }) {
  // Mail and chat wrap long IDs, quote them, and put invisible marks in them.
  const joined = typed.replace(/[\s\p{Cf}\p{Quotation_Mark}`,<>()]/gu, "").replace(/^(0x|#)|[.;]$/gi, "").toLowerCase();
  const text = onlyHash(typed) ?? onlyHash(joined) ?? joined;
  if (!text) return [];
  if (/^\d{1,19}$/.test(text)) return showBlock(await get(`v1/blocks/${text}`), Number(from) || 0);
  if (!/^[0-9a-f]{64}$/.test(text)) return [note(`“${typed.slice(0, 100)}” is not an ID, an address or a hash, which are 64 hex digits, nor a height.`)];
  const payment = await orNull(`v1/payments/${text}/details`);
  if (payment) return showPayment(payment);
  const account = await showAccount(text, from);
  if (account) return account;
  const block = await orNull(`v1/blocks/${text}`);
  if (block) return showBlock(block, 0);
  const { first_height: first, cut_off: cutOff } = await get("v1/overview");
  return [note("This node knows no such payment, account or block. A payment that is in no block yet may be pending at another node, and may still pay." +
    (first > 1 ? ` It keeps nothing from before block ${number(first)}, so another node may.` : "") +
    (cutOff ? " It is cut off from the validators, so another node may know more." : ""))];
}

let asked;

export async function refreshLookup() {
  const mine = asked;
  const shown = await find(mine).catch((error) => [note(`No answer: ${error.message}`)]);
  if (mine === asked) fill("found", ...shown);
}

// The fragment is what to look up, and after "&from=" where in its list to start.
function ask() {
  const fragment = new URLSearchParams(`q=${location.hash.slice(1)}`);
  asked = { typed: fragment.get("q"), from: fragment.get("from") ?? "" };
  byID("query").value = asked.typed;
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
