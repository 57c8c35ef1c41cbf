package receiptproof

import "harbor.example/kestrel/chain"

// An OrderReport answers POST /v1/orders and GET /v1/accounts/{address}/orders/{key}.
// Its first three fields are the node's word, and the proofs bear them out.
type OrderReport struct {
	Outcome chain.Outcome `json:"outcome"`
	// Final says that no reset can change the outcome.
	Final bool `json:"final"`
	// Lapsed says that the order is open, and that no payment signed from the second asked about can enter any more.
	Lapsed bool `json:"lapsed"`
	// Receipt and Proof are of the payment, void or stop that decided the order, if the node still has it.
	Receipt *chain.Receipt `json:"receipt,omitempty"`
	Proof   *Proof         `json:"proof,omitempty"`
	// Table comes with a final or lapsed order unless Proof is enough, or the node has let those records go.
	Table *Orders `json:"table,omitempty"`
	// Posted is the receipt of the very payment that was posted, if the node can tell.
	Posted *chain.Receipt `json:"posted,omitempty"`
}

// An OrderList answers GET /v1/accounts/{address}/orders. Its records can be read out of its table too.
type OrderList struct {
	Records []chain.OrderRecord `json:"records"`
	Table   *Orders             `json:"table"`
}
