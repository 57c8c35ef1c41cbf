package ledger

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// tableQueries adds what a table must be asked for the window's i-th payment, which is a transaction's handle.
func (t *OrderTable) tableQueries(orders, ends []query, i int, signed *tx.Signed, payer uint32, account chain.Account) (_, _ []query) {
	e, since := signed.Envelope(), signed.Since()
	if since <= t.floor {
		return orders, ends
	}
	if !e.Lasting() {
		orders = append(orders, newQuery(chain.PackKey(payer, signed.Key()), since, i, ownRecord))
	}
	if !e.Made {
		ends = append(ends, newQuery(chain.PackKey(payer, signed.Slot().Order), t.stampsFrom(since), i, stampRecord))
	}
	if account.UsedNonces() {
		ends = append(ends, newQuery(chain.PackKey(payer, chain.ConversionKey), since, i, conversionRecord))
	}
	return orders, ends
}

// stampsFrom returns the first second of the stamps that take an ID for an order with a since.
// Nodes differ in what they keep from the floor down, so none of that may count.
func (t *OrderTable) stampsFrom(since uint64) uint64 {
	return max(since+1-min(since, tx.StampLife), t.Floor()+1)
}

func (t *OrderTable) hasStamp(payer uint32, undated chain.OrderKey, second uint64) bool {
	var known tableAnswers
	t.answer([]query{newQuery(chain.PackKey(payer, undated), t.stampsFrom(second), 0, stampRecord)}, &known)
	return known[0].met != 0
}

func (j *judgement) packed(key chain.OrderKey) chain.PackedRecord {
	return chain.PackKey(uint32(j.payer.index), key)
}

// checkOrder refuses what no later state takes either.
func (j *judgement) checkOrder() tx.Refusal {
	if j.envelope.Lasting() {
		if refusal := j.checkLasting(); refusal != "" {
			return refusal
		}
	}
	switch since := j.t.Since(); {
	case since <= j.orders.table.Floor():
		return tx.RefusedTooOld
	case !j.envelope.Lasting() && (j.met&ownRecord != 0 || j.orders.fresh.has(j.packed(j.t.Key()))):
		return tx.RefusedTaken
	case j.met&conversionRecord != 0 || j.orders.fresh.bars(j.packed(chain.ConversionKey), since):
		return tx.RefusedConverted
	}
	return ""
}

func (j *judgement) checkLasting() tx.Refusal {
	j.order = tx.ReadOrder(j.read(&j.payer, tx.KindOrder, j.t.Key()))
	if j.order.State == tx.Unknown {
		return ""
	}
	j.hold = tx.ReadHold(j.read(&j.payer, tx.KindHold, j.t.Key()))
	switch {
	case j.order.State != tx.Open:
		return tx.RefusedTaken
	case j.step.Cancel:
		return ""
	case j.order.Terms != j.envelope.Terms() || j.order.Steps.Has(j.t.Step()):
		return tx.RefusedTaken
	case j.t.Sum() > uint64(j.hold):
		return tx.RefusedTotal
	}
	return ""
}

func (j *judgement) begins() bool { return j.order.State == tx.Unknown }

// checkID keeps a caller's ID to one date.
func (j *judgement) checkID() tx.Refusal {
	if undated := j.t.Slot().Order; j.begins() && !j.envelope.Made {
		if j.met&stampRecord != 0 || j.orders.fresh.has(j.packed(undated)) || !j.envelope.Lasting() && j.read(&j.payer, tx.KindOrder, undated) != nil {
			return tx.RefusedIDTaken
		}
	}
	return ""
}

// planOrder moves a lasting order on. Its first step holds the whole total, so the others can't lack money.
func (j *judgement) planOrder() tx.Refusal {
	j.payer.sent = j.t.Sum()
	if !j.envelope.Lasting() {
		return ""
	}
	order, left := j.order, j.hold
	if j.begins() {
		j.openings++
	}
	if j.step.Cancel {
		order.State, left = tx.Cancelled, 0
	} else {
		if j.begins() {
			order, left = tx.Order{State: tx.Open, Terms: j.envelope.Terms()}, tx.Hold(j.envelope.Total)
		}
		left -= tx.Hold(j.payer.sent)
		order.Steps.Add(j.t.Step())
		if order.Steps.Len() == j.envelope.Steps {
			order, left = tx.Order{State: tx.Done, Terms: order.Terms}, 0
		}
	}
	j.write(&j.payer, tx.KindOrder, j.t.Key(), order.Append(nil))
	if left != j.hold {
		j.write(&j.payer, tx.KindHold, j.t.Key(), left.Append(nil))
	}
	j.payer.heldBefore, j.payer.heldAfter = uint64(j.hold), uint64(left)
	return ""
}

// recordOrder puts a dated order in the table, and returns how many records that took.
func (j *judgement) recordOrder() (records int) {
	if j.envelope.Lasting() {
		return 0
	}
	outcome, payer := chain.OrderPaid, uint32(j.payer.index)
	if j.step.Cancel {
		outcome = chain.OrderVoided
	}
	j.record(payer, j.t.Key(), j.t.Since(), outcome)
	if j.envelope.Made {
		return 1
	}
	// An earlier wallet takes the stamp for its undated order's own record. If it said voided, that wallet would promise a cancel.
	j.record(payer, j.t.Slot().Order, j.t.Since(), chain.OrderPaid)
	return 2
}

// beaten reports that a cancel or other terms have kept the step out for good, so that it has paid no fee.
func (j *judgement) beaten() bool {
	if j.begins() || j.step.Cancel {
		return false
	}
	return (j.order.State == tx.Cancelled && !j.order.Steps.Has(j.t.Step())) || j.order.Terms != j.envelope.Terms()
}
