package group

import (
	"slices"
	"time"
)

// gapNonce marks the pieces of a gap. No fetch draws it.
const gapNonce = 0

// mending fills the gaps in the Machine's log from the other members, and stays with one for as long as it answers.
type mending struct {
	from  string
	asked time.Time
}

func (m *Member) retryMending() {
	if m.now.Sub(m.mending.asked) < 2*retryEvery || m.phase != seated || m.condition().LostBefore == 0 {
		return
	}
	if names := m.contacts.names(); len(names) > 0 {
		m.mending = mending{from: names[(slices.Index(names, m.mending.from)+1)%len(names)], asked: m.now}
		m.do(gapTask{})
	}
}

func (m *Member) askForGap(request []byte) {
	m.mending.asked = m.now
	m.send(m.mending.from, Message{Request: &part{Nonce: gapNonce, Data: request}})
}
