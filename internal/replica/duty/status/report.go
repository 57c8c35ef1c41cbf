// Package status describes a replica to clients and operators. It reads every other duty, and decides nothing.
package status

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/duty/fetch"
	"harbor.example/kestrel/internal/replica/duty/forks"
	"harbor.example/kestrel/internal/replica/duty/links"
	"harbor.example/kestrel/internal/replica/duty/orphans"
	"harbor.example/kestrel/internal/replica/duty/permit"
	"harbor.example/kestrel/internal/replica/duty/progress"
	"harbor.example/kestrel/internal/replica/duty/prove"
	"harbor.example/kestrel/internal/replica/duty/publish"
	"harbor.example/kestrel/internal/replica/duty/ready"
	"harbor.example/kestrel/internal/replica/duty/vote"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/replica/spread"
	"harbor.example/kestrel/internal/replica/startup"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Pool      *pool.Pool
	BlockLog  *blocklog.Log
	Signing   *signer.Queue
	Start     *startup.Machine
	Freshness *startup.Freshness
	Net       *network.Network
	Tree      *follow.Tree
	Spread    spread.Machines
	Upkeep    *upkeep.Machine

	Height   *height.Current
	Permit   *permit.Permit
	Orphans  *orphans.Orphans
	Progress *progress.Meter
	Prove    *prove.Prover
	Publish  *publish.Publisher
	Ready    *ready.Watch
	Links    *links.Keeper
	Vote     *vote.Voter
	Forks    *forks.Switch
	Fetch    *fetch.Fetcher

	// RunsPulled is as in Counters.
	RunsPulled func() uint64
}

// A Reporter must be used on the loop.
type Reporter struct{ Config }

// Status takes time in proportion to the number of validators.
func (r *Reporter) Status() Status {
	set, checkpoint, epoch := r.Height.Set, r.Anchor.Checkpoint(), r.Anchor.Epoch()
	state := r.Ready.State()
	s := Status{
		Ready: state.Ready, Voting: state.Voting, CutOff: state.CutOff, Recovering: r.Permit.SitsOut() && set.Has(r.Self), StillNeeded: r.Links.StillNeeded(),
		Fork: r.Fork(), Height: r.Chain.Published().Height, HeadHeight: r.Chain.Head().Height, FinalHeight: r.Chain.Final().Height,
		Round: r.Height.Round(), Checkpoint: checkpoint, Overdue: max(0, r.Now().Sub(r.Height.Due)), Tempo: r.Chain.Tempo(),
		Validators: len(set.Voters()), TotalStake: set.Total(), KeylessStake: set.Total() - set.Voting(), SuspendedValidators: len(set.Seated()) - len(set.Voters()),
		StakeByFork: map[chain.Fork]chain.Stake{},
		Epoch:       epoch.Number, EpochEnds: epoch.Ends,
		Registrations: r.Anchor.Registrations(), Included: r.Chain.Head().Cursor, Anchored: checkpoint.Cursor,
		Deadline: r.Anchor.NextDeadline(), Counters: r.counters(), Tree: r.Tree.Status(),
	}
	s.Rejoining, s.Reincluding = !r.Start.Rejoined(), r.Orphans.Replay.Busy()
	s.MayStop = r.BlockLog.IsOpen() && !set.Has(r.Self) && !s.StillNeeded && r.hasLeft()
	s.LostSeat, s.Listing = r.lostSeat(), r.Anchor.Suspended().Listing(r.Self)
	r.describeStartUp(&s)
	for _, p := range r.Net.Connected() {
		if !p.Indirect {
			s.Linked = append(s.Linked, p.Key)
		}
	}
	s.Peers = len(s.Linked)
	for _, v := range set.Members() {
		if v.Key == r.Self {
			s.Stake = v.Stake
			s.StakeByFork[r.Fork()] += v.Stake
		} else if p := r.Net.Find(v.Key); p != nil && p.Up {
			s.StakeByFork[p.Status.Fork] += v.Stake
		}
	}
	if !r.Tree.InMesh() {
		s.StakeByFork = map[chain.Fork]chain.Stake{r.Fork(): min(r.Tree.Vouching(), set.Voting())}
	}
	s.UnanchoredEntries, s.Disk = r.Upkeep.UnanchoredEntries(), r.Upkeep.Disk()
	fullness := float64(r.Chain.Batch(r.Chain.Head().Tip.ID).Header.Count) / float64(r.Pool.Rules().MaxBatch)
	s.Payments = PaymentsStatus{r.Spread.Runs.Stats(), r.Spread.Tray.Len(), fullness}
	if r.Carrying() {
		s.Carry = &CarryStatus{
			From: r.Anchor.Base(r.Fork()).Tip.Seq, Tip: r.Chain.Head().Tip.Seq, Held: r.Progress.Held(), Target: r.Orphans.CarryEnd().Seq,
			Reported: r.Orphans.Carry.Progress().Reported, Timeouts: r.Orphans.Carry.Progress().Timeouts,
		}
	}
	return s
}

// describeStartUp fills in what the node waits for, and what an operator has to mend.
func (r *Reporter) describeStartUp(s *Status) {
	v := r.Ready.View()
	if err := r.Start.RecordAhead(v); err != nil {
		s.SignerFault = err.Error()
	} else if err := r.Signing.Signer.Foreign(); err != nil && r.Permit.SitsOut() {
		s.SignerFault = err.Error()
	}
	if err := r.Freshness.Fault(); err != nil {
		s.AnchorFault = err.Error()
	}
	s.Waiting = r.Ready.Waiting(v)
}

// hasLeft goes by the signing record once a summary has forgotten the key, which then looks like any follower's.
func (r *Reporter) hasLeft() bool {
	forgotten := r.Anchor.NeedsMark(r.Self) && !r.Unstarted()
	return r.Anchor.LeftSince(r.Self, 0) || (forgotten && r.Signing.Record().Last != chain.Ballot{})
}

func (r *Reporter) counters() Counters {
	return Counters{
		Blocks: r.Publish.Blocks, Entries: r.Publish.Payments, Resets: r.Forks.Resets, CutOffs: r.Ready.CutOffs,
		ExtraRounds: r.Vote.ExtraRounds, MissedBlocks: r.Vote.MissedBlocks, Equivocations: r.Vote.Equivocations,
		Votes: r.Vote.Votes, NilVotes: r.Vote.NilVotes, Turns: r.Vote.Turns, LostTurns: r.Vote.LostTurns,
		BatchesPulled: r.Fetch.Pulled, RunsPulled: r.RunsPulled(), Proofs: r.Prove.Accepted, ProofsFailed: r.Prove.Failed,
	}
}

// EntriesBehind returns how many more of the anchor's entries over a third of the stake says that it has read, on any fork.
// Registrations don't count, since thousands can arrive in a moment.
func (r *Reporter) EntriesBehind() uint64 {
	own := r.Anchor.Len() - r.Anchor.Registrations()
	set := r.Height.Set
	theirs := set.Reached(set.MeetsEveryQuorum, func(i int) uint64 {
		if p := r.Net.Find(set.At(i).Key); p != nil {
			return p.Status.Entries - min(p.Status.Entries, p.Status.Registrations)
		}
		return 0
	})
	return max(own, theirs) - own
}

// AnchorLog returns this node's copy.
func (r *Reporter) AnchorLog() *anchor.Log { return r.Anchor }

// FinalHeaders returns up to limit final blocks in a row. They start at a height, or at the block that kept history starts after.
func (r *Reporter) FinalHeaders(from chain.Height, limit int) (headers []chain.Header) {
	for height := max(from, r.Chain.Oldest().Height); height <= r.Chain.Final().Height && len(headers) < limit; height++ {
		b, _ := r.Chain.Block(height)
		headers = append(headers, b.Header)
	}
	return headers
}

// Certificate returns a function, to be called off the loop, that reads a
// block's commit certificate. A block learned from the anchor has none.
func (r *Reporter) Certificate(height chain.Height) (read func() (*chain.Certificate, error), ok bool) {
	if !r.BlockLog.IsOpen() {
		return nil, false
	}
	readRun, count := r.BlockLog.Commits(height, 1)
	return func() (*chain.Certificate, error) {
		certs, err := readRun()
		if len(certs) == 0 {
			return nil, errors.Join(errors.New("no certificate could be read"), err)
		}
		return &certs[0], nil
	}, count > 0
}
