package cli

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/follow"
)

// shownLast is how many resets, and pieces of evidence, the text lists.
const shownLast = 5

func (r *statusReport) print() error {
	o := &r.Overview
	fmt.Print(strings.Join(wellness(o.Warnings, r.Concerns), "\n"), "\n\n")
	rows := newTable()
	rows.add("chain", fmt.Sprintf("%s (%.12s)", o.Name, o.ChainID))
	rows.add("node", fmt.Sprintf("%.12s, %s", o.Node, role(o)))
	addTree(rows, &o.Tree)
	rows.add("release", plainText(cmp.Or(o.Release, "not given")))
	rows.add("validators", fmt.Sprintf("%d, with stake %s; linked stake: %s", o.Validators, number(o.TotalStake), stakeByFork(o)))
	addVoting(rows, &r.Set)
	if o.CertificateEnds != 0 {
		rows.add("certificate", "ends at "+dateOf(o.CertificateEnds))
	}
	rows.add("blocks", fmt.Sprintf("fork %d; FINAL to %d; committed (reversible) to %d", o.Fork, o.FinalHeight, o.Height))
	if o.EpochEnds != 0 { // unknown until the node has read the anchor
		rows.add("epoch", fmt.Sprintf("%d, due to end %s", o.Epoch, relative(o.EpochEnds, o.Now)))
	}
	addAnchor(rows, r.Anchor)
	rows.add("registrations", fmt.Sprintf("%d posted, %d in blocks, %d anchored", o.Registrations, o.Included, o.Anchored))
	if o.Deadline == 0 {
		rows.add("nearest deadline", "none that can cause a reset")
	} else {
		rows.add("nearest deadline", fmt.Sprintf("%s; %s not anchored", relative(o.Deadline, o.Now), count(o.Registrations-o.Anchored, "registration")))
	}
	if o.Closed != nil {
		rows.add("closed", fmt.Sprintf("at block %d, since %s", o.Closed.Block.Height, o.Closed.Cause.Meaning()))
	}
	addStandstill(rows, o.Standstill)
	rows.add("a reset now", fmt.Sprintf("would roll back %s and %s", count(o.UnanchoredBlocks(), "block"), count(o.UnanchoredPayments, "payment")))
	if carry := o.Carry; carry != nil {
		rows.add("carry", fmt.Sprintf("%d of %d orphaned batches", max(carry.Tip, carry.From)-carry.From, max(carry.Target, carry.Tip, carry.From)-carry.From))
	}
	addRuleChanges(rows, r.Rules, o)
	rows.add("resets", o.Fork) // a node lists only those that it has a record of
	for _, reset := range r.Resets[max(0, len(r.Resets)-shownLast):] {
		when, verb := clockTime(reset.Time), "rolling back"
		if reset.Partial { // the time is when this node learned of it, which may be days later
			when, verb = "before "+when, verb+" at least"
		}
		rows.add("", fmt.Sprintf("%s: fork %d to %d at block %d, %s %s and %s", when, reset.OldFork, reset.Fork,
			reset.FirstDiscarded, verb, count(uint64(reset.LastDiscarded+1-reset.FirstDiscarded), "block"), count(reset.Payments, "payment")))
	}
	rows.add("double-signing", count(uint64(r.Overview.Evidence), "case"))
	for _, e := range r.Evidence[max(0, len(r.Evidence)-shownLast):] {
		rows.add("", fmt.Sprintf("%s at %s", e.Validator, e.First.Position))
	}
	return rows.Flush()
}

func addTree(rows table, tree *follow.Status) {
	if tree.Role.Follows() {
		rows.add("tree", fmt.Sprintf("%s at level %d, with %s", tree.Role, tree.Level, count(uint64(len(tree.Upstreams)), "upstream")))
	}
	for _, u := range tree.Upstreams {
		rows.add("", plainText(fmt.Sprintf("%.12s at %s: %s", u.Key, cmp.Or(u.Address, "no address"), u.Health)))
	}
	if tree.Downstreams > 0 {
		rows.add("followed by", count(uint64(tree.Downstreams), "node"))
	}
}

// wellness says that all is well only if there is neither a warning nor a concern.
func wellness(warnings []httpapi.Warning, concerns []httpapi.Concern) (lines []string) {
	for _, warning := range warnings {
		lines = append(lines, "WARNING: "+plainText(warning.Message))
	}
	if len(warnings) == 0 && len(concerns) == 0 {
		lines = append(lines, "All is well.")
	} else if len(warnings) == 0 {
		lines = append(lines, "This node is well, but there is trouble elsewhere.")
	}
	for _, concern := range concerns[:min(namedMost, len(concerns))] {
		lines = append(lines, "CONCERN: "+plainText(concern.Message))
	}
	if len(concerns) > namedMost {
		lines = append(lines, fmt.Sprintf("There are %d more, which --json lists.", len(concerns)-namedMost))
	}
	return lines
}

func addAnchor(rows table, g *api.AnchorGroup) {
	if g == nil {
		rows.add("anchor", "no word of its members")
		return
	}
	rows.add("anchor", describeGroup(g))
	for _, m := range g.Members {
		if len(g.Members) > 1 {
			rows.add("", plainText(m.Name+": "+m.Role))
		}
	}
	addBuilds(rows, g)
}

func addBuilds(rows table, g *api.AnchorGroup) {
	rows.add("protocol", fmt.Sprintf("version %d is on", g.Protocol))
	label := "builds"
	for _, b := range g.Builds {
		build := cmp.Or(describeBuild(b.Release, b.Protocol), "not heard by the anchor")
		rows.add(label, fmt.Sprintf("%s: %s with stake %s", build, count(uint64(b.Validators), "validator"), number(b.Stake)))
		label = ""
	}
}

func describeBuild(release string, protocol uint64) string {
	if protocol == 0 {
		return ""
	}
	return fmt.Sprintf("%s (protocol %d)", plainText(release), protocol)
}

// namedMost is how many of the missing validators the text names, largest stake first.
const namedMost = 12

func addVoting(rows table, set *httpapi.Validators) {
	margin := fmt.Sprintf("a block needs %s more", number(set.Quorum-set.VotingStake))
	if set.VotingStake >= set.Quorum {
		margin = fmt.Sprintf("%s more can fail", number(set.VotingStake-set.Quorum))
	}
	rows.add("voting", fmt.Sprintf("stake %s of %s; %s", number(set.VotingStake), number(set.TotalStake), margin))
	var missing []httpapi.Validator
	var unseen chain.Stake
	for _, v := range set.Validators {
		if !v.Voting && v.OutOfSight {
			unseen += v.Stake
		} else if !v.Voting && !v.Keyless {
			missing = append(missing, v)
		}
	}
	if unseen > 0 {
		rows.add("hidden", fmt.Sprintf("stake %s; ask a validator whether it votes too, since this node can't see that", number(unseen)))
	}
	if suspended := slices.DeleteFunc(slices.Clone(set.Candidates), func(c replica.Candidate) bool { return c.Suspended == "" }); len(suspended) > 0 {
		rows.add("suspended", count(uint64(len(suspended)), "validator")+"; a quarter of their stake counts in that total")
	}
	label := "not voting"
	for _, v := range missing[:min(namedMost, len(missing))] {
		link, vote := "not linked", "no vote seen"
		if v.Linked {
			link = "linked"
		}
		if v.LastVote != 0 {
			vote = fmt.Sprintf("last voted at height %d", v.LastVote)
		}
		rows.add(label, fmt.Sprintf("%.12s, stake %s, %s, %s", v.Key, number(v.Stake), link, vote))
		label = ""
	}
	if len(missing) > namedMost {
		rows.add("", fmt.Sprintf("and %d more, which --json lists", len(missing)-namedMost))
	}
	addUptimes(rows, set.Uptimes)
}

// addUptimes names the worst first, and none that has always been up.
func addUptimes(rows table, uptimes map[chain.Key]httpapi.Uptime) {
	worst := slices.SortedFunc(maps.Keys(uptimes), func(a, b chain.Key) int {
		return cmp.Or(cmp.Compare(uptimes[a].Share(), uptimes[b].Share()), slices.Compare(a[:], b[:]))
	})
	label := "uptime"
	for _, key := range worst[:min(namedMost, len(worst))] {
		if u := uptimes[key]; u.UpMS < u.WatchedMS {
			rows.add(label, fmt.Sprintf("%.12s, %.1f%% of %s", key, math.Floor(1000*u.Share())/10, time.Duration(u.WatchedMS)*time.Millisecond))
			label = ""
		}
	}
}

func role(o *httpapi.Overview) string {
	role := "following, not in the set"
	if o.StandsBy() {
		role = "the standby, which follows the chain while another node is active"
	} else if o.MayStop {
		role = "not in the set, which it has left, and free to stop"
	} else if o.OwnVotesSeen {
		role = fmt.Sprintf("voting with stake %s", number(o.Stake))
	} else if o.Stake > 0 {
		role = fmt.Sprintf("in the set with stake %s, but not voting", number(o.Stake))
	}
	return fmt.Sprintf("%s; %s", role, count(uint64(o.Peers), "peer"))
}

func stakeByFork(o *httpapi.Overview) string {
	var parts []string
	for _, fork := range slices.Sorted(maps.Keys(o.StakeByFork)) {
		parts = append(parts, fmt.Sprintf("%s on fork %d", number(o.StakeByFork[fork]), fork))
	}
	if parts == nil {
		return "none"
	}
	return strings.Join(parts, ", ")
}

func count(n uint64, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return number(n).String() + " " + noun
}

func clockTime(t chain.Time) string { return time.UnixMilli(int64(t)).UTC().Format(time.RFC3339) }

func relative(t, now chain.Time) string {
	left := t.Sub(now).Round(100 * time.Millisecond)
	if left < 0 {
		return (-left).String() + " ago"
	}
	return "in " + left.String()
}
