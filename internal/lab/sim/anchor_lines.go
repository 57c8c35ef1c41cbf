package sim

import (
	"time"

	"harbor.example/kestrel/internal/anchor/remote"
)

// A validator's lines to the members are not played frame by frame. One member sends it the entries that it has applied,
// which may be ahead of the leader or from a group that was replaced, and a new leader makes itself known.

// keepLines looks at the members as often as they speak on a line.
func (r *anchorReader) keepLines() {
	r.onLoop(remote.BeatEvery, r.keepLines)
	m := r.g.members[r.index%len(r.g.members)]
	switch {
	case r.isCutOff() || !r.replica.Poll.WantsLines() || !m.awake():
		r.source = nil
	case r.source != m.life:
		r.source = m.life
		r.listen(m, m.life, m.life.Length())
	}
}

func (r *anchorReader) listen(m *anchorMember, life *memberLife, next uint64) {
	if r.source != life || r.node.process != r.process {
		return
	}
	next = min(next, life.Length())
	if entries, _ := life.View().News(r.id, next); len(entries) > 0 {
		next = entries[len(entries)-1].Index + 1
		r.onLoop(r.lag+r.w.delay(), func() {
			if m.life == life && !r.isCutOff() { // a lagged frame dies with its process
				r.w.note("entries on a line")
				r.replica.Poll.TakeNews(entries)
			}
		})
	}
	life.polls = append(life.polls, func() { r.listen(m, life, next) })
}

func (g *anchorGroup) announceLeader() {
	for _, n := range g.w.nodes {
		if p := n.process; n.running() && p.reader != nil && p.reader.source != nil {
			p.reader.onLoop(g.w.delay(), func() { p.replica.Prove.ProveAgain() })
		}
	}
}

// onceLevel gives the leader a moment to apply what a follower has published first.
func (m *anchorMember) onceLevel(length uint64, patience time.Duration, work func(*memberLife)) {
	const step = 10 * time.Millisecond
	m.do(func(life *memberLife) {
		if life.Length() >= length || patience <= 0 {
			work(life)
		} else {
			m.g.w.after(step, func() { m.onceLevel(length, patience-step, work) })
		}
	})
}
