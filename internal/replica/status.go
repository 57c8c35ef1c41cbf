package replica

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/spread"
)

// Status is a replica's state, for clients and operators.
type Status struct {
	// Ready says that the ledger has caught up, so clients may be answered.
	Ready bool `json:"ready"`
	// Voting says that the node is in the set and free to sign.
	Voting bool `json:"voting"`
	// CutOff says that the chain could be going on without this node.
	CutOff bool `json:"cut_off"`
	// Waiting says what keeps the node from being ready or voting.
	Waiting    string `json:"waiting,omitempty"`
	Recovering bool   `json:"recovering"`
	// Rejoining says that since it started the node has not been ready, or has been a validator that does not vote.
	Rejoining bool `json:"rejoining"`
	// Reincluding says that payments which a reset revoked are still being read, or are ready to enter a batch.
	Reincluding bool `json:"reincluding"`
	// StillNeeded says that the node has left the set, and must not stop yet. MayStop says that it has left, and may.
	StillNeeded bool `json:"still_needed"`
	MayStop     bool `json:"may_stop"`
	// SignerFault says that the signing record is another chain's or key's, or is ahead of the chain.
	SignerFault string `json:"signer_fault,omitempty"`
	// AnchorFault says that the anchor shows another history than the one that this node holds.
	AnchorFault string `json:"anchor_fault,omitempty"`

	Fork chain.Fork `json:"fork"`
	// Height is the newest block announced to clients, and HeadHeight the newest known.
	Height      chain.Height `json:"height"`
	HeadHeight  chain.Height `json:"head_height"`
	FinalHeight chain.Height `json:"final_height"`
	Round       chain.Round  `json:"round"`
	Checkpoint  chain.Header `json:"checkpoint"`
	// Overdue is how long the block after HeadHeight has been due.
	Overdue time.Duration `json:"-"`

	Validators int         `json:"validators"`
	Stake      chain.Stake `json:"stake"`
	TotalStake chain.Stake `json:"total_stake"`
	// Linked are the peers with a link of their own, and Peers counts them. Those heard through others are left out.
	Linked []chain.Key `json:"-"`
	Peers  int         `json:"peers"`
	// Tree is the node's place among the followers.
	Tree follow.Status `json:"tree"`
	// StakeByFork is the stake of the present set last seen on each fork.
	StakeByFork map[chain.Fork]chain.Stake `json:"stake_by_fork"`

	Epoch     uint64     `json:"epoch"`
	EpochEnds chain.Time `json:"epoch_ends"`
	// Registrations were posted at the anchor; Included are in blocks; Anchored are in the checkpoint.
	Registrations uint64 `json:"registrations"`
	Included      uint64 `json:"included"`
	Anchored      uint64 `json:"anchored"`
	// Deadline is the nearest one that can still cause a reset, or 0.
	Deadline chain.Time `json:"deadline"`
	// UnanchoredPayments is what a reset would roll back now.
	UnanchoredPayments uint64     `json:"unanchored_payments"`
	Disk               DiskStatus `json:"disk"`

	Payments PaymentsStatus `json:"-"`
	Carry    *CarryStatus   `json:"carry,omitempty"`
	Counters Counters       `json:"counters"`
}

// PaymentsStatus shows how near the chain is to overload.
type PaymentsStatus struct {
	spread.RunStats
	// Offered counts the payments that wait for this node's turn, and Fullness is the newest batch's part of max_batch.
	Offered  int
	Fullness float64
}

// CarryStatus is the progress of a carry, in batch sequence numbers.
type CarryStatus struct {
	From     uint64 `json:"from"`
	Tip      uint64 `json:"tip"`
	Held     uint64 `json:"held"`
	Target   uint64 `json:"target"`
	Reported bool   `json:"reported"`
	Timeouts int    `json:"timeouts"`
}

// Counters count events since the node started.
type Counters struct {
	Blocks   uint64 `json:"blocks"`
	Payments uint64 `json:"payments"`
	// ExtraRounds are rounds beyond the first, and MissedBlocks commits that this validator did not precommit.
	ExtraRounds   uint64 `json:"extra_rounds"`
	MissedBlocks  uint64 `json:"missed_blocks"`
	Resets        uint64 `json:"resets"`
	BatchesPulled uint64 `json:"batches_pulled"`
	RunsPulled    uint64 `json:"runs_pulled"`
	Proofs        uint64 `json:"proofs"`
	ProofsFailed  uint64 `json:"proofs_failed"`
	Equivocations uint64 `json:"equivocations"`
	CutOffs       uint64 `json:"cut_offs"`
}

// Status takes time in proportion to the number of validators.
func (r *Replica) Status() Status {
	set, checkpoint, epoch := r.height.set, r.anchor.Checkpoint(), r.anchor.Epoch()
	state := r.State()
	s := Status{
		Ready: state.Ready, Voting: state.Voting, CutOff: state.CutOff, Recovering: r.sitsOut() && set.Has(r.self), StillNeeded: r.stillNeeded(),
		Fork: r.fork, Height: r.chain.Published().Height, HeadHeight: r.chain.Head().Height, FinalHeight: r.chain.Final().Height,
		Round: r.height.round(), Checkpoint: checkpoint, Overdue: max(0, r.now.Sub(r.height.due)),
		Validators: set.Len(), TotalStake: set.Total(),
		StakeByFork: map[chain.Fork]chain.Stake{},
		Epoch:       epoch.Number, EpochEnds: epoch.Ends,
		Registrations: r.anchor.Registrations(), Included: r.chain.Head().Cursor, Anchored: checkpoint.Cursor,
		Deadline: r.anchor.NextDeadline(), Counters: r.counters, Tree: r.tree.Status(),
	}
	s.Rejoining, s.Reincluding = !r.start.Rejoined(), r.orphans.Fallback.Reincludes()
	s.MayStop = r.chainIsOpen() && !set.Has(r.self) && !s.StillNeeded && r.hasLeft()
	r.describeStartUp(&s)
	for _, p := range r.net.Connected() {
		if !p.Indirect {
			s.Linked = append(s.Linked, p.Key)
		}
	}
	s.Peers = len(s.Linked)
	for _, v := range set.Members() {
		if v.Key == r.self {
			s.Stake = v.Stake
			s.StakeByFork[r.fork] += v.Stake
		} else if p := r.net.Find(v.Key); p != nil && p.Up {
			s.StakeByFork[p.Status.Fork] += v.Stake
		}
	}
	if !r.inMesh() {
		s.StakeByFork = map[chain.Fork]chain.Stake{r.fork: min(r.tree.Vouching(), set.Total())}
	}
	s.UnanchoredPayments, s.Disk = r.upkeep.UnanchoredPayments(), r.upkeep.Disk()
	fullness := float64(r.chain.Batch(r.chain.Head().Tip.ID).Header.Count) / float64(r.cfg.Pool.Rules().MaxBatch)
	s.Payments = PaymentsStatus{r.spread.Runs.Stats(), r.spread.Tray.Len(), fullness}
	if r.carrying() {
		s.Carry = &CarryStatus{
			From: r.anchor.Base(r.fork).Tip.Seq, Tip: r.chain.Head().Tip.Seq, Held: r.held(), Target: r.carryEnd().Seq,
			Reported: r.orphans.Carry.Progress().Reported, Timeouts: r.orphans.Carry.Progress().Timeouts,
		}
	}
	return s
}

// hasLeft goes by the signing record once a summary has forgotten the key, which then looks like any follower's.
func (r *Replica) hasLeft() bool {
	forgotten := r.anchor.NeedsMark(r.self) && !r.unstarted()
	return r.anchor.LeftSince(r.self, 0) || (forgotten && r.signing.Record().Last != chain.Ballot{})
}
