package httpapi

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/genesis"
)

// tellCoverage goes just before an answer. That speaks for the blocks that the node had both before its last look and now.
func (c *call) tellCoverage() {
	if c.backend == nil {
		return
	}
	before, now := &c.seen, c.backend.summary()
	c.w.Header().Set(api.CoverageHeader, api.Coverage{
		ChainID: c.backend.chainID, Fork: before.Fork, CutOff: before.CutOff || now.CutOff,
		FirstHeight: max(before.FirstHeight, now.FirstHeight), FinalHeight: before.FinalHeight, Height: before.Height,
	}.String())
}

// cover says what the node knows, for answers that look nothing up, and refuses a request that is meant for another chain.
func (b *backend) cover(c *call) error {
	c.backend, c.seen = b, b.summary()
	c.tellCoverage()
	if b.Name != "" {
		c.w.Header().Set(api.NodeHeader, b.Name)
	}
	text := c.r.Header.Get(api.ChainHeader)
	if text == "" {
		return nil
	}
	var wanted chain.Hash
	if err := parseParameter(api.ChainHeader, text, &wanted); err != nil || wanted == b.chainID {
		return err
	}
	refusal := api.WrongChain(b.chainID, wanted)
	refusal.Message += genesis.Respelled(b.Genesis, wanted)
	return refusal
}
