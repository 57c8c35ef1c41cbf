package anchor

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
)

// A Custody is a validator's signed word that it has on disk every unanchored batch of one fork, up to a block.
// A vote for a carry does not say that, since a joiner may vote with only the state at the carried tip.
type Custody struct {
	Height    chain.Height    `json:"height"`
	Signature chain.Signature `json:"signature"`
}

// A Custodian is a validator with its Custody.
type Custodian struct {
	Key chain.Key `json:"key"`
	Custody
}

// CustodyOf returns what a custodian signs. It needs no block hash, because a fork has one block at each height.
func CustodyOf(chainID chain.Hash, fork chain.Fork, height chain.Height) statement.Statement {
	return statement.Of("kestrel/custody/v1", []chain.Hash{chainID}, uint64(fork), uint64(height))
}

// SignCustody gives a key's word for a block and those before it.
func SignCustody(chainID chain.Hash, key chain.Signer, block chain.Header) Custody {
	return Custody{Height: block.Height, Signature: key.Sign(CustodyOf(chainID, block.Fork, block.Height).Digest())}
}

// Claim returns the check that the custodian gave its word on a fork.
func (c *Custodian) Claim(chainID chain.Hash, fork chain.Fork) chain.Claim {
	return chain.Claim{Key: c.Key, Digest: CustodyOf(chainID, fork, c.Height).Digest(), Signature: c.Signature}
}

// LastCarry returns the index of the last block in a run that carries orphans, or -1.
func LastCarry(parent chain.Header, run []chain.Certificate) int {
	last := -1
	for i := range run {
		if run[i].Header.Carrying && run[i].Header.Tip != parent.Tip {
			last = i
		}
		parent = run[i].Header
	}
	return last
}

// Covering returns the custodians that are in a block's set and hold that block, each once, and whether they are a quorum.
// It does not check their signatures.
func Covering(block chain.Header, set *chain.Set, custodians []Custodian) (covering []Custodian, quorum bool) {
	counted := map[chain.Key]bool{}
	for _, c := range custodians {
		if c.Height >= block.Height && set.Has(c.Key) && !counted[c.Key] {
			counted[c.Key] = true
			covering = append(covering, c)
		}
	}
	return covering, set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return counted[key] }))
}

// checkCustody holds the blocks that follow the checkpoint to the rule that a quorum has all that they carry.
func (c *Checker) checkCustody(fresh []chain.Certificate, custodians []Custodian) error {
	last := LastCarry(c.log.Checkpoint(), fresh)
	if last < 0 {
		return nil
	}
	block := fresh[last].Header
	covering, quorum := Covering(block, c.log.SetAt(block.SetCursor), custodians)
	if !quorum {
		return fmt.Errorf("block %d carries orphans, and the proof's custodians of it hold no more than two-thirds of the stake", block.Height)
	}
	claims := make([]chain.Claim, len(covering))
	for i := range covering {
		claims[i] = covering[i].Claim(c.log.chainID, block.Fork)
	}
	if forged := c.verifier.Forged(claims); len(forged) > 0 {
		return fmt.Errorf("block %d: signature of custodian %s is bad", block.Height, claims[forged[0]].Key)
	}
	return nil
}
