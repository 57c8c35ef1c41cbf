package fallback

import (
	"cmp"
	"math"

	"harbor.example/kestrel/internal/payments/pool"
)

const (
	// leastFit is a batch of 160 kB, which is not worth making smaller.
	leastFit = 1000
	// mostNamed keeps a part small enough to go straight to all.
	mostNamed = 512
)

// Sizes are how many owed payments a proposer expects to get through a round: in a body, which its link
// must carry, and by naming orphans, which voters must only execute. 0 stands for any number.
type Sizes struct{ whole, named int }

// Whole returns the most for a body. A holder starts small: it reads the orphans far faster
// than it can send them, and one useless body would keep them from the others for a minute.
func (s *Sizes) Whole(holder bool) int {
	if s.whole == 0 && holder {
		s.whole = leastFit
	}
	return cmp.Or(s.whole, math.MaxInt)
}

// Nameable returns as many of the next orphans as make a full batch. They are not split, so the last may take it up to maxBatch.
func (s *Sizes) Nameable(next []pool.Orphan, full, maxBatch int) []pool.Orphan {
	count, most := 0, min(cmp.Or(s.named, maxBatch), maxBatch)
	for i, orphan := range next {
		if count >= full || count+orphan.Len() > most || i == mostNamed {
			return next[:i]
		}
		count += orphan.Len()
	}
	return next
}

// Note takes the outcome of the proposer's own batch.
func (s *Sizes) Note(payments int, named, committed bool) {
	shrunk, grown := max(payments/4, leastFit), payments*3/2
	switch {
	case !committed && named:
		s.named = shrunk
		s.whole = min(cmp.Or(s.whole, shrunk), shrunk)
	case !committed:
		s.whole = shrunk
	default:
		if s.named > 0 {
			s.named = max(s.named, grown)
		}
		if s.whole > 0 && !named {
			s.whole = max(s.whole, grown)
		}
	}
}
