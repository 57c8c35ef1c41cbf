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
	*member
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
	// doubted is the doubt that last kept it from ending.
	doubted string
}

func (m *member) newCall() *call {
	now := m.clock.Steady()
	return &call{
		member: m, RollCall: authority.NewRollCall(m.authority, m.now()), began: now, listening: now,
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
func (m *member) isOutranked(h *remote.Holding) bool {
	if !anchor.RollOutranks(h.Roll, m.state.Roll) || !m.isTrueRoll(h.Roll) {
		return false
	}
	if anchor.RollOutranks(h.Roll, m.turn.outranked) {
		m.turn.outranked = h.Roll
	}
	return true
}

// waiting says why the group signs nothing, or returns "".
func (m *member) waiting() string {
	switch {
	case m.state.Stage.Signs():
		return ""
	case m.isEarly():
		return "the genesis time, " + time.UnixMilli(int64(m.cfg.Genesis.Time)).UTC().Format(time.RFC3339)
	case m.turn != nil && m.seating.lacksMembers():
		return "the other members that its log names"
	case m.turn != nil && (m.turn.call.ahead != nil || m.turn.call.Lacks() || m.seating.lacksRoster() || m.lacksHandover()):
		return "the validators to hand back the entries that its disk lacks"
	case m.turn != nil && m.turn.call.MissesRecalled():
		return lacksReset
	case m.turn != nil && m.turn.call.doubted != "":
		return m.turn.call.doubted
	}
	return "the validators to confirm that its log is not an old copy, which takes over two-thirds of the stake, also of any set whose deadline has passed"
}

func (m *member) isEarly() bool { return m.authority.Log().Len() == 0 && m.now() < m.cfg.Genesis.Time }

// mustSign refuses a call that may sign, or that must not be answered from an old log.
func (m *member) mustSign() error {
	if m.turn == nil {
		return ErrNotLeading
	}
	return refusalWhile(m.waiting())
}

func refusalWhile(waiting string) error {
	if waiting == "" {
		return nil
	}
	return api.Refuse(api.CodeNotReady, "the anchor is waiting for %s", waiting)
}

// goOnCalling mends the log, and ends the roll call, when their time has come.
func (c *call) goOnCalling() *command {
	a := c.authority
	c.recallLostResets()
	if c.namedHeard.IsZero() && c.Named().Quorum(c.hasShown) {
		c.namedHeard = c.clock.Steady()
	}
	if c.answered.IsZero() && c.hasHeardEnough(c.hasAnswered) {
		c.answered = c.clock.Steady()
	}
	if change := c.draftDrop(); change != nil {
		return commandFor(change)
	}
	if change := c.draftSkip(); change != nil {
		return commandFor(change)
	}
	next := c.stageAfterCall()
	if next == Calling {
		return nil
	}
	for i := range c.state.Carried {
		if change := a.Redraft(c.now(), &c.state.Carried[i]); change != nil {
			return commandFor(change)
		}
	}
	start := &command{Change: a.DraftStart(c.now(), c.seating.token(), c.state.Roll), Stage: next}
	if next == Signing && a.Log().Len() > 0 { // no waiver reaches back to a chain's first start
		start.Change.Entries = append(start.Change.Entries, anchor.Answered())
	}
	if c.seating.token().RevokedBy(a.Log()) {
		start.Faults = new(remote.Faults) // those were set before the log was back
	}
	return start
}

func (c *call) stageAfterCall() Stage {
	listened := c.clock.since(c.listening)
	lacks := c.Lacks() || c.LacksReset() || c.isHandingBack(anyReader)
	switch c.doubted = ""; {
	case c.ahead != nil || c.isEarly() || c.clock.since(c.began) < c.cfg.ListenFor || (lacks && c.isArriving()):
		return Calling
	case c.Complete(listened) && !c.seating.lacksMembers() && !c.seating.lacksRoster() && !c.lacksHandover():
		if c.doubted = c.doubt(); c.doubted == "" {
			return Signing
		}
	case c.isAlone() && listened >= c.cfg.ListenFor:
		if c.doubted = c.doubtOfTheWord(); c.doubted == "" {
			return Alone
		}
	case c.notes.lostClosing() != nil:
		c.doubted = "the validators or for --alone, and will then log the chain's closing again, which a member has noted and its log lacks"
	}
	return Calling
}

// beginSigning follows the start's entry. The anchor signs on with a revoked token, since finality needs none.
func (s *Service) beginSigning() {
	log := s.authority.Log()
	s.authority.TakeOver(s.now())
	s.spendWord()
	s.log.Info("anchor is signing", "entries", log.Len(), "fork", log.Fork(), "checkpoint", log.Checkpoint().Height)
	if s.seating.token().RevokedBy(log) {
		s.log.Error("no token is accepted: " + revokedAdvice)
	}
}

func (c *call) sayWhyWaiting() {
	if c.clock.since(c.listening) > CallPatience && c.clock.since(c.warned) > time.Minute {
		c.warned = c.clock.Steady()
		c.log.Warn("the anchor signs nothing yet", "waiting_for", c.waiting(), "entries", c.authority.Log().Len())
	}
}

// answerRoll counts a holding, unless its reader has a notice or a commit to hand back first.
func (c *call) answerRoll(h *remote.Holding) error {
	if c.LacksWord(SavedBy(h)) {
		return api.Refuse(api.CodeAheadOfLog, "the anchor lacks the reader's notice or commit of block %d", max(h.Noted, h.Kept))
	}
	c.count(h)
	return nil
}

// count takes the answer of a reader that has nothing more to hand back.
func (c *call) count(h *remote.Holding) {
	if !h.HasPartner() {
		c.Covers(h.Reader)
	}
	switch {
	case !c.IsValidator(h.Reader) && !c.IsSuspended(h.Reader):
	case h.HasPartner():
		c.AgreesWith(h.Reader, h.Partner)
	default:
		c.Agrees(h.Reader)
	}
}
