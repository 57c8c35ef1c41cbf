package startup

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// awaitsSavers reports that a restore of the anchor could still lose the entry which lists this record.
// The key would then pass for new, or its last machine's record for sound, though it had signed here.
func (m *Machine) awaitsSavers() bool {
	name := m.marks.Name
	return m.listing.saved != name && m.cfg.Listed() == name && !m.awaitsStart()
}

// countSavers goes by the set that any roll call must hear from.
func (m *Machine) countSavers(v *View) {
	if m.awaitsStart() {
		m.listing.saved = chain.Hash{}
	}
	if !v.Fresh || !m.awaitsSavers() {
		return
	}
	set := m.cfg.SetAt(v.Required)
	s := &m.listing.savers
	if s.set != set || s.name != m.marks.Name {
		*s = savers{set: set, self: m.cfg.Self, name: m.marks.Name}
		for key, p := range m.peers {
			s.stake += s.partOf(key, p.answer)
		}
	}
	stake := s.stake
	if i, member := set.Index(m.cfg.Self); member && m.cfg.SavedStart(m.cfg.Self) == m.marks.Name {
		stake += set.At(i).Stake
	}
	if set.IsQuorum(stake) || m.hasSignedByName(v) {
		m.listing.saved, m.marks.Replaces = m.marks.Name, chain.Hash{}
	}
}

// savers is the stake of the peers that say they have saved a name's entry. It is a running sum, since every step asks for it.
type savers struct {
	set   *chain.Set
	self  chain.Key
	name  chain.Hash
	stake chain.Stake
}

func (s *savers) partOf(key chain.Key, a *wire.Survey) chain.Stake {
	if s.set == nil || key == s.self || !hasSavedStart(a, s.name) {
		return 0
	}
	if i, member := s.set.Index(key); member {
		return s.set.At(i).Stake
	}
	return 0
}

func hasSavedStart(a *wire.Survey, name chain.Hash) bool {
	return a != nil && (a.SavedStart == nil || *a.SavedStart == name)
}

// hasSignedByName spares a restart the wait. A new name brings a floor over all earlier signatures
// unless it replaces a sound one, and only a fork block needs no name.
func (m *Machine) hasSignedByName(v *View) bool {
	last := m.lastAtStart
	return m.marks.Replaces.IsZero() && last.Fork == v.Fork && last.Height > v.ForkBlock && !m.marks.SitsOut(last.Fork, last.Height)
}

// savedStartOf is as in wire.Survey. A log that is not fresh may have taken a lost entry from a peer,
// after this node told a restored anchor that it held none.
func (m *Machine) savedStartOf(v *View, key chain.Key) *chain.Hash {
	if !v.Fresh {
		return new(chain.Hash)
	}
	return new(m.cfg.SavedStart(key))
}
