package fallback

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/orphan"
)

// A suspicion holds other payments back while a node may have forgotten what is owed, since that is only in memory.
// It lasts through a carry, in which nothing is read, and then until the orphans are read or have had holdBack to come.
type suspicion struct {
	grounds grounds
	until   chain.Time
}

type grounds uint8

const (
	// unexamined holds nothing back. It has the first Step look for grounds.
	unexamined grounds = iota
	noGrounds
	// hearsay is not passed on, or it would keep itself alive.
	hearsay
	ownCertificate
)

// suspectsBy is false on a loan, since the node then can't tell what was carried.
func (m *Machine) suspectsBy(g grounds) bool { return m.suspicion.grounds == g && !m.in.Borrowed }

func (m *Machine) suspectInCarry() {
	m.suspicion = suspicion{grounds: noGrounds}
	switch {
	case m.pause.unsure: // it has forgotten nothing
	case m.mayHaveParted(m.view.Fork - 1):
		m.suspicion.grounds = ownCertificate
	case m.Guard.othersGuard():
		m.suspicion.grounds = hearsay
	}
}

func (m *Machine) reviewSuspicion() {
	s := &m.suspicion
	if s.grounds == noGrounds {
		return
	}
	if s.grounds == unexamined {
		s.grounds = ownCertificate
	}
	if s.until == 0 && m.in.Level {
		s.until = m.view.Now.Add(holdBack)
	}
	unknown := (m.replan && m.mayHaveParted(m.view.Fork)) || (s.grounds == hearsay && len(m.known) == 0)
	if (s.until != 0 && m.view.Reached(s.until)) || (!unknown && !m.anyUnread() && m.reading == idle) {
		s.grounds = noGrounds
	}
}

// mayHaveParted reports that a fork before some other has a certified batch which is not known to be on the chain, or settled.
func (m *Machine) mayHaveParted(before chain.Fork) bool {
	return slices.ContainsFunc(m.book.Certs(), func(o *orphan.Cert) bool {
		fork, tip := o.Header.Fork, o.Header.Tip
		if fork >= before || o.Stage == orphan.Done || m.book.Expired(fork) || tip.Seq <= m.view.Anchor.Base(fork+1).Tip.Seq {
			return false
		}
		b, _ := m.find(tip.ID)
		return !b.Published && tip != m.view.Head.Tip
	})
}
