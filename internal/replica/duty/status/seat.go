package status

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// A LostSeat is why a key has no seat, though its owner did not give that up.
type LostSeat string

// The reasons.
const (
	// Unseated says that the key has stake, and that larger ones fill the set.
	Unseated LostSeat = "unseated"
	// Removed says that the anchor's operator took its stake away.
	Removed LostSeat = "removed"
)

// lostSeat goes by every posted registration, so it tells of a loss before a block makes it, and after any restart.
func (r *Reporter) lostSeat() LostSeat {
	if r.Anchor.Ousted(r.Self) {
		return Removed
	}
	if !r.Anchor.HasStake(r.Self) {
		return ""
	}
	rank := slices.IndexFunc(r.Links.Candidates(), func(v chain.Validator) bool { return v.Key == r.Self })
	if rank < 0 || rank >= r.Anchor.SeatsAt(r.Anchor.Registrations()) {
		return Unseated
	}
	return ""
}
