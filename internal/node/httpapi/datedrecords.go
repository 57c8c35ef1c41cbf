package httpapi

import (
	"cmp"
	"errors"
	"math"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/internal/payments/store"
)

// A tableWish is what a call for records asks of the table of orders. A key that it does not give is zero.
type tableWish struct {
	dated, stamp chain.OrderKey
	since        uint64
	headers      int
}

func (c *call) tableWish() (tableWish, error) {
	dated, badDated := c.singleOrderKey("dated")
	stamp, badStamp := c.singleOrderKey("stamp")
	since, badSince := c.second("since", 0)
	headers, badHeaders := c.count("headers", math.MaxInt, maxPage)
	if (c.query("dated") == "") != (c.query("since") == "") {
		return tableWish{}, api.Refuse(api.CodeBadRequest, "dated and since come together, as an order's key and its date")
	}
	return tableWish{dated, stamp, since, headers}, cmp.Or(badDated, badStamp, badSince, badHeaders)
}

func (c *call) singleOrderKey(name string) (key chain.OrderKey, err error) {
	if c.query(name) == "" {
		return key, nil
	}
	if key, err = parseOrderKey(name, c.query(name)); err == nil && (key.Number == 0 || key.InSeries()) {
		err = api.Refuse(api.CodeBadRequest, "%s is %s, which is the key of no single order", name, c.query(name))
	}
	return key, err
}

// attachTable proves all of it after the answer's own batch. A wallet could otherwise take its own order's stamp for a rival's.
func (pr *prover) attachTable(c *call, answer *receiptproof.Records, payer chain.Key, asked tableWish) error {
	if asked.stamp != (chain.OrderKey{}) {
		if err := c.work(func() error { return pr.attachStamp(answer, payer, asked.stamp) }); err != nil {
			return err
		}
	}
	if asked.dated == (chain.OrderKey{}) {
		return nil
	}
	prove := func(prove orderProver) error {
		return c.work(func() (err error) {
			answer.Table, err = proveAfter(&answer.Batch, prove, payer, asked.since, asked.dated.Ranges()...)
			return err
		})
	}
	// The table comes first, so that history has whatever it shows.
	unproven := prove(pr.Store.ProveOrders)
	if unproven != nil && !errors.Is(unproven, ledger.ErrForgotten) {
		return unproven
	}
	if err := pr.attachDecided(c, answer, history.OrderQuery{Payer: payer, Key: asked.dated, Since: asked.since}, asked.headers); err != nil {
		return err
	}
	if answer.Decided != nil && answer.Decided.Anchored != nil {
		answer.Table = nil
		return nil
	}
	if unproven != nil {
		c.lane = pr.reports // it reads the disk
		unproven = prove(pr.Store.ProveOldOrders)
	}
	if errors.Is(unproven, ledger.ErrForgotten) || errors.Is(unproven, ledger.ErrProofTooLarge) {
		return nil
	}
	return unproven
}

func proveAfter(batch *chain.BatchHeader, prove orderProver, payer chain.Key, since uint64, ranges ...chain.OrderRange) (*chain.OrderProof, error) {
	final, err := prove(payer, since, ranges...)
	if err != nil {
		return nil, err
	} else if final.Batch != *batch {
		return nil, store.ErrBusy
	}
	return &final.Orders, nil
}

func (pr *prover) attachStamp(answer *receiptproof.Records, payer chain.Key, undated chain.OrderKey) error {
	view, err := pr.Store.FinalOrdersOf(payer)
	if err != nil {
		return err
	}
	stamp, taken, err := receiptproof.StampOf(view, undated, 0)
	if !taken {
		return err
	}
	table, err := proveAfter(&answer.Batch, pr.Store.ProveOrders, payer, stamp.Second, chain.OrderRange{First: undated, Last: undated})
	if err == nil {
		answer.Stamp = &receiptproof.Stamp{Second: stamp.Second, Table: *table}
	}
	return err
}

func (pr *prover) attachDecided(c *call, answer *receiptproof.Records, q history.OrderQuery, headers int) error {
	var deciding *api.AccountPayment
	err := c.work(func() (err error) {
		deciding, _, err = pr.past.Deciding(q)
		return err
	})
	if err != nil || deciding == nil || deciding.Payment.OrderKey() != q.Key {
		return err
	}
	p, err := pr.proveAnywhere(c, deciding.Receipt.ID, headers)
	switch refusal, _ := errors.AsType[*api.Error](err); {
	case refusal != nil && refusal.Code == api.CodeNoProof:
		return history.ErrBusy // a reset has just discarded it
	case errors.Is(err, history.ErrGone):
		return nil
	case err != nil:
		return err
	case !p.Payment.IsLead():
		answer.Decided = &receiptproof.Transaction{Proof: *p}
		return nil
	}
	return c.work(func() (err error) {
		answer.Decided, err = pr.withBytes(deciding.Receipt.ID, p)
		return err
	})
}
