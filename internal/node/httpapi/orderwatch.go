package httpapi

import (
	"cmp"
	"errors"
	"math"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/internal/payments/store"
)

// An orderWatch is a call's search for what became of one order.
type orderWatch struct {
	*server
	query history.OrderQuery
	// posted gives the receipt of the payment that came with the call. It is nil if there is none.
	posted func() (history.Record, error)
	// report and deciding are what the last look found, before any proof.
	report   receiptproof.OrderReport
	deciding *api.AccountPayment
}

func (w *orderWatch) send(c *call, wish wish) error {
	headers, err := c.count("headers", math.MaxInt, maxPage)
	if err != nil {
		return err
	}
	q, deadline := &inquiry{wish: wish, watch: w.look, summary: w.summary}, time.Now().Add(wish.timeout)
	// A reset can come between the outcome and its proof, and the wait then goes on.
	return w.whenSteady(c, func() error {
		q.timeout = max(0, time.Until(deadline))
		err := w.pursue(c, q)
		if err = cmp.Or(err, q.err); isBusy(err) {
			return w.explain(err, c.r.Pattern) // the inquiry has waited for the ledger already
		} else if err != nil {
			return err
		}
		c.seen = q.seen
		if err := w.attachEvidence(c, headers); err != nil {
			return err
		}
		return c.answer(func() (any, error) { return w.report, nil })
	})
}

// look returns a receipt that is as firm as the order's outcome, so that an inquiry can wait for it.
func (w *orderWatch) look() (firmness history.Record, err error) {
	w.report = receiptproof.OrderReport{Outcome: chain.OrderOpen}
	// This comes first, or the order could enter and then lapse between the two looks.
	lapsed, err := w.History.Lapsed(w.query.Since)
	if err != nil {
		return firmness, err
	}
	if err := w.findOutcome(); err != nil {
		return firmness, err
	}
	var posted history.Record
	if w.posted != nil {
		if posted, err = w.posted(); err == nil {
			w.addReason(&posted)
			w.report.Posted = &posted.Receipt
			// The order may have been signed again, and is then alive for as long as that payment is.
			lapsed = lapsed && posted.Receipt.Status == chain.StatusDropped
		} else if isBusy(err) {
			return firmness, err
		}
	}
	switch {
	case w.deciding != nil:
		return history.Record{Receipt: w.deciding.Receipt}, nil
	case w.report.Final || lapsed || posted.Receipt.Status == chain.StatusDropped:
		w.report.Lapsed = lapsed && !w.report.Final
		return history.Record{Receipt: chain.Receipt{Status: chain.StatusDropped}}, nil
	}
	return history.Record{Receipt: chain.Receipt{Status: chain.StatusPending, Reason: posted.Receipt.Reason}}, nil
}

// findOutcome goes by history, and by the ledger's table where history does not reach back to the order's date.
func (w *orderWatch) findOutcome() error {
	q := w.query
	deciding, covered, err := w.past.Deciding(q)
	if err != nil {
		return err
	}
	if w.deciding = deciding; deciding != nil {
		w.report.Outcome, w.report.Final = q.Outcome(deciding), deciding.Receipt.Status.Settled()
	}
	if covered || w.inclusionIsEnough() {
		return nil
	}
	_, view, err := w.readTable(q.Payer, q.Since, q.Key.Ranges()...)
	if errors.Is(err, store.ErrNotFound) {
		return nil // an account that is not final has no anchored orders
	} else if err != nil {
		return err
	}
	record, err := view.Find(q.Key, q.Since)
	if err != nil || record.Outcome == chain.OrderOpen {
		return err
	}
	if deciding != nil {
		key, second := deciding.Payment.OrderKey(), deciding.Receipt.Time.Seconds()
		if (key == record.Key && second == record.Second) || (key == q.Key && record.Key != q.Key) {
			return nil
		}
	}
	w.deciding, w.report.Outcome, w.report.Final = nil, record.Outcome, true
	return nil
}

// inclusionIsEnough reports that the deciding payment is the order's own, and could have entered after no other.
func (w *orderWatch) inclusionIsEnough() bool {
	return w.deciding != nil && w.deciding.Payment.OrderKey() == w.query.Key && w.deciding.Payment.Since() <= w.query.Since
}

// attachEvidence leaves out what this node no longer has, since its word still tells a wallet what to ask another for.
func (w *orderWatch) attachEvidence(c *call, headers int) (err error) {
	if w.deciding != nil {
		w.report.Receipt = &w.deciding.Receipt
		w.report.Proof, err = w.proveAnywhere(c, w.deciding.Receipt.ID, headers)
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeNoProof {
			return history.ErrBusy // a reset has just discarded it
		} else if err != nil && !errors.Is(err, history.ErrGone) {
			return err
		}
	}
	if (!w.report.Final && !w.report.Lapsed) || (w.report.Proof != nil && w.inclusionIsEnough()) {
		return nil
	}
	var final *store.FinalOrders
	err = c.work(func() (err error) {
		final, err = w.Store.ProveOrders(w.query.Payer, w.query.Since, w.query.Key.Ranges()...)
		return err
	})
	if errors.Is(err, ledger.ErrForgotten) || errors.Is(err, store.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	w.report.Table, err = w.anchorTable(c, final)
	return err
}
