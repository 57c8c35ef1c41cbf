// Package basis is what every duty of a replica stands on: who the node is, its time and its jobs, its copies of the
// anchor's log and of the chain, and the fork that it is on. It answers the questions that need nothing else.
package basis

import (
	"errors"
	"log/slog"
	"math"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/pace"
)

// A Basis is shared by pointer.
type Basis struct {
	ChainID  chain.Hash
	Self     chain.Key
	Key      statement.Key
	Verifier chain.Verifier
	Log      *slog.Logger
	Clock    *alarm.Alarm
	Jobs     *jobs.Runner
	Anchor   *anchor.Log
	Chain    *chainstate.State

	fork chain.Fork
}

// Now returns the time of the present input or step.
func (b *Basis) Now() chain.Time { return b.Clock.Now() }

// Fork returns the one that the node is on. The anchor's log is ahead of it during a switch, and until the chain is open.
func (b *Basis) Fork() chain.Fork { return b.fork }

// SetFork is for duty/forks, which moves all else along.
func (b *Basis) SetFork(fork chain.Fork) { b.fork = fork }

// ForkBlock returns the first block of the present fork, or zero on fork 0.
func (b *Basis) ForkBlock() chain.Header {
	block, _ := b.Anchor.ForkBlock(b.Fork())
	return block
}

// Carrying reports that the present fork has yet to end its carry.
func (b *Basis) Carrying() bool { return b.Chain.Head().Carrying || b.Chain.Head().Fork < b.Fork() }

// CheckNext says why a header can't follow the head, if it can't.
func (b *Basis) CheckNext(header chain.Header) error {
	if b.Chain.Head().Fork == b.Fork() {
		return b.Anchor.CheckChild(b.Chain.Head(), header)
	}
	if header != b.ForkBlock() {
		return errors.New("only the fork block can follow the checkpoint")
	}
	return nil
}

// SettledAt returns the height up to which a fork's blocks follow from the anchor's log alone.
func (b *Basis) SettledAt(fork chain.Fork) chain.Height {
	forkBlock, _ := b.Anchor.ForkBlock(fork)
	if fork < b.Anchor.FirstFork() {
		return math.MaxUint64
	}
	if fork < b.Fork() {
		return max(forkBlock.Height, b.Anchor.Base(fork+1).Height)
	}
	return max(forkBlock.Height, b.Anchor.Checkpoint().Height)
}

// Unstarted reports that the anchor has yet to note this key's first start.
func (b *Basis) Unstarted() bool { return b.Anchor.Unstarted(b.Self) }

// BlockInterval only paces blocks, so nodes that read the anchor's log late may differ on it for a while.
func (b *Basis) BlockInterval() time.Duration { return b.Anchor.Rules().BlockInterval }

// IdlePace is the time between blocks that leave the tip alone.
func (b *Basis) IdlePace() time.Duration { return pace.Idle(b.BlockInterval()) }

// PaymentsOverdue reports that the next fresh batch need not wait for its block to be due.
func (b *Basis) PaymentsOverdue() bool { return pace.HeadOf(b.Chain, b.Fork()).PaymentsOverdue() }
