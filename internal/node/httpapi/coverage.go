package httpapi

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/genesis"
)

// cover says on an answer what the node knows, and refuses a request that is meant for another chain.
func (s *server) cover(c *call) error {
	now := s.summary()
	c.w.Header().Set(api.CoverageHeader, api.Coverage{
		ChainID: s.chainID, Fork: now.Fork, CutOff: now.CutOff,
		FirstHeight: now.FirstHeight, FinalHeight: now.FinalHeight, Height: now.Height,
	}.String())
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
