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
	savers := set.StakeOf(func(key chain.Key) bool {
		p := m.peers[key]
		return (key == m.cfg.Self && m.cfg.SavedStart(key) == m.marks.Name) || (p != nil && m.hasSavedStart(p.answer))
	})
	if set.IsQuorum(savers) || m.hasSignedByName(v) {
		m.listing.saved = m.marks.Name
	}
}

func (m *Machine) hasSavedStart(a *wire.Survey) bool {
	return a != nil && (a.SavedStart == nil || *a.SavedStart == m.marks.Name)
}

// hasSignedByName spares a restart the wait. A new name brings a floor over all earlier signatures, and only a fork block needs no name.
func (m *Machine) hasSignedByName(v *View) bool {
	last := m.lastAtStart
	return last.Fork == v.Fork && last.Height > v.ForkBlock && !m.marks.SitsOut(last.Fork, last.Height)
}

// savedStartOf is as in wire.Survey. A log that is not fresh may have taken a lost entry from a peer,
// after this node told a restored anchor that it held none.
func (m *Machine) savedStartOf(v *View, key chain.Key) *chain.Hash {
	if !v.Fresh {
		return new(chain.Hash)
	}
	return new(m.cfg.SavedStart(key))
}
