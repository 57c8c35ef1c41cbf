// Shows the rules in force, and what is enacted or proposed in their place.
import { clock, duration, fill, get, heard, note, number, short, table } from "./common.js";

const shown = (value) => (/^[0-9a-f]{64}$/.test(value) ? short(value) : value);
const settings = ({ set }) => Object.entries(set).map(([name, value]) => `${name} = ${value.length > 24 ? `${value.slice(0, 12)}…` : value}`).join(", ");

const enacted = (c) => (c.date > (heard.overview?.now ?? 0)
  ? `Change ${c.number} begins at ${clock(c.date)}: ${settings(c)}.`
  : `Change ${c.number} was due at ${clock(c.date)}, and is held up: ${settings(c)}.`);
const proposed = (p) => `Change ${p.number} is proposed: ${settings(p)}, with ${duration(p.notice_ms)} of notice. ` +
  `${number(p.approved_stake)} of a stake of ${number(p.total_stake)} has approved it.`;

export async function refreshRules() {
  const rules = await get("v1/rules").catch(() => null);
  if (!rules) return;
  const coming = [...rules.changes.filter((c) => !c.begun).map(enacted), ...(rules.proposal ? [proposed(rules.proposal)] : [])];
  fill("rules", table(["Rule", "In force"], Object.entries(rules.in_force).map(([name, value]) => [name, shown(value)])));
  fill("rule-changes", ...(coming.length ? coming : ["None is enacted or proposed."]).map(note));
}
