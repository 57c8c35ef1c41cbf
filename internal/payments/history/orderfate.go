package history

import (
	"cmp"
	"errors"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
)

var errMayHaveEntered = fmt.Errorf("%w: the payment can enter no more, but may have done so before this node's history begins", ErrGone)

func (h *History) finalStanding(p *chain.Payment) ledger.Standing {
	return h.store.FinalStandings(1, func(int) *chain.Payment { return p })[0]
}

// dropped returns the record of a payment that anchored data rules out. by is the batch that did, if that is known.
func (open Record) dropped(reason chain.Reason, by uint64) Record {
	return Record{Receipt: chain.Receipt{ID: open.Receipt.ID, Status: chain.StatusDropped, Reason: reason}, Payment: open.Payment, settledBy: by}
}

// orderFate is fate for an order, a void or a stop. That the ledger would refuse one proves nothing by
// itself, since it refuses one that has entered too. So it takes a rival, unbroken history, or the ledger's table.
func (h *History) orderFate(open Record) (Record, error) {
	p, final := &open.Payment, h.line.block(h.line.final)
	standing := h.finalStanding(p)
	if !standing.Closed() && !p.ExpiredAt(final.time) {
		return open, nil
	}
	if err := h.checkFinalIsAnnounced(); err != nil {
		return Record{}, err
	}
	q := QueryFor(p)
	var in place
	deciding, err := q.Deciding(func(q OrderQuery) (found *api.AccountPayment, err error) {
		if found, in, err = h.firstFor(q); found != nil && in.batch.height > h.line.final {
			return nil, err
		}
		return found, err
	})
	if err != nil {
		return Record{}, err
	}
	if deciding != nil && deciding.Receipt.ID == open.Receipt.ID {
		return Record{}, ErrBusy // it came after the search for it
	}
	if dropped, excluded := DroppedBy(deciding, p, open.Receipt.ID); excluded {
		dropped.settledBy = in.batch.Seq
		return dropped, nil
	}
	if !h.line.startsBefore(q.Since) {
		return h.dropByTable(open)
	}
	dropped := open.dropped(whyKeptOut(p, deciding, standing, final.time), 0)
	if deciding != nil {
		dropped.settledBy = in.batch.Seq
	} else if dropped.Receipt.Reason == chain.ReasonExpired {
		dropped.settledBy = h.line.expiredBy(p)
	}
	return dropped, nil
}

// KeptOut is orderFate for a caller that has every block from the payment's since on, and finds in them what decides its order.
// It returns ErrUnknown if the payment may still enter.
func (h *History) KeptOut(p *chain.Payment, id chain.Hash, decide func(OrderQuery) (*api.AccountPayment, error)) (Record, error) {
	h.mu.RLock()
	standing, at, err := h.finalStanding(p), h.line.block(h.line.final).time, h.checkFinalIsAnnounced()
	h.mu.RUnlock()
	if err != nil || (!standing.Closed() && !p.ExpiredAt(at)) {
		return Record{}, cmp.Or(err, ErrUnknown)
	}
	deciding, err := decide(QueryFor(p))
	switch {
	case err != nil:
		return Record{}, err
	case deciding != nil && deciding.Receipt.ID == id:
		return Record{Receipt: deciding.Receipt, Payment: deciding.Payment}, nil
	case deciding != nil && !deciding.Receipt.Status.Settled():
		deciding = nil
	}
	return Record{Receipt: chain.Receipt{ID: id}, Payment: *p}.dropped(whyKeptOut(p, deciding, standing, at), 0), nil
}

// whyKeptOut is for a payment that never entered, and that the final state at some time lets enter no more.
func whyKeptOut(p *chain.Payment, deciding *api.AccountPayment, standing ledger.Standing, at chain.Time) chain.Reason {
	switch {
	case deciding != nil && p.Kind() == chain.KindStop && deciding.Payment.OrderKey() == p.OrderKey():
		return chain.ReasonReplaced
	case deciding != nil:
		return reasonFor[QueryFor(p).Outcome(deciding)]
	case standing == ledger.Taken: // a conversion's nonce is used, or a transaction with a date has stamped the order's ID
		return chain.ReasonReplaced
	case standing == ledger.NoPlain:
		return chain.ReasonConverted
	case p.ExpiredAt(at):
		return chain.ReasonExpired
	}
	return chain.ReasonTooOld
}

// reasonFor says why a payment is dropped, given its order's outcome by another.
var reasonFor = map[chain.Outcome]chain.Reason{
	chain.OrderPaid: chain.ReasonAlreadyPaid, chain.OrderFailed: chain.ReasonReplaced, chain.OrderVoided: chain.ReasonCancelled,
	chain.OrderStopped: chain.ReasonStopped, chain.OrderBarred: chain.ReasonConverted,
}

// DroppedBy returns the record of a payment that an anchored rival shows never to have entered. The rival may be nil.
func DroppedBy(rival *api.AccountPayment, p *chain.Payment, id chain.Hash) (dropped Record, excluded bool) {
	if rival == nil || rival.Payment.Attached != nil { // a lead does not show whose order it is, so it is no proof
		return dropped, false
	}
	reason, excluded := rival.Payment.Excludes(p, rival.Receipt.Time, rival.Receipt.Status.Paid())
	dropped = Record{Receipt: chain.Receipt{ID: id}, Payment: *p}.dropped(reason, 0)
	dropped.Rival = &rival.Receipt
	return dropped, excluded
}

func (h *History) dropByTable(open Record) (Record, error) {
	p := &open.Payment
	view, err := h.store.FinalOrdersOf(p.From)
	if errors.Is(err, store.ErrNotFound) {
		return Record{}, errMayHaveEntered
	} else if err != nil {
		return Record{}, err
	}
	reason, err := view.Drops(p)
	if err != nil {
		return Record{}, errMayHaveEntered
	}
	return open.dropped(reason, 0), nil
}

// nextNonce returns the first nonce that an account has not used. For a converted one, only its conversion still tells.
func (h *History) nextNonce(sender chain.Key, account chain.Account) (next uint64, conversion *api.AccountPayment, err error) {
	if !account.Converted() {
		return account.Nonce, nil, nil
	}
	if !account.UsedNonces() {
		return 0, nil, nil
	}
	if conversion, _, err = h.firstFor(OrderQuery{Payer: sender, Key: chain.ConversionKey}); err != nil {
		return 0, nil, err
	}
	if conversion == nil {
		return 0, nil, fmt.Errorf("%w: the key converted to orders before height %d", ErrGone, h.line.start()+1)
	}
	next, _ = conversion.Payment.Converts()
	return next, conversion, nil
}

// strandedFate drops a nonce payment whose key converted before its nonce came. Otherwise it reports false.
func (h *History) strandedFate(open Record, final chain.Account) (dropped Record, stranded bool, err error) {
	if err := h.checkFinalIsAnnounced(); err != nil {
		return dropped, false, err
	}
	next, conversion, err := h.nextNonce(open.Payment.From, final)
	if err != nil || open.Payment.Nonce < next {
		return dropped, false, err
	}
	dropped = open.dropped(chain.ReasonConverted, 0)
	if conversion != nil {
		dropped.Rival = &conversion.Receipt
	}
	return dropped, true, nil
}
