package client

import (
	"slices"
	"testing"

	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/must"
)

// A search of 2^26 rows found these two, whose keys are equal in the toy payer's sheet.
func rowsWithOneKey() (one, other Order) {
	return Order{To: payee, Amount: 728, Reference: 61282727}, Order{To: payee, Amount: 521, Reference: 62915520}
}

func sheet(rows ...Order) Payroll { return Payroll{Name: "a", Orders: rows, Corrected: true} }

func TestRowsThatTheLedgerCannotTellApart(t *testing.T) {
	one, other := rowsWithOneKey()
	mended := other
	mended.Reference++
	tell(t, "a sheet with both is refused", func(s story) {
		s.runs(s.wallet(), sheet(one, other), ErrRowsClash)
		s.hasPaid()
		s.runs(s.wallet(), sheet(one, mended), nil)
		s.hasPaid(min(one.Amount, other.Amount), max(one.Amount, other.Amount))
	})
	tell(t, "one does not pass for paid because the other has", func(s story) {
		s.runs(s.wallet(), sheet(one), nil)
		s.runs(s.bookless(), sheet(one, other), ErrRowsClash)
		s.runs(s.wallet(), sheet(other), ErrRowsClash)
		if p := must.Get(s.wallet().Preview(s.soon(), sheet(other, one))); len(p.Clashing) != 2 {
			s.Errorf("the rows %v clash", p.Clashing)
		}
		s.hasPaid(one.Amount)
	})
	tell(t, "nor does it to a book that lacks the other", func(s story) {
		s.runs(s.bookless(), sheet(one), nil)
		s.with(func() { s.liar = "a" })
		s.runs(s.wallet(), sheet(other), ErrRowsClash)
		s.with(func() { s.liar = "" })
		s.passes(week)
		s.prune()
		s.runs(s.open("", "a", "b", "archive"), sheet(other), ErrRowsClash)
		s.runs(s.archived(), sheet(one, mended), nil)
		s.hasPaid(min(one.Amount, other.Amount), max(one.Amount, other.Amount))
	})
	tell(t, "nor when two books sign them from the same second", func(s story) {
		overtaken := sheet(other)
		overtaken.Sending = func(signed []PayrollOutcome) error { // by a wallet from before seals
			s.with(func() {
				s.see(*book.NewRow("a", 0, one.terms(), 0).Unsigned(s.payer.Public(), signed[0].Payment.Since()))
			})
			s.lets(one.Amount)
			return nil
		}
		if o := s.runs(s.wallet(), overtaken, ErrRowsClash); o[0].State != Dropped {
			s.Errorf("the row that lost is %s", o[0].State)
		}
		s.prune()
		s.runs(s.wallet(), sheet(other), ErrRowsClash)
		s.hasPaid(one.Amount)
	})
	for name, end := range map[string]func(story, *Wallet){
		"a refresh": func(s story, w *Wallet) { must.Pass(s, w.Refresh(s.soon())) },
		"a stop":    func(s story, w *Wallet) { s.cancels(w, "a") },
		"a void": func(s story, w *Wallet) {
			_, err := w.Cancel(s.soon(), must.Get(w.Pending(s.soon()))[0].Key)
			must.Pass(s, err)
		},
	} {
		tell(t, "nor does "+name+" take a sent one for paid", func(s story) {
			s.losesUnsealed(s.wallet(), sheet(other))
			s.runs(s.bookless(), sheet(one), nil)
			end(s, s.wallet())
			lost := func(e Entry) bool { return e.State == Dropped && e.Amount == other.Amount }
			if rows := must.Get(s.wallet().Rows(s.soon(), "a")); !slices.ContainsFunc(rows, lost) {
				s.Errorf("the book has %+v", rows)
			}
			s.hasPaid(one.Amount)
		})
	}
}

func TestARowDoesNotPassForAPrunedOneWithItsKey(t *testing.T) {
	one, other := rowsWithOneKey()
	for name, c := range map[string]struct {
		row  Order
		want error
	}{"another row": {other, ErrRowsClash}, "the same row": {one, nil}} {
		tell(t, "until an archive shows that it is "+name, func(s story) {
			s.runs(s.bookless(), sheet(one), nil)
			s.prune()
			p := sheet(c.row, Order{To: payee, Amount: 1})
			for range 2 {
				if o := s.runs(s.wallet(), p, ErrNeedsArchive); o[0].State != Unverified || o[0].Receipt.Status != "" || o[1].State != Paid {
					s.Errorf("got %+v", o)
				}
			}
			s.packs(s.wallet())
			s.runs(s.archived(), p, c.want)
			s.hasPaid(1, one.Amount)
		})
	}
}
