package client

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// findClashing lists the rows that share their key in the ledger. A record names no terms, so one row's would close the other too.
func (p *Preview) findClashing(payer chain.Key) {
	keys := make([]chain.OrderKey, len(p.entries))
	cores.Split(len(keys), func(from, to int) {
		for i := from; i < to; i++ {
			keys[i] = p.entries[i].order(payer).Key()
		}
	})
	rowWith := make(map[chain.OrderKey]int, len(keys))
	for i, key := range keys {
		if other, taken := rowWith[key]; taken {
			p.Clashing = append(p.Clashing, other, i)
		}
		rowWith[key] = i
	}
	for i := range p.Missing {
		if row, taken := rowWith[p.Missing[i].order(payer).Key()]; taken && p.entries[row].Number == 0 {
			p.Clashing = append(p.Clashing, row)
		}
	}
	slices.Sort(p.Clashing)
}
