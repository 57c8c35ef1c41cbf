package httpapi

import (
	"errors"
	"strconv"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/payments/wording"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/trie"
)

// These calls are the live page's alone, so that it need not decode or count anything itself.

// getCountedBlock is getBlock, with how many payments the entries make if that is known.
func (rd *reader) getCountedBlock(c *call) error {
	return rd.whenSteady(c, func() error {
		return rd.sendBlock(c, func(block api.Block) any {
			answer := struct {
				api.Block
				Counted *uint64 `json:"counted,omitempty"`
			}{Block: block}
			if payments, known := rd.History.PaymentsOf(&block); known {
				answer.Counted = &payments
			}
			return answer
		})
	})
}

func (pr *prover) getDeed(c *call) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	return pr.whenSteady(c, func() error {
		return c.answer(func() (any, error) {
			record, err := pr.past.Watch(id).Record()
			if err != nil {
				return nil, about("transaction", id, err)
			}
			t, err := pr.transactionOf(&record)
			if err != nil {
				return nil, about("transaction", id, err)
			}
			answer := struct {
				wording.Deed
				Reason chain.Reason `json:"reason,omitempty"`
			}{wording.OfTransaction(t), record.Receipt.Reason}
			if answer.Reason == chain.ReasonReplaced {
				answer.Reason = pr.howOrderEnded(t)
			}
			return answer, nil
		})
	})
}

func (pr *prover) transactionOf(record *history.Record) (*tx.Signed, error) {
	switch {
	case record.Payment.Attached != nil:
		return tx.Of(&record.Payment), nil
	case !record.Payment.IsLead():
		return nil, history.ErrUnknown
	}
	bytes, err := pr.transactionBytes(record.Receipt.ID, record.Receipt.Batch, record.Receipt.Index)
	if err != nil {
		return nil, err
	}
	return tx.Decode(pr.chainID, bytes)
}

func (pr *prover) transactionBytes(id, batch chain.Hash, index uint32) ([]byte, error) {
	bytes, err := pr.Store.Transaction(batch, int(index))
	bytes, err = archive.OrArchived(pr.past.Past, bytes, err, func() ([]byte, error) { return pr.past.Past.Transaction(id) })
	if errors.Is(err, store.ErrNotFound) {
		return nil, history.ErrBusy // its batch has just been pruned
	}
	return bytes, err
}

// howOrderEnded looks in the final state, since a receipt says only that a transaction was replaced.
func (pr *prover) howOrderEnded(t *tx.Signed) chain.Reason {
	var cancelled bool
	if e := t.Envelope(); e.Lasting() {
		if view, err := pr.finalRecords(t.Payer(), tx.Query{Kind: tx.KindOrder, Order: t.Key()}); err == nil {
			order, _ := view.Order(t.Key()) // the view was made for it
			cancelled = order.State == tx.Cancelled
		}
	} else if view, err := pr.Store.FinalOrdersOf(t.Payer()); err == nil {
		record, _ := view.Find(t.Key(), e.Date) // an order that the table has forgotten is open
		cancelled = record.Outcome == chain.OrderVoided
	}
	if cancelled {
		return chain.ReasonCancelled
	}
	return chain.ReasonReplaced
}

func (pr *prover) finalRecords(address chain.Key, queries ...tx.Query) (*tx.View, error) {
	final, err := pr.Store.ProveRecords(address, queries...)
	if err != nil {
		return nil, err
	}
	return final.Records.Verify(&final.Batch, address)
}

// getReserved gives the final sum of an account's holds, or null if it has too many to add up.
func (pr *prover) getReserved(c *call) error {
	var address chain.Key
	if err := c.address(&address); err != nil {
		return err
	}
	return pr.whenSteady(c, func() error {
		return c.answer(func() (any, error) {
			switch view, err := pr.finalRecords(address, tx.Query{Kind: tx.KindGrant}, tx.Query{Kind: tx.KindHold}); {
			case errors.Is(err, store.ErrNotFound):
				return "0", nil
			case errors.Is(err, trie.ErrTooLarge):
				return nil, nil
			case err != nil:
				return nil, err
			default:
				sum, err := view.Reserved()
				return strconv.FormatUint(sum, 10), err
			}
		})
	})
}
