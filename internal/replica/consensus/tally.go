package consensus

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// votesKept bounds memory however many rounds a validator votes in.
const votesKept = 8

// A Tally counts the votes of one height. They arrive over authenticated links,
// so it counts them unchecked; signatures are checked once, as a certificate.
type Tally struct {
	set      *chain.Set
	votes    [][]chain.Vote // by validator, in rising order
	progress []uint64       // by validator, the furthest stage voted at
	banned   []bool
	stake    map[chain.Ballot]chain.Stake
	quorums  []chain.Ballot
}

// NewTally starts an empty count.
func NewTally(set *chain.Set) *Tally {
	return &Tally{
		set: set, votes: make([][]chain.Vote, set.Len()), progress: make([]uint64, set.Len()),
		banned: make([]bool, set.Len()), stake: map[chain.Ballot]chain.Stake{},
	}
}

func stage(round chain.Round, step chain.Step) uint64 { return uint64(round)<<2 | uint64(step) }

// Add counts a prevote or precommit. If the validator has voted otherwise at
// the same position, Add counts nothing and returns that earlier vote.
func (t *Tally) Add(validator int, vote chain.Vote) (conflict *chain.Vote) {
	if t.banned[validator] || (vote.Step != chain.Prevote && vote.Step != chain.Precommit) {
		return nil
	}
	votes := t.votes[validator]
	at, found := slices.BinarySearchFunc(votes, vote.Position,
		func(v chain.Vote, p chain.Position) int { return v.Compare(p) })
	if found {
		if earlier := votes[at]; earlier.Value != vote.Value {
			return &earlier
		}
		return nil
	}
	votes = slices.Insert(votes, at, vote)
	t.stake[vote.Ballot] += t.set.At(validator).Stake
	if t.set.IsQuorum(t.stake[vote.Ballot]) && !vote.Value.IsZero() && !slices.Contains(t.quorums, vote.Ballot) {
		t.quorums = append(t.quorums, vote.Ballot)
	}
	if len(votes) > votesKept {
		t.uncount(validator, votes[0].Ballot)
		votes = slices.Delete(votes, 0, 1)
	}
	t.votes[validator] = votes
	t.progress[validator] = max(t.progress[validator], stage(vote.Round, vote.Step))
	return nil
}

// Ban forgets a validator that sent a bad signature, for the rest of the height.
func (t *Tally) Ban(validator int) {
	for _, vote := range t.votes[validator] {
		t.uncount(validator, vote.Ballot)
	}
	t.votes[validator], t.banned[validator] = nil, true
}

func (t *Tally) uncount(validator int, b chain.Ballot) {
	t.stake[b] -= t.set.At(validator).Stake
	if !t.set.IsQuorum(t.stake[b]) {
		t.quorums = slices.DeleteFunc(t.quorums, func(q chain.Ballot) bool { return q == b })
	}
	if t.stake[b] == 0 {
		delete(t.stake, b)
	}
}

// Quorums returns the ballots for a block that a quorum has cast.
func (t *Tally) Quorums() []chain.Ballot { return t.quorums }

// Cast returns a validator's vote at a position, if it is known.
func (t *Tally) Cast(validator int, at chain.Position) (chain.Vote, bool) {
	for _, vote := range t.votes[validator] {
		if vote.Position == at {
			return vote, true
		}
	}
	return chain.Vote{}, false
}

// Certificate gathers just enough votes for one of Quorums. It is not yet verified.
func (t *Tally) Certificate(b chain.Ballot, block chain.Header) *chain.Certificate {
	cert := &chain.Certificate{Header: block, Round: b.Round, Step: b.Step}
	var signed chain.Stake
	for i := 0; i < len(t.votes) && !t.set.IsQuorum(signed); i++ {
		if vote, ok := t.Cast(i, b.Position); ok && vote.Value == b.Value {
			cert.Signers = append(cert.Signers, uint16(i))
			cert.Signatures = append(cert.Signatures, vote.Signature)
			signed += t.set.At(i).Stake
		}
	}
	return cert
}

// reached sums the stake that has voted at this step or any later one. Counting
// later votes means that a validator's newest vote is all that must be re-sent.
func (t *Tally) reached(round chain.Round, step chain.Step) chain.Stake {
	var sum chain.Stake
	wanted, members := stage(round, step), t.set.Members()
	for i, at := range t.progress {
		if at >= wanted {
			sum += members[i].Stake
		}
	}
	return sum
}

// roundToJoin returns the highest round that some honest validator must have reached.
func (t *Tally) roundToJoin(current chain.Round) chain.Round {
	if !t.set.MeetsEveryQuorum(t.reached(current+1, chain.Prevote)) {
		return current
	}
	return chain.Round(t.set.Reached(t.set.MeetsEveryQuorum, func(i int) uint64 { return t.progress[i] >> 2 }))
}
