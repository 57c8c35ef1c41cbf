package fallback

import (
	"cmp"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/peers"
)

// longestTransfer leaves an order most of its life, though a liar sends bytes that never make an orphan.
const longestTransfer = 5 * time.Minute

// A transfer is the wait for the next whole orphan, while bytes come from those who were asked.
// A large one can take far longer than holeWait on a slow link, and that is no silence.
type transfer struct {
	// began is 0 until bytes come. flowedAt is when they last did, in time to be an orphan's.
	began, flowedAt chain.Time
}

func (f *Fetcher) watchTransfer() {
	t, now := &f.transfer, f.view.Now
	for _, b := range f.queue {
		if b.Tries() == 0 || !f.table.IsComing(b.Want()) {
			continue
		}
		t.began = cmp.Or(t.began, now)
		if now.Sub(t.began) < min(peers.SlowestTransfer(b.bytes()), longestTransfer) {
			t.flowedAt = now
			return
		}
	}
}
