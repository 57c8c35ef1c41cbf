// Package consensus owns one height of Tendermint, as a pure state machine.
// Line numbers refer to Algorithm 1 of "The latest gossip on BFT consensus"
// (Buchman, Kwon, Milosevic). A Tally counts votes, and a Machine decides on them.
package consensus

import (
	"math"
	"time"

	"harbor.example/kestrel/chain"
)

// Never is a time that does not come.
const Never = chain.Time(math.MaxInt64)

// A Verdict on a block may have to wait for data.
type Verdict uint8

// The verdicts.
const (
	Undecided Verdict = iota
	// Arriving and Checking are undecided too, with the data on its way or all here. They earn more time.
	Arriving
	Checking
	Accept
	Refuse
)

// Presence is what a validator knows of a proposer before its turn.
type Presence uint8

// The presences. A validator waits little for one that lags, and not at all for one that is gone.
const (
	Up Presence = iota
	// Streaming is up, and seen to be at work on its batch.
	Streaming
	Lagging
	Gone
)

// A Judge answers what the machine can't tell from votes.
type Judge interface {
	// Proposed returns the block proposed in a round.
	Proposed(chain.Round) (chain.Hash, bool)
	// Valid accepts a block once it is checked in full and on disk.
	Valid(chain.Hash) Verdict
	// Welcome applies the rules that depend on what this voter has seen.
	Welcome(chain.Round) Verdict
	ProposerPresence(chain.Round) Presence
}

// A Machine decides what one validator votes at one height.
type Machine struct {
	judge Judge
	tally *Tally
	// at is the round, and the last step voted in it; Propose if none.
	at   chain.Position
	due  chain.Time
	lock chain.Ballot
	// prevoted maps each block to the highest round with a prevote quorum for it.
	prevoted map[chain.Hash]chain.Round
	valid    chain.Ballot

	entered, prevotesIn, precommitsIn chain.Time
	wake                              chain.Time
}

// NewMachine starts round 0 of a height whose proposal is due at the given time.
func NewMachine(fork chain.Fork, height chain.Height, tally *Tally, judge Judge, now, due chain.Time) *Machine {
	m := &Machine{
		judge: judge, tally: tally, due: due, at: chain.Position{Fork: fork, Height: height},
		prevoted: map[chain.Hash]chain.Round{},
	}
	m.enter(0, now)
	return m
}

// Resume takes up the signer's record, if it was last used at this height.
func (m *Machine) Resume(last, lock chain.Ballot) {
	if last.Fork == m.at.Fork && last.Height == m.at.Height {
		m.at = last.Position
	}
	if lock.Fork == m.at.Fork && lock.Height == m.at.Height {
		m.lock = lock
	}
}

// Round returns the current round.
func (m *Machine) Round() chain.Round { return m.at.Round }

// AwaitsProposal reports whether this round has had no vote from this validator.
func (m *Machine) AwaitsProposal() bool { return m.at.Step == chain.Propose }

// NotePrevoteQuorum records a verified prevote quorum for a block (lines 42-43).
func (m *Machine) NotePrevoteQuorum(b chain.Ballot) {
	m.prevoted[b.Value] = max(m.prevoted[b.Value], b.Round)
	if b.Compare(m.valid.Position) > 0 {
		m.valid = b
	}
}

// Step returns the ballots to sign now, in order, and when to be called again.
// A node that is not voting only follows the rounds.
func (m *Machine) Step(now chain.Time, voting bool) (ballots []chain.Ballot, wake chain.Time) {
	for {
		m.wake = Never
		if round := max(m.tally.roundToJoin(m.at.Round), m.valid.Round); round > m.at.Round {
			m.enter(round, now) // lines 55-56
		}
		if step, value, ok := m.nextVote(now); ok && voting {
			m.at.Step = step
			ballot := chain.Ballot{Position: m.at, Value: value}
			if step == chain.Precommit && !value.IsZero() {
				m.lock = ballot // lines 38-39
			}
			ballots = append(ballots, ballot)
		} else if m.waitedOut(now, chain.Precommit, &m.precommitsIn, voteTimeout) {
			m.enter(m.at.Round+1, now) // lines 47-48, 65-67
		} else {
			return ballots, m.wake
		}
	}
}

func (m *Machine) enter(round chain.Round, now chain.Time) {
	m.at.Round, m.at.Step = round, chain.Propose
	m.entered, m.prevotesIn, m.precommitsIn = now, Never, Never
}

func (m *Machine) nextVote(now chain.Time) (chain.Step, chain.Hash, bool) {
	if m.at.Step == chain.Precommit {
		return 0, chain.Hash{}, false
	}
	patience := voteTimeout
	if !m.valid.Value.IsZero() && m.valid.Round == m.at.Round {
		verdict := m.judge.Valid(m.valid.Value)
		if verdict == Accept {
			return chain.Precommit, m.valid.Value, true // lines 36-41
		}
		patience += max(extraTime(verdict), arriveTimeout) // a quorum holds it, so it can be pulled
	}
	if m.at.Step == chain.Propose {
		value, ok := m.prevote(now)
		return chain.Prevote, value, ok
	}
	return chain.Precommit, chain.Hash{}, m.waitedOut(now, chain.Prevote, &m.prevotesIn, patience) // lines 34-35, 44-46, 61-64
}

func (m *Machine) prevote(now chain.Time) (value chain.Hash, decided bool) {
	deadline := max(m.entered, m.due).Add(stretch(proposeTimeout, m.at.Round)) // lines 57-60
	if block, ok := m.judge.Proposed(m.at.Round); ok {
		verdict := m.verdict(block)
		switch verdict {
		case Accept:
			return block, true
		case Refuse:
			return chain.Hash{}, true
		}
		return chain.Hash{}, m.passed(now, deadline.Add(stretch(extraTime(verdict), m.at.Round)))
	}
	switch m.judge.ProposerPresence(m.at.Round) {
	case Streaming:
		deadline = deadline.Add(stretch(arriveTimeout, m.at.Round))
	case Gone:
		deadline = now
	case Lagging:
		deadline = m.entered.Add(laggingTimeout)
	}
	return chain.Hash{}, m.passed(now, deadline)
}

func (m *Machine) verdict(block chain.Hash) Verdict {
	locked := !m.lock.Value.IsZero()
	quorumRound, hadQuorum := m.prevoted[block]
	switch {
	case locked && block == m.lock.Value: // lines 23, 29
	case hadQuorum && quorumRound >= m.lock.Round: // lines 28-30
	case locked:
		return Refuse // lines 26, 32
	default:
		// Only a first proposal: applied to the cases above, these rules could deadlock against a lock.
		if welcome := m.judge.Welcome(m.at.Round); welcome != Accept {
			return welcome
		}
	}
	return m.judge.Valid(block)
}

// waitedOut reports that a quorum has voted at this step, and that either its
// nil votes rule out every block or the timeout has run since.
func (m *Machine) waitedOut(now chain.Time, step chain.Step, since *chain.Time, timeout time.Duration) bool {
	set := m.tally.set
	if *since == Never {
		if !set.IsQuorum(m.tally.reached(m.at.Round, step)) {
			return false
		}
		*since = now
	}
	nilBallot := chain.Ballot{Position: m.at}
	nilBallot.Step = step
	return set.MeetsEveryQuorum(m.tally.stake[nilBallot]) || m.passed(now, since.Add(stretch(timeout, m.at.Round)))
}

func (m *Machine) passed(now, deadline chain.Time) bool {
	if now < deadline {
		m.wake = min(m.wake, deadline)
	}
	return now >= deadline
}
