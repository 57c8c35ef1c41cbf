// Package headstate owns the Ledger lane's view of the head state: where it is, and the jobs that move
// it, execute fetched batches on it, or replace it with a borrowed one.
package headstate

import (
	"errors"
	"log/slog"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/peers"
)

// Store is the part of store.Store that holds the head state.
type Store interface {
	MoveTo(tip chain.BatchRef) error
	Freeze(tip chain.BatchRef) (*store.View, error)
	AddRun([]*chain.Batch) (stored int, err error)
	Backfill([]*chain.Batch) (stored int, err error)
	Borrow(*store.Download) error
	Loan() (chain.BatchHeader, bool)
	AnchoredAccounts() int
	LoadOpening() error
}

// Config is all that the machine may touch.
type Config struct {
	Jobs  *jobs.Runner
	Chain *chainstate.State
	Store Store
	Log   *slog.Logger
	Speed *jobs.Speed
	// Settle is called as a move starts, and returns the job to run once the state has reached tip.
	Settle func(tip chain.BatchRef) jobs.Job
	// Stored and Invalid give the outcome of each batch that was executed.
	Stored  func(*chain.Batch)
	Invalid func(chain.BatchRef, error)
	// LoanChanged says that the batches which the chain holds have changed with the loan.
	LoanChanged func()
}

// A Machine follows the jobs that it has started.
type Machine struct {
	cfg Config
	// at is where the state was last sent, or zero if another job may have moved it.
	at     chain.BatchRef
	moving bool
	// arrived is the batch at which the last move ended, or the one that the ledger started from.
	arrived uint64
	adding  int
	// opening says that a job has been given the opening balances to read.
	opening  bool
	borrowed bool
}

// New returns a machine that does not know where the state is.
func New(cfg Config) *Machine { return &Machine{cfg: cfg} }

// At returns the batch that the state is at, or will be when the jobs already given have run. It is zero if unknown.
func (m *Machine) At() chain.BatchRef { return m.at }

// Moving reports that a move is under way.
func (m *Machine) Moving() bool { return m.moving }

// RestsAt reports that the state, and so the pool, have followed a batch.
func (m *Machine) RestsAt(tip chain.BatchRef) bool { return !m.moving && m.at == tip }

// RestsAtHead reports that they have followed the head's batch.
func (m *Machine) RestsAtHead() bool { return m.RestsAt(m.cfg.Chain.Head().Tip) }

// Near reports that the last move ended within a few batches of a tip.
func (m *Machine) Near(tip chain.BatchRef) bool {
	return m.arrived+m.cfg.Chain.Tempo().In(peers.InStepFor) >= tip.Seq
}

// Found says that the store has loaded a state of its own, after the batch with this number.
func (m *Machine) Found(seq uint64) { m.at, m.arrived = chain.BatchRef{}, seq }

// NoteWorkOn allows for a job that leaves the state at a batch's parent.
func (m *Machine) NoteWorkOn(parent chain.BatchRef) {
	if m.at != parent {
		m.at = chain.BatchRef{}
	}
}

// FollowTo moves the state to a stored batch, unless another move is under way.
func (m *Machine) FollowTo(tip chain.BatchRef) {
	if m.moving || tip == m.at || !m.cfg.Chain.BuildsOn(tip) {
		return
	}
	m.moving, m.at = true, tip
	settle, settled := m.cfg.Settle(tip), func() {}
	m.cfg.Jobs.Run(jobs.Ledger, "move the ledger", func() error {
		err := m.cfg.Store.MoveTo(tip)
		if err == nil {
			settled = settle()
		}
		return UnlessSettled(err)
	}, func() {
		m.moving, m.arrived = false, tip.Seq
		settled()
	})
}

// Freeze passes done a view of the state after a batch, or nil if the anchored state has passed it.
func (m *Machine) Freeze(tip chain.BatchRef, done func(*store.View)) {
	var view *store.View
	m.NoteWorkOn(tip)
	m.cfg.Jobs.Run(jobs.Ledger, "copy the head state", func() (err error) {
		view, err = m.cfg.Store.Freeze(tip)
		return UnlessSettled(err)
	}, func() { done(view) })
}

// UnlessSettled drops the error of a job that the anchored state has overtaken.
func UnlessSettled(err error) error {
	if errors.Is(err, store.ErrSettled) {
		return nil
	}
	return err
}
