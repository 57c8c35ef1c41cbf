package fallback

import (
	"maps"

	"harbor.example/kestrel/chain"
)

// A pause is what a later reset and its carry bring to a fallback that is under way.
type pause struct {
	// head is as of the last Step outside a carry, and unsure says that a reset may since have undone its batches.
	head   chain.Header
	unsure bool
	// holds says that other payments were being held back, and stay so through the carry.
	holds bool
}

// Open starts on a new fork. What has been read stays read, since the carry nearly always keeps the batches that re-included it.
func (m *Machine) Open() {
	maps.DeleteFunc(m.onChain, func(ref chain.BatchRef, of chain.Fork) bool {
		return m.book.Expired(of) || ref.Seq > m.view.Anchor.Base(of+1).Tip.Seq
	})
	m.suspicion = suspicion{}
	if !m.Demands().Guards && m.reading == idle {
		m.startAfresh()
		return
	}
	m.pause.unsure, m.pause.holds = true, m.holdsBack()
	m.hold, m.Guard.refusals, m.counted = hold{}, refusals{}, 0
	m.Keeper.settledBy, m.Keeper.wasReading = 0, true // the two forks' heights don't compare
	m.replan = true
	clear(m.headers) // their limit is for each reset
}

// resume reads all again if the carry has left out a batch that may have settled owed payments.
func (m *Machine) resume() {
	p, holds := &m.pause, m.pause.holds
	if p.unsure && m.in.Published {
		if last, _ := m.view.Batches.Find(p.head.Tip.ID); !last.Published {
			holds = holds || m.holdsBack() || m.in.Early > 0
			m.startAfresh()
			m.work.Afresh = true
		}
		p.unsure = false
	}
	if holds {
		p.holds, m.sure, m.hold.cameAt = false, true, m.view.Now
	}
	if !p.unsure {
		p.head = m.view.Head
	}
}
