package spread

import (
	"encoding/binary"
	"log/slog"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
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
	// Proposes reports that a validator has the turn at a position, and that it is near enough for parts.
	Proposes(chain.Key, chain.Position) bool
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
	Key      chain.Signer
	Pool     *pool.Pool
	Packer   Packer
	Log      *slog.Logger
	// DirectBytes is the most to send to all peers without relays, and LeastRun how many payments must wait here to be spread. 0 is the default.
	DirectBytes, LeastRun int
}

// A Packer turns payments into their compact form and back. It may be used off the loop.
type Packer interface {
	AnchoredAccounts() int
	Pack(buf []byte, payments []chain.Payment, known int) ([]byte, []ledger.Places)
	Unpack(packed []byte, limit int) ([]chain.Payment, []ledger.Places, error)
}

// A Job runs off the loop, and what it returns, unless that is nil, on it.
type Job func() (done func())

// A SendJob is a Job that ends with something to send.
type SendJob func() (done func() Outgoing)

func (c *Config) shareOf(key chain.Key) float64 {
	set := c.Turns.Set()
	if i, member := set.Index(key); member {
		return float64(set.At(i).Stake) / float64(set.Total())
	}
	return 0
}

func (c *Config) tipCount() int { return int(c.Chain.Batch(c.Chain.Head().Tip.ID).Header.Count) }

// Slot names one proposer's turn.
func Slot(fork chain.Fork, height chain.Height, proposer chain.Key) uint64 {
	return binary.BigEndian.Uint64(proposer[:]) ^ uint64(fork)<<48 ^ uint64(height)
}

func (c *Config) slot(proposer chain.Key, height chain.Height) uint64 {
	return Slot(c.Turns.Present().Fork, height, proposer)
}
