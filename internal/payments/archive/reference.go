package archive

import (
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/tx"
)

// searchedAtOnce bounds one call's work, since references have no index.
const searchedAtOnce = 10_000

// WithReference is PaymentsIn for the payments that have a reference.
func (j Joined) WithReference(reference tx.Reference, p Period, q history.Query) (api.AccountHistory, error) {
	other := func(row api.AccountPayment) bool { return tx.ReferenceOf(&row.Payment) != reference }
	// Only a page's end has a cursor, so a search that finds too many is made shorter.
	for limit, searched := q.Limit, searchedAtOnce; ; searched /= 4 {
		q.Limit = max(searched, limit)
		page, err := j.PaymentsIn(p, q)
		page.Payments, page.Reverted = slices.DeleteFunc(page.Payments, other), slices.DeleteFunc(page.Reverted, other)
		if err != nil || max(len(page.Payments), len(page.Reverted)) <= limit {
			return page, err
		}
	}
}
