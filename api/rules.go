package api

import "harbor.example/kestrel/chain"

// Rules is the answer of GET /v1/rules, from a node or from the anchor.
type Rules struct {
	InForce chain.Settings `json:"in_force"`
	// Changes are all that have been enacted, oldest first.
	Changes []Enactment `json:"changes"`
	// TakingHold are the values of changes that have begun, and are not in force yet, soonest first.
	TakingHold []TakingHold `json:"taking_hold,omitempty"`
	// Proposal is the change that waits for approvals, if there is one.
	Proposal *Proposal `json:"proposal,omitempty"`
	// Copied is the anchor's word that a quorum has saved all this, so that it would survive a restore.
	Copied bool `json:"copied,omitempty"`
}

// TakingHold is some rules that are about to be in force.
type TakingHold struct {
	Set chain.Settings `json:"set"`
	// Date is the earliest that they are, or 0 if that is at any moment.
	Date chain.Time `json:"date,omitempty"`
}

// An Enactment is a change of rules that a quorum has approved.
type Enactment struct {
	ID chain.Hash `json:"id"`
	chain.RuleChange
	// Date is the earliest that it begins.
	Date  chain.Time `json:"date"`
	Begun bool       `json:"begun"`
	// Waiting says what holds it up past its date. Only the anchor knows that.
	Waiting string `json:"waiting,omitempty"`
}

// A Proposal is a change of rules that is neither enacted nor withdrawn.
type Proposal struct {
	ID chain.Hash `json:"id"`
	chain.RuleChange
	Time          chain.Time  `json:"time"`
	ApprovedBy    []chain.Key `json:"approved_by"`
	ApprovedStake chain.Stake `json:"approved_stake,string"`
	TotalStake    chain.Stake `json:"total_stake,string"`
	// Waiting says what holds it up. Only the anchor knows that.
	Waiting string `json:"waiting,omitempty"`
}

// Enactment returns the one with an ID, or nil.
func (r *Rules) Enactment(id chain.Hash) *Enactment {
	for i := range r.Changes {
		if r.Changes[i].ID == id {
			return &r.Changes[i]
		}
	}
	return nil
}
