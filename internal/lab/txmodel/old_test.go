package txmodel

import (
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// gather returns all that the payer's count stands for, if the book, the table and perhaps an archive have that many.
// The earlier release can't read a transaction's records from an archive, but takes any transfer that a node lists for its own.
func (w *world) gather(v *view, readsTransactions bool) (known []*item, whole bool) {
	archive, listed := w.calm || w.chance(0.5), w.chance(0.5)
	for _, i := range v.items {
		if w.book[i] || v.inTable(i) || i.isTransfer && listed || archive && (i.isPlain() || readsTransactions) {
			known, w.book[i] = append(known, i), true
		}
	}
	if readsTransactions {
		return known, uint64(len(known)) == v.account.Sent() || w.weak == "a migration that believes the book"
	}
	return known, uint64(len(known)) == v.account.Nonce%chain.UsedNoncesFlag
}

func (o order) plain(r row) chain.Order {
	if o.sheet {
		return chain.Order{Payer: payer, Series: o.id, ID: r.debt, Placed: o.placed}
	}
	return chain.Order{Payer: payer, ID: o.id, Placed: o.date()}
}

// oldWallet sees no lasting record, and no flag but as a part of the count.
func (w *world) oldWallet(o order, cancel bool) job {
	return func(wait func()) {
		for date := o.placed + o.made; ; {
			v := w.view(false)
			wait()
			known, whole := slices.DeleteFunc(slices.Clone(v.items), func(i *item) bool { return !v.inTable(i) }), true
			if date <= v.floor {
				known, whole = w.gather(v, false)
			}
			if !whole {
				return
			}
			seen := &view{items: known}
			open := slices.DeleteFunc(slices.Clone(o.rows), func(r row) bool { return seen.find(o.plain(r).Key()) != nil })
			if stopped := o.sheet && seen.find(o.plain(row{}).Key().Stop()) != nil; stopped || len(open) == 0 {
				if stopped || seen.find(o.plain(o.rows[0]).Key()).Outcome == chain.OrderVoided {
					w.tell("cancelled", o, v)
				}
				return
			}
			for _, r := range open {
				w.signPlain(o, r, max(v.second, date), cancel)
				wait()
			}
		}
	}
}

func (w *world) signPlain(o order, r row, since uint64, cancel bool) {
	m := &message{id: o.id, date: o.placed + o.made, saw: -1}
	switch t := r.transfer(); {
	case cancel && o.sheet:
		m.payment = new(o.plain(r).Stop(since))
	case cancel:
		m.payment = new(o.plain(r).Void(since))
	default:
		reference, _ := t.Reference.Short()
		m.payment, m.row = new(o.plain(r).Pay(t.To, t.Amount, reference, since)), &r
	}
	w.send(m)
}

func (w *world) migrate(wait func()) {
	for v := w.view(false); v.cutover() == tx.Never; v = w.view(false) {
		wait()
		known, whole := w.gather(v, true)
		if !whole {
			return
		}
		missing := false
		for _, i := range known {
			old := tx.Import{Key: i.Key}
			if old.Key.InSeries() {
				old.Key = old.Key.Stop()
			} else if i.isPlain() && i.Outcome == chain.OrderPaid {
				old.Terms = order{rows: []row{*i.by.row}, placed: i.by.date}.terms()
			}
			if i.isPlain() && v.order(old.Key).State == tx.Unknown {
				missing = true
				w.signOne(v, order{id: fmt.Sprint("import ", old.Key)}, controller, tx.Step{Imports: []tx.Import{old}})
			}
		}
		if !missing || w.weak == "a migration that ends before its imports are final" {
			w.signOne(v, order{id: "migrate"}, controller, tx.Step{Migrate: &tx.Migrate{Count: v.account.Sent(), Second: v.second}})
		}
	}
}

// oldRest pays the rows that a payroll of the earlier release has left.
func (w *world) oldRest(o order) job {
	return func(wait func()) {
		v := w.view(false)
		wait()
		known, whole := w.gather(v, true)
		seen := &view{items: known}
		if w.verdict(v, o, false) != "old" || !o.sheet || !whole || seen.find(o.plain(row{}).Key().Stop()) != nil {
			return
		}
		left := slices.DeleteFunc(slices.Clone(o.rows), func(r row) bool {
			record := seen.find(o.plain(r).Key())
			return record != nil && record.Outcome == chain.OrderPaid
		})
		if len(left) > 0 {
			w.pay(order{id: o.id + "/rest", rows: left, sheet: true}, controller)(wait)
		}
	}
}
