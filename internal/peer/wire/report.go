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
	// Serves are the orphans that the new fork has parted from, and that the sender gives out for the replay.
	Serves Span `json:"serves"`
	// Read are those with which it could check an instalment.
	Read []Read `json:"read,omitempty"`
}

// A Read is a run of orphans on the way to a tip, with both ends included. Numbers alone would not tell two forks' orphans apart.
type Read struct {
	Tip  chain.Hash `json:"tip"`
	From uint64     `json:"from"`
	To   uint64     `json:"to"`
}

// A Span is a run of batches by their sequence numbers, with both ends included. The zero Span is empty.
type Span struct {
	From uint64 `json:"from,omitempty"`
	To   uint64 `json:"to,omitempty"`
}
