package httpapi

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/genesis"
)

// tellCoverage goes just before an answer. That speaks for the blocks that the node had both before its last look and now.
func (c *call) tellCoverage() {
	if c.server == nil {
		return
	}
	before, now := &c.seen, c.server.summary()
	c.w.Header().Set(api.CoverageHeader, api.Coverage{
		ChainID: c.server.chainID, Fork: before.Fork, CutOff: before.CutOff || now.CutOff,
		FirstHeight: max(before.FirstHeight, now.FirstHeight), FinalHeight: before.FinalHeight, Height: before.Height,
	}.String())
}

// cover says what the node knows, for answers that look nothing up, and refuses a request that is meant for another chain.
func (s *server) cover(c *call) error {
	c.server, c.seen = s, s.summary()
	c.tellCoverage()
	if s.Name != "" {
		c.w.Header().Set(api.NodeHeader, s.Name)
	}
	text := c.r.Header.Get(api.ChainHeader)
	if text == "" {
		return nil
	}
	var wanted chain.Hash
	if err := parseParameter(api.ChainHeader, text, &wanted); err != nil || wanted == s.chainID {
		return err
	}
	refusal := api.WrongChain(s.chainID, wanted)
	refusal.Message += genesis.Respelled(s.Genesis, wanted)
	return refusal
}
