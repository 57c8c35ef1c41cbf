package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const (
	// toClient is the time that a block may take to reach a client.
	toClient = record.Second / 2
	// lostCarry is how long a carry may go unsupplied before validators ask for a fork.
	lostCarry = 53 * record.Second
	// askHolds is how long before a renewal its cause may have ended: a request counts for 5 s, and polls are not continuous.
	askHolds = 6 * record.Second
	// toLink is how long after a fault a node may still be missing at its peers.
	toLink = 2 * record.Second
)

// epochs lists the lengths that a node may have gone by between two times, if it read the log a little late.
func (a *audit) epochs(from, to record.Time) (lengths []record.Time) {
	for _, m := range a.momentsIn(from-commitBound, to) {
		lengths = append(lengths, m.epochs[:]...)
	}
	return lengths
}

// leastHalt is the time without a block after which a validator may ask for a renewal of either kind.
func (a *audit) leastHalt(renewal record.Entry) record.Time {
	epoch := slices.Min(a.epochs(renewal.Seen, renewal.Seen))
	if renewal.Renewal {
		return max(min(epoch, 15*record.Second), 3*record.Second)
	}
	return max(epoch/4, 3*record.Second)
}

// isRenewal also knows the kind in older records: a registration of the zero key, which had to fall overdue.
func isRenewal(e record.Entry) bool {
	return e.Renewal || e.Registration != nil && e.Registration.Imposed() && e.Registration.Key == spec.Hash{}
}

// checkRenewals wants a new fork when lost records halt the chain, and no renewal on a chain that commits, unless its carry is lost.
func (a *audit) checkRenewals() {
	commits := a.commitTimes()
	for i, entry := range a.Log {
		if !isRenewal(entry) || (!entry.Renewal && a.moments[i].protocol >= 8) { // that registration now brings a list or a size of set
			continue
		}
		a.count("renewals")
		before := a.moments[i-1]
		before.Seen = entry.Seen
		if !entry.Renewal && before.Checkpoint.Cursor != before.Posted {
			a.violate(Renewals, "entry %d is a renewal, though a registration was waiting", i)
		}
		if entry.Renewal && before.Fork > 0 && entry.Seen < a.resets[before.Fork-1].Absent+record.Second {
			a.violate(Renewals, "entry %d renews a fork that had only just opened", i)
		}
		if !a.justHalted(commits, entry.Seen, a.leastHalt(entry)) && !a.carryLost(before) &&
			!a.neededRecovering(before, a.justHalted(commits, entry.Seen, 3*record.Second)) {
			a.violate(Renewals, "entry %d is a renewal, though blocks had come without a pause just before", i)
		}
	}
	if !a.FaultsKnown || a.Version < 3 {
		return
	}
	a.countReboots()
	for t := a.Start; t <= a.End; t += step {
		terms := a.termsAt(t)
		set := a.log.Set(max(terms.Checkpoint.Cursor, terms.Cutoff))
		if !overAThird(set, a.recoveringThroughout(t, t)) {
			continue
		}
		a.count("moments with a third of the stake recovering")
		bound := min(3*slices.Max(a.epochs(t, t+commitBound)), 60*record.Second)
		if t+bound <= a.End && a.termsAt(t+bound).Fork == terms.Fork && !a.during(record.AnchorDown, t, t+bound) && overAThird(set, a.recoveringThroughout(t, t+bound)) {
			a.violate(Renewals, "over a third of the stake was up without its records from %s, and no fork opened in three epochs or a minute", a.at(t))
			return
		}
	}
}

// neededRecovering says whether, at one moment while requests held, a validator was recovering and the others were no quorum or had stopped committing.
func (a *audit) neededRecovering(now moment, halted bool) bool {
	for t := now.Seen - askHolds; t <= now.Seen; t += step {
		recovering, out := map[spec.Hash]bool{}, map[spec.Hash]bool{}
		for node, key := range a.Nodes {
			recovering[key] = a.mayBeRecovering(node, t, now.Seen)
			out[key] = recovering[key] || a.harmed(node, t-toLink, t) || !a.nextPoll(node, t-toLink).Up
		}
		for cursor := range a.cursorsFrom(now) {
			if set := a.log.Set(cursor); set.Held(recovering) > 0 && (halted || 3*set.Held(out) >= set.Total()) {
				return true
			}
		}
	}
	return false
}

// cursorsFrom names the sets that may have had to sign on a fork after its checkpoint.
func (a *audit) cursorsFrom(now moment) map[uint64]bool {
	cursors := map[uint64]bool{max(now.Checkpoint.Cursor, now.Cutoff): true}
	for _, header := range a.headers {
		if header.Fork == now.Fork && header.Height > now.Checkpoint.Height {
			cursors[header.Cursor] = true
		}
	}
	return cursors
}

// mayBeRecovering goes by the node's next answer. One that has just lost its record may be freed before it gives any.
func (a *audit) mayBeRecovering(node int, t, renewal record.Time) bool {
	poll := a.nextPoll(node, t)
	return poll.Recovering && poll.Asked <= renewal || a.lostItsRecord(node, t-toLink, t) && !a.harmed(node, t, t)
}

func (a *audit) lostItsRecord(node int, from, to record.Time) bool {
	return slices.ContainsFunc(a.Faults, func(f record.Fault) bool {
		return f.Node == node && slices.Contains([]string{record.Wiped, record.Restored, record.Rebooted}, f.Kind) && f.To >= from && f.From <= to
	})
}

// countReboots shows that the drill's reboots really took a witness away. A node may load for seconds before it says so.
func (a *audit) countReboots() {
	for _, fault := range a.Faults {
		if fault.Kind == record.Rebooted && !a.nextPoll(fault.Node, fault.From-2*step).Recovering && slices.ContainsFunc(a.Polls, func(p record.Poll) bool {
			return p.Node == fault.Node && p.Recovering && p.Asked >= fault.To && !a.lostItsRecord(fault.Node, fault.To+1, p.Answered)
		}) {
			a.count("reboots after which a node was recovering")
		}
	}
}

// carryLost says whether a fork had been open for long enough, with nothing anchored past its fork block's tip.
func (a *audit) carryLost(now moment) bool {
	if now.Fork == 0 {
		return false
	}
	reset := a.resets[now.Fork-1]
	return now.Checkpoint.Tip == reset.Checkpoint.Tip && now.Seen >= reset.Absent+lostCarry
}

// justHalted says whether clients saw a pause in the blocks, which had not ended before a renewal's requests were made.
func (a *audit) justHalted(commits []event, renewal, least record.Time) bool {
	last, pause := a.Start, least-toClient
	for _, commit := range commits {
		if commit.at >= renewal || commit.at >= max(last+pause, renewal-askHolds) {
			break
		}
		last = commit.at
	}
	return renewal >= last+pause
}

// recoveringThroughout lists the nodes that were under no fault, and said in every poll that they were recovering.
func (a *audit) recoveringThroughout(from, to record.Time) map[spec.Hash]bool {
	nodes := map[spec.Hash]bool{}
	for node, spells := range a.spells {
		polled, recovering := false, true
		for _, s := range spells {
			for _, poll := range s {
				if poll.Answered >= from-2*step && poll.Answered <= to {
					polled, recovering = true, recovering && poll.Recovering
				}
			}
		}
		nodes[a.Nodes[node]] = polled && recovering && !a.harmed(node, from, to)
	}
	return nodes
}

func (a *audit) harmed(node int, from, to record.Time) bool {
	return slices.ContainsFunc(a.Faults, func(f record.Fault) bool { return f.Node == node && f.To >= from && f.From <= to })
}
