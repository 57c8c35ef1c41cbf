package api

import "harbor.example/kestrel/chain"

// Resets answers GET /v1/resets, oldest first.
type Resets struct {
	Resets []PastReset `json:"resets"`
}

// A PastReset is a reset, and when this node switched, in Unix milliseconds.
type PastReset struct {
	Reset
	Time chain.Time `json:"time"`
	// Partial says that this node did not see all that was discarded. It has completed the figures
	// from as much of the carry as it saw, so the true ones may be higher.
	Partial bool `json:"partial,omitempty"`
}

// Evidence answers GET /v1/evidence, oldest first.
type Evidence struct {
	Evidence []chain.Equivocation `json:"evidence"`
}
