package mandate

import (
	"crypto/sha256"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/replica/consensus"
)

// escrow is what a node keeps beside the anchor's log, in order to make the escrow's movements in the ledger.
type escrow struct {
	// confirmed is how many the store knows to be confirmed, and atStart how many it knew of when the height began.
	confirmed, atStart uint64
	warned             chain.Time
	// tipMoved says whether the batch tip is one of movements.
	tip      chain.BatchRef
	tipMoved bool
}

// followEscrow follows new entries of the anchor's log, and reports whether they make more batches valid.
func (m *Mandates) followEscrow() bool {
	logged, before := m.Anchor.Escrow(), m.escrow.confirmed
	m.Store.FollowEscrow(logged)
	m.escrow.confirmed = logged.Confirmed
	return logged.Confirmed != before
}

// EnterHeight notes the movements that are confirmed as a height begins.
func (m *Mandates) EnterHeight() { m.escrow.atStart = m.escrow.confirmed }

// mayLackMovements reports that only the ledger at the head can tell whether it has made so many.
func (m *Mandates) mayLackMovements(count uint64) bool {
	return count > m.Store.FinalBook().Supply.Movements
}

// lacksMovements reports that the head's ledger has made fewer than some number, and could make the next.
// One that it can't make holds up those behind it, but no payment.
func (m *Mandates) lacksMovements(count uint64) bool {
	made := m.Store.HeadBook().Supply.Movements
	waiting := m.Anchor.Escrow().Between(made, count)
	if len(waiting) == 0 {
		return false
	}
	err := m.Store.MayMove(new(waiting[0].Entry(made)))
	if made == 0 {
		if m.openingSupply() == nil {
			return false
		}
		err = ledger.MayOpen(waiting[0].Amount, m.supply.opening.Total)
	}
	if err != nil && m.Clock.Every(&m.escrow.warned, time.Minute) {
		m.Log.Error("the ledger can't make the escrow's next movement", "number", made, "cause", err)
	}
	return err == nil
}

// MovesNext reports that this node's next batch should be one of movements. Unless they are due, it follows one of
// payments at once, and so delays none. Any that are confirmed later in the interval wait for the next. A replay that hurries has no intervals.
func (m *Mandates) MovesNext() bool {
	logged := m.Anchor.Escrow()
	if !m.mayLackMovements(logged.Confirmed) || !m.Ledger.RestsAtHead() {
		return false
	}
	// Those that fall due with the next epoch go now, or its start would have voters refuse the batch in flight.
	return m.lacksMovements(max(logged.Overdue(), logged.DueNext)) || (!m.Hurries() && m.lacksMovements(m.escrow.atStart) && !m.tipMoved())
}

func (m *Mandates) tipMoved() bool {
	if e, tip := &m.escrow, m.Chain.Head().Tip; e.tip != tip {
		header := m.Chain.Batch(tip.ID).Header
		e.tip, e.tipMoved = tip, m.holdsMovements(&header, m.Store.HeadBook().Supply.Movements-uint64(header.Count))
	}
	return m.escrow.tipMoved
}

// holdsMovements reports that a batch's entries are the log's movements from a number on.
func (m *Mandates) holdsMovements(batch *chain.BatchHeader, from uint64) bool {
	logged := m.Anchor.Escrow()
	if waiting := logged.Between(from, from+uint64(batch.Count)); slices.ContainsFunc(waiting, isForced) {
		// Only the ledger gives their results. It takes a batch that begins with the right movement only if the rest are too.
		first, _, err := m.Store.Entry(batch.ID(), 0)
		return err == nil && first.AsLogged() == waiting[0].Entry(from)
	}
	body := logged.Body(from, from+uint64(batch.Count))
	return len(body) > 0 && sha256.Sum256(body) == batch.BodyHash
}

func isForced(m anchor.HeldMovement) bool { return m.Kind == chain.MovementForced }

// mistakesFork reports that a stored batch fails a forced withdrawal for a reset that has not come, or hides one that has.
// The ledger can't tell, since a carry takes batches to later forks.
func (m *Mandates) mistakesFork(header *chain.BatchHeader) bool {
	logged := m.Anchor.Escrow()
	waiting := logged.Between(max(m.Store.FinalBook().Supply.Movements, logged.Base.Movements), logged.Confirmed)
	if header.Count == 0 || int(header.Count) > len(waiting) || !slices.ContainsFunc(waiting, isForced) {
		return false
	}
	batch, err := m.Store.Batch(header.ID())
	for i := 0; err == nil && i < batch.Len(); i++ {
		if entry := batch.Payment(i); entry.MadeOn(m.Fork()) != entry {
			return true
		}
	}
	return err != nil
}

// MayCallFor reports that only CallsFor can tell.
func (m *Mandates) MayCallFor(batch *chain.BatchHeader) bool {
	return m.mayLackMovements(m.escrow.confirmed) || m.makesChange(batch)
}

// CallsFor reports that a batch makes the next movements or a change. The ledger must be at its parent.
func (m *Mandates) CallsFor(batch *chain.BatchHeader) bool {
	return m.holdsMovements(batch, m.Store.HeadBook().Supply.Movements) || m.makesChange(batch)
}

// JudgeMovements refuses a fresh batch of payments that passes a due movement. So no proposer can leave a deposit
// out for long, or after a reset fail the payments that had spent one. It also refuses what only an earlier protocol took.
func (m *Mandates) JudgeMovements(batch *chain.BatchHeader) consensus.Verdict {
	switch due := m.Anchor.Escrow().Overdue(); {
	case !m.Chain.Holds(batch.Ref()): // the question is put again once it is checked
	case m.mistakesFork(batch):
		return consensus.Refuse
	case m.Store.RefusesAsFresh(batch.Ref()):
		return consensus.Refuse
	case m.Store.NeedsOpenConversion(batch.Ref(), m.Anchor.Checkpoint().Tip):
		return consensus.Undecided // its proposer may have read the anchor's log a moment sooner
	case !m.mayLackMovements(due):
	case !m.Ledger.RestsAtHead():
		return consensus.Arriving
	case m.lacksMovements(due) && !m.CallsFor(batch):
		return consensus.Refuse
	}
	return consensus.Accept
}
