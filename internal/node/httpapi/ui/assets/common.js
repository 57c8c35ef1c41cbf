// What the page's parts share. Text reaches the document only through append, so it is never markup.

export const byID = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  if (className) made.className = className;
  made.append(...children);
  return made;
}

// fill spares a selection, a click and the keyboard's focus at each refresh.
export function fill(id, ...children) {
  const [target, fresh, focused] = [byID(id), element("div", "", ...children), document.activeElement];
  if (fresh.innerHTML === target.innerHTML || target.querySelector("a:active")) return;
  const alike = () => [...target.querySelectorAll("a")].filter((a) => a.href === focused.href);
  const place = alike().indexOf(focused);
  target.replaceChildren(...fresh.childNodes);
  alike()[place]?.focus({ preventScroll: true });
}

export const note = (text) => element("p", "dim", text);

// A link looks something up. A short one shows only the start of a key or an ID.
export const link = (query, ...children) => Object.assign(element("a", "", ...children), { href: `#${query}` });
export const short = (hex, word = "") => link(hex, word, element("code", "", `${hex.slice(0, 12)}…`));

export const facts = (pairs) => pairs.flatMap(([name, value]) => [element("dt", "", name), element("dd", "", value)]);

export function table(heads, rows) {
  const row = (tag) => (cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
  return element("table", "", row("th")(heads), ...rows.map(row("td")));
}

// Amounts come as strings, since they may not fit a double.
export const number = (n) => BigInt(n).toLocaleString("en-US");
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

export const clock = (ms) => `${new Date(ms).toISOString().slice(0, 19).replace("T", " ")} UTC`;

export function duration(ms) {
  const s = Math.max(0, ms) / 1000;
  if (s < 60) return `${s.toFixed(1)} s`;
  if (s < 3600) return `${Math.floor(s / 60)} min ${Math.floor(s % 60)} s`;
  return `${Math.floor(s / 3600)} h ${Math.floor((s % 3600) / 60)} min`;
}

// get throws an error with the API's code, or with none if the node did not answer.
export async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(4000) }).catch(() => null);
  const body = await response?.json().catch(() => undefined);
  if (response?.ok && body !== undefined) return body;
  throw Object.assign(new Error(body?.error?.message ?? "The node does not answer"), { refusal: body?.error?.code });
}

// pointedAt returns a test of whether the pointer is in an element. A finger counts as there until it touches something else.
export function pointedAt(id) {
  let inside = false;
  byID(id).addEventListener("pointerenter", () => (inside = true));
  byID(id).addEventListener("pointerleave", (event) => (inside = event.pointerType === "touch"));
  addEventListener("pointerdown", (event) => (inside = event.composedPath().includes(byID(id))));
  return () => inside;
}

// heard is what the page's polls last learned, for the parts that depend on another's.
export const heard = { overview: null };
