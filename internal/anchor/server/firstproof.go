package server

import (
	"net/http"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

const (
	firstProofPath = "/v1/first-proof"
	// entriesAtOnce nearly always holds a proof.
	entriesAtOnce = 16
)

// getFirstProof lets a wallet learn that a block of an ended fork was anchored, after nodes have pruned it.
// Heights and seqs never fall from one accepted proof to the next.
func (s *server) getFirstProof(r *http.Request) (any, error) {
	q := query{request: r}
	height, seq := chain.Height(q.number("height", 0)), q.number("seq", 0)
	if q.err != nil {
		return nil, q.err
	}
	log := s.latest.Load().log
	var first *anchor.Entry
	for low, high := uint64(0), log.Len(); low < high; {
		middle := low + (high-low)/2
		entry, err := s.nextProof(r, log, middle, high)
		switch {
		case err != nil:
			return nil, err
		case entry == nil:
			high = middle
		case entry.Proof.Height >= height && entry.Proof.Tip.Seq >= seq:
			first, high = entry, middle
		default:
			low = entry.Index + 1
		}
	}
	if first == nil {
		return nil, api.Refuse(api.CodeNotFound, "no accepted proof has reached block %d and batch %d", height, seq)
	}
	return first, nil
}

// nextProof returns nil if no entry from one index to before another holds a proof.
func (s *server) nextProof(r *http.Request, log *anchor.Log, from, below uint64) (*anchor.Entry, error) {
	for from < below {
		entries, err := s.entries(r, log, from, int(min(entriesAtOnce, below-from)))
		if err != nil || len(entries) == 0 {
			return nil, err
		}
		for i := range entries {
			if entries[i].Proof != nil {
				return &entries[i], nil
			}
		}
		from += uint64(len(entries))
	}
	return nil, nil
}
