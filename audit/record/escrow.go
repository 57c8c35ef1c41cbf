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
