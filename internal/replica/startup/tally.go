package startup

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A tally is the stake of a set that has answered the survey, this node's included, and the stake that has answered firmly.
// It is kept up as answers come, so that a step walks the set only once a quorum could be found there.
type tally struct {
	set            *chain.Set
	answered, firm chain.Stake
}

func (m *Machine) tallyOf(set *chain.Set) tally {
	if m.survey.tally.set != set {
		m.survey.tally = tally{set, set.StakeOf(m.hasAnswered), set.StakeOf(m.hasAnsweredFirmly)}
	}
	return m.survey.tally
}

// keepAnswer replaces a peer's answer.
func (m *Machine) keepAnswer(key chain.Key, answer *wire.Survey) {
	t := &m.survey.tally
	wasAnswered, wasFirm := m.partInTally(key)
	p, s := m.peer(key), &m.listing.savers
	s.stake += s.partOf(key, answer) - s.partOf(key, p.answer)
	p.answer = answer
	answered, firm := m.partInTally(key)
	t.answered, t.firm = t.answered+answered-wasAnswered, t.firm+firm-wasFirm
}

func (m *Machine) partInTally(key chain.Key) (answered, firm chain.Stake) {
	set := m.survey.tally.set
	if set == nil {
		return 0, 0
	}
	i, member := set.Index(key)
	switch {
	case member && m.hasAnsweredFirmly(key):
		return set.At(i).Stake, set.At(i).Stake
	case member && m.hasAnswered(key):
		return set.At(i).Stake, 0
	}
	return 0, 0
}

func (m *Machine) hasAnswered(key chain.Key) bool {
	p := m.peers[key]
	return key == m.cfg.Self || (p != nil && p.answer != nil)
}

func (m *Machine) hasAnsweredFirmly(key chain.Key) bool {
	p := m.peers[key]
	return p != nil && p.answer != nil && isFirm(p.answer)
}

// forgetPeer drops one that has left, with its answer.
func (m *Machine) forgetPeer(key chain.Key) {
	m.keepAnswer(key, nil)
	delete(m.peers, key)
	m.overview.set = nil
}
