package check

import (
	"sort"

	"harbor.example/audit/record"
)

// spell is a run of one node's polls between which it can't have been in another state.
type spell []record.Poll

func (s spell) first() record.Poll { return s[0] }
func (s spell) last() record.Poll  { return s[len(s)-1] }

func (a *audit) findSpells() {
	a.spells = make([][]spell, len(a.Nodes))
	for _, poll := range a.Polls {
		spells := a.spells[poll.Node]
		if n := len(spells); n > 0 && unchanged(spells[n-1].last(), poll) {
			spells[n-1] = append(spells[n-1], poll)
		} else {
			a.spells[poll.Node] = append(spells, spell{poll})
		}
	}
}

// unchanged is false across a long gap, which may hide a pause or a restart.
func unchanged(p, q record.Poll) bool {
	return p.Up == q.Up && p.Ready == q.Ready && p.CutOff == q.CutOff && p.Counters == q.Counters &&
		p.FirstHeight == q.FirstHeight && q.Answered-p.Asked < 2*record.Second
}

// spellAround finds the spell that began before one moment and ended after another.
func (a *audit) spellAround(node int, from, to record.Time) (spell, bool) {
	spells := a.spells[node]
	i := sort.Search(len(spells), func(i int) bool { return spells[i].last().Asked > to })
	if i == len(spells) || spells[i].first().Answered >= from {
		return nil, false
	}
	return spells[i], true
}

// pollBefore is what the node last said before a call, if the same spell outlasted the call.
func (a *audit) pollBefore(c record.Call) (record.Poll, bool) {
	s, ok := a.spellAround(c.Node, c.Asked, c.Answered)
	if !ok {
		return record.Poll{}, false
	}
	return s[sort.Search(len(s), func(i int) bool { return s[i].Answered >= c.Asked })-1], true
}

// nextPoll is a node's first answer at or after a moment, or else its last.
func (a *audit) nextPoll(node int, t record.Time) record.Poll {
	spells := a.spells[node]
	if len(spells) == 0 {
		return record.Poll{}
	}
	s := spells[sort.Search(len(spells)-1, func(i int) bool { return spells[i].last().Answered >= t })]
	return s[sort.Search(len(s)-1, func(i int) bool { return s[i].Answered >= t })]
}
