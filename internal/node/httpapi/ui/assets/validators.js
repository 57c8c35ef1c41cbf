// Shows the validator set, with those that are not voting first.
import { count, element, fill, get, number, table } from "./common.js";

const row = (v) => [
  element("code", "", `${v.key.slice(0, 12)}…`),
  number(v.stake),
  element("span", v.voting || v.out_of_sight ? "" : "discarded-ink", v.voting ? "voting" : v.out_of_sight ? "hidden from followers" : "not voting"),
  v.linked ? "linked" : "not linked",
  v.last_vote_height ? number(v.last_vote_height) : "none seen",
];

const suspendedRow = (c) => [element("code", "", `${c.key.slice(0, 12)}…`), number(c.stake), element("span", "discarded-ink", `suspended: ${c.suspended}`), "", ""];

const uptime = (u) => (u ? `${Math.floor((1000 * u.up_ms) / u.watched_ms) / 10}%` : "");

export async function refreshValidators() {
  const set = await get("v1/validators").catch(() => null);
  if (!set) return; // the overview's poll says that the figures are old
  const voters = set.validators.filter((v) => !v.keyless);
  const suspended = (set.candidates ?? []).filter((c) => c.suspended && !voters.some((v) => v.key === c.key));
  const missing = voters.filter((v) => !v.voting);
  const spare = set.voting_stake - set.quorum;
  const unseen = missing.filter((v) => v.out_of_sight).reduce((sum, v) => sum + v.stake, 0);
  fill("voting", `${voters.length - missing.length} of ${count(voters.length, "validator")} voting, with a stake of ` +
    `${number(set.voting_stake)} out of ${number(set.total_stake)}. ` + (spare < 0 ? `A block needs a stake of ${number(-spare)} more.` : `A stake of ${number(spare)} more can fail.`) +
    (suspended.length ? ` Suspended: ${count(suspended.length, "validator")}. A quarter of their stake counts in that total.` : "") +
    (unseen ? ` That leaves out a hidden stake of ${number(unseen)}: ask a validator whether it votes too.` : ""));
  const rows = (all, cells) => all.map((v) => [...cells(v), uptime(set.uptimes?.[v.key])]);
  fill("validators", table(["Key", "Stake", "State", "Link", "Last vote", "Uptime"], [...rows(missing, row), ...rows(suspended, suspendedRow), ...rows(voters.filter((v) => v.voting), row)]));
}
