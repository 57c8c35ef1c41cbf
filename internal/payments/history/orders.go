package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/tx"
)

// OrderName is what an index knows an order by, whichever payment or void enters for it. A reader checks what it finds.
func OrderName(payer chain.Key, key chain.OrderKey) [32]byte {
	for i, part := range []uint64{key.Number, uint64(key.Series)} {
		binary.LittleEndian.PutUint64(payer[8*i:], binary.LittleEndian.Uint64(payer[8*i:])^part)
	}
	return payer
}

// orderNameIn returns the name of the order in a batch's entry, unless that is a nonce payment.
func orderNameIn(entry []byte) (name [32]byte, isOrder bool) {
	p := chain.Payment{Nonce: binary.BigEndian.Uint64(entry[nonceAt:]), Expires: binary.BigEndian.Uint64(entry[expiresAt:])}
	if !p.Kind().NamesOrder() {
		return name, false
	}
	return OrderName(chain.Key(entry[fromAt:]), p.OrderKey()), true
}

// An OrderQuery asks what became of one order from a Unix second on, which is the order's date.
type OrderQuery struct {
	Payer chain.Key
	Key   chain.OrderKey
	Since uint64
}

// QueryFor asks about a payment's order, from the payment's own since.
func QueryFor(p *chain.Payment) OrderQuery { return OrderQuery{p.From, p.OrderKey(), p.Since()} }

// Matches reports that a payment in a batch has the query's own key, and is late enough.
func (q OrderQuery) Matches(p *chain.Payment, at chain.Time) bool {
	return p.From == q.Payer && p.Kind().NamesOrder() && p.OrderKey() == q.Key &&
		chain.OrderRecord{Key: q.Key, Second: at.Seconds(), Since: p.Since()}.Meets(q.Since)
}

// MayBeDecidedBy reports that an entry is the lead of a transaction with the query's key. Matches then takes that AsOrder.
func (q OrderQuery) MayBeDecidedBy(entry *chain.Payment) bool {
	lead, isLead := tx.ReadLead(entry)
	return isLead && lead.Payer == q.Payer && lead.Order == q.Key && q.Key != chain.OrderKey{}
}

// Deciding returns the payment that decides an order: its own first, or else its series' stop, or else the
// conversion that bars it. It is nil if there is none. first looks for one key.
func (q OrderQuery) Deciding(first func(OrderQuery) (*api.AccountPayment, error)) (*api.AccountPayment, error) {
	for _, keys := range slices.Backward(q.Key.Ranges()) {
		if found, err := first(OrderQuery{q.Payer, keys.First, q.Since}); err != nil || found != nil {
			return found, err
		}
	}
	return nil, nil
}

// Outcome returns what a payment that Deciding found makes of the order.
func (q OrderQuery) Outcome(deciding *api.AccountPayment) chain.Outcome {
	if key := deciding.Payment.OrderKey(); key == chain.ConversionKey && key != q.Key {
		return chain.OrderBarred
	}
	return deciding.Payment.Outcome(deciding.Receipt.Status.Paid())
}

// FirstFor returns the first payment in a kept block that matches a query, or nil.
func (h *History) FirstFor(q OrderQuery) (*api.AccountPayment, error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	found, _, err := h.firstFor(q)
	if found != nil && h.line.doubts(found.Receipt.Height) {
		return nil, errDoubted
	}
	return found, err
}

func (h *History) firstFor(q OrderQuery) (found *api.AccountPayment, where place, failure error) {
	s := search{table: byID, key: OrderName(q.Payer, q.Key), last: lastRun}
	if h.line.startsBefore(q.Since) {
		s.first, s.last = runsOf(h.line.since(q.Since))
	}
	err := h.index.find(s, func(at place) bool {
		if at.batch.height == 0 || at.batch.gone {
			return true
		}
		p, result, err := h.read(at)
		if err == nil && q.MayBeDecidedBy(&p) {
			var t *tx.Signed
			if t, err = h.transactionAt(at); err == nil {
				p = t.AsOrder()
			}
		}
		if err == nil && q.Matches(&p, at.batch.time) {
			found, where = &api.AccountPayment{Payment: p, Receipt: h.receipt(h.standingOf(at.batch), p.ID(h.chainID), at, &p, result)}, at
		} else if !errors.Is(err, ErrGone) {
			failure = err
		}
		if found != nil && p.Attached != nil {
			found.Receipt.Fee, failure = h.feeAt(at)
		}
		return found == nil && failure == nil
	})
	if err != nil {
		failure = fmt.Errorf("read the receipt index: %w", err)
	}
	return found, where, failure
}

// Covers reports that history has every batch from a Unix second on, so that what it lacks never entered.
func (h *History) Covers(since uint64) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.line.startsBefore(since)
}

// MayDecide reports whether a batch after some seq may hold a payment that decides an order. It reads no payment, so it costs little.
func (h *History) MayDecide(q OrderQuery, after uint64) (may bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if after < h.line.block(h.line.start()).tip.Seq {
		return true
	}
	first, last := runsOf(h.line.between(after, h.line.head().tip.Seq))
	return slices.ContainsFunc(q.Key.Ranges(), func(keys chain.OrderRange) bool {
		err := h.index.find(search{table: byID, key: OrderName(q.Payer, keys.First), first: first, last: last}, func(at place) bool {
			may = at.batch.height != 0 && at.batch.Seq > after
			return !may
		})
		return may || err != nil
	})
}

// FinalRecord returns what the ledger's table has for an order as of the announced final block. It makes no proof.
func (h *History) FinalRecord(q OrderQuery) (chain.OrderRecord, error) {
	view, err := h.store.FinalOrdersOf(q.Payer)
	if errors.Is(err, store.ErrNotFound) {
		return chain.OrderRecord{Key: q.Key, Outcome: chain.OrderOpen}, nil // an account that is not final has no anchored orders
	} else if err != nil {
		return chain.OrderRecord{}, err
	}
	record, err := view.Find(q.Key, q.Since)
	if err != nil || record.Outcome == chain.OrderOpen {
		return record, err
	}
	h.mu.RLock()
	defer h.mu.RUnlock()
	return record, h.checkFinalIsAnnounced()
}

// Lapsed reports that no order payment with some since can enter any more, whatever resets come.
// Any that has entered is in an announced block.
func (h *History) Lapsed(since uint64) (bool, error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if h.line.block(h.line.final).time.Seconds() > since+uint64(chain.OrderLife.Seconds()) {
		return true, nil
	}
	if since > h.store.FinalFloor() {
		return false, nil
	}
	return true, h.checkFinalIsAnnounced()
}

// checkFinalIsAnnounced makes sure that the final state which was just read is the one that clients have been told of.
func (h *History) checkFinalIsAnnounced() error {
	if _, _, at := h.store.Final(chain.Key{}); at != h.line.block(h.line.final).tip {
		return ErrBusy
	}
	return nil
}
