package replica

import (
	"log/slog"
	"math"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/duty/publish"
	"harbor.example/kestrel/internal/replica/duty/status"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/prover"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// Env is the world outside a replica. No method may block or call back into it.
type Env interface {
	network.Links
	// Run runs job on a lane, and then the function that it returns on the loop. A job may call it too.
	Run(lane jobs.Lane, job jobs.Job)
	// Prove sends a run of commit certificates to the anchor, and then calls done on the loop.
	// It gives up after ProofTimeout.
	Prove(run []chain.Certificate, custodians []anchor.Custodian, done func(error))
	// Request sends a request to the anchor, and may lose it.
	Request(anchor.Request)
	// Acknowledge signs a holding and sends it straight to the anchor, and may lose it.
	Acknowledge(remote.Holding)
}

// ProofTimeout is how long one proof may take to be sent and answered.
const ProofTimeout = prover.Timeout

// These are what a node gives a replica and reads of it. The packages that own them describe them.
type (
	Observer       = publish.Observer
	Disk           = upkeep.Disk
	DiskStatus     = upkeep.DiskStatus
	Status         = status.Status
	PaymentsStatus = status.PaymentsStatus
	CarryStatus    = status.CarryStatus
	Counters       = status.Counters
	LostSeat       = status.LostSeat
	Voter          = status.Voter
	Candidate      = status.Candidate
)

// Config is what a replica is built from.
type Config struct {
	Genesis *chain.Genesis
	// Lease, unless it is nil, has been granted, and its signer's key stands in for Key.
	Key   chain.Signer
	Lease *signer.Lease
	// StandsByFor is the validator whose place the node may take, or zero.
	StandsByFor chain.Key
	Verifier    chain.Verifier
	// Challenge must be new and unguessable at every start.
	Challenge chain.Hash
	// Seed decides whom the node asks and sends through, so it must be unguessable too. Peers are shown the challenge.
	Seed uint64
	// Boot is the name that the links know this process by.
	Boot uint64
	// Tree says how the node takes part in the tree of followers.
	Tree follow.Settings
	// Relay passes the anchor's log between peers.
	Relay bool
	// SnapshotEvery is the number of seconds between snapshots, or of batches where those are slower. Nodes that agree
	// on it snapshot the same blocks, and so can share a joiner's download.
	SnapshotEvery uint64
	// RetainBytes is how much anchored history to keep beyond what joiners need.
	RetainBytes int64
	// RetainFor also keeps whatever is that recent.
	RetainFor time.Duration
	// MayPrune, unless it is nil, returns the newest batch that an archive has taken. Nothing from there on is deleted.
	MayPrune func() uint64
	// Archived, unless it is nil, returns the batches that this archive has since its newest gap. Every node keeps the others for it.
	Archived func() (after, through uint64)
	// MemoryBytes is what the machine has, or 0 if that is not known.
	MemoryBytes uint64
	// ObserverNeeds, unless it is nil, returns the oldest batch that the Observer has yet to read. That is kept in the same way.
	ObserverNeeds func() uint64
	// ReadArchive, unless it is nil, reads an answer from the node's archive. It runs off the loop.
	ReadArchive func(wire.Want) (wire.Subject, error)
	// RequireProtocol, unless it is nil, ends the links of peers that lack a version which is on.
	RequireProtocol func(release.Protocol)
	// SegmentBytes is the size at which the block log starts a new file.
	SegmentBytes int64
	// Cores is how many threads can run at once, or 0 if that is not known.
	Cores int
	// DirectBytes is the most that a proposer sends to all peers itself, rather than as shards. 0 is the default.
	DirectBytes int
	// AlwaysBusy sends even one payment to its owner. It is for tests, since on a quiet chain it costs a hop: see journal/owners.md.
	AlwaysBusy bool
	// GatherFrom is the number of peers from which votes go by way of collectors. 0 is the default.
	GatherFrom int

	// Memory must outlive the process, and must not go back when a disk is restored. It vouches for the signing record.
	// A Lease has opened it and SignerDir already.
	Memory disk.Dir

	Data, SignerDir disk.Dir
	Store           *store.Store
	Pool            *pool.Pool
	Env             Env
	Observer        Observer
	Log             *slog.Logger
}

// firstNeeded returns the oldest batch that must not be deleted.
func (c *Config) firstNeeded() uint64 {
	first := uint64(math.MaxUint64)
	for _, needs := range []func() uint64{c.MayPrune, c.ObserverNeeds} {
		if needs != nil {
			first = min(first, needs())
		}
	}
	return first
}

func (c *Config) archive() basis.Archive {
	return basis.Archive{Taken: c.MayPrune, Read: c.ReadArchive}
}

// The reasons for a LostSeat.
const (
	Unseated = status.Unseated
	Removed  = status.Removed
)
