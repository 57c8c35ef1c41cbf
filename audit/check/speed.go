package check

import (
	"slices"

	"harbor.example/audit/record"
)

const (
	calmBound   = 2 * record.Second
	singleBound = 5 * record.Second
	pauseBound  = 3 * record.Second
	// spare is added to a bound on the worst case, since eleven processes and the audit share a few cores.
	spare = 2 * record.Second
	// hiccupWeight allows for the cluster being held up more than the audit was, as its steps wait for one another.
	hiccupWeight = 3
)

// checkSpeed judges the time to final, on the calm stretch and through each single fault.
func (a *audit) checkSpeed() {
	a.checkFinalWaits()
	a.checkPauses()
}

// net is the time between two moments, less what a busy machine can account for.
func (a *audit) net(from, to record.Time) record.Time {
	left := to - from
	for _, hiccup := range a.Hiccups {
		left -= hiccupWeight * max(0, min(to, hiccup.To)-max(from, hiccup.From))
	}
	return left
}

func (a *audit) noteLongest(name string, took record.Time) {
	a.Counts[name] = max(a.Counts[name], int(took))
}

// checkFinalWaits holds only the median to 2 s, since the load's bursts can fill a few batches.
func (a *audit) checkFinalWaits() {
	var calm []record.Time
	for _, t := range a.Timings {
		// The audit's client is slow to leave a node that has failed, and that is not the cluster's doing.
		end := min(t.Answered, a.SingleFaults.To)
		if !a.SingleFaults.Holds(t.Asked) || a.harmed(t.Node, t.Asked, end) {
			continue
		}
		a.count("payments timed")
		a.noteLongest("ms, the longest wait for final through a single fault", end-t.Asked)
		if a.net(t.Asked, end) > singleBound+spare {
			a.violate(Speed, "payment %v went to node %d at %s, and with one fault at most it was not final until %s", t.ID, t.Node, a.at(t.Asked), a.at(t.Answered))
		}
		if a.Calm.Holds(t.Asked) {
			a.count("payments timed while all was calm")
			a.noteLongest("ms, the longest wait for final while all was calm", end-t.Asked)
			calm = append(calm, a.net(t.Asked, end))
		}
	}
	if slices.Sort(calm); len(calm) > 0 && calm[len(calm)/2] > calmBound+spare/2 {
		a.violate(Speed, "while all was calm, half the payments took %d ms or more to be final", calm[len(calm)/2])
	}
	for _, hiccup := range a.Hiccups {
		a.Counts["ms for which the machine held the audit up while it timed"] += int(hiccup.To - hiccup.From)
	}
}

// checkPauses times each block from its commit to its proof, so that a slow proposer is not held against the anchor.
func (a *audit) checkPauses() {
	commits, proofs := a.commitTimes(), a.anchorTimes()
	for _, fault := range a.MemberFaults {
		if !a.SingleFaults.Holds(fault.From) {
			a.count("faults: a member, among other faults")
			continue
		}
		a.count(memberFaultName(fault.Kind, fault.Led))
		for _, commit := range commits {
			if commit.at < fault.From || commit.at > fault.To+record.Second || a.termsAt(commit.at).Checkpoint.Height >= commit.height {
				continue
			}
			next := min(nextEvent(proofs, commit.at, commit.fork), a.End)
			a.noteLongest("ms, the longest pause in finality for a member's fault", next-commit.at)
			if a.net(commit.at, next) > pauseBound+spare {
				a.violate(Speed, "member %d was %s at %s, and finality paused from %s to %s", fault.Node, fault.Kind, a.at(fault.From), a.at(commit.at), a.at(next))
				break
			}
		}
	}
	if from, to := a.termsAt(a.SingleFaults.From), a.termsAt(a.SingleFaults.To); from.Fork != to.Fork {
		a.violate(Speed, "a single fault brought a reset, to fork %d", to.Fork)
	}
}
