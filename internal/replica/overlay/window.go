package overlay

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
)

// windowSize is several seconds of one validator's envelopes.
const windowSize = 256

// A window remembers one validator's newest envelopes, so that each is checked, opened and passed on once.
type window struct {
	// sightings are in rising order of stamp.
	sightings    []*sighting
	newestStatus uint64
}

type sighting struct {
	stamp     uint64
	digest    chain.Hash
	signature chain.Signature
	opened    bool
	sentTo    map[chain.Key]bool
}

func (w *window) search(stamp uint64) (int, bool) {
	return slices.BinarySearchFunc(w.sightings, stamp, func(s *sighting, stamp uint64) int { return cmp.Compare(s.stamp, stamp) })
}

func (w *window) find(stamp uint64) (seen *sighting, tooOld bool) {
	at, found := w.search(stamp)
	if found {
		return w.sightings[at], false
	}
	return nil, at == 0 && len(w.sightings) == windowSize
}

func (w *window) add(stamp uint64, claim chain.Claim) *sighting {
	at, _ := w.search(stamp)
	seen := &sighting{stamp: stamp, digest: claim.Digest, signature: claim.Signature}
	if w.sightings = slices.Insert(w.sightings, at, seen); len(w.sightings) > windowSize {
		w.sightings = slices.Delete(w.sightings, 0, 1)
	}
	return seen
}
