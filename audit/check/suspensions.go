package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const (
	// rescueAfterMS is how long nothing must have become final before a rescue, less a second for the members' clocks.
	rescueAfterMS = 19_000
	// toBeAble is how long after a fault a node may still be unable to vote.
	toBeAble = 60 * record.Second
)

// checkSuspensions wants a cause for each key that is listed, and no rescue of a chain whose blocks become final.
func (a *audit) checkSuspensions() {
	var listed []spec.Suspension
	var moved uint64
	for i, entry := range a.Log {
		if list, isList := entry.Suspensions(); isList {
			for _, s := range list {
				if !slices.ContainsFunc(listed, func(was spec.Suspension) bool { return was.Key == s.Key }) {
					a.checkSuspension(i, s)
				}
			}
			listed = list
		}
		if entry.Rescue() {
			a.count("rescues")
			if entry.Time < moved+rescueAfterMS {
				a.violate(Renewals, "entry %d is a rescue, %d ms after a block became final or a fork opened", i, entry.Time-moved)
			}
		}
		if entry.Proof != nil || entry.ForkBlock != nil {
			moved = entry.Time
		}
	}
}

func (a *audit) checkSuspension(index int, s spec.Suspension) {
	a.count("suspensions")
	node, at := slices.Index(a.Nodes, s.Key), a.Log[index].Seen
	if s.Cause == "signed_twice" {
		if a.count("suspensions for signing twice"); !a.lied(s.Key, at) {
			a.violate(Agreement, "entry %d says that node %d, which is honest, has signed twice", index, node)
		}
	} else if a.FaultsKnown && node >= 0 && !a.lied(s.Key, at) && !a.harmed(node, at-toBeAble, at) && a.nextPoll(node, at).Voting {
		a.violate(Renewals, "entry %d suspends node %d, which was under no fault and voted", index, node)
	}
}
