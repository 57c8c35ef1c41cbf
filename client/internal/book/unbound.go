package book

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// mostRowVoids is more rows than anyone cancels one by one. A stop is cheaper, but also ends the rows that are added later.
const mostRowVoids = 100

// UnboundCancels returns the unsigned voids and stops for the cancels that a nonce wallet made, and that the ledger has no record of.
func (b *Book) UnboundCancels(since uint64) (payments []chain.Payment) {
	if b.Released == "" {
		return nil
	}
	byPayroll := map[string][]*Entry{}
	for _, e := range b.entriesAtHand(func(e *Entry) bool { return e.State != Paid && e.Placed == 0 && !IsReleasedKey(e.Key) }) {
		if plain := Plain(e.Payroll); plain != e.Payroll { // every device looks there
			e = e.Under(plain).From(e.State, e.Since)
		}
		byPayroll[e.Payroll] = append(byPayroll[e.Payroll], e)
	}
	isOther := func(e *Entry) bool { return (e.State != Cancelled || e.Since != 0) && !e.IsGivenUpByNonce() }
	for name, entries := range byPayroll {
		if name != "" && len(entries) > mostRowVoids {
			if began, _ := b.Began(name, 0); began == 0 && !slices.ContainsFunc(entries, isOther) {
				payments = append(payments, Series(b.Payer, name, 0, 0).Stop(since))
				continue
			}
		}
		for _, e := range slices.DeleteFunc(entries, isOther) {
			o := e.Order(b.Payer)
			_, ended := b.First(o.Key(), 0)
			if _, stopped := b.First(o.Key().Stop(), 0); !ended && !stopped {
				payments = append(payments, o.Void(since))
			}
		}
	}
	return payments
}
