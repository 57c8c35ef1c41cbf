package coalition

import (
	"slices"

	"harbor.example/kestrel/chain"
)

const (
	// grindTries is several times what a key with a hundredth of the stake needs to win one known draw.
	grindTries = 600
	drawsATurn = 30
)

// buyNextTurn has the leader of a height register until its block would make a member lead the next one too.
func (c *Coalition) buyNextTurn(h *height) {
	for range min(drawsATurn, c.strategy.draws) {
		c.strategy.draws--
		block, next, ok := c.world.Redraw(h.Rota.Proposer(0), h.Idle)
		if !ok {
			return
		}
		c.world.Played(boughtTurn)
		if h.Idle = block; c.isMember(next.Proposer(0)) {
			return
		}
	}
}

// GrindKey makes keys until one would lead a height, ahead of every honest
// validator, if it joined the set with the given stake. draw is the best
// forecast of that height's rota. It enlists the key that it returns, which is
// an ordinary one if keys have no say in the draw.
func (c *Coalition) GrindKey(newKey func() chain.Signer, set *chain.Set, stake chain.Stake, draw func(*chain.Set) chain.Rota) chain.Signer {
	honest := slices.DeleteFunc(slices.Clone(set.Members()), func(v chain.Validator) bool { return c.isMember(v.Key) })
	c.world.Played(groundKey)
	key := newKey()
	for range grindTries {
		joined := chain.NewSet(append(honest, chain.Validator{Key: key.Public(), Stake: stake}), len(honest)+1)
		if draw(joined).Proposer(0) == key.Public() {
			break
		}
		key = newKey()
	}
	c.Enlist(key)
	return key
}
