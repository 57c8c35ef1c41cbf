package client

import (
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/cores"
)

// clashing lists the rows that share their key in the ledger, and the new ones that have a missing row's.
// A record names no terms, so one row's would close the other too.
func clashing(payer chain.Key, entries []*book.Entry, missing []*book.Entry) (rows []int) {
	keys := make([]chain.OrderKey, len(entries))
	cores.Split(len(keys), func(from, to int) {
		for i := from; i < to; i++ {
			keys[i] = entries[i].Order(payer).Key()
		}
	})
	rowWith := make(map[chain.OrderKey]int, len(keys))
	for i, key := range keys {
		if other, taken := rowWith[key]; taken {
			rows = append(rows, other, i)
		} else if entries[i].Displaced() {
			rows = append(rows, i)
		}
		rowWith[key] = i
	}
	for i := range missing {
		if row, taken := rowWith[missing[i].Order(payer).Key()]; taken && entries[row].Number == 0 {
			rows = append(rows, row)
		}
	}
	slices.Sort(rows)
	return slices.Compact(rows)
}

// checkKeys looks again once a row has been displaced, or followed to a later attempt, which has another key than was planned.
func (r *payrun) checkKeys() error {
	entries, followed := make([]*book.Entry, len(r.rows)), false
	for i, row := range r.rows {
		entries[i], followed = row.entry, followed || row.entry.Displaced() || row.entry.Try > 0 || row.entry.Round > 0
	}
	if !followed {
		return nil
	} else if rows := clashing(r.payer, entries, nil); rows != nil {
		return fmt.Errorf("%w: see the orders %v", ErrRowsClash, rows)
	}
	return nil
}
