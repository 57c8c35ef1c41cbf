package record

import "harbor.example/audit/spec"

// OrderReport is a node's answer to a worker that posted a payment and waited for its order's outcome.
type OrderReport struct {
	Call
	Payment spec.Payment
	// Lookup says that the payment was not posted, and nothing was awaited.
	Lookup  bool   `json:",omitempty"`
	Code    string `json:",omitempty"`
	Outcome string `json:"outcome"`
	Final   bool   `json:"final"`
	Lapsed  bool   `json:"lapsed"`
	Table   *Table `json:"table,omitempty"`
}

// Table is the batch that a proof of orders is from.
type Table struct {
	Batch spec.BatchHeader `json:"batch"`
}

// OrderList is a node's list of the final rows of a payroll, with its stop.
type OrderList struct {
	Call
	Payer         spec.Hash
	Series, Since uint64
	Records       []OrderRecord `json:"records"`
	Table         Table         `json:"table"`
}

// OrderRecord is one entry of the ledger's table.
type OrderRecord struct {
	Key           struct{ Series, Number uint64 }
	Second, Since uint64
	Outcome       string
}
