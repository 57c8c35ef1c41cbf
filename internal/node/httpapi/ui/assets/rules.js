// Shows the rules in force, and what is enacted or proposed in their place.
import { clock, duration, element, fill, get, heard, note, number, short, table } from "./common.js";

const shown = (name, value) => (name === "fee_account" ? short(value) : value.length > 24 ? element("code", "", `${value.slice(0, 12)}…`) : value);
const settings = ({ set }) => Object.entries(set).map(([name, value]) => `${name} = ${value.length > 24 ? `${value.slice(0, 12)}…` : value}`).join(", ");

const enacted = (c) => (c.date > (heard.overview?.now ?? 0)
  ? `Change ${c.number} begins at ${clock(c.date)}: ${settings(c)}.`
  : `Change ${c.number} was due at ${clock(c.date)}, and is held up: ${settings(c)}.`);
const takingHold = (c) => `${settings(c)} takes hold ${c.date ? `at ${clock(c.date)}, or as soon after as the anchor begins an epoch` : "at any moment"}.`;
const proposed = (p) => `Change ${p.number} is proposed: ${settings(p)}, with ${duration(p.notice_ms)} of notice. ` +
  `${number(p.approved_stake)} of a stake of ${number(p.total_stake)} has approved it.`;

export async function refreshRules() {
  const rules = await get("ui/rules").catch(() => null);
  if (!rules) return;
  const coming = [...(rules.taking_hold ?? []).map(takingHold), ...rules.changes.filter((c) => !c.begun).map(enacted), ...(rules.proposal ? [proposed(rules.proposal)] : [])];
  fill("rules", table(["Rule", "In force"], Object.entries(rules.in_force).map(([name, value]) => [name, shown(name, value)])));
  const caveat = heard.overview?.ready !== false ? [] : ["The node is not ready, so it may not have heard of every change."];
  fill("rule-changes", ...[...(coming.length ? coming : ["None is enacted or proposed."]), ...caveat].map(note));
}
