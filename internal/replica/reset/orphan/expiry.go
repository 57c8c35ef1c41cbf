package orphan

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// Life is how long after a reset one of its payments could still be unexpired.
const Life = chain.MaxExpiry + 10*time.Minute

// Wants reports whether to check a peer's certificate. An expired fork's set may since have turned hostile.
func (b *Book) Wants(cert *chain.Certificate) bool {
	return b.IsNew(cert) && !b.expiredAt(cert.Header.Fork, b.view.Now)
}

// Expired reports that neither the carry nor the replay can gain anything from a fork's orphans.
// That gives them up, so a clock that the anchor's log does not bear out is not enough.
func (b *Book) Expired(fork chain.Fork) bool {
	return b.expiredAt(fork, min(b.view.Now, b.view.Anchor.Time()))
}

func (b *Book) expiredAt(fork chain.Fork, now chain.Time) bool {
	if fork >= b.view.Fork || (b.view.Carrying() && fork >= b.view.Origin().Fork) {
		return false
	}
	return now.Sub(b.view.OpenedAt(fork+1)) > Life
}

// Expire forgets the forks that have expired since it was last called. It returns the oldest that has not, and whether any had.
func (b *Book) Expire() (firstLive chain.Fork, changed bool) {
	was := b.firstLive
	for b.Expired(b.firstLive) {
		b.firstLive++
	}
	if b.firstLive != was {
		b.certs, b.holders = slices.DeleteFunc(b.certs, func(o *Cert) bool { return o.Header.Fork < b.firstLive }), nil
	}
	return b.firstLive, b.firstLive != was
}

// Holders returns the cursors of the sets that a reset found at work, for as long as their orphans are of use.
func (b *Book) Holders() []uint64 {
	if b.holders == nil {
		for fork := b.firstLive; fork < b.view.Fork; fork++ {
			b.holders = append(b.holders, b.view.FirstCursor(fork))
		}
		b.holders = slices.Compact(b.holders)
	}
	return b.holders
}

// Open starts on a new fork.
func (b *Book) Open() {
	b.holders, b.offers = nil, nil
	b.Expire()
	for _, o := range b.certs {
		o.Stage = o.Stage.afterChange()
	}
}
