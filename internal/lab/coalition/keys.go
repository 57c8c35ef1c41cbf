package coalition

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// grindTries is several times what a key with a hundredth of the stake needs to win one known draw.
const grindTries = 600

// GrindKey makes keys until one would lead a height, ahead of every honest
// validator, if it joined the set with the given stake. draw is the best
// forecast of that height's rota. It enlists the key that it returns.
func (c *Coalition) GrindKey(newKey func() chain.Signer, set *chain.Set, stake chain.Stake, draw func(*chain.Set) chain.Rota) chain.Signer {
	honest := slices.DeleteFunc(slices.Clone(set.Members()), func(v chain.Validator) bool { return c.isMember(v.Key) })
	key := newKey()
	for range grindTries {
		joined := chain.NewSet(append(honest, chain.Validator{Key: key.Public(), Stake: stake}), len(honest)+1)
		if draw(joined).Proposer(0) == key.Public() {
			c.world.Played(groundKey)
			break
		}
		key = newKey()
	}
	c.Enlist(key)
	return key
}
