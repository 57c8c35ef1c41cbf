package ledger

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// ReadList reads the whole cells of a list of payments, and leaves out any transaction that is malformed.
func ReadList(chainID chain.Hash, list []byte) Lot {
	payments := make([]chain.Payment, len(list)/chain.PaymentSize)
	count := 0
	for len(list) >= chain.PaymentSize {
		size, transaction := chain.FirstListed(list)
		if transaction == nil {
			payments[count].Decode(list)
			count++
		} else if handle, err := readHandle(chainID, transaction); err == nil {
			payments[count] = handle
			count++
		}
		list = list[size:]
	}
	return NewLot(chainID, payments[:count], nil)
}

// readHandle copies the bytes, or one transaction that waits long would keep its whole message in memory.
func readHandle(chainID chain.Hash, transaction []byte) (chain.Payment, error) {
	t, err := tx.Decode(chainID, append([]byte(nil), transaction...))
	if err != nil {
		return chain.Payment{}, err
	}
	return t.Handle(), nil
}

// Signed returns what was signed of a batch of payments, in order: its plain payments, and its transactions' handles.
// indexes has each one's entry, which for a transaction is its lead.
func Signed(chainID chain.Hash, batch *chain.Batch) (lot Lot, indexes []int, err error) {
	transactions, err := tx.FromBatch(chainID, batch)
	if err != nil {
		return Lot{}, nil, err
	}
	lot.Payments, lot.IDs, indexes = make([]chain.Payment, 0, batch.Len()), make([]chain.Hash, 0, batch.Len()), make([]int, 0, batch.Len())
	for i, id := range batch.IDs(chainID) {
		p := batch.Payment(i)
		if p.IsLead() {
			p, transactions = transactions[0].Handle(), transactions[1:]
		} else if !p.Signed() {
			continue
		}
		lot.Payments, lot.IDs, indexes = append(lot.Payments, p), append(lot.IDs, id), append(indexes, i)
	}
	return lot, indexes, nil
}
