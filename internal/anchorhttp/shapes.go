// Package anchorhttp owns the anchor as a service: the HTTP server and clock
// round an anchor.Authority, its simulated faults, and the client that nodes
// and tools call it with.
package anchorhttp

import (
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

const (
	// MaxRegistrations is the most registrations that one request may hold.
	MaxRegistrations = 1000
	// MaxPage is the most entries in one answer.
	MaxPage = 2048
	// MaxWait is the longest that a read of the log may wait for a new entry.
	MaxWait = time.Minute

	jsonType = "application/json"
	cborType = "application/cbor"
)

// The error codes that the anchor adds to those of a node's API.
const (
	CodeUnauthorized    api.Code = "unauthorized"
	CodeBadRegistration api.Code = "bad_registration"
	CodeWrongNonce      api.Code = "wrong_nonce"
	CodeBadProof        api.Code = "bad_proof"
	CodeWrongFork       api.Code = "wrong_fork"
	CodeProofsHeld      api.Code = "proofs_held"
	CodeAheadOfLog      api.Code = "ahead_of_log"
)

// Status answers GET /v1/status. It is unsigned and never lagged: it is for
// people and test rigs, and nodes act only on the log.
type Status struct {
	ChainID       chain.Hash `json:"chain_id"`
	Key           chain.Key  `json:"key"`
	Time          chain.Time `json:"time"`
	Entries       uint64     `json:"entries"`
	Epoch         uint64     `json:"epoch"`
	EpochEnds     chain.Time `json:"epoch_ends"`
	Fork          chain.Fork `json:"fork"`
	Checkpoint    Checkpoint `json:"checkpoint"`
	Registrations Counts     `json:"registrations"`
	// NextDeadline is when the fork will next rise unless a proof comes first,
	// or 0 if nothing that is posted could raise it.
	NextDeadline chain.Time `json:"next_deadline,omitempty"`
	HoldProofs   bool       `json:"hold_proofs"`
}

// Checkpoint names the last anchored block.
type Checkpoint struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	Hash   chain.Hash   `json:"hash"`
}

// Counts sums up the registrations. Overdue ones wait for a fork block.
type Counts struct {
	Posted   uint64 `json:"posted"`
	Anchored uint64 `json:"anchored"`
	Overdue  uint64 `json:"overdue"`
}

// Posted is a registration's place in the log.
type Posted struct {
	Seq uint64 `json:"seq"`
	// DueEpoch is the epoch by whose end it must be anchored, and Deadline the
	// earliest time at which that epoch can end.
	DueEpoch uint64     `json:"due_epoch"`
	Deadline chain.Time `json:"deadline"`
	Anchored bool       `json:"anchored"`
}

// An Outcome answers one registration in an array. One of its fields is set.
type Outcome struct {
	*Posted
	Error *api.Error `json:"error,omitempty"`
}

// A Record answers GET /v1/registrations/{seq}.
type Record struct {
	Posted
	Registration chain.Registration `json:"registration"`
}

type page struct {
	Entries []anchor.Entry `json:"entries"`
}

func describe(log *anchor.Log, now chain.Time) Status {
	block := log.Checkpoint()
	return Status{
		ChainID: log.ChainID(), Time: now, Entries: log.Len(),
		Epoch: log.Epoch().Number, EpochEnds: log.Epoch().Ends, Fork: log.Fork(),
		Checkpoint:    Checkpoint{Fork: block.Fork, Height: block.Height, Hash: block.Hash()},
		Registrations: Counts{Posted: log.Registrations(), Anchored: block.Cursor, Overdue: log.Required() - block.Cursor},
		NextDeadline:  log.NextDeadline(),
	}
}

func place(log *anchor.Log, seq uint64) Posted {
	return Posted{Seq: seq, DueEpoch: log.DueEpoch(seq), Deadline: log.Deadline(seq), Anchored: seq < log.Checkpoint().Cursor}
}
