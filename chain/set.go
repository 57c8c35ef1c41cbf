package chain

import (
	"cmp"
	"slices"
)

const (
	// MaxStake and MaxSetSize together keep three times any set's stake within 64 bits.
	MaxStake Stake = 1 << 50
	// MaxSetSize is the greatest max_validators that a genesis file may give.
	MaxSetSize = 2048
)

// A Validator is a key with stake, and the host:port where peers reach it.
type Validator struct {
	Key     Key    `json:"key"`
	Stake   Stake  `json:"stake"`
	Address string `json:"address"`
}

// A Set is the validators that sign a block, largest stake first. It never changes.
type Set struct {
	members, voters, seated []Validator
	index                   map[Key]int
	// ends has the stake up to and including each voter's.
	ends           []Stake
	total, keyless Stake
	hash           Hash
}

// NewSet picks the limit largest stakes, with ties going to the lower key.
// The candidates' keys must be distinct.
func NewSet(candidates []Validator, limit int) *Set {
	members := slices.DeleteFunc(slices.Clone(candidates), func(v Validator) bool { return v.Stake == 0 })
	slices.SortFunc(members, func(a, b Validator) int {
		if a.Stake != b.Stake {
			return cmp.Compare(b.Stake, a.Stake)
		}
		return a.Key.Compare(b.Key)
	})
	s := &Set{members: slices.Clone(members[:min(limit, len(members))]), index: make(map[Key]int, min(limit, len(members)))}
	for i, v := range s.members {
		s.index[v.Key] = i
		s.total += v.Stake
		s.hash = Digest("kestrel/set/v1", []Hash{s.hash, Hash(v.Key)}, uint64(v.Stake))
		if v.Key == Keyless {
			s.keyless = v.Stake
		} else {
			s.ends = append(s.ends, s.Voting())
		}
	}
	s.voters = s.members
	if i, found := s.index[Keyless]; found {
		s.voters = slices.Concat(s.members[:i], s.members[i+1:])
	}
	s.seated = s.voters
	return s
}

// Len returns the number of validators.
func (s *Set) Len() int { return len(s.members) }

// At returns the validator with the given index.
func (s *Set) At(i int) Validator { return s.members[i] }

// Members returns all validators, with Keyless if some are suspended. The caller must not change the slice.
func (s *Set) Members() []Validator { return s.members }

// Index finds a validator by key.
func (s *Set) Index(key Key) (int, bool) {
	i, ok := s.index[key]
	return i, ok
}

// Has reports whether key is in the set.
func (s *Set) Has(key Key) bool {
	_, ok := s.index[key]
	return ok
}

// Total returns the stake of the members, of which a quorum needs over two-thirds.
func (s *Set) Total() Stake { return s.total }

// Hash commits to the keys and stakes.
func (s *Set) Hash() Hash { return s.hash }

// IsQuorum reports whether stake is strictly more than two-thirds of the set's.
func (s *Set) IsQuorum(stake Stake) bool { return 3*stake > 2*s.total }

// MeetsEveryQuorum reports whether stake is strictly more than a third of the Whole, and so includes an honest validator too.
func (s *Set) MeetsEveryQuorum(stake Stake) bool { return 3*stake > s.Whole() }

// StakeOf sums the stake of the validators that match.
func (s *Set) StakeOf(match func(Key) bool) Stake {
	var sum Stake
	for _, v := range s.members {
		if match(v.Key) {
			sum += v.Stake
		}
	}
	return sum
}

// StakeOfKey returns 0 for a key that is not in the set.
func (s *Set) StakeOfKey(key Key) Stake {
	if i, ok := s.index[key]; ok {
		return s.members[i].Stake
	}
	return 0
}

// Reached returns the highest value that enough stake has reached or passed,
// given each validator's value by index.
func (s *Set) Reached(enough func(Stake) bool, value func(i int) uint64) uint64 {
	type weighted struct {
		value uint64
		stake Stake
	}
	values := make([]weighted, len(s.members))
	for i, v := range s.members {
		values[i] = weighted{value(i), v.Stake}
	}
	// Each pass keeps the side of one value that has the answer, which costs less than a sort.
	var passed Stake
	for len(values) > 0 {
		pivot, above, at := values[len(values)/2].value, passed, Stake(0)
		for _, w := range values {
			if w.value > pivot {
				above += w.stake
			} else if w.value == pivot {
				at += w.stake
			}
		}
		switch {
		case above > passed && enough(above):
			values = slices.DeleteFunc(values, func(w weighted) bool { return w.value <= pivot })
		case enough(above + at):
			return pivot
		default:
			passed, values = above+at, slices.DeleteFunc(values, func(w weighted) bool { return w.value >= pivot })
		}
	}
	return 0
}
