package sim

import (
	"bytes"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

const checkEntries = "a transaction's entries explain its balances"

// transact follows the transaction whose lead is at an index, and returns how many entries it has. attached is what is left of the batch's.
func (m *model) transact(state *batchState, index int, attached *[]byte) int {
	pay := m.w.wallets.byID[new(state.body.Payment(index)).ID(m.w.chainID)]
	var stored []byte
	if stored, *attached = chain.CutAttached(*attached); pay == nil || !bytes.Equal(stored, pay.Attached.Bytes) {
		m.w.fail("batches are valid", "batch %d holds a transaction that no wallet signed", state.header.Seq)
	}
	t := tx.Of(&pay.Payment)
	if pay.isClosedAt(state) {
		m.w.fail(checkOrderOnce, "transaction %s enters batch %d, though its order has ended or has that step", short(pay.id), state.header.Seq)
	}
	if !t.Timely(state.header.Time) {
		m.w.fail("batches are valid", "transaction %s is out of its time", short(pay.id))
	}
	heldBefore := pay.bill.heldAt(state)
	pay.places = append(pay.places, place{state, index})
	m.noteTransaction(pay, state)

	posting, _ := tx.ReadPosting(new(state.body.Payment(index + 1)))
	if posting.Account != pay.From || posting.Transaction != pay.id || heldBefore+posting.Held-posting.Freed != pay.bill.heldAt(state) {
		m.w.fail(checkEntries, "transaction %s has the posting %+v", short(pay.id), posting)
	}
	payer := state.accounts[pay.From]
	payer.Balance += posting.Freed - posting.Held - posting.Fee - t.Sum()
	payer.Nonce += uint64(posting.Counted)
	state.accounts[pay.From] = payer
	state.credit(state.rules.FeeAccount, posting.Fee)
	for i, transfer := range t.Transfers() {
		if paid, ok := tx.ReadTransfer(new(state.body.Payment(index + 2 + i))); !ok || !t.Made(paid, 2+i) {
			m.w.fail(checkEntries, "transaction %s has another transfer at %d", short(pay.id), i)
		}
		state.credit(transfer.To, transfer.Amount)
	}
	return t.Entries()
}

// heldAt is what the bill's steps have yet to pay on the chain that ends at tip, while it is open.
func (b *bill) heldAt(tip *batchState) uint64 {
	var total, paid uint64
	for _, pay := range b.signed {
		if _, entered := pay.placeIn(tip); !entered {
			continue
		}
		t := tx.Of(&pay.Payment)
		if t.IsCancel() {
			return 0
		}
		total, paid = t.Envelope().Total, paid+t.Sum()
	}
	return total - paid
}

// noteTransaction counts what a sweep must reach.
func (m *model) noteTransaction(pay *payment, state *batchState) {
	switch t := tx.Of(&pay.Payment); {
	case t.IsCancel():
		m.w.counts["entered: cancel"]++
	case t.Envelope().Steps > 1:
		m.w.counts["entered: step"]++
	default:
		m.w.counts["entered: transaction"]++
	}
	if pay.Room() > state.rules.MaxBatch {
		m.w.counts["transaction larger than max_batch"]++
	}
	if len(pay.places) > 1 && m.fork() > 0 {
		m.w.counts["transaction in a second batch after a reset"]++
	}
}

// fee is what the receipt at a place must show.
func (at place) fee() uint64 {
	body := at.batch.body
	if new(body.Payment(at.index)).IsLead() {
		posting, _ := tx.ReadPosting(new(body.Payment(at.index + 1)))
		return posting.Fee
	}
	return at.batch.rules.Charge(body.Result(at.index))
}
