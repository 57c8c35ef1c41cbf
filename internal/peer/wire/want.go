package wire

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// A Kind says what a Want asks for.
type Kind uint8

// The kinds, with the fields of Want that each uses.
const (
	WantEntries       Kind = iota + 1 // the anchor's log from index From
	WantCommits                       // commit certificates from height From up
	WantRound                         // the proposal and best prevote quorum at height From
	WantHeaders                       // Count blocks from height From down
	WantBatchHeaders                  // Count batch headers from ID down, whose number is From
	WantBatch                         // the batch ID, whose number is From; with Count, its body may come shorter, packed for so many anchored accounts
	WantPiece                         // piece Count of the snapshot at height From, or with no From of the state after batch ID
	WantReport                        // the sender's Report, with its certificates whole
	WantSurvey                        // a Survey for the challenge ID
	WantOrphan                        // the batch ID, for the fallback
	WantOrphanHeaders                 // batch headers from ID down, for the fallback
	WantOutline                       // the archive's Outline after height From
	WantSpan                          // the old span of orders that ends at From records, in the trail ID
)

// A Want asks a peer for something. The peer answers it, from its archive if need be, or refuses it.
type Want struct {
	Kind  Kind       `json:"kind"`
	From  uint64     `json:"from,omitempty"`
	Count uint64     `json:"count,omitempty"`
	ID    chain.Hash `json:"id"`
}

// An Outline is the oldest stretch that an archive has after a height, as in archive.Outline. It is empty if there is none.
type Outline struct {
	After    chain.Height   `json:"after"`
	Blocks   []chain.Header `json:"blocks,omitempty"`
	Anchored []anchor.Entry `json:"anchored,omitempty"`
}

// MaxSpan is the most bytes of an OldSpan that fit a message on any chain.
const MaxSpan = 4<<20 - 1<<10

// An OldSpan is one of the table of orders, as a store keeps it. It ends at so many records.
type OldSpan struct {
	End    uint64 `json:"end"`
	Stored []byte `json:"stored"`
}

// A Survey tells a starting node what it may have signed before.
type Survey struct {
	Challenge chain.Hash   `json:"challenge"`
	Fork      chain.Fork   `json:"fork"`
	Height    chain.Height `json:"height"`
	Valid     uint64       `json:"valid"`
	// Yours is the newest message that the sender holds from the asker.
	Yours *chain.Vote `json:"yours,omitempty"`
	// Recovering says that the sender has lost signatures, and Unconfirmed that it has yet to rule that out.
	Recovering  bool `json:"recovering,omitempty"`
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Handovers counts the replacements of the anchor's key that the sender knows of.
	Handovers int `json:"handovers,omitempty"`
	// SavedStart is the signing record in the asker's newest start, once that entry is on the sender's disk and its log is fresh.
	// It is zero until then. The release before leaves it out, and is taken to have saved any start.
	SavedStart *chain.Hash `json:"saved_start,omitempty"`
}
