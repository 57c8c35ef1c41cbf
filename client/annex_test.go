package client

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/sharedlog"
)

func (s story) isPacked(w *Wallet) (packed bool) {
	must.Pass(s, w.shelf.use(s.soon(), func(b *book) { packed = len(b.sheets) > 0 }))
	return packed
}

// packs has a wallet write its book afresh, however small that is.
func (s story) packs(w *Wallet) {
	must.Pass(s, w.shelf.use(s.soon(), func(b *book) { b.outdated = 1 << 20; b.write(page{}) }))
}

func TestABookKnowsAllThatIsInItsAnnex(t *testing.T) {
	tell(t, "a large payroll goes there, and single orders leave it unread", func(s story) {
		payroll := payrollOf("a", upTo(spareEntries)...)
		rows := s.runs(s.wallet(), payroll, nil)
		w := s.wallet()
		if s.pays(w, s.dated(5000)); !s.isPacked(w) || len(w.shelf.book.orders) != 1 {
			s.Errorf("one order has read %d", len(w.shelf.book.orders))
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
		s.hasPaid(append(upTo(spareEntries), 5000, 5001)...)
	})
	tell(t, "an undated order passes over it by the count, unless another device has paid since", func(s story) {
		s.runs(s.wallet(), payrollOf("a", upTo(spareEntries)...), nil)
		s.passes(5 * time.Second)
		w := s.wallet()
		if s.pays(w, invoice(5000)); !s.isPacked(w) {
			s.Error("the order has read the annex")
		}
		ones := slices.Repeat([]uint64{1}, spareEntries)
		next := payrollOf("b", ones...)
		next.Repeats = true
		s.runs(s.wallet(), next, nil)
		s.pays(s.bookless(), invoice(5001))
		s.passes(5 * time.Second)
		s.pays(s.wallet(), invoice(5001))
		s.hasPaid(slices.Concat(ones, upTo(spareEntries), []uint64{5000, 5001})...)
	})
	tell(t, "it is the same book however often it is packed", func(s story) {
		state := func(w *Wallet) (orders string, records []record, beyond map[moment]uint64) {
			must.Pass(s, w.shelf.use(s.soon(), func(b *book) {
				beyond, records = maps.Clone(b.beyond), b.all()
				orders = string(must.Get(json.Marshal(b.entries(func(*Entry) bool { return true }))))
				if !maps.Equal(beyond, b.beyond) {
					s.Errorf("unpacking changed the count from %v to %v", beyond, b.beyond)
				}
			}))
			slices.SortFunc(records, func(a, b record) int { return a.Key.Compare(b.Key) })
			return orders, records, beyond
		}
		for i, name := range []string{"a", "b", "c"} {
			w, amount := s.wallet(), uint64(10*i)
			s.runs(w, payrollOf(name, amount+1, amount+2), nil)
			s.pays(w, s.dated(amount+3))
			orders, records, beyond := state(w)
			s.packs(s.wallet())
			s.packs(s.wallet())
			if o, r, b := state(s.wallet()); o != orders || !slices.Equal(r, records) || !maps.Equal(b, beyond) || !s.isPacked(s.wallet()) {
				s.Fatalf("the book had\n%s %v %v, and now has\n%s %v %v", orders, records, beyond, o, r, b)
			}
		}
	})
	tell(t, "damage there is found at once", func(s story) {
		s.runs(s.wallet(), payrollOf("a", 1, 2), nil)
		s.packs(s.wallet())
		path := must.Get(filepath.Glob(filepath.Join(s.dir, "*.orders")))[0]
		must.Pass(s, os.WriteFile(path, []byte(strings.Replace(string(must.Get(os.ReadFile(path))), `"amount":"2"`, `"amount":"3"`, 1)), 0o600))
		s.fails(s.wallet(), s.dated(5), sharedlog.ErrDamaged)
	})
}

func TestAPageInPiecesIsTheSamePage(t *testing.T) {
	var rows []*Entry
	for _, amount := range upTo(2*sheetSize + 1) {
		rows = append(rows, newRow("a", 0, terms{payee, amount, 0}, 0))
	}
	records := []record{{Seq: 1}, {Seq: 2}}
	for i, p := range []page{{}, {Orders: rows}, {Records: records}, {Compared: 1}, {Orders: rows[:1], Records: records, Withdrawn: []string{"k"}}} {
		var read page
		must.Pass(t, json.Unmarshal(slices.Concat(must.Get(p.Pieces())...), &read))
		if !reflect.DeepEqual(read, p) {
			t.Errorf("page %d is read back as another", i)
		}
	}
}

func TestARowKeepsItsKey(t *testing.T) {
	sum := sha256.Sum256([]byte(`"a \"b\"" ` + payee.String() + " 5 6 7"))
	if got := newRow(`a "b"`, 0, terms{payee, 5, 6}, 7).Key; got != fmt.Sprintf("row-%x", sum[:12]) {
		t.Errorf("got %s", got)
	}
}
