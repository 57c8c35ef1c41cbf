package prover

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/statement"
)

// Custody is this node's word, on one fork, that it holds what the carry brought. Its zero value gives none.
type Custody struct {
	carry  chain.Header
	signed *anchor.Custody
	by     chain.Key
	asked  bool
}

// Published takes each block of the fork once all its batches are on disk, with the number that it adds.
func (c *Custody) Published(block chain.Header, added int) {
	if block.Carrying && added > 0 {
		*c = Custody{carry: block}
	}
}

// Word returns what to tell peers, or nil if the anchor needs nothing or the word is not yet signed.
func (c *Custody) Word(chainID chain.Hash, key statement.Key, checkpoint chain.Height) *anchor.Custody {
	if c.carry.Height <= checkpoint {
		return nil
	}
	if c.by != key.Public() { // a standby has taken over
		c.by, c.signed = key.Public(), nil
	}
	if carry := c.carry; c.signed == nil && !c.asked {
		c.asked = true
		key.Later(anchor.CustodyOf(chainID, carry.Fork, carry.Height), func(signature chain.Signature) {
			if c.carry == carry {
				c.signed = &anchor.Custody{Height: carry.Height, Signature: signature}
			}
		})
		key.AfterSigning(func() { c.asked = false })
	}
	return c.signed
}

// Words are what peers have said of their custody, unchecked, with all that is needed to check them off the loop.
type Words struct {
	ChainID  chain.Hash
	Verifier chain.Verifier
	SetAt    func(cursor uint64) *chain.Set
	Heard    []anchor.Custodian
}

// Provable cuts a run short of the orphans that no quorum holds yet, and returns the custodians of the rest.
func (w Words) Provable(parent chain.Header, run []chain.Certificate) ([]chain.Certificate, []anchor.Custodian) {
	last := anchor.LastCarry(parent, run)
	if last < 0 {
		return run, nil
	}
	sound := w.sound(run[last].Header.Fork)
	for ; last >= 0; last = anchor.LastCarry(parent, run) {
		block := run[last].Header
		if covering, quorum := anchor.Covering(block, w.SetAt(block.SetCursor), sound); quorum {
			return run, covering
		}
		run = run[:last]
	}
	return run, nil
}

func (w Words) sound(fork chain.Fork) []anchor.Custodian {
	claims := make([]chain.Claim, len(w.Heard))
	for i := range w.Heard {
		claims[i] = w.Heard[i].Claim(w.ChainID, fork)
	}
	forged := w.Verifier.Forged(claims)
	var sound []anchor.Custodian
	for i, custodian := range w.Heard {
		if !slices.Contains(forged, i) {
			sound = append(sound, custodian)
		}
	}
	return sound
}
