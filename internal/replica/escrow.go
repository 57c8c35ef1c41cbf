package replica

import (
	"crypto/sha256"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/replica/consensus"
)

// supplyEvery is the time between a validator's words to the anchor on its final supply.
const supplyEvery = 2 * time.Second

// escrow is what a node keeps beside the anchor's log, in order to make the escrow's movements in the ledger.
type escrow struct {
	// confirmed is how many the store knows to be confirmed.
	confirmed uint64
	// opening is the sum of all balances before the first movement, or nil until it is known.
	opening *chain.Supply
	summing bool
	told    chain.Time
	warned  chain.Time
	// tipMoved says whether the batch tip is one of movements.
	tip      chain.BatchRef
	tipMoved bool
}

// followEscrow follows new entries of the anchor's log, and reports whether they make more batches valid.
func (r *Replica) followEscrow() bool {
	logged, before := r.anchor.Escrow(), r.escrow.confirmed
	r.cfg.Store.FollowEscrow(logged)
	r.escrow.confirmed = logged.Confirmed
	return logged.Confirmed != before
}

// awaitsConfirmation reports that the log has movements which a later entry will confirm. A restore may have lost one that had.
func (r *Replica) awaitsConfirmation() bool {
	logged := r.anchor.Escrow()
	return logged.Confirmed < logged.Supply().Movements || r.ledgerChanges.retries > 0
}

// tellSupply gives the anchor the final ledger's supply, until its log shows that.
func (r *Replica) tellSupply() {
	logged, final := r.anchor.Escrow(), &r.cfg.Store.FinalBook().Supply
	opens := final.Movements == 0 && !logged.IsOpen() && r.anchor.Rules().Escrow
	if (!opens && final.Movements <= logged.Settled) || !r.anchor.Approvers().Has(r.self) {
		return
	}
	if opens {
		final = r.openingSupply()
	}
	if final != nil && r.every(&r.escrow.told, supplyEvery) {
		r.cfg.Env.Request(r.anchor.TellSupply(r.cfg.Key, *final))
	}
}

func (r *Replica) openingSupply() *chain.Supply {
	if !r.escrow.summing {
		r.escrow.summing = true
		supply := new(chain.Supply)
		r.jobs.Run(Final, "add up the balances", func() (err error) {
			supply.Total, err = r.cfg.Store.SumFinal()
			return err
		}, func() { r.escrow.opening = supply })
	}
	return r.escrow.opening
}

// mayLackMovements reports that only the ledger at the head can tell whether it has made so many.
func (r *Replica) mayLackMovements(count uint64) bool {
	return count > r.cfg.Store.FinalBook().Supply.Movements
}

// lacksMovements reports that the head's ledger has made fewer than some number, and could make the next.
// One that it can't make holds up those behind it, but no payment.
func (r *Replica) lacksMovements(count uint64) bool {
	made := r.cfg.Store.HeadBook().Supply.Movements
	waiting := r.anchor.Escrow().Between(made, count)
	if len(waiting) == 0 {
		return false
	}
	err := r.cfg.Store.MayMove(new(waiting[0].Entry(made)))
	if made == 0 {
		if r.openingSupply() == nil {
			return false
		}
		err = ledger.MayOpen(waiting[0].Amount, r.escrow.opening.Total)
	}
	if err != nil && r.every(&r.escrow.warned, time.Minute) {
		r.cfg.Log.Error("the ledger can't make the escrow's next movement", "number", made, "cause", err)
	}
	return err == nil
}

// movesNext reports that this node's next batch should be one of movements. Unless they are due, it follows one of
// payments at once, and so delays none. Any that are confirmed later in the pause wait for the next. A fallback that hurries has no pauses.
func (r *Replica) movesNext() bool {
	logged := r.anchor.Escrow()
	if !r.mayLackMovements(logged.Confirmed) || !r.ledgerIsReady() {
		return false
	}
	return r.lacksMovements(logged.Overdue()) || (!r.orphans.Fallback.Demands().Hurry && r.lacksMovements(r.height.movementsAtStart) && !r.tipMoved())
}

func (r *Replica) tipMoved() bool {
	if e, tip := &r.escrow, r.chain.Head().Tip; e.tip != tip {
		header := r.chain.Batch(tip.ID).Header
		e.tip, e.tipMoved = tip, r.holdsMovements(&header, r.cfg.Store.HeadBook().Supply.Movements-uint64(header.Count))
	}
	return r.escrow.tipMoved
}

// holdsMovements reports that a batch's entries are the log's movements from a number on.
func (r *Replica) holdsMovements(batch *chain.BatchHeader, from uint64) bool {
	body := r.anchor.Escrow().Body(from, from+uint64(batch.Count))
	return len(body) > 0 && sha256.Sum256(body) == batch.BodyHash
}

func (r *Replica) proposeMovements() {
	at := r.now.Add(-r.blockInterval()) // so that the next batch is due as if this one had not come between
	r.proposeForAnchor("build a batch of movements", func(parent chain.BatchRef) (*chain.Batch, error) {
		return r.cfg.Store.BuildMovements(parent, at)
	})
}

// judgeMovements refuses a fresh batch of payments that passes a due movement. So no proposer can leave a deposit
// out for long, or after a reset fail the payments that had spent one.
func (r *Replica) judgeMovements(batch *chain.BatchHeader) consensus.Verdict {
	switch due := r.anchor.Escrow().Overdue(); {
	case !r.mayLackMovements(due) || !r.chain.Holds(batch.Ref()): // the question is put again once it is checked
	case !r.ledgerIsReady():
		return consensus.Arriving
	case r.lacksMovements(due) && !r.holdsMovements(batch, r.cfg.Store.HeadBook().Supply.Movements) && !r.ledgerChanges.madeBy(batch):
		return consensus.Refuse
	}
	return consensus.Accept
}
