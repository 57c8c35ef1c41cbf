package pool

import (
	"math/bits"

	"harbor.example/kestrel/chain"
)

// Unchecked returns how many of the picked payments' signatures Hold has not checked.
func (s RunPicks) Unchecked() (count int) {
	if s.Chosen == nil {
		return s.Run.Len() - s.Run.checked.Count()
	}
	for at, eight := range s.Chosen {
		count += bits.OnesCount8(eight &^ s.Run.checked.eight(at))
	}
	return count
}

// Claims returns the signatures that Gather would check, for a caller that checks them in lots instead.
func (p *Pool) Claims(picks Picks) (claims []chain.Claim) {
	for _, some := range picks.Runs {
		for i := range some.Run.Len() {
			if (some.Chosen == nil || some.Chosen.eight(i/8)&(1<<(i%8)) != 0) && !some.Run.checked.has(i) {
				claims = append(claims, some.Run.claim(i))
			}
		}
	}
	spelled := p.NewRun([16]byte{}, picks.Spelled, nil)
	for i := range spelled.Len() {
		claims = append(claims, spelled.claim(i))
	}
	return claims
}
