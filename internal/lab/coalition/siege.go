package coalition

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A Mishap is something that befalls an honest node's machine. The node starts again at once.
type Mishap uint8

// The mishaps. A restore goes back to the last Backup.
const (
	Restart Mishap = iota
	WipeSigner
	WipeAll
	RestoreData
	RestoreAll
)

// Fate is the power over honest machines that the promises must withstand until the network heals.
type Fate interface {
	Backup(chain.Key)
	// Strike reports false, and does nothing, if the promises' assumptions rule the mishap out.
	Strike(chain.Key, Mishap) bool
	// HoldProofs keeps all proofs from the anchor until it is released.
	HoldProofs() (release func())
}

// A siege is the time in which the coalition also rules honest links and machines.
type siege struct {
	fate Fate
	// starved is the kind of honest message that one camp gets late at the newest height, if any.
	starved traffic
	victims camp
	delay   time.Duration

	division *division
}

// traffic is a set of kinds of message.
type traffic uint8

const (
	proposals traffic = 1 << iota
	prevotes
	precommits
	surveys
	others
	everything = 1<<iota - 1
)

func trafficOf(m *wire.Message) (kinds traffic) {
	m = Content(m)
	has := func(step chain.Step) bool {
		return slices.ContainsFunc(m.Votes, func(v chain.Vote) bool { return v.Step == step })
	}
	if m.Proposal != nil || m.Batch != nil || m.Shard != nil {
		kinds |= proposals
	}
	if m.Valid != nil || has(chain.Prevote) {
		kinds |= prevotes
	}
	if len(m.Commits) > 0 || has(chain.Precommit) {
		kinds |= precommits
	}
	if m.Survey != nil || (m.Want != nil && m.Want.Kind == wire.WantSurvey) {
		kinds |= surveys
	}
	if kinds == 0 {
		return others
	}
	return kinds
}

// Besiege gives the coalition the honest links and machines, until it is lifted.
func (c *Coalition) Besiege(fate Fate) (lift func()) {
	c.siege = &siege{fate: fate}
	return func() {
		c.endDivision(c.division())
		c.siege = nil
	}
}

// Route decides the fate of a message between two honest nodes.
func (c *Coalition) Route(from, to chain.Key, m *wire.Message) (delay time.Duration, lost bool) {
	s := c.siege
	if s == nil {
		return 0, false
	}
	if d := s.division; d != nil {
		return 0, d.ahead[from] != d.ahead[to] && trafficOf(m)&^d.leaks != 0
	}
	if h := c.newest; trafficOf(m)&s.starved != 0 && h.rounds[h.reached].split[to] == s.victims {
		c.world.Played(starvedCamp)
		return s.delay, s.delay == never
	}
	return 0, false
}

// planSiege chooses what to do with the honest links at a new height.
func (c *Coalition) planSiege(h *height) {
	s := c.siege
	if s == nil || s.division != nil {
		return
	}
	s.starved = 0
	if c.dice.Float64() < c.strategy.splits {
		c.divide(h)
	} else if c.dice.Float64() < c.strategy.starves {
		s.starved = pick(c.dice, proposals, prevotes, precommits, proposals|prevotes, prevotes|precommits, everything)
		s.victims = pick(c.dice, theFew, theRest)
		s.delay = pick(c.dice, never, 300*time.Millisecond, 700*time.Millisecond, 2*time.Second, 5*time.Second)
	}
}
