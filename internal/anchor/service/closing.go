package service

import (
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
)

const (
	// LastChance is how long a leader must itself have run before it closes a chain. That outlasts a rescue, and
	// lets a sound chain show itself after an outage of the anchor, however long an epoch is.
	LastChance = 30 * time.Second
	// closingEvery spares the leader a look at its members for each block.
	closingEvery = 250 * time.Millisecond
	// closingNote follows the name of a member's Memory.
	closingNote = ".closed"
)

// A vigil is the leader's watch over a chain that stands still.
type vigil struct {
	looked time.Time
	// dueFor leaves out the leader's own pauses.
	dueFor time.Duration
}

// A keptClosing is the one in a member's Memory. Its money may have been paid out, so a log that has lost it must not go on.
type keptClosing struct {
	entry *anchor.Entry
	// isLogs says that this process has written the log's own.
	isLogs bool
}

func (m *member) isClosed() bool { return m.authority.Log().Closing() != nil }

// recallClosing checks the signature, since such a note ends a chain.
func (n *notes) recallClosing() {
	log, highest := n.authority.Log(), chain.Height(0)
	for _, name := range n.cfg.Memory.names() {
		e := recall[anchor.Entry](n, name+closingNote, "the closing")
		if e == nil {
			continue
		}
		signed := func(key chain.Key) bool {
			return !log.Keys().HasRetired(key) && e.Verify(log.ChainID(), key, n.cfg.Verifier) == nil
		}
		isHighest := func(height chain.Height) bool { return n.closing.entry == nil || height > highest }
		if c, err := e.Closing(); c != nil && err == nil && isHighest(c.Block.Height) && slices.ContainsFunc(n.cfg.Keys.Publics(), signed) {
			n.closing.entry, highest = e, c.Block.Height
		}
	}
}

func (n *notes) rememberClosing() {
	if log := n.authority.Log(); n.isClosed() && !n.closing.isLogs {
		n.closing = keptClosing{new(log.Entries(log.Closing().Index, 1)[0]), true}
		n.remember(n.cfg.Memory.Name+closingNote, n.closing.entry, "could not keep a spare copy of the closing, so a restore of this home may open the chain again")
	}
}

// ownLostClosing returns the noted one while the log is open, and else nil.
func (n *notes) ownLostClosing() *anchor.Entry {
	if n.isClosed() {
		return nil
	}
	return n.closing.entry
}

// lostClosing returns any member's. One that later blocks have passed was of an anchor which ran on by itself after a restore.
func (n *notes) lostClosing() *anchor.Entry {
	noted := []*anchor.Entry{n.ownLostClosing()}
	if !n.isClosed() {
		for _, m := range n.members() {
			noted = append(noted, m.LostClosing)
		}
	}
	for _, e := range slices.DeleteFunc(noted, func(e *anchor.Entry) bool { return e == nil }) {
		if c, err := e.Closing(); c != nil && err == nil && c.Block.Height >= n.authority.Log().Checkpoint().Height {
			return e
		}
	}
	return nil
}

// closeIfDue comes before all else that a leader signs. A closed chain's anchor waits for no validator.
func (s *Service) closeIfDue() *command {
	a, v := s.authority, &s.turn.vigil
	passed := s.clock.since(v.looked)
	if passed < closingEvery {
		return nil
	}
	v.looked = s.clock.Steady()
	if lost := s.notes.lostClosing(); lost != nil {
		s.log.Warn("a restore has lost the closing of the chain, so the anchor logs it again")
		entries := []anchor.Entry{{Fact: lost.Fact}}
		// No proof can follow, so this is the last chance for the blocks that the closing counts to be final again.
		if block := must.Get(lost.Closing()).Block; a.Log().Takes(block) {
			entries = slices.Insert(entries, 0, anchor.Entry{Proof: &block})
		}
		return &command{Change: a.Draft(s.now(), entries...), Stage: Alone}
	}
	standstill := a.Log().Standstill()
	if standstill == (api.Standstill{}) || standstill.LeftMS > 0 || !a.MayFork() {
		v.dueFor = 0
		return nil
	}
	if v.dueFor += min(passed, 2*idleTick); v.dueFor < LastChance {
		return nil
	}
	s.log.Warn("the anchor closes the chain for good, and pays each account against its proof", "cause", standstill.Cause, "checkpoint", a.Log().Checkpoint().Height)
	return &command{Change: a.Draft(s.now(), anchor.ClosingEntry(a.Log(), standstill.Cause)), Stage: Alone}
}

// goOnClosed looks after the group alone. No epoch ends, so nothing resets.
func (s *Service) goOnClosed() *command {
	a := s.authority
	s.turn.wake = s.now().Add(idleTick)
	if change := a.DraftHandover(s.now()); change != nil {
		return commandFor(change)
	}
	if s.seating.token().IsNewTo(a.Log()) {
		return commandFor(a.DraftStart(s.now(), s.seating.token(), s.state.Roll))
	}
	s.seating.watchCopying()
	return commandFor(s.seating.draftRoster())
}
