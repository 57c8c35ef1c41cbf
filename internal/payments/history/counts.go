package history

import (
	"encoding/binary"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// countPayments counts a batch as people do. A transaction is as many payments as it has transfers, and one if it has
// none, as a plain cancel is. Its postings are no payments, nor are the entries of a replay or of a change of rules.
func countPayments(stored *chain.Batch) (payments uint32) {
	afterLead := false
	for i := range stored.Len() {
		switch entry := (chain.Payment{Nonce: binary.BigEndian.Uint64(stored.Body[i*chain.EntrySize+nonceAt:])}); {
		case entry.IsLead():
			payments, afterLead = payments+1, true
		case entry.IsTransfer() && afterLead:
			afterLead = false
		case entry.Kind() != chain.KindSpare && entry.Kind() != chain.KindChange:
			payments++
		}
	}
	return payments
}

// PaymentsAbove counts the payments in the announced blocks above a height.
func (h *History) PaymentsAbove(height chain.Height) uint64 {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.line.head().payments - h.line.block(min(max(height, h.line.base), h.line.height())).payments
}

// PaymentsOf counts a block's payments. It can't for one that is archived, or that an earlier release indexed.
func (h *History) PaymentsOf(block *api.Block) (payments uint64, known bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	known = block.Height > h.line.base && h.line.block(block.Height).hash == block.Hash
	for _, b := range h.line.added(block.Height-1, block.Height) {
		payments, known = payments+uint64(b.payments), known && b.counted
	}
	return payments, known
}
