package pool

import "harbor.example/kestrel/chain"

// OnlyAt checks a batch's claims at some rising indexes, the rest having been checked before.
type OnlyAt struct {
	chain.Verifier
	Indexes []int
}

// Forged returns the indexes, among all the claims, of those checked and refused.
func (o OnlyAt) Forged(claims []chain.Claim) []int {
	chosen := make([]chain.Claim, len(o.Indexes))
	for i, index := range o.Indexes {
		chosen[i] = claims[index]
	}
	forged := o.Verifier.Forged(chosen)
	for i, at := range forged {
		forged[i] = o.Indexes[at]
	}
	return forged
}
