package sim

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	checkResetSaved = "no signature for a reset that a restore can lose"
	checkResetTold  = "no client hears of a reset that a restore can lose"
)

// signatures is what one node has signed, over all its lives.
type signatures struct {
	count uint64
	// madeAt has the count at which each digest was last signed, until it is seen to leave.
	madeAt map[chain.Hash]uint64
	left   map[chain.Position]chain.Vote
	// first and last have, by fork, the counts of the first and last signature that left.
	first, last map[chain.Fork]uint64
	locks       map[slot]chain.Ballot
}

func newSignatures() signatures {
	return signatures{
		madeAt: map[chain.Hash]uint64{}, left: map[chain.Position]chain.Vote{},
		first: map[chain.Fork]uint64{}, last: map[chain.Fork]uint64{}, locks: map[slot]chain.Ballot{},
	}
}

// A watchedKey records the order of signing, which the order of sending need not show.
type watchedKey struct{ n *node }

func (k watchedKey) Public() chain.Key { return k.n.id }

func (k watchedKey) Sign(digest chain.Hash) chain.Signature {
	k.n.signatures.note(digest)
	return k.n.key.Sign(digest)
}

func (s *signatures) note(digest chain.Hash) {
	s.count++
	s.madeAt[digest] = s.count
}

// A tally is the votes for one ballot, as if every Byzantine validator had cast it too.
type tally struct {
	set     *chain.Set
	stake   chain.Stake
	signers []witness
}

// sent judges a message that a node's production code sent.
func (m *model) sent(n *node, message *wire.Message) {
	if message.Collection != nil {
		m.w.counts["bundle of votes sent"]++
	}
	switch {
	case !n.honest():
	case len(message.Run) > 0:
		m.w.counts["run spread"]++
	case message.Bundle != nil:
		m.w.counts["run sent through relays"]++
	case len(message.Pulled) > 0:
		m.w.counts["run pulled"]++
	}
	if message.Batch != nil {
		m.bodies[message.Batch.Header.ID()] = message.Batch
	}
	m.sawPart(message)
	if p := message.Proposal; p != nil {
		m.sawHeader(p.Header)
		if message.Relay && n.honest() {
			m.w.counts["shard sent to a relay"]++
		}
		if len(p.Parts) > 0 && n.honest() {
			m.w.counts["proposal packed against parts"]++
		}
		// A proposal may be another's, passed on.
		if vote := p.Vote(); n.honest() && n.signatures.madeAt[vote.Digest(m.w.chainID)] > 0 {
			m.noteOwnProposal(n, p)
			m.signed(n, vote)
		}
	}
	if n.honest() {
		if s := message.Status; s != nil {
			m.reach(s.Fork, s.Height)
		}
		for _, vote := range message.Votes {
			m.signed(n, vote)
		}
	}
}

func (m *model) signed(n *node, vote chain.Vote) {
	s := &n.signatures
	m.checkForkOrder(n, vote)
	if a := m.w.anchor.authority; a != nil && a.Log().Unstarted(n.id) {
		m.w.fail("no vote before a first start", "%s signed at %s", n, vote.Position)
	}
	earlier, repeated := s.left[vote.Position]
	if repeated && earlier.Value == vote.Value {
		return
	}
	if repeated && !m.outcomesOnly {
		m.w.fail("no double signing", "%s signed %s and %s at %s", n, short(earlier.Value), short(vote.Value), vote.Position)
	}
	s.left[vote.Position] = vote
	if vote.Fork > m.fork() {
		m.w.fail("no fork before its deadline", "%s signed at %s", n, vote.Position)
	}
	if vote.Fork > 0 && !m.quorumHasSaved(vote.Fork) {
		m.w.fail(checkResetSaved, "%s signed at %s", n, vote.Position)
	}
	if !vote.Value.IsZero() && vote.Step != chain.Propose {
		m.count(n, vote.Ballot)
		m.checkLock(n, vote.Ballot)
	}
}

// quorumHasSaved reports that no restore of the anchor could lose a fork.
func (m *model) quorumHasSaved(f chain.Fork) bool {
	fork := m.forks[f]
	set := m.w.members.sets[fork.cutoff]
	fork.saved = fork.saved || set.IsQuorum(set.StakeOf(func(key chain.Key) bool {
		return slices.ContainsFunc(m.w.byKey[key], func(n *node) bool { return n.byzantine || n.savedFork >= f })
	}))
	return fork.saved
}

// checkToldReset also accepts a later fork's quorum, which holds the earlier resets too.
func (m *model) checkToldReset(n *node, told chain.Fork) {
	for f := told; f <= m.fork(); f++ {
		if m.quorumHasSaved(f) {
			return
		}
	}
	m.w.fail(checkResetTold, "%s announced fork %d", n, told)
}

func (m *model) checkForkOrder(n *node, vote chain.Vote) {
	s := &n.signatures
	digest := vote.Digest(m.w.chainID)
	made := s.madeAt[digest]
	delete(s.madeAt, digest)
	if made == 0 {
		return
	}
	if s.first[vote.Fork] == 0 {
		s.first[vote.Fork] = made
	}
	s.last[vote.Fork] = max(s.last[vote.Fork], made)
	for other := range m.fork() + 1 {
		low, high := min(other, vote.Fork), max(other, vote.Fork)
		if low < high && s.first[high] > 0 && s.last[low] > s.first[high] {
			m.w.fail(checkForkOrder, "%s signed for fork %d after fork %d (%s)", n, low, high, vote.Position)
		}
	}
}

// count decides a block as soon as its certificate could exist, whether or not anyone assembles it.
func (m *model) count(n *node, ballot chain.Ballot) {
	block, known := m.headers[ballot.Value]
	if !known || block.Fork != ballot.Fork || block.Height != ballot.Height {
		m.w.fail(checkProposed, "%s signed %s at %s", n, short(ballot.Value), ballot.Position)
	}
	t := m.tallies[ballot]
	if t == nil {
		m.checkMembership(block)
		t = &tally{set: m.w.members.sets[block.SetCursor]}
		t.stake = t.set.StakeOf(m.w.isByzantine)
		m.tallies[ballot] = t
	}
	if i, member := t.set.Index(n.id); member && !t.has(n) {
		t.stake += t.set.At(i).Stake
		t.signers = append(t.signers, witness{n, n.losses})
	}
	if ballot.Step == chain.Precommit && t.set.IsQuorum(t.stake) {
		m.decide(block)
	}
}

func (t *tally) has(n *node) bool {
	return slices.ContainsFunc(t.signers, func(s witness) bool { return s.node == n })
}

// checkLock holds honest votes to Tendermint's rules. Breaking them splits a
// fork only under rare timing, so they are checked for themselves.
func (m *model) checkLock(n *node, ballot chain.Ballot) {
	at := slot{ballot.Fork, ballot.Height}
	lock, locked := n.signatures.locks[at]
	switch {
	case m.outcomesOnly || (ballot.Fork > 0 && ballot.Height == m.forks[ballot.Fork].base.Height+1):
	case ballot.Step == chain.Precommit:
		if !m.prevoted(n, ballot, ballot.Round) {
			m.w.fail("the lock rule", "%s precommitted %s at %s with no prevote quorum", n, short(ballot.Value), ballot.Position)
		}
		if !locked || lock.Round < ballot.Round {
			n.signatures.locks[at] = ballot
		}
	case locked && lock.Round < ballot.Round && lock.Value != ballot.Value && !m.prevoted(n, ballot, lock.Round):
		m.w.fail("the lock rule", "%s prevoted %s at %s, though locked on %s since round %d",
			n, short(ballot.Value), ballot.Position, short(lock.Value), lock.Round)
	}
}

// prevoted reports whether n could have seen a prevote quorum for the ballot's
// value, in a round from since to the ballot's. Its own prevote need not have left yet.
func (m *model) prevoted(n *node, ballot chain.Ballot, since chain.Round) bool {
	last := ballot.Round
	ballot.Step = chain.Prevote
	for ballot.Round = since; ballot.Round <= last; ballot.Round++ {
		set := m.w.members.sets[m.headers[ballot.Value].SetCursor]
		t := m.tallies[ballot]
		if t == nil {
			t = &tally{stake: set.StakeOf(m.w.isByzantine)}
		}
		stake := t.stake
		if i, member := set.Index(n.id); member && !t.has(n) {
			stake += set.At(i).Stake
		}
		if set.IsQuorum(stake) {
			return true
		}
	}
	return false
}
