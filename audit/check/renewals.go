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
)

func (a *audit) epoch() record.Time { return record.Time(a.Genesis.Epoch.Milliseconds()) }

// renewalWait is how long a chain must stand before a renewal, if nobody is seen to sit out.
func (a *audit) renewalWait() record.Time { return min(a.epoch(), 15*record.Second) }

// leastHalt is the time without a block after which a validator may ask for a renewal of either kind.
func (a *audit) leastHalt(renewal record.Entry) record.Time {
	if renewal.Renewal {
		return max(a.renewalWait(), 3*record.Second)
	}
	return max(a.epoch()/4, 3*record.Second)
}

// isRenewal also knows the kind in older records: a registration of the zero key, which had to fall overdue.
func isRenewal(e record.Entry) bool {
	return e.Renewal || e.Registration != nil && e.Registration.Imposed() && e.Registration.Key == spec.Hash{}
}

// checkRenewals wants a new fork when lost records halt the chain, and no renewal on a chain that commits, unless its carry is lost.
func (a *audit) checkRenewals() {
	for i, entry := range a.Log {
		if !isRenewal(entry) {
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
		if !a.haltedSince(before.Checkpoint, entry.Seen, a.leastHalt(entry)) && !a.carryLost(before) && !a.neededRecovering(before) {
			a.violate(Renewals, "entry %d is a renewal, though blocks had come without a pause since the checkpoint", i)
		}
	}
	if !a.FaultsKnown || a.Version < 3 {
		return
	}
	bound := min(3*a.epoch(), 60*record.Second)
	for t := a.Start; t+bound <= a.End; t += step {
		terms := a.termsAt(t)
		set := a.log.Set(max(terms.Checkpoint.Cursor, terms.Cutoff))
		if !overAThird(set, a.recoveringThroughout(t, t)) {
			continue
		}
		a.count("moments with a third of the stake recovering")
		if a.termsAt(t+bound).Fork == terms.Fork && !a.during(record.AnchorDown, t, t+bound) && overAThird(set, a.recoveringThroughout(t, t+bound)) {
			a.violate(Renewals, "over a third of the stake was up without its records from %s, and no fork opened in three epochs or a minute", a.at(t))
			return
		}
	}
}

// neededRecovering says whether a validator had just been recovering, and the others were no quorum or had stopped committing.
func (a *audit) neededRecovering(now moment) bool {
	set, from := a.log.Set(max(now.Checkpoint.Cursor, now.Cutoff)), now.Seen-askHolds
	recovering, out := map[spec.Hash]bool{}, map[spec.Hash]bool{}
	for node, spells := range a.spells {
		key := a.Nodes[node]
		recovering[key] = slices.ContainsFunc(slices.Concat(spells...), func(p record.Poll) bool {
			return p.Recovering && p.Answered >= from && p.Asked <= now.Seen
		}) || slices.ContainsFunc(a.Faults, func(f record.Fault) bool {
			return f.Node == node && f.Kind == record.Wiped && f.To >= from && f.From < now.Seen
		})
		out[key] = recovering[key] || a.harmed(node, from, now.Seen)
	}
	return set.Held(recovering) > 0 && (3*set.Held(out) >= set.Total() || a.haltedSince(now.Checkpoint, now.Seen, 3*record.Second))
}

// carryLost says whether a fork had been open for long enough, with nothing anchored past its fork block's tip.
func (a *audit) carryLost(now moment) bool {
	if now.Fork == 0 {
		return false
	}
	reset := a.resets[now.Fork-1]
	return now.Checkpoint.Tip == reset.Checkpoint.Tip && now.Seen >= reset.Absent+lostCarry
}

// haltedSince says whether clients saw a pause in the blocks, from a checkpoint's own until some time.
func (a *audit) haltedSince(checkpoint spec.Header, until, least record.Time) bool {
	last, pause := a.Start, least-toClient
	if i := slices.IndexFunc(a.Blocks, func(b record.Block) bool { return b.Hash == checkpoint.Hash() }); i >= 0 {
		last = a.Blocks[i].Answered
	}
	for _, commit := range a.commitTimes() {
		if commit.at >= until || commit.at >= last+pause {
			break
		}
		last = max(last, commit.at)
	}
	return until >= last+pause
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
