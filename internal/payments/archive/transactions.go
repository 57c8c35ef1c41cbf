package archive

import (
	"cmp"
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/attached"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/tx"
)

// A batch's transactions follow its tops in that table, padded to whole rows. Its body tells whether it has any.
const topBytes = len(chain.Hash{})

func appendTransactions(tops []byte, batch *chain.Batch) []byte {
	if len(batch.Attached) == 0 {
		return tops
	}
	tops = attached.Append(tops, batch)
	return append(tops, make([]byte, (topBytes-len(tops)%topBytes)%topBytes)...)
}

func (a *Archive) transactionsOf(row *batchRow) attached.Reader {
	first := row.Tops + uint64(topsOf(row.Header.Count))
	return func(offset, size int) ([]byte, error) {
		skipped := offset % topBytes
		rows, err := a.tops.Read(first+uint64(offset/topBytes), (skipped+size+topBytes-1)/topBytes)
		if err != nil {
			return nil, err
		}
		return rows[skipped:][:size], nil
	}
}

func (a *Archive) readBatch(row *batchRow) (batch *chain.Batch, err error) {
	batch = &chain.Batch{Header: row.Header}
	batch.Body, err = a.payments.Read(row.Payments, int(row.Header.Count))
	if err != nil {
		return nil, err
	}
	for range batch.Leads() {
		batch.Attached, err = a.transactionsOf(row).All(batch.Len())
		break
	}
	return batch, err
}

// transaction reads that of a lead in the batch that was last read.
func (r *reading) transaction(lead *api.AccountPayment) (*tx.Signed, error) {
	bytes, err := r.transactionsOf(&r.batch).Find(&lead.Payment, int(lead.Receipt.Index), int(r.batch.Header.Count))
	if errors.Is(err, attached.ErrWrong) {
		err = misplaced(&r.tops, r.batch.Tops)
	}
	if err != nil {
		return nil, err
	}
	return tx.Decode(r.chainID, bytes)
}

func (r *reading) feeAt(lead uint32) (uint64, error) {
	return history.FeeOf(lead, r.batch.Header.Count, func(index uint32) (chain.Payment, error) {
		entry, err := r.payments.Read(r.batch.Payments+uint64(index), 1)
		if err != nil {
			return chain.Payment{}, err
		}
		return chain.DecodePayment(entry), nil
	})
}

// Transaction returns the bytes of the one with an ID, or history.ErrUnknown.
func (a *Archive) Transaction(id chain.Hash) ([]byte, error) {
	r := reading{Archive: a}
	found, err := r.byID(id)
	if err != nil || !found.Payment.IsLead() {
		return nil, cmp.Or(err, history.ErrUnknown)
	}
	t, err := r.transaction(&found)
	if err != nil {
		return nil, err
	}
	return t.Bytes(), nil
}

// transactionFate is fate for a handle. It takes every block in which the transaction could be, to show that it is in none.
func (j Joined) transactionFate(p *chain.Payment, id chain.Hash) (history.Record, error) {
	dropped, err := j.Recent.Refused(p, id)
	if err != nil {
		return dropped, err
	}
	// Recent history was read first. The archive then has all that it has lost meanwhile.
	covered := j.reachesBack(p.Since())
	found, err := j.Past.Payment(id)
	if errors.Is(err, history.ErrUnknown) && covered && j.reachesBack(p.Since()) {
		return dropped, nil
	}
	return history.Record{Receipt: found.Receipt, Payment: found.Payment}, err
}
