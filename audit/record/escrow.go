package record

import "harbor.example/audit/spec"

// Deposit is one that the anchor answered for good. Code is empty if it took it.
type Deposit struct {
	spec.Movement
	Answered Time
	Code     string `json:",omitempty"`
}

// Claim is the anchor's answer to one that it took.
type Claim struct {
	Answered Time
	To       spec.Hash `json:"to"`
	Paid     uint64    `json:"paid,string"`
	Movement uint64    `json:"movement"`
	Earlier  uint64    `json:"earlier,string"`
	Left     uint64    `json:"left,string"`
}

// Books are the escrow's, as the anchor showed them.
type Books struct {
	Supply    spec.Supply `json:"supply"`
	Opening   uint64      `json:"opening,string"`
	Deposited uint64      `json:"deposited,string"`
	Claimed   uint64      `json:"claimed,string"`
	Settled   uint64      `json:"settled"`
}

// MovementPage is the anchor's list of its movements, from one that it had shown as confirmed.
type MovementPage struct {
	Asked, Answered Time
	From, Limit     uint64
	Code            string      `json:",omitempty"`
	Before          spec.Supply `json:"before"`
	Movements       []struct {
		spec.Movement
		Number  uint64 `json:"number"`
		Balance uint64 `json:"balance,string"`
	} `json:"movements"`
}

// Force is one post of a forced withdrawal. With no Answered it may have been taken or not.
type Force struct {
	spec.Movement
	// Signed is the hash in its warrant, and so the same in a copy. A Stolen one has a stranger's signature.
	Signed   spec.Hash
	Stolen   bool
	Answered Time
	Code     string `json:",omitempty"`
	Number   uint64
}

// Ending is what followed the rest of the record, once every node was killed.
type Ending struct {
	// Log goes on from the record's.
	Log []spec.Entry
	// Batch is the last final one, as the nodes' proofs of worth have it.
	Batch  spec.BatchHeader
	Claims []LastClaim
	Listed []spec.Payout
	Books  struct {
		Closed struct {
			ID      spec.Hash   `json:"id"`
			Block   spec.Header `json:"block"`
			Balance uint64      `json:"balance,string"`
		} `json:"closed"`
		PaidOut uint64 `json:"paid_out,string"`
	}
}

// LastClaim is a claim on a closed chain, and its answer. An exit's has no keyholders.
type LastClaim struct {
	Account, To spec.Hash
	By          spec.Keyholders
	Code        string `json:",omitempty"`
	Paid        spec.Payout
}

// FeedPage is a page of all postings. Each goes on from the last posting of the one before.
type FeedPage struct {
	Call
	Postings []FeedPosting `json:"postings"`
}

// FeedPosting is what one final entry did to balances.
type FeedPosting struct {
	Cursor     string    `json:"cursor"`
	Time       uint64    `json:"time"`
	Kind       string    `json:"kind"`
	ID         spec.Hash `json:"id,omitzero"`
	From       spec.Hash `json:"from,omitzero"`
	To         spec.Hash `json:"to,omitzero"`
	FeeAccount spec.Hash `json:"fee_account,omitzero"`
	Amount     uint64    `json:"amount,string"`
	Fee        uint64    `json:"fee,string"`
	Held       uint64    `json:"held,string"`
	Freed      uint64    `json:"freed,string"`
}
