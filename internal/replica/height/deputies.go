package height

import (
	"cmp"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/cede"
)

// firstTurn returns who has the first turn at a height: the validator that was drawn, or the first deputy that serves if that has ceded it.
func (c *Current) firstTurn(number chain.Height, drawn chain.Key, deputies func() []chain.Key) chain.Key {
	if cede.IsKept(number) || !c.wordOf(drawn).CedesAt(number) {
		return drawn
	}
	for _, key := range deputies() {
		if c.wordOf(key).Serves.Has(number) {
			return key
		}
	}
	return drawn
}

// Cedes reports that a validator would cede its first turn at this height.
func (c *Current) Cedes(key chain.Key) bool { return c.wordOf(key).CedesAt(c.Number) }

func (c *Current) wordOf(key chain.Key) wire.Turns {
	if key == c.Self {
		return c.Ceding.Word(c.Fork())
	}
	return c.Peers.TurnsOf(key, c.Fork())
}

// deputiesAt is for this height or one of the next few.
func (c *Current) deputiesAt(number chain.Height) []chain.Key {
	h := c.State
	kept := &h.deputies[number-h.Number]
	if *kept == nil {
		*kept = c.deputiesAfter(cmp.Or(h.OnlyBlock, h.parent), number)
	}
	return *kept
}

func (c *Current) deputiesAfter(parent chain.Header, number chain.Height) []chain.Key {
	if !c.HasDeputies() {
		return nil
	}
	return c.Anchor.Deputies(parent, number, c.HeaderAt)
}

// IsDeputed reports that a round's proposal, which must be kept, is a deputy's.
func (c *Current) IsDeputed(round chain.Round) bool {
	return round == 0 && c.HasDeputies() && c.ProposalAt(0).Proposer != c.RotaAt(c.Number).Proposer(0)
}

// HasGivenUpFirstTurn reports that a proposer has left its own round, as one does that inherits it from a deputy which it has just passed over.
func (c *Current) HasGivenUpFirstTurn(round chain.Round) bool {
	if round > 0 || !c.HasDeputies() {
		return false
	}
	seat, member := c.Set.Index(c.ProposerOf(0))
	if !member {
		return false
	}
	wish, _ := c.Tally.Said(seat)
	return wish > 0
}

// ProposerOfCommit returns who proposed in the round that has committed this height, or zero if that may have been any deputy.
func (c *Current) ProposerOfCommit(cert *chain.Certificate) chain.Key {
	if prop := c.ProposalAt(cert.Round); cert.Round == 0 && c.HasDeputies() && (prop == nil || prop.Hash != cert.Header.Hash()) {
		return chain.Key{}
	}
	return c.ProposerOf(cert.Round)
}
