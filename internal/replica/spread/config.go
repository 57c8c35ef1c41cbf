package spread

import (
	"encoding/binary"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
)

// HeightsStreamed is how many heights, from the one being agreed on, may have parts on their way.
const HeightsStreamed = 3

// Turns is what spreading needs to know of consensus.
type Turns interface {
	// Present returns the round being voted in, at the step Propose.
	Present() chain.Position
	// Set signs the next block.
	Set() *chain.Set
	// Streamers returns the first few proposers of a height, or none beyond HeightsStreamed.
	Streamers(chain.Height) []chain.Key
	// FirstUp returns the first proposer from a round on that could take its turn.
	FirstUp(chain.Height, chain.Round) chain.Key
}

// Config is what the package's machines read.
type Config struct {
	Genesis  *chain.Genesis
	ChainID  chain.Hash
	Self     chain.Key
	Verifier chain.Verifier
	Clock    *alarm.Alarm
	Peers    *peers.Table
	Chain    chainstate.Reader
	Turns    Turns
}

// Slot names one proposer's turn.
func Slot(fork chain.Fork, height chain.Height, proposer chain.Key) uint64 {
	return binary.BigEndian.Uint64(proposer[:]) ^ uint64(fork)<<48 ^ uint64(height)
}

func (c *Config) slot(proposer chain.Key, height chain.Height) uint64 {
	return Slot(c.Turns.Present().Fork, height, proposer)
}
