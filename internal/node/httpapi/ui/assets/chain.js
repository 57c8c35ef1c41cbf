// Draws the newest blocks in a row, and under them those that a recent reset discarded.
import { byID, count, element, fill, get, pointedAt } from "./common.js";

// Payments by "fork/height". A discarded block can't be asked for, so it shows them only if the page saw it.
const payments = new Map();
const keptBlocks = 200;

// forkAt returns the fork of the block that is now at a height. The overview shows a new fork before its reset is listed.
const forkAt = (height, { checkpoint, fork: newest }, resets) =>
  resets.reduceRight((fork, reset) => (height < reset.first_discarded ? reset.old_fork : fork), height > checkpoint.height ? newest : checkpoint.fork);

// squeeze fits the heights first..last into so many cells, by letting one cell stand for the middle.
function squeeze(first, last, cells) {
  const each = (from, to) => Array.from({ length: Math.max(0, to - from + 1) }, (_, i) => ({ height: from + i }));
  if (last - first + 1 <= cells) return each(first, last);
  const before = Math.floor((cells - 1) / 3);
  const after = cells - 1 - before;
  return [...each(first, first + before - 1), { skipped: last - first + 1 - before - after, last: last - after }, ...each(last - after + 1, last)];
}

function block(cell, kind, fork, row, column) {
  const known = payments.get(`${fork}/${cell.height}`);
  const kept = kind === "final" || kind === "committed";
  const made = cell.skipped
    ? element("div", `block ${kind}`, "…", element("small", "", `${cell.skipped} more`))
    : element(kept ? "a" : "div", `block ${kind}`, element("span", "", cell.height), element("small", "", known ? `${known} tx` : ""));
  // New blocks come as fast as Tab moves, so it would never leave the row. A height can be typed instead.
  if (made.tagName === "A") Object.assign(made, { href: `#${cell.height}`, tabIndex: -1 });
  made.title = cell.skipped ? count(cell.skipped, `${kind} block`) : `Block ${cell.height} of fork ${fork}: ${kind}`;
  made.style.gridArea = `${row} / ${column}`;
  return made;
}

// layOut always keeps the last final block in view, and the point of a reset while that is recent.
function layOut(overview, reset, columns) {
  const { height, final_height: final, first_height: oldest } = overview;
  const recent = reset && final < reset.first_discarded + columns - 2;
  const awaited = reset && height < reset.first_discarded;
  const room = awaited ? columns - 1 : columns;
  const first = recent ? Math.min(final, reset.first_discarded - 1) - 2 : Math.min(final - 2, height - room + 1);
  const finals = squeeze(Math.max(first, oldest, 1), final, Math.max(3, room - (height - final)));
  const cells = [...finals, ...squeeze(final + 1, height, room - finals.length), ...(awaited ? [{ height: reset.first_discarded, awaited }] : [])];
  return { recent, cells };
}

// A finger gives no warning, and the block that it aimed at has moved on. So its first tap only stops the row.
let [touched, stops] = [false, false];
byID("chain").addEventListener("pointerenter", (event) => {
  touched = event.pointerType === "touch";
  stops = touched && !isPointedAt();
});
byID("chain").addEventListener("click", (event) => stops && event.preventDefault());
const isPointedAt = pointedAt("chain");
let layout = {};

export function drawChain(overview, resets) {
  const cellWidth = Math.max(66, 26 + 9 * String(overview.height).length);
  const columns = Math.max(5, Math.floor(byID("chain").clientWidth / cellWidth));
  const reset = resets.at(-1);
  // Under the pointer the row keeps its blocks, or a click would open another. A reset may have discarded them.
  const basis = `${columns} ${overview.fork} ${reset?.fork} ${overview.height < reset?.first_discarded}`;
  if (!isPointedAt() || layout.basis !== basis) layout = { basis, ...layOut(overview, reset, columns) };
  const { cells, recent } = layout;

  const drawn = cells.map((cell, i) => {
    const fork = forkAt(cell.height, overview, resets);
    const made = block(cell, cell.awaited ? "awaited" : (cell.height ?? cell.last) <= overview.final_height ? "final" : "committed", fork, 1, i + 1);
    if (reset && cell.height === reset.first_discarded) made.append(element("em", "flag", `fork ${reset.fork}`));
    if (cell.height && !cell.awaited && overview.ready) learn(fork, cell.height);
    return made;
  });
  if (recent) {
    const start = Math.min(columns - 1, cells.findIndex((cell) => cell.height === reset.first_discarded - 1) + 1);
    squeeze(reset.first_discarded, reset.last_discarded, columns - start).forEach((cell, i) =>
      drawn.push(block(cell, "discarded", reset.old_fork, 2, start + i + 1)));
    if (start > 0) drawn[cells.length]?.classList.add("branch");
  }
  byID("chain").style.gridTemplateColumns = `repeat(${columns}, minmax(0, 1fr))`;
  fill("chain", ...drawn);
  fill("chain-note", isPointedAt() && touched ? "The row keeps still. Tap a block to open it, or elsewhere to go on." : "");
}

async function learn(fork, height) {
  const key = `${fork}/${height}`;
  if (payments.has(key)) return;
  payments.set(key, 0);
  if (payments.size > keptBlocks) payments.delete(payments.keys().next().value);
  const found = await get(`ui/blocks/${height}?batches=1`).catch(() => null);
  if (found?.fork === fork) payments.set(key, found.counted ?? 0);
  else payments.delete(key);
}
