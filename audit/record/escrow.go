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
