package api

import (
	"encoding/json"

	"harbor.example/kestrel/chain"
)

// Details answers GET /v1/payments/{id}/details.
type Details struct {
	AccountPayment
	// Timing is nil unless the payment is in a recent block, which this node announced as it came.
	Timing *Timing `json:"timing,omitempty"`
}

// Timing is a node's word on when a payment passed it, by its own clock.
type Timing struct {
	// Received is 0 unless a client gave it to this node, and Final is 0 until it is.
	Received  chain.Time `json:"received,omitzero"`
	Committed chain.Time `json:"committed"`
	Final     chain.Time `json:"final,omitzero"`
	// Round is the one that committed its block, counted from 0. It and its Proposer are missing if the node fetched that block later.
	// In a large set, the Proposer may also be missing if the node did not see the proposal.
	Round    *chain.Round `json:"round,omitempty"`
	Proposer chain.Key    `json:"proposer,omitzero"`
}

// MarshalJSON adds the timing to the payment's own fields.
func (d Details) MarshalJSON() ([]byte, error) {
	buf := d.appendJSON(nil)
	if d.Timing == nil {
		return buf, nil
	}
	timing, err := json.Marshal(d.Timing)
	return append(append(append(buf[:len(buf)-1], `,"timing":`...), timing...), '}'), err
}
