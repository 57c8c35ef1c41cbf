package startup

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// patience gives the peers beyond a quorum a chance to show a lost signature.
	patience = time.Second
	askEvery = 400 * time.Millisecond
	// askSaversEvery is shorter, since peers save a start about when this node does, and the chain may be waiting.
	askSaversEvery = 50 * time.Millisecond
	// askGap spaces out the questions of a large set that starts together, where everyone asks everyone.
	askGap = 2500 * time.Microsecond
)

// survey asks every peer how far it has got, after a start or a pause.
type survey struct {
	challenge chain.Hash
	// So many peers were asked at askedAt.
	asked   int
	askedAt chain.Time
	// quorumAt is when a quorum had first answered, or 0. Patience runs from then, since links may come late.
	quorumAt chain.Time
	// done says that a quorum has shown nothing above height.
	done   bool
	height chain.Height
	tally  tally
}

// Paused takes the news that the node has slept, so the chain may have gone on without it.
func (m *Machine) Paused() {
	m.survey.done, m.readiness.caughtUp, m.contact.quorumAt, m.contact.majorityAt = false, false, 0, 0
	m.state.Ready = false // questions can come before the next step
	m.forgetAnswers()
}

func (m *Machine) forgetAnswers() {
	m.survey.challenge = chain.Digest("kestrel/survey/v1", []chain.Hash{m.survey.challenge})
	for key := range m.peers {
		m.keepAnswer(key, nil)
	}
}

// Linked takes a new link, and returns the question for it, if there is one.
func (m *Machine) Linked(now chain.Time, key chain.Key) (question wire.Want, ask bool) {
	m.peer(key).heard = now
	return m.question(), m.listening()
}

func (m *Machine) question() wire.Want {
	return wire.Want{Kind: wire.WantSurvey, ID: m.survey.challenge}
}

func (m *Machine) listening() bool { return !m.survey.done || !m.guard.settled || m.awaitsSavers() }

// Answers reports whether an answer is to the present challenge.
func (m *Machine) Answers(answer *wire.Survey) bool { return answer.Challenge == m.survey.challenge }

// Answered takes a peer's answer. last is the highest thing that the signing record shows.
func (m *Machine) Answered(from chain.Key, answer *wire.Survey, last chain.Position) {
	if !m.Answers(answer) {
		return
	}
	m.keepAnswer(from, answer)
	if vote := answer.Yours; vote != nil && m.isLost(vote.Position, last) && m.cfg.Verifier.Verify(vote.Claim(m.cfg.ChainID, m.cfg.Self)) {
		m.foundLost(vote.Position, last)
	}
}

// Answer returns this node's answer to a peer's survey. seen is the peer's newest vote that came directly, if any.
func (m *Machine) Answer(v *View, asker chain.Key, challenge chain.Hash, seen *chain.Vote) *wire.Survey {
	next := v.Head.Height + 1
	answer := &wire.Survey{
		Challenge: challenge, Fork: v.Fork, Height: v.Head.Height, Valid: v.validRank(), Yours: seen, SavedStart: m.savedStartOf(v, asker),
		Recovering: m.marks.SitsOut(v.Fork, next), Unconfirmed: !m.confirmed(v.Fork, next), Handovers: v.Handovers,
	}
	if held, ok := m.held[asker]; ok && (seen == nil || held.Compare(seen.Position) >= 0) {
		answer.Yours = &held
	}
	// The data folder may be older than the signing record, so the answer counts what the record proves.
	if v.Last.Fork == v.Fork && v.Last.Height > next {
		answer.Height, answer.Valid = v.Last.Height-1, 0
	}
	if v.Lock.Fork == v.Fork && v.Lock.Height == answer.Height+1 && v.Lock.Height != v.ForkBlock {
		answer.Valid = max(answer.Valid, uint64(v.Lock.Round)+1)
	}
	return answer
}

func (m *Machine) stepSurvey(v *View) {
	s := &m.survey
	if m.listening() {
		m.askPeers(v)
	}
	if s.quorumAt == 0 && v.Set.IsQuorum(m.tallyOf(v.Set).answered) {
		s.quorumAt = v.Now
	}
	if s.done || !v.Fresh {
		return
	}
	_, bounded := m.bound(v)
	if bounded || m.heardEnoughToRead(v) {
		s.done, s.height = true, v.Head.Height
	}
}

func (m *Machine) askPeers(v *View) {
	s, every, awaitsSavers := &m.survey, askEvery, v.Fresh && m.awaitsSavers()
	if awaitsSavers {
		every = askSaversEvery
	}
	due := func() bool { return m.reached(v, s.askedAt.Add(max(every, time.Duration(s.asked)*askGap))) }
	if !due() {
		return
	}
	m.out.Question = m.question()
	for key := range m.cfg.Linked {
		if a := m.peer(key).answer; a == nil || a.Fork != v.Fork || !isFirm(a) || (awaitsSavers && !hasSavedStart(a, m.marks.Name)) {
			m.out.Ask = append(m.out.Ask, key)
		}
	}
	s.asked, s.askedAt = len(m.out.Ask), v.Now
	due()
}

// heardEnoughToRead asks less than signatures need: a peer that lost its record can still say how far the chain is.
// A liar can keep a recovering node from a firm quorum for good, so that one goes by the anchor's moving on.
func (m *Machine) heardEnoughToRead(v *View) bool {
	if !m.marks.Recovering {
		return m.heardOut(v, func(*wire.Survey) bool { return true })
	}
	return m.readiness.freshAt > 0 && v.Checkpoint > m.readiness.final+2 && m.heardOut(v, isFirm)
}

// patience is needless for a record that a signer has just confirmed, and a chain that needs this node is waiting.
func (m *Machine) patience() time.Duration {
	if m.cfg.Leased && !m.marks.LostData {
		return 0
	}
	return patience
}

func isFirm(a *wire.Survey) bool { return !a.Recovering && !a.Unconfirmed }

// heardOut reports that a quorum, this node included, has shown no commit above its
// head, and that the rest have had their time. Only the answers that counts accepts take part.
func (m *Machine) heardOut(v *View, counts func(*wire.Survey) bool) bool {
	s, set := &m.survey, v.Set
	if answered := m.tallyOf(set).answered; !set.IsQuorum(answered) || (answered < set.Voting() && !m.reached(v, s.quorumAt.Add(m.patience()))) {
		return false
	}
	level := set.StakeOf(func(key chain.Key) bool {
		a := m.answerOf(v, key)
		return key == m.cfg.Self || (a != nil && a.Height <= v.Head.Height && counts(a))
	})
	return set.IsQuorum(level) && (level == set.Voting() || m.reached(v, s.quorumAt.Add(m.patience())))
}

func (m *Machine) answerOf(v *View, key chain.Key) *wire.Survey {
	if p := m.peers[key]; p != nil && p.answer != nil && p.answer.Fork == v.Fork {
		return p.answer
	}
	return nil
}

// bound returns the highest height that this key can have signed at before it started, if a quorum of
// other validators vouches for one. A signature at a height needs the commit below it, and one honest
// validator of any quorum has that commit's precommit in its record.
func (m *Machine) bound(v *View) (chain.Height, bool) {
	head := v.Head.Height
	vouched := func(set *chain.Set, validRank uint64) bool {
		return set.IsQuorum(set.StakeOf(func(key chain.Key) bool {
			a := m.answerOf(v, key)
			return a != nil && isFirm(a) && (a.Height < head || (a.Height == head && a.Valid <= validRank))
		}))
	}
	switch {
	case !v.Set.IsQuorum(m.tallyOf(v.Set).firm) || !vouched(v.Set, v.validRank()):
		return 0, false
	case v.Head.Fork == v.Fork && vouched(v.Set, 0):
		return head + 1, true // none of them had precommitted the next block, so it was not committed
	}
	// The next block may be committed unseen. It is then the prevoted one, whose set decides the block after.
	return head + 2, v.Valid == nil || vouched(m.cfg.SetAt(v.Valid.Header.Cursor), v.validRank())
}
