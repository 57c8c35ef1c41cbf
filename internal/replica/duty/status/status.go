package status

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/spread"
	"harbor.example/kestrel/internal/replica/upkeep"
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
	StillNeeded bool     `json:"still_needed"`
	MayStop     bool     `json:"may_stop"`
	LostSeat    LostSeat `json:"lost_seat,omitempty"`
	// Listing is of the node's own key, by every posted registration.
	anchor.Listing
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
	Overdue time.Duration    `json:"-"`
	Tempo   chainstate.Tempo `json:"-"`

	Validators int         `json:"validators"`
	Stake      chain.Stake `json:"stake"`
	TotalStake chain.Stake `json:"total_stake"`
	// KeylessStake is the part of that which stands for the suspended, and SuspendedValidators counts those.
	KeylessStake        chain.Stake `json:"keyless_stake,omitempty"`
	SuspendedValidators int         `json:"suspended_validators,omitempty"`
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
	// UnanchoredEntries is what a reset would roll back now.
	UnanchoredEntries uint64            `json:"-"`
	Disk              upkeep.DiskStatus `json:"disk"`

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
	Blocks uint64 `json:"blocks"`
	// A replica sees only Entries. The node fills in the Payments that they make.
	Entries  uint64 `json:"-"`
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
	// Votes are this validator's, and Turns the rounds that were its own to propose in. A lost one did not commit.
	Votes     uint64 `json:"votes"`
	NilVotes  uint64 `json:"nil_votes"`
	Turns     uint64 `json:"turns"`
	LostTurns uint64 `json:"lost_turns"`
}
