package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const (
	// noticeBound is twice the "about 1.5 s" that a node takes to notice that it is cut off.
	noticeBound = 3 * record.Second
	// edge is how far a node's overview and its other answers may be out of step.
	edge = record.Second / 2
	// releaseBound is how long a node that is cut off may take to end a wait, network included.
	releaseBound = 2 * record.Second
)

func (a *audit) checkCutOff(h health) {
	for _, fault := range a.Faults {
		if fault.Kind == record.CutOff {
			a.checkPartitionNoticed(h, fault)
		}
	}
	for _, spells := range a.spells {
		for i, s := range spells {
			a.checkLostLinksNoticed(s)
			if i > 0 && s.first().Ready && s.first().CutOff {
				a.checkComments(spells[i-1].last(), s)
			}
		}
	}
	for _, probe := range a.Probes {
		a.checkProbe(probe)
	}
}

// checkPartitionNoticed wants no payments taken on a side that holds under a third of every set in play.
func (a *audit) checkPartitionNoticed(h health, fault record.Fault) {
	side := map[spec.Hash]bool{}
	for _, other := range a.Faults {
		if other.Kind == record.CutOff && other.From == fault.From {
			side[a.Nodes[other.Node]] = true
		}
	}
	sets := append(h.sets(fault.From-commitBound, fault.To), a.log.Set(a.termsAt(fault.To).Posted))
	if slices.ContainsFunc(sets, func(set spec.Set) bool { return 3*set.Held(side) >= set.Total() }) {
		return
	}
	for _, poll := range slices.Concat(a.spells[fault.Node]...) {
		if poll.Asked < fault.From+noticeBound || poll.Answered >= fault.To-step {
			continue
		}
		if a.count("polls of a node that had to know of its cut"); poll.Serving() {
			a.violate(CutOff, "%s had not noticed that it was cut off at %s", a.who(poll.Call), a.at(fault.From))
			return
		}
	}
}

// checkLostLinksNoticed needs no list of faults: it goes by the stake that the node says it is linked to.
func (a *audit) checkLostLinksNoticed(s spell) {
	since := s.first()
	for _, poll := range s {
		var linked uint64
		for _, stake := range poll.LinkedStake {
			linked += stake
		}
		if 3*linked >= poll.TotalStake || poll.Registrations != poll.Included || poll.Height != since.Height || poll.FinalHeight != since.FinalHeight {
			since = poll
		} else if poll.Serving() && poll.Asked > since.Answered+noticeBound+step {
			a.violate(CutOff, "%s took payments, with no block and links to under a third of the stake since %s", a.who(poll.Call), a.at(since.Answered))
			return
		}
	}
}

func (a *audit) checkProbe(p record.Probe) {
	if p.Kind == record.Read {
		if p.Code == record.CutOffCode {
			a.violate(CutOff, "%s refused a read as cut off", a.who(p.Call))
		}
		return
	}
	if isWait(p) {
		a.checkWaitReleased(p)
	}
	s, steady := a.spellAround(p.Node, p.Asked-edge, p.Answered+edge)
	switch {
	case !steady || !s.first().Ready:
	case !s.first().CutOff:
		if p.Code == record.CutOffCode {
			a.violate(CutOff, "%s answered %s with cut_off, and its overview never showed that", a.who(p.Call), p.Kind)
		}
	default:
		if a.count("calls to a node that was cut off"); p.Code == "" && !isWait(p) {
			a.violate(CutOff, "%s answered %s as usual while it was cut off", a.who(p.Call), p.Kind)
		}
	}
}

// checkWaitReleased looks at the end of a wait, since it may have been held from before the cut.
func (a *audit) checkWaitReleased(p record.Probe) {
	cutOff := func(from, to record.Time) bool {
		s, steady := a.spellAround(p.Node, from-edge, to+edge)
		return steady && s.first().Ready && s.first().CutOff
	}
	if held := p.Answered - releaseBound; held > p.Asked && cutOff(held, p.Answered) ||
		unfulfilled(p) && cutOff(min(p.Asked+record.WaitTimeout, p.Answered), p.Answered) {
		a.violate(CutOff, "%s had held a %s while it was cut off", a.who(p.Call), p.Kind)
	}
}

// checkComments wants one comment on a stream that was open as the node became cut off.
func (a *audit) checkComments(before record.Poll, s spell) {
	from, to := before.Asked-edge, s.last().Asked
	if !before.Serving() || s.first().Counters.CutOffs != before.Counters.CutOffs+1 || to < s.first().Answered+record.Second {
		return
	}
	for _, stream := range a.Streams {
		if stream.Node != before.Node || stream.Asked > from || stream.Answered < to {
			continue
		}
		a.count("streams of a node that became cut off")
		comments := slices.DeleteFunc(slices.Clone(stream.CutOffs), func(t record.Time) bool { return t < from || t > to })
		if len(comments) != 1 {
			a.violate(CutOff, "%s became cut off, and its stream said so %d times", a.who(s.first().Call), len(comments))
		}
	}
}
