// Package forks keeps the node on the fork that the anchor's log requires. A reset starts here, when the log raises the fork.
// A start makes the same choice from the disk, and so has no rollback to finish.
package forks

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/duty/admit"
	"harbor.example/kestrel/internal/replica/duty/heartbeat"
	"harbor.example/kestrel/internal/replica/duty/orphans"
	"harbor.example/kestrel/internal/replica/duty/permit"
	"harbor.example/kestrel/internal/replica/duty/propose"
	"harbor.example/kestrel/internal/replica/duty/prove"
	"harbor.example/kestrel/internal/replica/duty/publish"
	"harbor.example/kestrel/internal/replica/duty/ready"
	"harbor.example/kestrel/internal/replica/duty/refill"
	"harbor.example/kestrel/internal/replica/duty/vote"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/replica/startup"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Genesis   *chain.Genesis
	Store     *store.Store
	Copy      *anchorcopy.Copy
	BlockLog  *blocklog.Log
	Signing   *signer.Queue
	Start     *startup.Machine
	Freshness *startup.Freshness
	Net       *network.Network
	Ledger    *headstate.Machine

	Height  *height.Current
	Permit  *permit.Permit
	Orphans *orphans.Orphans
	Admit   *admit.Gate
	Prove   *prove.Prover
	Publish *publish.Publisher
	Ready   *ready.Watch
	Refill  *refill.Filler
	Heart   *heartbeat.Heart
	Propose *propose.Proposer
	Vote    *vote.Voter

	// Relays says that the anchor's log passes between peers.
	Relays bool
}

// A Switch alone changes the fork.
type Switch struct {
	Config
	// Resets counts those that this process has made.
	Resets uint64
}

// FollowAnchor acts on new entries of the anchor's log.
func (s *Switch) FollowAnchor() {
	checkpoint := s.Anchor.Checkpoint()
	switch {
	case !s.BlockLog.IsOpen():
	case s.Anchor.Fork() > s.Fork():
		s.reset()
	case checkpoint.Height > s.Chain.Head().Height:
		s.jumpTo(checkpoint)
	default:
		s.requireOnChain(checkpoint)
	}
}

// SkipToAnchor follows a summary. The node has blocks to roll back only if it crossed a gap, and their payments have expired.
func (s *Switch) SkipToAnchor() {
	if !s.BlockLog.IsOpen() {
		return
	}
	if s.Anchor.Fork() == s.Fork() {
		s.FollowAnchor()
		return
	}
	old := s.Fork()
	s.enterFork()
	if cut, known := s.Copy.Base().Cut(old); known && s.Chain.Head().Height > cut.Height {
		s.requireOnChain(cut)
		if s.Chain.Published().Height > cut.Height {
			s.Chain.Unpublish(cut)
		}
		s.Chain.Discard(func(block chain.Header) bool { return block.Height > cut.Height })
		s.Publish.Hold(publish.Reset{Old: old, Fork: s.Fork(), Cut: cut})
	}
	s.jumpTo(s.Anchor.Checkpoint())
}

// jumpTo makes an anchored block the head. It needs no certificate, and any
// blocks that it skips are filled in later by their hashes.
func (s *Switch) jumpTo(anchored chain.Header) {
	s.requireOnChain(anchored)
	if _, ok := s.Chain.Block(anchored.Height); !ok {
		s.BlockLog.Keep(blocklog.Record{Header: anchored})
	}
	s.Chain.JumpTo(anchored)
	s.Orphans.CarryChanged()
	s.Vote.EnterHeight()
}

func (s *Switch) requireOnChain(anchored chain.Header) {
	if err := s.Chain.Contradicts(anchored); err != nil {
		s.Jobs.Fail(err)
	}
}
