// Package consensus owns one height of Tendermint, as a pure state machine.
// Line numbers refer to Algorithm 1 of "The latest gossip on BFT consensus"
// (Buchman, Kwon, Milosevic). A Tally counts votes, and a Machine decides on them. It asks a Judge
// about proposals, returns ballots for the caller to sign, and touches nothing else.
//
// The paper keeps validators in one round by gossip. Here they wish for the next round instead: a wish
// of over a third of the stake is joined, and one of a quorum is granted. docs/consensus.md has the argument.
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
	// Silent is gone, and will not send what its proposal still lacks.
	Silent
)

func (p Presence) isAbsent() bool { return p == Gone || p == Silent }

// A Judge answers what the machine can't tell from votes.
type Judge interface {
	// Proposed returns the block proposed in a round.
	Proposed(chain.Round) (chain.Hash, bool)
	// Valid accepts a block once it is checked in full and on disk.
	Valid(chain.Hash) Verdict
	// Welcome applies the rules that depend on what this voter has seen.
	Welcome(chain.Round) Verdict
	ProposerPresence(chain.Round) Presence
	// IsGone reports that a validator has not been heard from for a while.
	IsGone(chain.Key) bool
	// Abstains reports that a validator says that it can't vote at this height.
	Abstains(chain.Key) bool
	// Prompt reports that IsGone is recent enough to end a round by.
	Prompt() bool
	// RoundTrip is how long a quorum has lately taken to answer this node, or 0.
	RoundTrip() time.Duration
}

// A Machine decides what one validator votes at one height.
type Machine struct {
	judge Judge
	tally *Tally
	// at is the round, and the last step voted in it; Propose if none.
	at chain.Position
	// leaving says that this validator has given the round up, and wishes for the next.
	leaving bool
	// passesOver says that it has prevoted nil because the proposer is gone, and needs no other vote to give the round up.
	passesOver bool
	due        chain.Time
	lock       chain.Ballot
	// prevoted maps each block to the highest round with a prevote quorum for it.
	prevoted map[chain.Hash]chain.Round
	valid    chain.Ballot

	entered, prevotesIn, precommitsIn chain.Time
	// laggingAt is when the round's proposer was first seen to lag.
	laggingAt chain.Time
	// checked is how long this round has waited for the node's own cores, which were at work at checkingAt.
	checked    time.Duration
	checkingAt chain.Time
	now, wake  chain.Time
}

// NewMachine starts round 0 of a height whose proposal is due at the given time.
func NewMachine(fork chain.Fork, height chain.Height, tally *Tally, judge Judge, now, due chain.Time) *Machine {
	m := &Machine{
		judge: judge, tally: tally, due: due, now: now, at: chain.Position{Fork: fork, Height: height},
		prevoted: map[chain.Hash]chain.Round{},
	}
	m.enter(0)
	return m
}

// Resume takes up the signer's record, if it was last used at this height.
func (m *Machine) Resume(last, lock chain.Ballot) {
	if last.Fork == m.at.Fork && last.Height == m.at.Height {
		m.at, m.leaving = last.Position, last.Step == chain.Precommit && last.Value.IsZero()
	}
	if lock.Fork == m.at.Fork && lock.Height == m.at.Height {
		m.lock = lock
	}
}

// Round returns the current round.
func (m *Machine) Round() chain.Round { return m.at.Round }

// Wish returns the round that this validator wants to be in. It casts no more votes before that round.
func (m *Machine) Wish() chain.Round {
	if m.leaving {
		return m.at.Round + 1
	}
	return m.at.Round
}

// AwaitsProposal reports whether this round has had no vote from this validator.
func (m *Machine) AwaitsProposal() bool { return m.at.Step == chain.Propose && !m.leaving }

// LocksKnownAt is when a proposer can count on having been shown every honest lock from an earlier round.
func (m *Machine) LocksKnownAt() chain.Time { return m.entered.Add(m.stretch(locksBy)) }

// RoundEnds is when this round's last timeout runs out. It lasts longer only for want of a quorum's votes.
func (m *Machine) RoundEnds() chain.Time { return m.after(precommitBy) }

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
	if m.checkingAt != Never {
		m.checked = min(m.checked+now.Sub(m.checkingAt), checkingAtMost)
	}
	m.now, m.wake, m.checkingAt = now, Never, Never
	m.followRounds()
	for voting && !m.leaving {
		step, value, ok := m.nextVote()
		if !ok {
			break
		}
		m.at.Step = step
		ballot := chain.Ballot{Position: m.at, Value: value}
		if step == chain.Precommit && value.IsZero() {
			m.leaving = true
		} else if step == chain.Precommit {
			m.lock = ballot // lines 38-39
		}
		ballots = append(ballots, ballot)
		if m.passesOver && !m.leaving && m.mayPassOverNext() {
			m.enter(m.at.Round + 1) // its nil prevote there gives this round up too
		}
	}
	if m.at.Step == chain.Precommit || !voting {
		m.leaving = m.leaving || m.wishJoined() || m.waitedOut(precommitted, &m.precommitsIn, precommitBy) // lines 47-48, 65-67
	}
	return ballots, m.wake
}

// followRounds takes the place of lines 55-56. A quorum's wish for a round is granted. A wish of over
// a third is an honest one, so some honest validator has been in the round before it.
func (m *Machine) followRounds() {
	set := m.tally.set
	round := max(m.tally.wishedBy(set.IsQuorum, m.at.Round), m.tally.wishedBy(set.MeetsEveryQuorum, m.at.Round+1)-1, m.valid.Round)
	if round > m.at.Round {
		m.enter(round)
	}
}

// mayPassOverNext lets a run of absent proposers cost one hop. It is three at most, and never takes in a long round.
func (m *Machine) mayPassOverNext() bool {
	next := m.at.Round + 1
	_, proposed := m.judge.Proposed(next)
	return next%4 != 3 && next%4 != 0 && !proposed && m.judge.ProposerPresence(next).isAbsent()
}

func (m *Machine) wishJoined() bool {
	return m.tally.set.MeetsEveryQuorum(m.tally.reached(stageAt(m.at.Round+1, wished)))
}

func (m *Machine) enter(round chain.Round) {
	m.at.Round, m.at.Step, m.leaving, m.passesOver = round, chain.Propose, false, false
	m.entered, m.prevotesIn, m.precommitsIn = m.now, Never, Never
	m.checked, m.checkingAt, m.laggingAt = 0, Never, Never
}

func (m *Machine) nextVote() (chain.Step, chain.Hash, bool) {
	if m.at.Step == chain.Precommit {
		return 0, chain.Hash{}, false
	}
	patience := prevotesBy
	if !m.valid.Value.IsZero() && m.valid.Round == m.at.Round {
		if m.check(m.valid.Value) == Accept {
			return chain.Precommit, m.valid.Value, true // lines 36-41
		}
		patience = precommitBy // a quorum holds it, so it can be pulled
	}
	if m.passesOver || m.tally.set.MeetsEveryQuorum(m.tally.against(m.at.Round)) {
		if m.at.Step == chain.Propose && m.judge.Prompt() {
			return chain.Prevote, chain.Hash{}, true // a quorum of these spares the next proposer its wait for locks
		}
		return chain.Precommit, chain.Hash{}, true // lines 44-46
	}
	if m.at.Step == chain.Propose {
		value, ok := m.prevote()
		return chain.Prevote, value, ok
	}
	return chain.Precommit, chain.Hash{}, m.waitedOut(prevoted, &m.prevotesIn, patience) // lines 34-35, 61-64
}

func (m *Machine) prevote() (value chain.Hash, decided bool) {
	deadline := m.after(proposalBy) // lines 57-60
	if block, ok := m.judge.Proposed(m.at.Round); ok {
		switch m.verdict(block) {
		case Accept:
			return block, true
		case Refuse:
			return chain.Hash{}, true
		case Arriving:
			deadline = m.after(batchBy)
		case Checking:
			deadline = m.after(batchBy).Add(checkingAtMost - m.checked)
		case Undecided:
			if m.isShort() && m.judge.ProposerPresence(m.at.Round) == Silent {
				deadline = m.now
			}
		}
		return chain.Hash{}, m.passed(deadline)
	}
	switch presence, short := m.judge.ProposerPresence(m.at.Round), m.isShort(); {
	case presence == Streaming:
		deadline = m.after(batchBy)
	case presence.isAbsent() && short:
		deadline, m.passesOver = m.now, m.judge.Prompt()
	case presence == Lagging && short:
		// It may lag only since a quorum has got ahead, which it hears of as late as this node did.
		m.laggingAt = min(m.laggingAt, m.now)
		deadline = min(deadline, m.laggingAt.Add(m.stretch(laggingBy)))
	}
	return chain.Hash{}, m.passed(deadline)
}

func (m *Machine) verdict(block chain.Hash) Verdict {
	locked := !m.lock.Value.IsZero()
	quorumRound, hadQuorum := m.prevoted[block]
	switch {
	case locked && block == m.lock.Value: // lines 23, 29
	case hadQuorum && quorumRound >= m.lock.Round: // lines 28-30
	default:
		// Only a first proposal: applied to the cases above, these rules could deadlock against a lock.
		// They are undecided while the proposal's own prevote quorum is being checked, which may free the lock.
		if welcome := m.judge.Welcome(m.at.Round); welcome != Accept {
			return welcome
		}
		if locked {
			return Refuse // lines 26, 32
		}
	}
	return m.check(block)
}

// check asks whether a block is valid, and stops the round's clock while this node's own cores are finding out.
func (m *Machine) check(block chain.Hash) Verdict {
	verdict := m.judge.Valid(block)
	if verdict == Checking {
		m.checkingAt = m.now
	}
	return verdict
}

// waitedOut reports that a quorum has reached a stage of this round, and that the time for the rest is over.
func (m *Machine) waitedOut(within stage, since *chain.Time, by time.Duration) bool {
	if *since == Never {
		if !m.tally.set.IsQuorum(m.tally.reached(stageAt(m.at.Round, within))) {
			return false
		}
		*since = m.now
	}
	return (m.judge.Prompt() && m.isDoomed(within)) || m.passed(max(m.after(by), since.Add(m.stretch(stragglers))))
}

// after returns the time that is so far into the round.
func (m *Machine) after(d time.Duration) chain.Time {
	return max(m.entered, m.due).Add(m.stretch(d) + m.checked)
}

func (m *Machine) stretch(d time.Duration) time.Duration {
	roundTrip := m.judge.RoundTrip()
	if roundTrip > usualRoundTrip && m.isDoomed(prevoted) {
		roundTrip = usualRoundTrip // no message on its way is worth the longer wait
	}
	return stretch(d, m.at.Round, roundTrip)
}

// isDoomed reports that so many have voted against this round that a block would need validators who are gone to reach a stage.
func (m *Machine) isDoomed(within stage) bool {
	against := m.tally.against(m.at.Round)
	isOut := func(key chain.Key) bool { return m.judge.IsGone(key) || m.judge.Abstains(key) }
	return against > 0 && m.isShort() && m.tally.set.MeetsEveryQuorum(against+m.tally.unheard(m.at.Round, within, isOut))
}

// isShort is false in a long round. That is the last resort, so it rests on no opinion of who is there.
func (m *Machine) isShort() bool { return rulerMark(m.at.Round) == 1 }

func (m *Machine) passed(deadline chain.Time) bool {
	if m.now < deadline {
		m.wake = min(m.wake, deadline)
	}
	return m.now >= deadline
}
