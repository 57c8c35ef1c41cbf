package client

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/sharedlog"
)

func (s story) isPacked(w *Wallet) (packed bool) {
	must.Pass(s, w.shelf.Use(s.soon(), func(b *book.Book) { packed = len(*b.Annex()) > 0 }))
	return packed
}

// packs has a wallet write its book afresh, by outdating most of what a small one has ever held.
func (s story) packs(w *Wallet) {
	must.Pass(s, w.shelf.Use(s.soon(), func(b *book.Book) {
		b.Write(book.Page{Orders: slices.Repeat([]*book.Entry{{Key: "scrap", State: Cancelled}}, 2*book.SpareEntries)})
		b.Write(book.Page{Withdrawn: []string{"scrap"}})
	}))
}

func (s story) bookFile() string { return must.Get(filepath.Glob(filepath.Join(s.dir, "*.orders")))[0] }

func TestABookKnowsAllThatIsInItsAnnex(t *testing.T) {
	tell(t, "a large payroll goes there, and single orders leave it unread", func(s story) {
		payroll := payrollOf("a", upTo(book.SpareEntries)...)
		rows := s.runs(s.wallet(), payroll, nil)
		w := s.wallet()
		if s.pays(w, s.dated(5000)); !s.isPacked(w) {
			s.Error("one order has read the annex")
		}
		s.passes(week)
		s.prune()
		if s.pays(w, invoice(5001)); !s.isPacked(w) { // this one must count all of the key's records
			s.Error("an order with no date has read the annex")
		}
		if !must.Get(s.wallet().Has(s.soon(), rows[7].Key)) || len(must.Get(s.wallet().Rows(s.soon(), "a"))) != len(rows) {
			s.Error("the book has lost rows")
		}
		s.runs(s.wallet(), payroll, nil)
		s.runs(s.wallet(), payrollOf("b", 7), ErrPayrollRepeated)
		s.hasPaid(append(upTo(book.SpareEntries), 5000, 5001)...)
	})
	tell(t, "an undated order passes over it by the count, unless another device has paid since", func(s story) {
		s.runs(s.wallet(), payrollOf("a", upTo(book.SpareEntries)...), nil)
		s.passes(5 * time.Second)
		w := s.wallet()
		if s.pays(w, invoice(5000)); !s.isPacked(w) {
			s.Error("the order has read the annex")
		}
		ones := slices.Repeat([]uint64{1}, book.SpareEntries)
		next := payrollOf("b", ones...)
		next.Repeats = true
		s.runs(s.wallet(), next, nil)
		s.pays(s.bookless(), invoice(5001))
		s.passes(5 * time.Second)
		s.pays(s.wallet(), invoice(5001))
		s.hasPaid(slices.Concat(ones, upTo(book.SpareEntries), []uint64{5000, 5001})...)
	})
	tell(t, "damage there is found at once", func(s story) {
		s.runs(s.wallet(), payrollOf("a", 1, 2), nil)
		s.packs(s.wallet())
		path := s.bookFile()
		must.Pass(s, os.WriteFile(path, []byte(strings.Replace(string(must.Get(os.ReadFile(path))), `"amount":"2"`, `"amount":"3"`, 1)), 0o600))
		s.fails(s.wallet(), s.dated(5), sharedlog.ErrDamaged)
	})
}
