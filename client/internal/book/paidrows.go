package book

import (
	"fmt"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
)

// A payroll's series has only 20 bits, so a record in it may be another payroll's. A row's key covers the whole name.

// twinsTried is shared among the terms that are looked for. It is how many equal rows may have stayed unpaid before one that paid.
const twinsTried = 250_000

// PaidBesides returns the rows that the ledger has paid under a payroll's name, but for those that are Paid among the known ones.
// One whose terms no node shows is Unverified, and has a key that names its record.
func (b *Book) PaidBesides(name string, placed uint64, known []*Entry, s Sight) (rows []*Entry) {
	owned, equals := make(map[chain.OrderKey]bool, len(known)), map[Terms]int{}
	for _, e := range known {
		if e.State == Paid {
			owned[e.Payment.OrderKey()] = true
		}
	}
	rounds, namesakes := b.Rounds(name, placed), map[[2]uint64]bool{}
	isNamesakes := func(round int, second uint64) bool {
		at := [2]uint64{uint64(round), second}
		if _, known := namesakes[at]; !known {
			namesakes[at] = rounds.IsNamesakes(round, second)
		}
		return namesakes[at]
	}
	for r, round := range b.paidRecords(name, placed) {
		switch t := b.paidOn[r]; {
		case owned[r.Key] || (t == Terms{} && isNamesakes(round, r.Second)):
		case t == Terms{}:
			rows = append(rows, &Entry{Key: fmt.Sprintf("%s%d-%d", rowPrefix, r.Key.Series, r.Key.Number), State: Unverified, Payroll: name, Placed: placed})
		default:
			equals[t]++
		}
	}
	lastTwin := map[Terms]int{}
	for _, e := range known {
		if t := e.Terms(); equals[t] > 0 {
			lastTwin[t] = max(lastTwin[t], e.Twin)
		}
	}
	gap := max(twinsTried/max(len(equals), 1), 8)
	for t, left := range equals {
		for twin, end := 0, lastTwin[t]+gap; twin <= end && left > 0; twin++ {
			if e := b.Settled(NewRow(name, placed, t, twin), s); e.State == Paid && !owned[e.Payment.OrderKey()] {
				rows, left, end = append(rows, e), left-1, max(end, twin+gap)
			}
		}
	}
	slices.SortFunc(rows, func(a, b *Entry) int { return strings.Compare(a.Key, b.Key) })
	return rows
}

// HasMadeAll reports whether the book has an entry for each order that an account has paid.
func (b *Book) HasMadeAll(account chain.Account) bool {
	known, _ := b.used(account)
	for _, r := range b.all() {
		if r.Outcome != chain.OrderPaid || b.open[r.Key] != "" || b.references[r.OrderRecord] == forwardReference {
			known++
		}
	}
	for _, e := range b.orders {
		if e.State == Paid && e.Payment != nil && e.Payment.Kind() == chain.KindOrder {
			known++
		}
	}
	return known == account.Sent()
}

// SealBeforeLastVoid returns the second in which the payroll's sheet had last changed when one of some rows was last voided, or 0, and that sheet's hash if it is known.
func (b *Book) SealBeforeLastVoid(rows []*Entry, s Sight) (sealed, sheet uint64) {
	for _, e := range rows {
		if e.State != Cancelled {
			continue
		}
		rounds := b.Rounds(e.Payroll, e.Placed)
		void, _ := b.LastOutcome(e, s)
		for round := range rounds.Free() {
			if seal, found := rounds.Seal(round); found && void.Outcome == chain.OrderVoided && sealed <= seal.Second && seal.Second <= void.Second {
				sealed = seal.Second
				sheet, _ = rounds.Sheet(round)
			}
		}
	}
	return sealed, sheet
}
