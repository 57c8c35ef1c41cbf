package chain

import (
	"slices"
	"strings"
)

// Keyless stands in a set for its suspended validators, with a quarter of their stake. It is no point of the curve, so nobody can
// sign for it, and to whoever checks a certificate it is one more validator that did not vote.
//
// With a share s suspended, a quorum then needs over 2/3 - s/2 of the whole stake, out of 1 - s. So any two quorums share over a
// third of the whole stake, whoever is suspended.
var Keyless = Key([]byte("kestrel/suspended" + strings.Repeat("\x00", 15)))

// Suspending returns the set with the validators that match suspended. It returns the set itself if the rest could be no quorum.
// Nobody may be suspended in it yet.
func (s *Set) Suspending(match func(Key) bool) *Set {
	stake := s.StakeOf(match)
	if stake == 0 {
		return s
	}
	rest := slices.DeleteFunc(slices.Clone(s.members), func(v Validator) bool { return match(v.Key) })
	next := NewSet(append(rest, Validator{Key: Keyless, Stake: (stake + 3) / 4}), s.Len())
	if !next.IsQuorum(next.Voting()) {
		return s
	}
	next.seated = s.members
	return next
}

// Voters returns the members that have keys, which is all but Keyless. The caller must not change the slice.
func (s *Set) Voters() []Validator { return s.voters }

// Seated returns the voters and the suspended. A set that was built from a list of members knows none of the latter.
func (s *Set) Seated() []Validator { return s.seated }

// Voting returns the stake of the voters.
func (s *Set) Voting() Stake { return s.total - s.keyless }

// Whole returns the stake before suspension, rounded up. Under a third of it may be faulty.
func (s *Set) Whole() Stake { return s.total + 3*s.keyless }
