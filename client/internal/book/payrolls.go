package book

import (
	"cmp"
	"iter"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// ReadRows calls read for so many rows, on all cores. Once the annex is unpacked, reading changes nothing in the book.
func (b *Book) ReadRows(rows int, read func(row int)) {
	b.unpack()
	cores.Split(rows, func(from, to int) {
		for row := from; row < to; row++ {
			read(row)
		}
	})
}

// LearnTerms takes in the terms behind some records. They are zero where no node has the payment.
func (b *Book) LearnTerms(proven map[chain.OrderRecord]Terms) {
	for r, t := range proven {
		b.paidOn[r] = cmp.Or(t, b.paidOn[r])
	}
}

// CheckPayrollDate refuses a second payroll under one name.
func (b *Book) CheckPayrollDate(name string, placed uint64) error {
	if note, known := b.Payrolls[name]; known {
		return (&Entry{Key: name, Placed: note.Placed}).DiffersFrom(&Entry{Placed: placed})
	}
	return nil
}

// paidRecords yields the records of payment in the series of a payroll's rounds, each with its round. A forward is no row.
func (b *Book) paidRecords(name string, placed uint64) iter.Seq2[chain.OrderRecord, int] {
	return func(yield func(chain.OrderRecord, int) bool) {
		forward := b.Rounds(name, placed).forwardOrder().Key()
		for round := range b.Rounds(name, placed).Open() + 1 {
			for _, records := range b.InSeries(Series(b.Payer, name, placed, round).Key().Series) {
				for _, r := range records {
					if r.Outcome == chain.OrderPaid && r.Meets(placed) && r.Key != forward && !yield(r.OrderRecord, round) {
						return
					}
				}
			}
		}
	}
}

// PaidOnUnknownTerms returns a payroll's records of payment that no row of the book owns, and that have not been looked up.
func (b *Book) PaidOnUnknownTerms(name string, placed uint64) (unknown []chain.OrderRecord) {
	series := map[uint32]bool{}
	for r := range b.paidRecords(name, placed) {
		if _, known := b.paidOn[r]; !known {
			unknown, series[r.Key.Series] = append(unknown, r), true
		}
	}
	if !slices.ContainsFunc(unknown, func(r chain.OrderRecord) bool { return b.open[r.Key] == "" }) {
		return unknown
	}
	for _, e := range b.orders {
		if p := e.Payment; e.State == Paid && !e.Unproven && e.HasPaid() && series[p.OrderKey().Series] {
			b.paidOn[chain.OrderRecord{Key: p.OrderKey(), Second: e.Receipt.Time.Seconds(), Since: p.Since(), Outcome: chain.OrderPaid}] = e.Terms()
		}
	}
	return slices.DeleteFunc(unknown, func(r chain.OrderRecord) bool { _, known := b.paidOn[r]; return known })
}

// Began returns the second of a payroll's first record, or 0, and whether any is of a payment.
func (b *Book) Began(name string, placed uint64) (second uint64, paid bool) {
	for round := range b.Rounds(name, placed).Open() + 1 {
		for _, records := range b.InSeries(Series(b.Payer, name, placed, round).Key().Series) {
			for _, r := range records {
				if r.Meets(placed) {
					second, paid = min(cmp.Or(second, r.Second), r.Second), paid || r.Outcome == chain.OrderPaid
				}
			}
		}
	}
	return second, paid
}
