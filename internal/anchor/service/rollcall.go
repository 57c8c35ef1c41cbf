package service

import (
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
)

// CallPatience outlasts an ordinary roll call.
const CallPatience = 5 * time.Second

// A call is what the leader has heard in a roll call.
type call struct {
	*authority.RollCall
	// listening is when it began, or last got an entry back.
	began, listening, warned time.Time
	// answered is when a quorum had first been heard.
	answered time.Time
	// ahead is the oldest summary received that lies past the log.
	ahead     *anchor.Summary
	takenBack int
	offers    map[chain.Key]offer
	// namedHeard is when a quorum had first been heard of a set that its members have named.
	namedHeard time.Time
	// shown holds the validators that have handed something back, with the history that each holds.
	shown map[chain.Key]history
	// wentOn holds those whose history went on without the end of this log, with where the two part.
	wentOn map[chain.Key]parting
}

func (s *Service) newCall() *call {
	now := s.clock.Steady()
	return &call{
		RollCall: authority.NewRollCall(s.authority, s.now()), began: now, listening: now,
		offers: map[chain.Key]offer{}, shown: map[chain.Key]history{}, wentOn: map[chain.Key]parting{},
	}
}

// callRoll names a roll call that outranks all that the group knows of. A validator that answers it then counts for no
// earlier group, should one still run.
func (s *Service) callRoll() *command {
	if s.state.Stage.Signs() {
		s.log.Warn("a node has answered a later roll call than this group's, so the anchor holds another")
	}
	number := max(uint64(s.now()), anchor.RollNumber(s.state.Roll)+1, anchor.RollNumber(s.turn.outranked)+1)
	name := anchor.NameRoll(s.authority.Log().ChainID(), s.rollKey(), number, s.state.Group.Nonce)
	return &command{Change: s.authority.Draft(s.now()), Stage: Calling, Roll: name}
}

// isOutranked reports that a reader has answered a later roll call. The group that called it may have lacked whatever
// this one makes final, so the reader's word counts here only after a still later one.
func (s *Service) isOutranked(h *remote.Holding) bool {
	if !anchor.RollOutranks(h.Roll, s.state.Roll) || !s.isTrueRoll(h.Roll) {
		return false
	}
	if anchor.RollOutranks(h.Roll, s.turn.outranked) {
		s.turn.outranked = h.Roll
	}
	return true
}

// waiting says why the group signs nothing, or returns "".
func (s *Service) waiting() string {
	switch {
	case s.state.Stage.Signs():
		return ""
	case s.isEarly():
		return "the genesis time, " + time.UnixMilli(int64(s.cfg.Genesis.Time)).UTC().Format(time.RFC3339)
	case s.turn != nil && s.lacksMembers():
		return "the other members that its log names"
	case s.turn != nil && (s.turn.call.ahead != nil || s.turn.call.Lacks() || s.lacksRoster() || s.lacksHandover()):
		return "the validators to hand back the entries that its disk lacks"
	case s.turn != nil && s.turn.call.MissesRecalled():
		return "the validators of a reset that it has signed and its log lacks, even with --alone; see \"If the validators are gone\" in docs/anchor.md"
	}
	return "the validators to confirm that its log is not an old copy, which takes over two-thirds of the stake, also of any set whose deadline has passed"
}

func (s *Service) isEarly() bool { return s.authority.Log().Len() == 0 && s.now() < s.cfg.Genesis.Time }

// mustSign refuses a call that may sign, or that must not be answered from an old log.
func (s *Service) mustSign() error {
	if s.turn == nil {
		return ErrNotLeading
	}
	return refusalWhile(s.waiting())
}

func refusalWhile(waiting string) error {
	if waiting == "" {
		return nil
	}
	return api.Refuse(api.CodeNotReady, "the anchor is waiting for %s", waiting)
}

// goOnCalling mends the log, and ends the roll call, when their time has come.
func (s *Service) goOnCalling() *command {
	call, a := s.turn.call, s.authority
	s.recallLostResets()
	if call.namedHeard.IsZero() && call.Named().Quorum(s.hasShown) {
		call.namedHeard = s.clock.Steady()
	}
	if call.answered.IsZero() && s.hasHeardEnough(s.hasAnswered) {
		call.answered = s.clock.Steady()
	}
	if change := s.draftDrop(); change != nil {
		return commandFor(change)
	}
	if change := s.draftSkip(); change != nil {
		return commandFor(change)
	}
	next := s.stageAfterCall()
	if next == Calling {
		return nil
	}
	for i := range s.state.Carried {
		if change := a.Redraft(s.now(), &s.state.Carried[i]); change != nil {
			return commandFor(change)
		}
	}
	start := &command{Change: a.DraftStart(s.now(), s.token(), s.state.Roll), Stage: next}
	if next == Signing && a.Log().Len() > 0 { // no waiver reaches back to a chain's first start
		start.Change.Entries = append(start.Change.Entries, anchor.Answered())
	}
	if s.token().RevokedBy(a.Log()) {
		start.Faults = new(remote.Faults) // those were set before the log was back
	}
	return start
}

func (s *Service) stageAfterCall() Stage {
	call := s.turn.call
	listened := s.clock.since(call.listening)
	lacks := call.Lacks() || call.LacksReset() || s.isHandingBack(anyReader)
	switch {
	case call.ahead != nil || s.isEarly() || s.clock.since(call.began) < s.cfg.ListenFor || (lacks && s.isArriving()):
		return Calling
	case call.Complete(listened) && !s.lacksMembers() && !s.lacksRoster() && !s.lacksHandover():
		return Signing
	case s.isAlone() && listened >= s.cfg.ListenFor && (!call.MissesRecalled() || s.isClosed() || s.lostClosing() != nil):
		return Alone
	}
	return Calling
}

// beginSigning follows the start's entry. The anchor signs on with a revoked token, since finality needs none.
func (s *Service) beginSigning() {
	log := s.authority.Log()
	s.authority.TakeOver(s.now())
	s.spendWord()
	s.log.Info("anchor is signing", "entries", log.Len(), "fork", log.Fork(), "checkpoint", log.Checkpoint().Height)
	if s.token().RevokedBy(log) {
		s.log.Error("no token is accepted: " + revokedAdvice)
	}
}

func (s *Service) sayWhyWaiting() {
	if call := s.turn.call; s.clock.since(call.listening) > CallPatience && s.clock.since(call.warned) > time.Minute {
		call.warned = s.clock.Steady()
		s.log.Warn("the anchor signs nothing yet", "waiting_for", s.waiting(), "entries", s.authority.Log().Len())
	}
}

// answerRoll counts a holding, unless its reader has a notice or a commit to hand back first.
func (s *Service) answerRoll(h *remote.Holding) error {
	call := s.turn.call
	if call.LacksWord(SavedBy(h)) {
		return api.Refuse(api.CodeAheadOfLog, "the anchor lacks the reader's notice or commit of block %d", max(h.Noted, h.Kept))
	}
	call.count(h)
	return nil
}

// count takes the answer of a reader that has nothing more to hand back.
func (c *call) count(h *remote.Holding) {
	if !h.HasPartner() {
		c.Covers(h.Reader)
	}
	switch {
	case !c.IsValidator(h.Reader):
	case h.HasPartner():
		c.AgreesWith(h.Reader, h.Partner)
	default:
		c.Agrees(h.Reader)
	}
}
