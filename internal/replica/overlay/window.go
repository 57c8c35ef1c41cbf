package overlay

import (
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// windowSize is several seconds of one validator's envelopes.
const windowSize = 256

// restartAfter is a few heartbeats with no higher stamp, after which a validator may have restarted.
const restartAfter = 2 * time.Second

// A window remembers one validator's newest envelopes, so that each is checked, opened and passed on once.
type window struct {
	// sightings are in rising order of stamp.
	sightings    []*sighting
	newestStatus wire.Stamp
	// roseAt is when the highest stamp came.
	roseAt chain.Time
}

type sighting struct {
	stamp     wire.Stamp
	digest    chain.Hash
	signature chain.Signature
	opened    bool
	sentTo    map[chain.Key]bool
}

func (w *window) search(stamp wire.Stamp) (int, bool) {
	return slices.BinarySearchFunc(w.sightings, stamp, func(s *sighting, stamp wire.Stamp) int { return cmp.Compare(s.stamp, stamp) })
}

func (w *window) find(stamp wire.Stamp) (seen *sighting, tooOld bool) {
	at, found := w.search(stamp)
	if found {
		return w.sightings[at], false
	}
	return nil, at == 0 && len(w.sightings) == windowSize
}

// forgetFuture drops the stamps of a clock that was fast and has been set back. The validator would go unheard until it caught up.
func (w *window) forgetFuture(now chain.Time) {
	if now.Sub(w.roseAt) < restartAfter {
		return
	}
	present := wire.Stamp(0).Next(now + 1)
	at, _ := w.search(present)
	w.sightings = slices.Delete(w.sightings, at, len(w.sightings))
	if w.newestStatus >= present {
		w.newestStatus = 0
	}
}

func (w *window) add(now chain.Time, stamp wire.Stamp, claim chain.Claim) *sighting {
	at, _ := w.search(stamp)
	if at == len(w.sightings) {
		w.roseAt = now
	}
	seen := &sighting{stamp: stamp, digest: claim.Digest, signature: claim.Signature}
	w.sightings = slices.Insert(w.sightings, at, seen)
	if len(w.sightings) > windowSize {
		w.sightings = slices.Delete(w.sightings, 0, 1)
	}
	return seen
}
