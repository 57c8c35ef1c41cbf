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
}

// Evidence answers GET /v1/evidence, oldest first.
type Evidence struct {
	Evidence []chain.Equivocation `json:"evidence"`
}
