// Polls the node's overview and draws it. A poll holds no state, so it can't go wrong across a restart or a reset.
import { refreshAnchor } from "./anchor.js";
import { drawChain } from "./chain.js";
import { byID, clock, count, duration, element, facts, fill, get, heard, note, number, table } from "./common.js";
import { refreshLookup } from "./lookup.js";
import { refreshRules } from "./rules.js";
import { refreshValidators } from "./validators.js";

const pollEvery = 300;
const detailsEvery = 1000;
const concernsShown = 5;

let resets = [];
// The trouble that the node sees elsewhere, or null while it has not said.
let concerns = null;
// The nearest deadline, moved from the node's clock to the browser's.
let deadline = null;
let mayRescue = false;

const notice = (tone, text) => element("p", `notice ${tone}`, text);

// A node that missed a reset knows only part of what it rolled back, and not when it was.
const atLeast = (reset) => (reset.partial ? "at least " : "");

function drawNotices(o) {
  const shown = o.warnings.map((warning) => notice(warning.code === "deadline_near" ? "" : "bad", warning.message));
  // The node's warning waits to be sure, since a registration is usually anchored in seconds.
  if (o.deadline && !o.warnings.some(({ code }) => code === "deadline_near")) {
    shown.push(notice("", `A registration is not anchored yet. A reset comes in ${duration(o.deadline - o.now)}, unless a proof anchors it first.`));
  }
  shown.push(...(concerns ?? []).slice(0, concernsShown).map(({ message }) => notice("bad", message)));
  if (concerns?.length > concernsShown) shown.push(notice("bad", `There are ${concerns.length - concernsShown} more such concerns.`));
  fill("notices", ...(shown.length ? shown : [concerns ? notice("good", "All is well.") : notice("", "This node is well, and has yet to tell of the others.")]));
}

async function refreshConcerns() {
  concerns = await get("v1/concerns").then((answer) => answer.concerns, () => null);
}

function drawDeadline(o) {
  deadline = o.deadline ? performance.now() + o.deadline - o.now : null;
  const open = o.registrations - o.anchored;
  // With no quorum the anchor may reset the chain at a time of its own, which no node knows.
  mayRescue = o.warnings.some(({ code }) => code === "no_quorum");
  const overdue = o.deadline && o.deadline <= o.now ? " The deadline passes only when the anchor ends the epoch." : "";
  fill("deadline-note", open ? `${count(open, "registration")} to anchor.${overdue}` : "Every registration is anchored.",
    mayRescue ? " While no quorum votes, the anchor may reset the chain at any time to rescue it." : "");
  fill("deadline-facts", ...facts([
    [`Epoch ${o.epoch} ends`, o.epoch_ends > o.now ? `in ${duration(o.epoch_ends - o.now)}` : `${duration(o.now - o.epoch_ends)} late`],
    ["Unanchored blocks", number(Math.max(0, o.height - o.checkpoint.height))],
    ["Unanchored payments", number(o.unanchored_payments)],
  ]));
  drawCountdown();
}

function drawCountdown() {
  if (document.body.classList.contains("offline")) return fill("countdown", "Unknown");
  const left = deadline - performance.now();
  fill("countdown", deadline === null ? (mayRescue ? "Unknown" : "None") : left > 0 ? duration(left) : "Due");
  byID("countdown").className = `big ${deadline === null ? "" : left > 0 ? "committed-ink" : "discarded-ink"}`;
}

function drawBar(id, parts) {
  const bar = byID(id);
  while (bar.children.length > parts.length) bar.lastChild.remove();
  parts.forEach(([kind, share], i) => {
    const part = bar.children[i] ?? bar.appendChild(element("i"));
    part.className = kind;
    part.style.width = `${100 * share}%`;
  });
}

function drawStake(o) {
  if (!o.stake) {
    fill("stake", "Not a validator");
    drawBar("stake-bar", []);
    return fill("stake-facts", ...facts([["This node", o.ready && !o.cut_off ? "is current" : "is not current"]]));
  }
  const percent = (stake) => `${Math.round((100 * stake) / o.total_stake)}%`;
  const forks = Object.entries(o.stake_by_fork).map(([fork, stake]) => [Number(fork), stake]).sort(([a], [b]) => b - a);
  const unseen = forks.reduce((rest, [, stake]) => rest - stake, o.total_stake - (o.keyless_stake ?? 0));
  const newest = forks[0]?.[0];
  fill("stake", forks.length ? `${percent(forks[0][1])} on fork ${newest}` : "None linked");
  drawBar("stake-bar", forks.map(([fork, stake]) => [fork === newest ? "" : "other", stake / o.total_stake]));
  fill("stake-facts", ...facts([
    ...forks.map(([fork, stake]) => [`Fork ${fork}`, `${number(stake)} (${percent(stake)})`]),
    ...(unseen > 0 ? [["Not linked", `${number(unseen)} (${percent(unseen)})`]] : []),
    ...(o.keyless_stake ? [["For the suspended", `${number(o.keyless_stake)} (${percent(o.keyless_stake)})`]] : []),
    ["A quorum needs", number(Math.floor((2 * o.total_stake) / 3) + 1)],
  ]));
}

function drawCarry({ carry, last_reset: reset, orphaned_payments: orphaned, warnings }) {
  if (!carry) {
    const halted = warnings.some(({ code }) => ["no_blocks", "no_quorum", "cut_off", "waiting"].includes(code));
    fill("carry", reset ? "Finished" : "None");
    drawBar("carry-bar", reset ? [["done", 1]] : []);
    fill("carry-note", reset
      ? `The last reset rolled back ${atLeast(reset)}${count(reset.payments_rolled_back, "payment")}.${halted ? "" : ` Fork ${reset.fork} is taking fresh ones.`}`
      : "After a reset, the new fork carries over the payments of the discarded blocks.");
    return;
  }
  const done = carry.tip - carry.from;
  const all = Math.max(carry.target, carry.tip) - carry.from;
  fill("carry", `${number(done)} of ${number(all)} batches`);
  drawBar("carry-bar", [["", all ? done / all : 0]]);
  fill("carry-note", `${count(orphaned, "payment")} to carry over. ` +
    (carry.reported ? "Enough of the old set has reported." : "Waiting for the old set's reports."));
}

function drawResets() {
  const rows = resets.slice(-6).reverse().map((r) => [
    (r.partial ? "before " : "") + clock(r.time),
    `${r.old_fork} → ${r.fork}`,
    atLeast(r) + number(r.last_discarded + 1 - r.first_discarded),
    atLeast(r) + number(r.payments_rolled_back),
  ]);
  fill("resets", rows.length ? table(["When", "Fork", "Blocks", "Payments"], rows) : note("This node has seen none."),
    ...(resets.length > rows.length ? [note(`These are the last ${rows.length} of the ${number(resets.length)} that this node lists.`)] : []));
}

async function refresh() {
  let o;
  try {
    o = await get("v1/overview");
    if (JSON.stringify(o.last_reset) !== JSON.stringify(resets.at(-1))) resets = (await get("v1/resets")).resets ?? [];
  } catch (error) {
    document.body.classList.add("offline");
    fill("notices", notice("bad", `${error.message}. The figures below are old.`));
    fill("role", "no answer");
    return;
  }
  document.body.classList.remove("offline");
  heard.overview = o;
  document.title = `Kestrel node ${o.node.slice(0, 12)} · ${o.name}`;
  fill("name", `node ${o.node.slice(0, 12)} at ${location.host} · chain ${o.name} ${o.chain_id.slice(0, 12)} · release ${o.release}`);
  fill("role", `${o.own_votes_seen ? "voting" : o.stake ? "not voting" : o.suspended ? "suspended" : o.signer?.standby ? "standing by" : "following"} · ${count(o.validators, "validator")} · ${count(o.peers, "peer")}`);
  fill("fork", number(o.fork));
  fill("height", number(o.height));
  fill("final-height", number(o.final_height));
  fill("pending", number(o.pending_payments));
  drawNotices(o);
  drawChain(o, resets);
  drawDeadline(o);
  drawStake(o);
  drawCarry(o);
  drawResets();
}

// Each run waits for the last, so a slow node is not asked faster than it answers.
async function repeat(run, every) {
  await run().catch(reportError);
  setTimeout(repeat, every, run, every);
}

repeat(refresh, pollEvery);
repeat(refreshConcerns, detailsEvery);
repeat(refreshLookup, detailsEvery);
repeat(refreshValidators, detailsEvery);
repeat(refreshAnchor, detailsEvery);
repeat(refreshRules, detailsEvery);
setInterval(drawCountdown, 100);
