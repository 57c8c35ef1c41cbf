package check

import (
	"fmt"
	"maps"
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const (
	commitBound = 10 * record.Second
	anchorBound = 120 * record.Second
	promisedUp  = 30 * record.Second
	never       = record.Time(1) << 62
)

// checkLiveness holds the fifth promise from every moment, not just from each reset.
func (a *audit) checkLiveness(h health) {
	// What happens after the tenth second can't excuse a missed bound. But an
	// inferred outage shows late, so there the whole 30 s must look healthy.
	needed := promisedUp
	if a.FaultsKnown {
		needed = commitBound
	}
	commits, proofs := a.commitTimes(), a.anchorTimes()
	var quietUntil [2]record.Time // one stall is one violation
	var longest record.Time
	for t := a.Start; t+needed <= a.End; t += step {
		fork := a.termsAt(t).Fork
		if a.termsAt(t+commitBound).Fork == fork && h.quorumUp(t, t+needed) {
			if a.count("healthy 10 s windows"); a.termsAt(t-step).Fork < fork {
				a.count("resets with a quorum up afterwards")
			}
			next := nextEvent(commits, t, fork)
			longest = max(longest, min(next, a.End)-t)
			if next > t+commitBound && t >= quietUntil[0] && next > t+commitBound+a.hostileTime(t, next) {
				a.violate(Liveness, "a quorum was up and connected from %s, and no block of fork %d committed in 10 s", a.at(t), fork)
				quietUntil[0] = next
			}
		}
		if next := nextEvent(proofs, t, fork); min(next, a.End) > t+anchorBound && t >= quietUntil[1] &&
			h.quorumUp(t, t+promisedUp) && !a.during(record.ProofsHeld, t, t+promisedUp) {
			a.violate(Liveness, "a quorum was up and connected from %s, and no block of fork %d was anchored in 2 minutes", a.at(t), fork)
			quietUntil[1] = next
		}
	}
	a.Counts["ms, the longest wait for a commit with a quorum up"] = int(longest)
	for _, reset := range a.resets {
		after := func(events []event) string {
			return fmt.Sprintf("%.1f s", float64(max(0, min(nextEvent(events, reset.Absent, reset.Fork), a.End)-reset.Seen))/1000)
		}
		a.Report.Resets = append(a.Report.Resets, fmt.Sprintf("fork %d opened at %s: a commit after %s, anchored after %s; quorum up throughout: %t; proofs held: %t",
			reset.Fork, a.at(reset.Seen), after(commits), after(proofs),
			h.quorumUp(reset.Seen, min(reset.Seen+commitBound, a.End)), a.during(record.ProofsHeld, reset.Seen+step, reset.Seen+step)))
	}
}

// checkWholeNodes holds each node to what it must do once the cluster has been well for a while.
// It needs the list of faults, since a node that is slow to notice looks like one that is out of reach.
func (a *audit) checkWholeNodes(h health) {
	if !a.FaultsKnown {
		return
	}
	for _, s := range slices.Concat(a.spells...) {
		for _, poll := range s {
			since := poll.Asked - commitBound
			if poll.Recovering && !a.lostItsRecord(poll.Node, a.Start, poll.Answered) && !a.awaitsFirstRecord(poll) {
				a.violate(Liveness, "%s was recovering, though it had never lost its disk or rebooted", a.who(poll.Call))
				break
			}
			if fork := a.termsAt(since).Fork; poll.Up && poll.Fork < fork && h.whole(poll.Node, since, poll.Answered) {
				a.violate(Liveness, "%s had not noticed fork %d after 10 s", a.who(poll.Call), fork)
				break
			}
			if poll.CutOff && h.whole(poll.Node, since, poll.Answered) {
				a.violate(CutOff, "%s said that it was cut off, after 10 s with a quorum", a.who(poll.Call))
				break
			}
		}
	}
}

// event is a commit or an anchoring.
type event struct {
	at record.Time
	place
}

func nextEvent(events []event, after record.Time, fork uint64) record.Time {
	for _, e := range events {
		if e.at > after && e.fork >= fork {
			return e.at
		}
	}
	return never
}

// commitTimes lists when clients first saw the chain at a new highest block.
func (a *audit) commitTimes() (events []event) {
	sightings := slices.Clone(a.Blocks)
	slices.SortStableFunc(sightings, func(x, y record.Block) int { return int(x.Answered - y.Answered) })
	var top place
	for _, block := range sightings {
		if block.Fork > top.fork || block.Fork == top.fork && block.Height > top.height {
			top = place{block.Fork, block.Height}
			events = append(events, event{block.Answered, top})
		}
	}
	return events
}

func (a *audit) anchorTimes() (events []event) {
	for _, proof := range a.proofs {
		events = append(events, event{proof.Seen, place{proof.Checkpoint.Fork, proof.Checkpoint.Height}})
	}
	return events
}

func (a *audit) during(kind string, from, to record.Time) bool {
	return slices.ContainsFunc(a.Faults, func(f record.Fault) bool { return f.Kind == kind && f.To >= from && f.From <= to })
}

// checkRecovery wants the cluster whole at the end: nothing overdue, every nonce used, every node caught up.
func (a *audit) checkRecovery(gone []int) {
	if a.log.Checkpoint.Fork != a.log.Fork || a.log.Checkpoint.Cursor != a.log.Posted {
		a.violate(Liveness, "at the end the anchor still waits for fork %d or for registrations", a.log.Fork)
	}
	for id, p := range a.sent {
		if _, used := a.usedBy[slot{p.From, p.Nonce}]; !used && !p.ExpiredAt(uint64(a.End)) {
			a.violate(Liveness, "at the end no anchored block has used the nonce of payment %v", id)
		}
	}
	const lately = 15 * record.Second
	set, reached := a.log.Set(a.log.Posted), a.termsAt(a.End-2*lately).Checkpoint.Height
	behind := map[int]record.Poll{}
	for node := range a.Nodes {
		behind[node] = record.Poll{}
	}
	for _, poll := range a.Polls {
		behind[poll.Node] = poll
	}
	for _, poll := range a.Polls {
		member := slices.ContainsFunc(set, func(v spec.Validator) bool { return v.Key == a.Nodes[poll.Node] })
		if poll.Answered > a.End-lately && poll.Serving() && poll.Voting == member && poll.Fork == a.log.Fork && poll.FinalHeight >= reached {
			delete(behind, poll.Node)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(behind)) {
		if !slices.Contains(gone, node) {
			a.violate(Liveness, "at the end node %d has not caught up, or does not vote as its stake says: %+v", node, behind[node])
		}
	}
}
