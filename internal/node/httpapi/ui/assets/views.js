// Shows a payment, an account or a block.
import { byID, clock, count, element, facts, get, link, note, number, pointedAt, short, table } from "./common.js";
import { hasPayee, kindOf, meaningOf, movesNothing, nameOf, names, senderOf, statusOf, tookEffect } from "./kinds.js";

const pageRows = 20;

const reasons = {
  insufficient_funds: "The payer's balance was less than the amount and the fee.",
  failed_before: "It had failed before a reset, so it failed again whatever the balance.",
  replaced: "Another payment by the payer used its nonce, or took its order's place.",
  already_paid: "Another payment has paid its order.",
  cancelled: "The payer cancelled its order.",
  stopped: "The payer stopped its series of orders.",
  converted: "The payer's key changed from nonces to orders after this was signed.",
  too_old: "It waited for longer than the ledger remembers orders. The payer may have signed its order again.",
  expired: "It expired before any block took it.",
  overdraft: "The payer's balance does not cover it, and such payments wait their turn.",
  new_account: "It opens an account while many are being opened, and such payments go in order of age.",
  needs_conversion: "The payer's key has since paid by nonce, so it must be converted first.",
  revoked_first: "It would end payments that a reset has revoked, so it waits for those.",
  revoked_gap: "It would end payments that a reset has revoked. They wait for the payer's next nonce, so a void of that nonce frees them.",
  not_yet: "The ledger refuses this transaction for now. It waits until it can enter, or expires.",
  given_up: "This node has let it go, as for lack of room or for a rival or cancel. A copy may still pay. Send it again only if you still want that.",
};

// These have no nonce. A transfer follows its transaction, which a reset may bring back with new IDs for its entries.
const revokedEntry = "A reset revoked it. Look at its transaction, which may have come back and made it again under another ID.";
const whyReplaced = { transaction: "Another transaction has taken its order, or that order's ID.", transfer: revokedEntry, posting: revokedEntry };

const settled = (status) => status === "final" || status === "dropped";
const paid = (status) => status === "final" || status === "committed";
const badge = (status) => element("span", `badge ${status}`, settled(status) ? status.toUpperCase() : status);
const code = (hex) => element("code", "", hex);
const list = (...pairs) => element("dl", "", ...facts(pairs.filter(Boolean)));
const pager = (...links) => element("p", "pager", ...links.filter(Boolean));

// A transfer's reference may be too long for a number, which is then 0.
const isLong = (whole = "") => /[^0]/.test(whole.slice(0, -16));
const referenceOf = async ({ reference }, whole) => (isLong(whole) ? get(`ui/reference?hex=${whole}`) : `${reference}`);

// The node writes an address's checksum, since a page that is not served by HTTPS can't hash.
const checksummed = (address) => get(`ui/address?hex=${address}`);

const withLinks = (line) => line.split(/\b([0-9a-f]{64})\b/i).map((part, i) => (i % 2 ? link(part, code(part)) : part));

export async function showPayment({ kind: given, payment, receipt, transaction, whole_reference: wholeReference, posting }) {
  const kind = await kindOf(given, payment);
  const [from, to, open] = await Promise.all([checksummed(senderOf(kind, payment)), checksummed(payment.to), settled(receipt.status) && receipt.reason !== "insufficient_funds" ? {} : get(`v1/payments/${receipt.id}`)]);
  const deed = kind === "transaction" ? await get(`ui/transactions/${receipt.id}`) : undefined;
  const [name, pays, reason] = [nameOf(kind, deed), deed ? !deed.pays_nobody : hasPayee(kind), open.failed_before ? "failed_before" : deed?.reason ?? receipt.reason];
  const [sponsor, madeBy] = [deed?.sponsor && await checksummed(deed.sponsor), transaction ?? posting?.transaction];
  const heading = `${name === names.payment ? "" : `${name}. `}${deed?.pays_nobody ? "It pays nobody. " : ""}${meaningOf(pays, receipt)}`;
  return [element("p", "", badge(statusOf(kind, receipt)), ` ${heading}`), list(
    "waits_for_nonce" in open && ["Waits for", `The payer's payment with nonce ${open.waits_for_nonce}, which is in no block. This one has nonce ${payment.nonce}.`],
    receipt.reason && !tookEffect(kind, receipt) && ["Reason", (reason === "replaced" && whyReplaced[given]) || (reasons[reason] ?? reason)],
    [kind === "payment" ? "Payment" : "ID", code(receipt.id)],
    ["From", link(from, code(from))],
    deed && ["Does", element("div", "", ...deed.does.map((line) => element("p", "", ...withLinks(line))))],
    hasPayee(kind) && ["To", link(to, code(to))],
    !movesNothing(kind) && ["Amount", number(payment.amount)],
    paid(receipt.status) && given !== "transfer" && ["Fee", number(posting?.fee ?? receipt.fee ?? 0)],
    sponsor && ["Fee's payer", link(sponsor, "The sponsor ", code(sponsor))],
    posting?.held > 0 && ["Put on hold", number(posting.held)],
    posting?.freed > 0 && ["Taken off hold", number(posting.freed)],
    !paid(receipt.status) && tookEffect(kind, receipt) && !["change", "replay"].includes(kind) && ["Fee", "None, since the payer's balance did not cover it"],
    hasPayee(kind) && ["Reference", await referenceOf(payment, wholeReference)],
    madeBy && ["Transaction", link(madeBy, code(madeBy))],
    receipt.time && ["Time", clock(receipt.time)],
    receipt.height && ["Block", link(receipt.height, `${receipt.height} of fork ${receipt.fork}`)],
  )];
}

let listed = {};
export const forgetRows = () => (listed = {});
const isPointedAt = pointedAt("found");
const keepsStill = () => listed.rows?.length > 0 && (isPointedAt() || byID("found").querySelector("a:focus"));

// accountPage keeps its rows while the reader is among them, since a busy account's would run away. Their statuses move on.
async function accountPage(address, cursor) {
  const path = `v1/accounts/${address}/payments?version=3&order=newest&limit=${pageRows}&cursor=${encodeURIComponent(cursor)}`;
  if (listed.path === path && keepsStill()) {
    const open = listed.rows.filter((row) => !settled(row.receipt.status));
    await Promise.all(open.map(async (row) => (row.receipt = await get(`v1/payments/${row.receipt.id}`))));
    return listed;
  }
  const page = await get(path);
  return (listed = { ...page, path, rows: [...(page.reverted ?? []), ...page.payments] });
}

// A node counts the failed payments that it leaves out of a page, so an empty page need not be the last.
function whyNoRows(page, cursor) {
  if (page.more) return "This page has only payments to the account that never paid, which are not listed.";
  if (cursor) return "This node has no older payments to list.";
  return "No block at this node has a payment that the account sent or received. Pending ones are not listed, and may still pay.";
}

// effectOn gives all that a row does to an account's balance.
function effectOn(address, kind, { from, to, amount }, { status, fee }) {
  if (movesNothing(kind)) return paid(status) ? `fee −${number(fee ?? 0)}` : "no fee paid";
  if (!paid(status)) return `${number(amount)} ${["failed", "dropped"].includes(status) ? "unpaid" : "may still pay"}`;
  const sign = kind === "claim" ? "−" : from === to ? "±" : to === address ? "+" : kind === "deposit" ? "" : "−";
  return sign + number(amount) + (from === address && fee ? `, fee −${number(fee)}` : "");
}

// showAccount returns null for an address that has never been used.
export async function showAccount(address, cursor) {
  const [account, page, written, { postings }, reserved] = await Promise.all([
    get(`v1/accounts/${address}`), accountPage(address, cursor), checksummed(address), get(`v1/accounts/${address}/postings?order=newest&limit=1`),
    get(`ui/reserved/${address}`),
  ]);
  if (!account.committed.exists && !account.final.exists && !page.rows.length) return null;
  const rows = await Promise.all(page.rows.map(async ({ kind: given, payment, receipt, whole_reference: whole }) => {
    const [kind, received] = [await kindOf(given, payment), payment.to === address];
    const word = `${kind === "payment" ? "" : `${kind} `}${received ? "from " : "to "}`;
    return [
      badge(statusOf(kind, receipt)),
      effectOn(address, kind, payment, receipt),
      hasPayee(kind) ? short(received ? payment.from : payment.to, word) : names[kind],
      hasPayee(kind) ? `ref ${(await referenceOf(payment, whole)).replace(/^([0-9a-f]{12})[0-9a-f]{52}$/, "$1…")}` : "",
      receipt.time ? clock(receipt.time) : "",
      short(receipt.id),
    ];
  }));
  const next = ({ nonce }) => (Number(nonce) >= 2 ** 52 ? "pays by orders" : `next nonce ${nonce}`);
  const balance = (status) => [`${status === "final" ? "Final" : "Committed"} balance`, `${number(account[status].balance)}, ${next(account[status])}`];
  return [
    list(["Account", code(written)], balance("final"), balance("committed"),
      reserved !== "0" && ["On hold", reserved ? `${number(reserved)}, besides the final balance` : "More holds than this page can add up"]),
    rows.length ? table(["Status", "Amount", "With", "Reference", "Time", "ID"], rows) : note(whyNoRows(page, cursor)),
    ...(postings.length ? [note("Transactions' fees and holds have moved this balance too, and are not in these rows.")] : []),
    ...(!page.more && page.from_height > 1 ? [note(`This node keeps nothing from before block ${number(page.from_height)}, so there may be older payments.`)] : []),
    pager(cursor && link(address, "Newest"), page.more && link(`${address}&from=${page.next}`, "Older")),
    ...(keepsStill() ? [note("While you are among these rows, no new ones are added.")] : []),
  ];
}

let read = {};

// paymentsOf reads only as many batches as a page needs, since a carry's block may have hundreds. They never change.
async function paymentsOf(block, from) {
  const key = `${block.hash}/${from}`;
  if (read.key === key) return read.payments;
  let payments = [];
  for (const id of block.batches) {
    if (payments.length < Math.min(from + pageRows, block.payments)) payments = payments.concat((await get(`v1/batches/${id}`)).payments);
  }
  read = { key, payments: payments.slice(from, from + pageRows) };
  return read.payments;
}

async function blockRow(p) {
  const kind = await kindOf(p.kind, p);
  if (kind === "change") return [names[kind], "", "", ""];
  const to = hasPayee(kind) ? short(p.to, kind === "payment" ? "to " : `${kind} to `) : names[kind];
  return [short(senderOf(kind, p), "from "), to, movesNothing(kind) ? "" : number(p.amount) + (p.paid ? "" : " unpaid"), short(p.id)];
}

// A transaction has several entries. An archive has not counted the payments that they make.
const sizeOf = ({ counted, payments: entries }) => (counted === undefined ? `${number(entries)} ${entries === 1 ? "entry" : "entries"}` : count(counted, "payment"));

export async function showBlock(block, from) {
  const rows = await Promise.all((await paymentsOf(block, from)).map(blockRow));
  return [
    element("p", "", badge(block.status), ` Block ${block.height} of fork ${block.fork}, with ${sizeOf(block)}`),
    list(["Hash", code(block.hash)], ["Time", clock(block.time)], block.height > 1 && ["Parent", link(block.height - 1, code(block.parent))]),
    ...(rows.length ? [table(["From", "To", "Amount", "ID"], rows)] : []),
    pager(from > 0 && link(`${block.height}&from=${Math.max(0, from - pageRows)}`, "Earlier"),
      from + pageRows < block.payments && link(`${block.height}&from=${from + pageRows}`, "More")),
  ];
}
