package spread

import (
	"maps"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

const barTime = time.Minute

// forgers are the peers that have lately sent a bad payment, which an honest node never does.
type forgers struct {
	Config
	until map[chain.Key]chain.Time
}

func newForgers(cfg Config) *forgers { return &forgers{cfg, map[chain.Key]chain.Time{}} }

func (f *forgers) bar(peer chain.Key) {
	now := f.Clock.Now()
	if !f.barred(peer) {
		f.Log.Warn("a peer sent a bad payment, so its payments are ignored for a while", "peer", peer)
	}
	maps.DeleteFunc(f.until, func(_ chain.Key, until chain.Time) bool { return until <= now })
	f.until[peer] = now.Add(barTime)
}

func (f *forgers) barred(peer chain.Key) bool { return f.Clock.Now() < f.until[peer] }

var spareClaims = sync.Pool{New: func() any { return new([]chain.Claim) }}

// dropForged checks the signatures of some lots together, which is cheapest, and takes out the forged
// payments. It returns the indexes of the lots that had any. It may be called off the loop.
func dropForged(verifier chain.Verifier, lots []ledger.Lot) (faulty []int) {
	spare := spareClaims.Get().(*[]chain.Claim)
	defer spareClaims.Put(spare)
	claims := (*spare)[:0]
	for _, lot := range lots {
		claims = lot.AppendClaims(claims)
	}
	*spare = claims
	forged, first := verifier.Forged(claims), 0
	for i, lot := range lots {
		count, _ := slices.BinarySearch(forged, first+lot.Len())
		if count > 0 {
			faulty = append(faulty, i)
			lots[i] = lot.Only(func(at int) bool {
				_, bad := slices.BinarySearch(forged[:count], first+at)
				return !bad
			})
		}
		forged, first = forged[count:], first+lot.Len()
	}
	return faulty
}
