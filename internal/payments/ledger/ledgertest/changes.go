package ledgertest

import (
	"crypto/sha256"

	"harbor.example/kestrel/chain"
)

// Changes are due at any time. Their fee accounts are now old and now new, and each number goes both up and down.
var Changes = func() (changes []chain.LedgerChange) {
	for n := range 1000 {
		changes = append(changes, chain.LedgerChange{Number: uint64(n + 1), Date: chain.Time(n), Rules: chain.LedgerRules{
			Fee: uint64(n * 7 % 5), FeeAccount: Address(n*37%200 + 1), OpeningFee: uint64((n + 1) % 3 * 20),
			NewAccounts: 1, MaxBatch: 5 + n*13%30, OrderTable: []int{600, 5, 20_000, 40}[n%4],
		}})
	}
	return changes
}()

// Amend returns the ledger and the body after batch seq, which passes over so many Changes and makes the next.
func (m *Model) Amend(seq uint64, at chain.Time, passed int) (next *Model, body []byte) {
	next = m.clone()
	c := Changes[m.changes+passed]
	next.Rules, next.Time, next.changes = c.Rules, at, m.changes+passed+1
	next.amendments = chain.Digest("kestrel/amendments/v1", []chain.Hash{m.amendments, sha256.Sum256(c.Body())}, seq, uint64(at))
	next.Orders.Resize(c.Rules.OrderTable)
	next.credit(c.Rules.FeeAccount, 0)
	return next, c.Body()
}
