// Shows the anchor's members, and which leads.
import { count, element, fill, get, table } from "./common.js";

// A member that has just lost the lead still has that role until the others miss it.
const row = (m, leader) => [m.name, element("span", m.voting ? "" : "discarded-ink", m.role === "leader" && m.name !== leader ? "former leader" : m.role)];

const voting = (members) => members.filter((m) => m.voting).length;

function spare(members) {
  const counted = members.filter((m) => m.counts).length;
  return Math.max(0, Math.min(voting(members), counted) - Math.floor(counted / 2) - 1);
}

function describe({ members, leader }) {
  if (!leader) return "It has no leader, so nothing becomes final.";
  if (members.length === 1) return "It has one member, so nothing becomes final while that is down.";
  return `${voting(members)} of ${count(members.length, "member")} voting, led by ${leader}. ${count(spare(members), "more member")} can fail.`;
}

export async function refreshAnchor() {
  const group = await get("v1/anchor").catch(() => null);
  fill("anchor-note", group ? describe(group) : "The node has no word of its members.");
  fill("anchor-members", ...(group ? [table(["Member", "Role"], group.members.map((m) => row(m, group.leader)))] : []));
}
