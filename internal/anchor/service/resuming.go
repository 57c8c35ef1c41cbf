package service

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
)

// A log that lacks nothing of its last start can be old only if a later start has signed elsewhere. A quorum answered
// that one's roll call, and each node names the last that it answered. A retired set may have lost
// those answers, so the stop must also have been too short for a start elsewhere to come to a reset.

// lastRoll returns the name in the log's last start, or zero if that can't be read.
func (s *Service) lastRoll() chain.Hash {
	log := s.authority.Log()
	if starts := log.Lineage(); len(starts) > 0 {
		if entries, _ := s.authority.Shelf().Entries(starts[len(starts)-1].Len-1, 1, log.Len()); len(entries) > 0 && entries[0].Record != nil {
			return *entries[0].Record
		}
	}
	return chain.Hash{}
}

// resumptionAfter leaves out a log that may end in a reset, since only the reset's set can say whether that may give way.
func (s *Service) resumptionAfter(last group.ID, stopped chain.Time) resumption {
	roll := s.lastRoll()
	if last == (group.ID{}) || anchor.RollNonce(roll) != last.Nonce || slices.ContainsFunc(s.state.Carried, func(c authority.Change) bool { return c.OpensFork() }) {
		return resumption{}
	}
	return resumption{roll, len(s.authority.Log().Lineage()), stopped}
}

// A resumption names the roll call of the log's last start, and counts the starts up to that.
type resumption struct {
	Roll   chain.Hash `json:"roll"`
	Starts int        `json:"starts"`
	// Stopped is no later than the end of the last group.
	Stopped chain.Time `json:"stopped"`
}

// noteLastAnswer must see a node's holding before the node answers the present roll call.
func (s *Service) noteLastAnswer(h *remote.Holding) {
	r := s.state.Resumes
	noneSince := h.Roll == r.Roll || anchor.RollNumber(h.Roll) < anchor.RollNumber(r.Roll)
	if s.state.Stage == Calling && r.Starts > 0 && noneSince && s.signers().Has(h.Reader) {
		s.turn.call.uncalled[h.Reader] = true
	}
}

// isProvedWhole spares the roll call its waits for lost entries and lost resets.
func (s *Service) isProvedWhole() bool {
	call, set := s.turn.call, s.signers()
	isBrief := s.now().Sub(s.state.Resumes.Stopped).Abs() < authority.RollCallTime+max(s.authority.GraceLeft(), 0)
	return isBrief && s.state.Resumes.Starts == len(s.authority.Log().Lineage()) && !call.Lacks() && !call.LacksReset() &&
		set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return call.uncalled[key] && call.HasAgreed(key) }))
}
