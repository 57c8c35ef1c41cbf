package service

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/group"
)

// A word is the operator's leave to do without the validators. It is for one wait: the roll call or the stalled
// notice that the member finds. So it ends with the next final block, or when another roll call begins.
type word struct {
	// on is the log that the operator has vouched for. It is zero if there is no word.
	on anchor.Prefix
	// signing says that the member has seen the group sign since, and checkpoint is the height that was final then.
	signing    bool
	checkpoint chain.Height
}

// isAlone reports that the operator's word stands in for the validators'. A closed log needs neither, since nothing can change its sums.
func (m *member) isAlone() bool {
	return m.state.Stage == Alone || (!m.state.Stage.Signs() && (m.isClosed() || m.isToldAlone()))
}

// isToldAlone takes that word from any member, since the operator can't know which will lead.
// It counts only if this log has all that the operator vouched for.
func (m *member) isToldAlone() bool {
	holds := m.authority.IsKnownToHold
	return holds(m.word.on) || m.membersThat(func(other group.MemberStatus) bool { return other.Role != group.Leader && holds(other.AloneOn) }) != ""
}

// spendWord ignores a state that was only just restored, which may be an earlier group's.
func (m *member) spendWord() {
	signs, checkpoint := m.state.Stage.Signs(), m.authority.Log().Checkpoint().Height
	switch w := &m.word; {
	case w.signing && (!signs || checkpoint != w.checkpoint):
		*w = word{}
	case w.on != anchor.Prefix{} && signs && (m.turn != nil || m.clock.since(m.restored) > CallPatience):
		w.signing, w.checkpoint = true, checkpoint
	}
}

// NeedsAlone reports that this member's word is unspent, or that the group signs by one.
func (v *View) NeedsAlone() bool {
	return v.aloneOn != anchor.Prefix{} || (v.Stage == Alone && v.log.Closing() == nil)
}
