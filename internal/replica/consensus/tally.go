package consensus

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// votesKept bounds memory however many rounds a validator votes in.
const votesKept = 8

// A Tally counts the votes and wishes of one height. Each comes with proof of its sender, so it
// is counted unchecked; the votes' own signatures are checked once, as a certificate.
type Tally struct {
	set     *chain.Set
	voters  []voter
	stake   map[chain.Ballot]chain.Stake
	quorums []chain.Ballot
	// crowds has the stake at each stage that some validator is at, so that a step need not look at them all.
	crowds []crowd
}

type crowd struct {
	stage stage
	stake chain.Stake
}

// A voter is what one validator has said at this height.
type voter struct {
	// votes are in rising order.
	votes []chain.Vote
	// stage is the furthest that it has got, by a vote or a wish.
	stage stage
	// valid is one more than the round of the best prevote quorum that it claims to hold, or 0.
	valid  uint64
	banned bool
}

// A stage orders what a validator can have done at one height. Each implies the ones before it,
// so a validator's newest word is all that must be sent again when messages are lost.
type stage uint64

// The stages within a round.
const (
	wished stage = iota // it has given up the round before
	prevoted
	prevotedNil
	precommitted
	stagesARound
)

func stageAt(round chain.Round, within stage) stage { return stage(round)*stagesARound + within }

func stageOf(b chain.Ballot) stage {
	within := prevoted
	if b.Step == chain.Precommit {
		within = precommitted
	}
	if b.Value.IsZero() {
		within++ // after a nil precommit, that is the wish for the next round
	}
	return stageAt(b.Round, within)
}

// NewTally starts an empty count.
func NewTally(set *chain.Set) *Tally {
	return &Tally{set: set, voters: make([]voter, set.Len()), stake: map[chain.Ballot]chain.Stake{}, crowds: []crowd{{stake: set.Total()}}}
}

// Add counts a prevote or precommit. If the validator has voted otherwise at
// the same position, Add counts nothing and returns that earlier vote.
func (t *Tally) Add(validator int, vote chain.Vote) (conflict *chain.Vote) {
	v := &t.voters[validator]
	if v.banned || (vote.Step != chain.Prevote && vote.Step != chain.Precommit) {
		return nil
	}
	at, found := slices.BinarySearchFunc(v.votes, vote.Position,
		func(v chain.Vote, p chain.Position) int { return v.Compare(p) })
	if found {
		if earlier := v.votes[at]; earlier.Value != vote.Value {
			return &earlier
		}
		return nil
	}
	v.votes = slices.Insert(v.votes, at, vote)
	t.stake[vote.Ballot] += t.set.At(validator).Stake
	if t.set.IsQuorum(t.stake[vote.Ballot]) && !vote.Value.IsZero() && !slices.Contains(t.quorums, vote.Ballot) {
		t.quorums = append(t.quorums, vote.Ballot)
	}
	if len(v.votes) > votesKept {
		t.uncount(validator, v.votes[0].Ballot)
		v.votes = slices.Delete(v.votes, 0, 1)
	}
	t.advance(validator, stageOf(vote.Ballot))
	return nil
}

// advance moves a validator to a stage, unless it has been there.
func (t *Tally) advance(validator int, to stage) {
	from := t.voters[validator].stage
	if to <= from {
		return
	}
	t.voters[validator].stage = to
	stake := t.set.At(validator).Stake
	t.crowdAt(to).stake += stake
	t.crowdAt(from).stake -= stake
	t.crowds = slices.DeleteFunc(t.crowds, func(c crowd) bool { return c.stake == 0 })
}

func (t *Tally) crowdAt(at stage) *crowd {
	i := slices.IndexFunc(t.crowds, func(c crowd) bool { return c.stage == at })
	if i < 0 {
		i, t.crowds = len(t.crowds), append(t.crowds, crowd{stage: at})
	}
	return &t.crowds[i]
}

// Hear takes a validator's status at this height: the round that it wishes for, and the rank of its best prevote quorum.
func (t *Tally) Hear(validator int, wish chain.Round, valid uint64) {
	v := &t.voters[validator]
	v.valid = max(v.valid, valid)
	t.advance(validator, stageAt(wish, wished))
}

// Said returns the round that a validator has wished for, and the rank of the best prevote quorum that it has claimed.
func (t *Tally) Said(validator int) (wish chain.Round, valid uint64) {
	v := &t.voters[validator]
	return v.stage.round(), v.valid
}

// round saturates, since a liar can precommit nil in the last round that there is.
func (s stage) round() chain.Round { return chain.Round(min(s/stagesARound, stage(^chain.Round(0)))) }

// Ban forgets the votes of a validator that sent a bad signature, for the rest of the height.
func (t *Tally) Ban(validator int) {
	v := &t.voters[validator]
	for _, vote := range v.votes {
		t.uncount(validator, vote.Ballot)
	}
	v.votes, v.banned = nil, true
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

// Barren reports that a quorum has prevoted nil in every round before a position's. No
// block can then have had a prevote quorum, so nobody is locked.
func (t *Tally) Barren(before chain.Position) bool {
	refusal := chain.Ballot{Position: chain.Position{Fork: before.Fork, Height: before.Height, Step: chain.Prevote}}
	for refusal.Round < before.Round && t.set.IsQuorum(t.stake[refusal]) {
		refusal.Round++
	}
	return refusal.Round == before.Round
}

// Quorums returns the ballots for a block that a quorum has cast.
func (t *Tally) Quorums() []chain.Ballot { return t.quorums }

// Cast returns a validator's vote at a position, if it is known.
func (t *Tally) Cast(validator int, at chain.Position) (chain.Vote, bool) {
	for _, vote := range t.voters[validator].votes {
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
	for i := 0; i < len(t.voters) && !t.set.IsQuorum(signed); i++ {
		if vote, ok := t.Cast(i, b.Position); ok && vote.Value == b.Value {
			cert.Signers = append(cert.Signers, uint16(i))
			cert.Signatures = append(cert.Signatures, vote.Signature)
			signed += t.set.At(i).Stake
		}
	}
	return cert
}

// reached sums the stake that is at a stage or past it.
func (t *Tally) reached(wanted stage) chain.Stake {
	var sum chain.Stake
	for _, c := range t.crowds {
		if c.stage >= wanted {
			sum += c.stake
		}
	}
	return sum
}

// against sums the stake that has prevoted nil in a round, or has given the round up.
func (t *Tally) against(round chain.Round) chain.Stake {
	var sum chain.Stake
	for _, c := range t.crowds {
		if c.stage == stageAt(round, prevotedNil) || c.stage >= stageAt(round+1, wished) {
			sum += c.stake
		}
	}
	return sum
}

// unheard sums the stake of some of the validators that have yet to reach a stage of a round, and are not against it.
func (t *Tally) unheard(round chain.Round, within stage, counts func(chain.Key) bool) (sum chain.Stake) {
	for i, v := range t.set.Members() {
		if at := t.voters[i].stage; at < stageAt(round, within) && at != stageAt(round, prevotedNil) && counts(v.Key) {
			sum += v.Stake
		}
	}
	return sum
}

// wishedBy returns the highest round that enough stake has wished for, or current if that is higher.
func (t *Tally) wishedBy(enough func(chain.Stake) bool, current chain.Round) chain.Round {
	if !enough(t.reached(stageAt(current+1, wished))) {
		return current
	}
	return chain.Round(t.set.Reached(enough, func(i int) uint64 { return uint64(t.voters[i].stage.round()) }))
}
