package spread

import (
	"log/slog"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/base/statement"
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
	// Level reports that this node's ledger is at the chain's tip, or nearly.
	Level() bool
	// Interval is the least time between fresh blocks.
	Interval() time.Duration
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
	Key      statement.Signer
	Pool     *pool.Pool
	Packer   Packer
	Log      *slog.Logger
	// Allows reports that the anchor's log has switched a version on.
	Allows func(release.Protocol) bool
	// Cores is as in replica.Config.
	Cores int
	// DirectBytes is the most to send to all peers without relays. 0 is the default.
	DirectBytes int
	// AlwaysBusy sends even one payment to its owner. It lets small tests reach that path, and otherwise only costs a hop.
	AlwaysBusy bool
}

// A Packer turns payments into their compact form and back. It may be used off the loop.
type Packer interface {
	AnchoredAccounts() int
	LargestBatch() int
	Pack(buf []byte, payments []chain.Payment, known int) ([]byte, []ledger.Places)
	Unpack(packed []byte, limit int) ([]chain.Payment, []ledger.Places, error)
}

// A Job runs off the loop, and what it returns, unless that is nil, on it.
type Job func() (done func())

// A SendJob is a Job that ends with something to send.
type SendJob func() (done func() Outgoing)

// Machines are the package's, joined together.
type Machines struct {
	Runs     *Runs
	Owner    *Owner
	Offerer  *Offerer
	Witness  *Witness
	Herald   *Herald
	Tray     *Tray
	Streamer *Streamer
	Receiver *Receiver
	// KnownAccounts returns how many accounts peers can be taken to have seen anchored.
	KnownAccounts func() int
}

// New returns machines that hold no payments.
func New(cfg Config, goal Goal) Machines {
	owners, forgers, known := &draw{turns: cfg.Turns}, newForgers(cfg), &knownAccounts{clock: cfg.Clock, packer: cfg.Packer}
	runs, tray, traffic := newRuns(cfg, owners, forgers), newTray(cfg, forgers), &traffic{Config: cfg}
	owner := newOwner(cfg, runs, known)
	runs.goal, runs.traffic, owner.reach.traffic, tray.reach = goal, traffic, traffic, &owner.reach
	receiver := &Receiver{Config: cfg, goal: goal, runs: runs}
	return Machines{
		Runs: runs, Tray: tray, Receiver: receiver, KnownAccounts: known.count,
		Owner:    owner,
		Offerer:  &Offerer{coming: coming{Config: cfg}, traffic: traffic, tray: tray, reach: tray.reach},
		Witness:  &Witness{coming: coming{Config: cfg}, runs: runs},
		Herald:   &Herald{coming: coming{Config: cfg}, runs: runs},
		Streamer: &Streamer{Config: cfg, runs: runs, tray: tray, reach: tray.reach, receiver: receiver, known: known},
	}
}
