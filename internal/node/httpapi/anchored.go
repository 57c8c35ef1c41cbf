package httpapi

import (
	"sort"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/history"
)

// A logView is the anchor's log as a call saw it. A waiver can drop entries, so it serves only while the fork and the final block stay.
type logView struct {
	fork    chain.Fork
	final   chain.Height
	entries []anchor.Entry
}

// firstAnchored returns the anchor's entry for the first accepted block that reaches some point.
// It visits the replica's loop only if the last view has none, since every visit makes the replica take a step.
func (pr *prover) firstAnchored(c *call, reaches func(block *chain.Header) bool) (*anchor.Entry, error) {
	if seen := pr.logView.Load(); seen != nil && seen.fork == c.seen.Fork && seen.final == c.seen.FinalHeight {
		if entry := searchProofs(seen.entries, reaches); entry != nil {
			return entry, nil
		}
	}
	var entries []anchor.Entry
	if err := pr.OnLoop(c.r.Context(), func(r Replica) {
		entries = r.AnchorLog().Entries(0, int(r.AnchorLog().Len()))
		pr.logView.Store(&logView{c.seen.Fork, c.seen.FinalHeight, entries})
	}); err != nil {
		return nil, errStopping
	}
	if entry := searchProofs(entries, reaches); entry != nil {
		return entry, nil
	}
	return nil, history.ErrBusy
}

func searchProofs(entries []anchor.Entry, reaches func(*chain.Header) bool) *anchor.Entry {
	nextProof := func(from int) *anchor.Entry {
		for i := from; i < len(entries); i++ {
			if entries[i].Proof != nil {
				return &entries[i]
			}
		}
		return nil
	}
	return nextProof(sort.Search(len(entries), func(i int) bool {
		entry := nextProof(i)
		return entry == nil || reaches(entry.Proof)
	}))
}

// entryFor returns the anchor's entry for a final block, or nil for the genesis block.
func (pr *prover) entryFor(c *call, height chain.Height) (*anchor.Entry, error) {
	if height == 0 {
		return nil, nil
	}
	entry, err := pr.firstAnchored(c, func(block *chain.Header) bool { return block.Height >= height })
	if err == nil && entry.Proof.Height != height {
		return nil, history.ErrBusy
	}
	return entry, err
}
