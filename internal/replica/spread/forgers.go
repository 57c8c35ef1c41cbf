package spread

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/bars"
)

const barTime = time.Minute

// forgers are the peers that have lately sent a bad payment.
type forgers struct {
	Config
	list bars.List
}

func newForgers(cfg Config) *forgers { return &forgers{Config: cfg} }

func (f *forgers) bar(peer chain.Key) {
	if !f.barred(peer) {
		f.Log.Warn("a peer sent a bad payment, so its payments are ignored for a while", "peer", peer)
	}
	f.list.Add(f.Clock.Now(), peer, barTime)
}

func (f *forgers) barred(peer chain.Key) bool { return f.list.Has(f.Clock.Now(), peer) }
