package httpapi

import (
	"cmp"
	"errors"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/internal/payments/store"
)

// An orderWatch is an inquiry for what became of one order.
type orderWatch struct {
	*prover
	wish  wish
	query history.OrderQuery
	// posted watches the payment that came with the call. It is nil if there is none.
	posted *receiptWatch
	// noPlain says that no signing of that payment can ever enter, so that its wallet must not be told to try again.
	noPlain bool
	// These are what the last look found, before any proof. dateLapsed leaves the posted payment out of account.
	report     receiptproof.OrderReport
	deciding   *api.AccountPayment
	dateLapsed bool
}

func (w *orderWatch) send(c *call) error {
	deadline := time.Now().Add(w.wish.timeout)
	// A reset can come between the outcome and its proof, and the wait then goes on.
	return w.whenSteady(c, func() error {
		if err := w.pursue(c, w, max(0, time.Until(deadline))); isBusy(err) {
			return w.explain(err, c.r.Pattern) // the inquiry has waited for the ledger already
		} else if err != nil {
			return err
		}
		if w.noPlain && w.report.Outcome == chain.OrderOpen {
			return api.Refuse(api.CodeKeyConverted, "the order is open, but %s; use a wallet that signs those", ledger.NoPlain)
		}
		if err := w.attachEvidence(c, w.wish.headers); err != nil {
			return err
		}
		return c.answer(func() (any, error) { return w.report, nil })
	})
}

func (w *orderWatch) look(c *call) (bool, error) {
	err := c.work(func() error {
		c.seen = w.summary()
		return w.read(&c.seen)
	})
	return w.wish.isMetBy(w.firmness()), err
}

// read finds the outcome last, or the order could enter unseen, and then be found to have lapsed.
func (w *orderWatch) read(covered *history.Chain) (err error) {
	w.report, w.deciding = receiptproof.OrderReport{Outcome: chain.OrderOpen}, nil
	if w.dateLapsed, err = w.History.Lapsed(w.query.Since); err != nil {
		return err
	}
	if p := w.posted; p != nil {
		if err := p.read(p.watch.Record, covered); err != nil {
			return err
		} else if p.err == nil {
			w.addReason(&p.record)
			w.report.Posted = new(p.record.Receipt)
		}
	}
	if err := w.findOutcome(); err != nil {
		return err
	}
	// The order may have been signed again, and is then alive for as long as that payment is.
	alive := w.report.Posted != nil && w.report.Posted.Status != chain.StatusDropped
	if alive && (w.report.Outcome == chain.OrderBarred || w.report.Outcome == chain.OrderStopped) {
		renewed := orderWatch{prover: w.prover, report: receiptproof.OrderReport{Outcome: chain.OrderOpen, Posted: w.report.Posted}}
		renewed.query = history.QueryFor(&w.posted.record.Payment)
		if err := renewed.findOutcome(); err != nil {
			return err
		} else if renewed.report.Outcome != w.report.Outcome || !renewed.report.Final { // what ended the order came before this payment's since
			w.report, w.deciding = renewed.report, renewed.deciding
		}
	}
	if w.deciding != nil {
		return checkCovered(&w.deciding.Receipt, covered)
	}
	w.report.Lapsed = w.dateLapsed && !alive && !w.report.Final
	return nil
}

// firmness returns a receipt that is as firm as the order's outcome.
func (w *orderWatch) firmness() *chain.Receipt {
	posted := cmp.Or(w.report.Posted, new(chain.Receipt))
	switch {
	case w.deciding != nil:
		return &w.deciding.Receipt
	case w.report.Final || w.report.Lapsed || w.noPlain || posted.Status == chain.StatusDropped:
		return &chain.Receipt{Status: chain.StatusDropped}
	}
	return &chain.Receipt{Status: chain.StatusPending, Reason: posted.Reason}
}

func (w *orderWatch) glance(seen, now *history.Chain) news {
	if w.History.MayDecide(w.query, seen.Tip.Seq) || (w.deciding != nil && w.deciding.Receipt.Height <= now.FinalHeight) {
		return worthALook
	} else if w.deciding != nil {
		return noNews
	}
	lapsed, err := w.History.Lapsed(w.query.Since)
	if err != nil || lapsed != w.dateLapsed || (w.report.Posted != nil && w.posted.glance(seen, now) != noNews) {
		return worthALook
	}
	return noNews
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
	// A transaction with a date and the same ID leaves a record that no entry shows.
	if (covered && (deciding != nil || !w.Store.TakesTransactions())) || w.inclusionIsEnough() {
		return nil
	}
	record, err := w.History.FinalRecord(q)
	if covered && errors.Is(err, ledger.ErrForgotten) {
		return nil
	}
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
// A transaction's lead does not prove whose order it is.
func (w *orderWatch) inclusionIsEnough() bool {
	return w.deciding != nil && w.deciding.Payment.Attached == nil && w.deciding.Payment.OrderKey() == w.query.Key && w.deciding.Payment.Since() <= w.query.Since
}

// attachEvidence leaves out what this node no longer has, since its word still tells a wallet what to ask another for.
func (w *orderWatch) attachEvidence(c *call, headers int) (err error) {
	if w.deciding != nil {
		w.report.Receipt = &w.deciding.Receipt
	}
	if w.deciding != nil && w.deciding.Payment.Attached == nil && !w.deciding.Payment.IsLead() { // a plain wallet would misread a lead as other terms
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
	return w.attachTable(c)
}

// attachTable proves the present table, which may be newer than the outcome. A wallet renews an open order from the
// table's time, and so past any record in it. The two must therefore agree.
func (w *orderWatch) attachTable(c *call) error {
	var final *store.FinalOrders
	var record chain.OrderRecord
	err := c.work(func() (err error) {
		var view *chain.OrderView
		if final, view, err = readTable(w.Store.ProveOrders, w.query.Payer, w.query.Since, w.query.Key.Ranges()...); err == nil {
			record, err = view.Find(w.query.Key, w.query.Since)
		}
		return err
	})
	switch {
	case errors.Is(err, ledger.ErrForgotten) || errors.Is(err, store.ErrNotFound):
		return nil
	case err != nil:
		return err
	case record.Outcome != w.report.Outcome:
		return history.ErrBusy
	}
	w.report.Table, err = w.anchorTable(c, final)
	return err
}
