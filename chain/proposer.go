package chain

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

const (
	// Lap is how many turns in a row go to different validators, so that a large one
	// which is down costs one round. After it all are drawn from again: were turns dealt
	// out until everyone had had one, many small seats would have them all at the end.
	Lap = 4
	// rotaTurns is so long that a rota with no honest turn has a chance below 3^-64.
	rotaTurns = 16 * Lap
)

// A Rota is the order of turns at one height. A validator may have several, or none.
type Rota []Key

// Proposer returns who proposes in a round.
func (r Rota) Proposer(round Round) Key { return r[int(uint64(round)%uint64(len(r)))] }

// Draw deals the turns at a height, each in proportion to stake. Only the stakes and the
// seed decide, so the seed must have been unknown when the keys and stakes were chosen.
func (s *Set) Draw(seed Hash, height Height) Rota {
	dice := rand.NewChaCha8(Digest("kestrel/rota/v2", []Hash{seed}, uint64(height)))
	rota := make(Rota, 0, rotaTurns)
	var drawn []int
	for len(rota) < rotaTurns {
		if len(drawn) == min(Lap, len(s.voters)) {
			drawn = drawn[:0]
		}
		i := s.drawWithout(drawn, dice.Uint64())
		at, _ := slices.BinarySearch(drawn, i)
		drawn, rota = slices.Insert(drawn, at, i), append(rota, s.voters[i].Key)
	}
	return rota
}

// drawWithout lays the stakes end to end, leaves out those at some rising indexes,
// and returns whose is at the fraction chance/2^64 of the way.
func (s *Set) drawWithout(skipped []int, chance uint64) int {
	left := s.Voting()
	for _, i := range skipped {
		left -= s.voters[i].Stake
	}
	offset, _ := bits.Mul64(chance, uint64(left))
	point := Stake(offset)
	for _, i := range skipped {
		if point >= s.ends[i]-s.voters[i].Stake {
			point += s.voters[i].Stake
		}
	}
	i, _ := slices.BinarySearch(s.ends, point+1)
	return i
}
