package ledger

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// ReadList reads the whole cells of a list of payments, and leaves out any transaction that is malformed.
func ReadList(chainID chain.Hash, list []byte) Lot {
	payments, count := make([]chain.Payment, len(list)/chain.PaymentSize), 0
	var transactions [][]byte
	var indexes, malformed []int
	for ; len(list) >= chain.PaymentSize; count++ {
		size, transaction := chain.FirstListed(list)
		if transaction == nil {
			payments[count].Decode(list)
		} else { // without a copy, one that waits long would keep its whole message in memory
			transactions, indexes = append(transactions, slices.Clone(transaction)), append(indexes, count)
		}
		list = list[size:]
	}
	tx.DecodeAll(chainID, transactions, func(i int, t *tx.Signed, err error) {
		if err != nil {
			malformed = append(malformed, indexes[i])
		} else {
			payments[indexes[i]] = t.Handle()
		}
	})
	lot := NewLot(chainID, payments[:count], nil)
	if len(malformed) == 0 {
		return lot
	}
	return lot.Only(func(i int) bool {
		_, bad := slices.BinarySearch(malformed, i)
		return !bad
	})
}

// Signed returns what was signed of a batch of payments, in order: its plain payments, and its transactions' handles.
// indexes has each one's entry, which for a transaction is its lead.
func Signed(chainID chain.Hash, batch *chain.Batch) (lot Lot, indexes []int, err error) {
	transactions, err := tx.FromBatch(chainID, batch)
	if err != nil {
		return Lot{}, nil, err
	}
	most := batch.Len()
	for _, t := range transactions {
		most -= t.Entries() - 1
	}
	most = max(most, len(transactions)) // nothing has held a hostile batch to its transactions' entries yet
	lot.Payments, lot.IDs, indexes = make([]chain.Payment, 0, most), make([]chain.Hash, 0, most), make([]int, 0, most)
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
