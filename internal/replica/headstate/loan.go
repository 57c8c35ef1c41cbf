package headstate

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
)

// CountLoan tells the chain whether votes may rest on a borrowed state.
func (m *Machine) CountLoan(counts bool) {
	m.cfg.Chain.CountLoan(counts)
	if counts != m.borrowed {
		m.borrowed = counts
		m.at = chain.BatchRef{} // the next move lets the store end its loan too
		m.cfg.LoanChanged()
	}
}

// Borrowed returns what CountLoan was last told.
func (m *Machine) Borrowed() bool { return m.borrowed }

// Borrow makes a fetched state the head's. The orphans are only put off: none is kept, served or anchored on hearsay.
func (m *Machine) Borrow(download *store.Download, installed, unfinished func()) {
	m.cfg.Chain.EndLoan() // the job replaces it, so nothing more may be queued on it
	m.cfg.LoanChanged()
	var batch chain.BatchHeader
	var refusal error
	m.cfg.Jobs.Run(jobs.Ledger, "take the state at the carried tip", func() error {
		err := m.cfg.Store.Borrow(download)
		if errors.Is(err, store.ErrInvalid) || errors.Is(err, store.ErrUnfinished) {
			refusal, err = err, nil // this node may be in the set that replaces the lenders
		}
		batch, _ = m.cfg.Store.Loan()
		return err
	}, func() {
		if errors.Is(refusal, store.ErrUnfinished) {
			unfinished()
			return
		}
		installed()
		if refusal != nil {
			m.cfg.Log.Warn("a third of the stake has lent a false state", "cause", refusal)
			return
		}
		m.cfg.Log.Info("took the state at the carried tip", "seq", batch.Seq)
		m.cfg.Chain.Borrow(batch)
		m.Found(batch.Seq)
	})
}

// Backfill executes batches that a loan has skipped. If they start from the opening balances, those are read on a lane that no vote needs.
func (m *Machine) Backfill(refs []chain.BatchRef) {
	switch {
	case m.cfg.Chain.Batch(refs[0].ID).Stage != chainstate.Checked: // a vote needs it too, so it is being added
	case m.cfg.Store.AnchoredAccounts() > 0:
		m.add(refs, true)
	case !m.opening:
		m.opening = true
		m.cfg.Jobs.Run(jobs.Final, "read the opening balances", m.cfg.Store.LoadOpening, nil)
	}
}
