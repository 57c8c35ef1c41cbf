package startup

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/signer"
)

// Restart is New for a standby that takes over. It keeps the votes that it has seen, which may show the signer's record to be old.
func (m *Machine) Restart(cfg Config, record signer.Record) {
	held := m.held
	*m = *New(cfg, record)
	m.held, m.Renewals.Machine = held, m
	if own, seen := held[cfg.Self]; seen && m.isLost(own.Position, record.Last.Position) {
		m.foundLost(own.Position, record.Last.Position)
	}
}

// Restart is NewFreshness in the same way.
func (f *Freshness) Restart(challenge chain.Hash) {
	announced := f.announced
	*f = *NewFreshness(f.log, f.verifier, challenge)
	f.announced = announced
}

// Inherits reports that the key may have acknowledged, at another node, entries, a notice or a commit that this one lacks.
func (m *Machine) Inherits() bool { return m.marks.Inherits != signer.Holdings{} }

// InheritedRoll is the last roll call that the key may have answered at another node, or zero.
func (m *Machine) InheritedRoll() chain.Hash { return m.marks.Inherits.Roll }

// settleInheritance has a second way, for holdings that the signer did not know or that a restore has lost:
// the notice of a block that was committed after the takeover follows all that the key acknowledged.
func (m *Machine) settleInheritance(v *View) {
	hasRoll := v.Saved.Covers(signer.Holdings{Roll: m.InheritedRoll()})
	if m.Inherits() && (v.Saved.Covers(m.marks.Inherits) || (m.survey.done && v.Saved.Noted > m.survey.height+1 && hasRoll)) {
		m.marks.Inherits = signer.Holdings{}
	}
}
