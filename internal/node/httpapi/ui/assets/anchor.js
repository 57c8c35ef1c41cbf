// Shows the anchor's members, and which leads.
import { count, element, fill, get, table } from "./common.js";

const row = (m) => [m.name, element("span", m.voting ? "" : "discarded-ink", m.role)];

function describe({ members, leader }) {
  const voting = members.filter((m) => m.voting).length;
  const counted = members.filter((m) => m.counts).length;
  const spare = Math.min(voting, counted) - Math.floor(counted / 2) - 1;
  if (!leader) return "It has no leader, so nothing becomes final.";
  if (members.length === 1) return "It has one member, so nothing becomes final while that is down.";
  return `${voting} of ${count(members.length, "member")} voting, led by ${leader}. ${Math.max(0, spare)} more can fail.`;
}

export async function refreshAnchor() {
  const group = await get("v1/anchor").catch(() => null);
  fill("anchor-note", group ? describe(group) : "The node has no word of its members.");
  fill("anchor-members", ...(group ? [table(["Member", "Role"], group.members.map(row))] : []));
}
