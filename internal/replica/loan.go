package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
)

// followLoan tells the chain whether votes may rest on a borrowed state.
func (r *Replica) followLoan() {
	counts := r.catchUp.LoanCounts(r.height.set, r.orphans.Carry().Path)
	r.chain.CountLoan(counts)
	if counts != r.ledger.borrowed {
		r.ledger.borrowed = counts
		r.ledger.at = chain.BatchRef{} // the next move lets the store end its loan too
		r.catchUp.Retrace()
		r.carryChanged()
	}
}

// borrow makes a fetched state the head's. The orphans are only put off: none is kept, served or anchored on hearsay.
func (r *Replica) borrow(download *store.Download) {
	r.chain.EndLoan() // the job replaces it, so nothing more may be queued on it
	r.catchUp.Retrace()
	r.carryChanged()
	var batch chain.BatchHeader
	r.run(Ledger, "take the state at the carried tip", func() error {
		err := r.cfg.Store.Borrow(download)
		batch, _ = r.cfg.Store.Loan()
		return err
	}, func() {
		r.cfg.Log.Info("took the state at the carried tip", "seq", batch.Seq)
		r.catchUp.Installed()
		r.chain.Borrow(batch)
		r.ledger.at, r.ledger.arrived = chain.BatchRef{}, batch.Seq
	})
}

// backfill executes batches that a loan has skipped. If they start from the opening balances, those are read on a lane that no vote needs.
func (r *Replica) backfill(refs []chain.BatchRef) {
	switch {
	case r.chain.Batch(refs[0].ID).Stage != chainstate.Checked: // a vote needs it too, so it is being added
	case r.cfg.Store.AnchoredAccounts() > 0:
		r.addBatches(refs, true)
	case !r.ledger.opening:
		r.ledger.opening = true
		r.run(Final, "read the opening balances", r.cfg.Store.LoadOpening, nil)
	}
}

// lendable returns the end of the carry if this node can vouch for it, and otherwise zero.
func (r *Replica) lendable() chain.BatchRef {
	if !r.carrying() || r.replaying() || r.chain.Batch(r.carryEnd().ID).Stage != chainstate.Stored {
		return chain.BatchRef{}
	}
	return r.carryEnd()
}

// lend serves a piece of the head state, to validators only, since no quorum waits for anyone else.
func (r *Replica) lend(p *peer, want wire.Want) {
	serve := func(view *store.View) {
		r.serveFromDisk(p, func(m *wire.Message) (err error) {
			m.Piece, err = view.Piece(want.Count)
			return err
		})
	}
	if tip := r.lendable(); !p.Guest() && r.lender.Request(p.Key, want.ID, tip, serve) {
		r.freeze(tip, r.lender.Froze)
	}
}

// freeze passes done a view of the state after a batch, or nil if the anchored state has passed it.
func (r *Replica) freeze(tip chain.BatchRef, done func(*store.View)) {
	var view *store.View
	r.ledger.noteWorkOn(tip)
	r.run(Ledger, "copy the head state", func() (err error) {
		view, err = r.cfg.Store.Freeze(tip)
		return unlessSettled(err)
	}, func() { done(view) })
}
