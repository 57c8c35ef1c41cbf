package check

import (
	"maps"
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// step is the grain at which the record is searched for times when a quorum was up.
const step = record.Second / 4

// health says which nodes were up and connected when. It never goes by
// a node's own word that it is ready or voting, which would excuse a stall.
type health struct {
	*audit
	up      []map[spec.Hash]bool // for each step
	cursors []uint64             // of every set that was, or could have been, asked to sign
}

func (a *audit) health() health {
	h := health{audit: a}
	cursors := map[uint64]bool{0: true}
	for _, header := range a.headers {
		cursors[header.Cursor] = true
	}
	h.cursors = slices.Sorted(maps.Keys(cursors))

	polls := make([][]record.Poll, len(a.Nodes))
	for _, poll := range a.Polls {
		polls[poll.Node] = append(polls[poll.Node], poll)
	}
	for t := a.Start; t <= a.End; t += step {
		// The next answer speaks for t, so a node is down while a poll of it hangs.
		next := make([]record.Poll, len(a.Nodes))
		for node := range polls {
			for len(polls[node]) > 1 && polls[node][0].Answered < t {
				polls[node] = polls[node][1:]
			}
			if len(polls[node]) > 0 {
				next[node] = polls[node][0]
			}
		}
		if a.FaultsKnown {
			h.up = append(h.up, a.unharmed(t, next))
		} else {
			h.up = append(h.up, a.seemUp(t, next))
		}
	}
	return h
}

// unharmed lists the nodes that were under no fault and not recovering.
func (a *audit) unharmed(t record.Time, polls []record.Poll) map[spec.Hash]bool {
	up := map[spec.Hash]bool{}
	for node, poll := range polls {
		up[a.Nodes[node]] = !poll.Recovering
	}
	for _, fault := range a.Faults {
		if fault.Node >= 0 && fault.From < t+step && fault.To >= t {
			up[a.Nodes[fault.Node]] = false
		}
	}
	return up
}

// seemUp lists the nodes that answered promptly, were not recovering, and
// had links enough for a quorum even if those that they lacked were to the largest stakes.
func (a *audit) seemUp(t record.Time, polls []record.Poll) map[spec.Hash]bool {
	able, answering := map[spec.Hash]bool{}, 0
	for node, poll := range polls {
		if a.lied(a.Nodes[node], t) {
			answering++ // It is not asked, but others link to it.
		} else if poll.Up {
			answering++
			able[a.Nodes[node]] = !poll.Recovering && poll.Answered-poll.Asked < 2*record.Second
		}
	}
	up, set := map[spec.Hash]bool{}, a.log.Set(a.termsAt(t).Checkpoint.Cursor)
	for node, poll := range polls {
		// A whole node has a link to each other one, and one to the audit's guest.
		lacking, reached := answering-poll.Peers, maps.Clone(able)
		for _, v := range set {
			if lacking > 0 && reached[v.Key] && v.Key != a.Nodes[node] {
				lacking, reached[v.Key] = lacking-1, false
			}
		}
		up[a.Nodes[node]] = able[a.Nodes[node]] && set.Quorum(reached)
	}
	return up
}

// quorumUp says whether the anchor was up, with one group of nodes that is a
// quorum of every set that may have had to sign meanwhile.
func (h health) quorumUp(from, to record.Time) bool {
	if to > h.End || h.during(record.AnchorDown, from, to) {
		return false
	}
	group := h.upThroughout(from, to)
	return !slices.ContainsFunc(h.sets(from, to), func(set spec.Set) bool { return !set.Quorum(group) })
}

// whole says whether this node was up throughout, and a quorum too.
func (h health) whole(node int, from, to record.Time) bool {
	return from >= h.Start && h.quorumUp(from, to) && h.upThroughout(from, to)[h.Nodes[node]]
}

func (h health) upThroughout(from, to record.Time) map[spec.Hash]bool {
	steps := h.up[max(0, from-h.Start)/step : (to-h.Start)/step+1]
	group := map[spec.Hash]bool{}
	for _, key := range h.Nodes {
		group[key] = !slices.ContainsFunc(steps, func(up map[spec.Hash]bool) bool { return !up[key] })
	}
	return group
}

// sets lists those that may have had to sign between two moments.
func (h health) sets(from, to record.Time) (sets []spec.Set) {
	terms := h.termsAt(from)
	lowest, highest := max(terms.Checkpoint.Cursor, terms.Cutoff), h.termsAt(to).Posted
	for _, cursor := range h.cursors {
		if cursor >= lowest && cursor <= highest {
			sets = append(sets, h.log.Set(cursor))
		}
	}
	return sets
}
