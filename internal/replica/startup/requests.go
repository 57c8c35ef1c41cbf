package startup

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// requestEvery is the time between tries, since a request or the anchor's memory of it may be lost.
const requestEvery = time.Second

// requests paces what the node asks of the anchor.
type requests struct{ sent chain.Time }

func (m *Machine) stepRequests(v *View) {
	need := m.need(v)
	if need == "" || !m.reached(v, m.requests.sent.Add(requestEvery)) {
		return
	}
	m.requests.sent, m.out.Need = v.Now, need
	m.reached(v, v.Now.Add(requestEvery))
}

func (m *Machine) need(v *View) anchor.Need {
	// The record must be sound on disk first: a crash after the anchor's entry would leave it lost for good.
	if m.cfg.Unstarted() && !v.Recovering {
		return anchor.NeedStart
	}
	return ""
}
