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
func (s *Service) isAlone() bool {
	return s.state.Stage == Alone || (!s.state.Stage.Signs() && (s.isClosed() || s.isToldAlone()))
}

// isToldAlone takes that word from any member, since the operator can't know which will lead.
// It counts only if this log has all that the operator vouched for.
func (s *Service) isToldAlone() bool {
	holds := s.authority.IsKnownToHold
	return holds(s.word.on) || s.membersThat(func(m group.MemberStatus) bool { return m.Role != group.Leader && holds(m.AloneOn) }) != ""
}

// spendWord ignores a state that was only just restored, which may be an earlier group's.
func (s *Service) spendWord() {
	signs, checkpoint := s.state.Stage.Signs(), s.authority.Log().Checkpoint().Height
	switch w := &s.word; {
	case w.signing && (!signs || checkpoint != w.checkpoint):
		*w = word{}
	case w.on != anchor.Prefix{} && signs && (s.turn != nil || s.clock.since(s.restored) > CallPatience):
		w.signing, w.checkpoint = true, checkpoint
	}
}

// NeedsAlone reports that this member's word is unspent, or that the group signs by one.
func (v *View) NeedsAlone() bool {
	return v.aloneOn != anchor.Prefix{} || (v.Stage == Alone && v.log.Closing() == nil)
}
