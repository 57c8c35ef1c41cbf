package httpapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
)

func (pr *prover) getReceipt(c *call) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	wish, err := c.wish()
	if err != nil {
		return err
	}
	return pr.sendReceipt(c, id, wish)
}

func (pr *prover) sendReceipt(c *call, id chain.Hash, wish wish) error {
	q := pr.watchReceipt(id, wish)
	if err := pr.pursue(c, q, wish.timeout); err != nil {
		return err
	}
	if q.err != nil {
		return about("payment", id, q.err)
	}
	record := &q.record
	pr.addReason(record)
	body := record.Receipt.AppendJSON(make([]byte, 0, 320))
	if record.WaitsFor != nil {
		body = fmt.Appendf(body[:len(body)-1], `,"waits_for_nonce":%d}`, *record.WaitsFor)
	}
	if record.FailedBefore {
		body = append(body[:len(body)-1], `,"failed_before":true}`...)
	}
	if transaction, made := history.TransactionOf(&record.Payment); made {
		body = fmt.Appendf(body[:len(body)-1], `,"transaction":"%s"}`, transaction)
	}
	if wish.proof && record.Receipt.Status.Paid() {
		proof, err := pr.encodeProof(c, id, wish.headers)
		if err != nil {
			return about("payment", id, err)
		}
		body = fmt.Appendf(body[:len(body)-1], `,"proof":%s}`, proof)
	}
	return c.send(jsonType, append(body, '\n'))
}

func (pr *prover) encodeProof(c *call, id chain.Hash, headers int) (text []byte, err error) {
	c.lane = pr.proofs
	err = pr.whenSteady(c, func() error {
		p, err := pr.proveAnywhere(c, id, headers)
		if err != nil {
			return err
		}
		text, err = json.Marshal(p)
		return cmp.Or(err, c.checkSteady())
	})
	return text, err
}

// A receiptWatch is an inquiry for one receipt.
type receiptWatch struct {
	*prover
	wish  wish
	watch *archive.Watch
	// record and err are what it last found.
	record history.Record
	err    error
	// givenUp and resetting are as of when it last asked the pool.
	givenUp   uint64
	resetting bool
}

func (pr *prover) watchReceipt(id chain.Hash, wish wish) *receiptWatch {
	return &receiptWatch{prover: pr, wish: wish, watch: pr.past.Watch(id)}
}

func (w *receiptWatch) look(c *call) (bool, error) {
	err := c.work(func() error {
		c.seen = w.summary()
		return w.read(w.watch.Record, &c.seen)
	})
	return w.isAnswered(), err
}

func (w *receiptWatch) glance(_, now *history.Chain) news {
	if w.err == nil && w.record.Receipt.Height > now.FinalHeight && !w.isAnswered() {
		return noNews // its block is neither anchored nor discarded
	}
	switch err := w.read(w.watch.Glance, now); {
	case errors.Is(err, errNotCovered): // the room is about to come round again
	case err != nil:
		return worthALook
	case w.isAnswered():
		return answered
	}
	return noNews
}

// read fails only if it should be tried again. It also finds that the pool has given the payment
// up, which ends a wait. It asks that only when the pool has given up more, or a reset has ended.
func (w *receiptWatch) read(record func() (history.Record, error), covered *history.Chain) error {
	if w.record, w.err = record(); isBusy(w.err) {
		return w.err
	}
	givenUp, resetting := w.Pool.Stats().GivenUp, w.History.Resetting()
	if w.err == nil && (givenUp != w.givenUp || resetting != w.resetting) {
		if w.addReason(&w.record); w.record.Receipt.Reason != chain.ReasonGivenUp { // that one must be found again
			w.givenUp, w.resetting = givenUp, resetting
		}
	}
	return checkCovered(&w.record.Receipt, covered)
}

// isAnswered has a payment that is unknown waited for too, since it may have been sent to another node.
func (w *receiptWatch) isAnswered() bool {
	return w.wish.isMetBy(&w.record.Receipt) || (w.err != nil && !errors.Is(w.err, history.ErrUnknown))
}

// addReason leaves out a payment that is pending only because its batch is not yet announced, which the pool may never have had.
// During a reset it leaves out all, since the pool may have let one go for a batch that is about to be carried.
func (pr *prover) addReason(record *history.Record) {
	if pr.History.Resetting() {
		return
	}
	if record.Receipt.Status == chain.StatusReverted && pr.Pool.IsLeftOut(pr.Now(), &record.Payment) {
		record.Receipt.Reason = chain.ReasonGivenUp
	}
	if record.Receipt.Status != chain.StatusPending {
		return
	}
	if _, postedHere := pr.History.Remembered(record.Receipt.ID); postedHere {
		record.Receipt.Reason = pr.Pool.Why(pr.Now(), &record.Payment, record.Receipt.ID)
	}
	if record.Receipt.Reason == chain.ReasonRevokedGap {
		record.Receipt.Gap = pr.Pool.Gap(&record.Payment)
	}
}

func (pr *prover) getDetails(c *call) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	return pr.whenSteady(c, func() error {
		return c.answer(func() (any, error) {
			record, err := pr.past.Watch(id).Record()
			pr.addReason(&record)
			payment := api.AccountPayment{Payment: asEntry(record.Payment), Receipt: record.Receipt}
			return api.Details{AccountPayment: payment, Timing: pr.History.Timing(&record.Receipt)}, about("payment", id, err)
		})
	})
}
