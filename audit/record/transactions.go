package record

import "harbor.example/audit/spec"

// Rebuff is a node's refusal of a posted transaction.
type Rebuff struct {
	Call
	ID            spec.Hash
	Code, Refusal string
}

// Lasting is a node's answer about the record of one order with no date.
type Lasting struct {
	Call
	Order   spec.OrderKey
	Since   uint64
	Cutover uint64 `json:",omitempty"`
	Orders  []struct {
		State string
		Terms spec.Hex `json:",omitempty"`
		Steps []uint64 `json:",omitempty"`
	}
	// Proof is kept of only some.
	Proof *spec.RecordsProof `json:",omitempty"`
	Batch spec.BatchHeader
}
