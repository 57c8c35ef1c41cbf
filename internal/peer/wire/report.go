package wire

import (
	"harbor.example/kestrel/chain"
)

// A Report lists the sender's best certificates from forks below Fork.
type Report struct {
	Fork chain.Fork `json:"fork"`
	// One with no signatures is a claim. WantReport gets them whole.
	Orphans []chain.Certificate `json:"orphans"`
	// Partial means that the sender lost data, so it may have known of better ones.
	Partial bool `json:"partial,omitempty"`
	// Done means that the sender is still carrying, but knows of nothing more to carry.
	Done bool `json:"done,omitempty"`
	// Insists says that the first of Orphans is the sender's target, and that it holds batches on the way there.
	Insists bool `json:"insists,omitempty"`
	// Latest is the latest time at which the sender has saved a block.
	Latest chain.Time `json:"latest,omitempty"`
	// Owes says that the sender has payments to re-include, or awaits more.
	Owes bool `json:"owes,omitempty"`
	// Holds says that it has just kept other payments back, for those that it awaits.
	Holds bool `json:"holds,omitempty"`
	// Serves are the orphans that the new fork has parted from, and that the sender gives out for the fallback.
	Serves Span `json:"serves"`
	// Gaps are those that it lacks because it or a peer has deleted them as settled.
	Gaps []Gap `json:"gaps,omitempty"`
}

// A Gap is a batch and its ancestors down to a sequence number. Numbers alone would not tell two forks' orphans apart.
type Gap struct {
	Top  chain.Hash `json:"top"`
	From uint64     `json:"from"`
}

// A Span is a run of batches by their sequence numbers, with both ends included. The zero Span is empty.
type Span struct {
	From uint64 `json:"from,omitempty"`
	To   uint64 `json:"to,omitempty"`
}
