package txmodel

import (
	"encoding/binary"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
)

// An order's rows are sorted by debt.
type order struct {
	id           string
	rows         []row
	placed, made uint64
	sheet        bool
	space        chain.Key
}

func (o order) date() uint64 {
	if o.sheet {
		return 0
	}
	return o.placed + o.made
}

func (o order) envelope() tx.Envelope {
	e := tx.Envelope{Payer: tx.Authority{Account: payer}, Space: o.space, ID: tx.HashID(o.id), Date: o.date(), Made: o.made > 0, MaxFee: 100}
	if o.sheet {
		e.Placed = o.placed
	}
	return e
}

func (o order) steps() (steps []tx.Step) {
	for _, r := range o.rows {
		steps = append(steps, tx.Step{Transfers: []tx.Transfer{r.transfer()}})
	}
	return steps
}

// terms are a lasting order's.
func (o order) terms() tx.Terms {
	return must.Get(tx.NewDraft(tx.Envelope{Payer: tx.Authority{Account: payer}, Placed: o.placed}, o.steps()...)).Envelope().Terms()
}

// A signer is a key, and the ID of the order that made its grant.
type signer struct{ key, grant string }

var controller = signer{key: "first key"}

// draft takes its since from the view, so that the loser of a race for an ID can never enter. It is nil if the grant has ended.
func (w *world) draft(v *view, o order, who signer, steps ...tx.Step) *tx.Draft {
	e := o.envelope()
	e.Payer.Keyholders, e.Since = tx.OneKey(address(who.key)), max(v.second, o.made)
	switch w.weak {
	case "since from the clock":
		e.Since = max(w.now, o.made)
	case "since raised to a caller's date":
		e.Since = max(e.Since, e.Date)
	}
	if e.Expiry = e.Since + tx.MaxLife; e.Lasting() {
		e.Cutover = v.cutover()
	}
	if who.grant != "" {
		e.Payer.Grant = keyOf(who.grant, 0)
		if g, exists := v.grants()[e.Payer.Grant]; exists && w.chance(0.9) {
			e.Expiry = min(e.Expiry, g.End)
		}
	}
	if e.Expiry < max(e.Since, e.Date) {
		return nil
	}
	d := must.Get(tx.NewDraft(e, steps...))
	if err := d.Add(tx.Signature{By: e.Payer.Keyholders.Keys[0]}); err != nil {
		panic(err)
	}
	return d
}

func (w *world) sign(v *view, d *tx.Draft, o order, who signer, step int) {
	if d == nil {
		return
	}
	m := &message{signed: must.Get(d.Step(step)), id: o.id, date: o.date(), signer: who, saw: len(v.items)}
	if len(m.signed.Transfers()) > 0 {
		m.row = &o.rows[step]
	}
	w.send(m)
}

func (w *world) signOne(v *view, o order, who signer, step tx.Step) {
	w.sign(v, w.draft(v, o, who, step), o, who, 0)
}

// verdict says how an order has ended, or nothing. That its ID has no stamp is only a node's word.
func (w *world) verdict(v *view, o order, hidden bool) string {
	e := o.envelope()
	if e.Lasting() && v.cutover() == tx.Never {
		return "migrate first"
	}
	if o.sheet && v.cutover() != 0 && w.weak != "no search for an old payroll" {
		for _, date := range []uint64{0, o.placed} {
			if v.order(chain.Order{Payer: payer, Series: o.id, Placed: date}.Key().Stop()).State != tx.Unknown {
				return "old"
			}
		}
	}
	undated := v.order(e.UndatedKey())
	switch record := v.find(e.Key()); {
	case !e.Lasting() && record != nil && record.Outcome == chain.OrderPaid && *record.by.row != o.rows[0]:
		return "other terms"
	case !e.Lasting() && record != nil:
		return [...]string{chain.OrderPaid: "paid", chain.OrderFailed: "failed", chain.OrderVoided: "cancelled"}[record.Outcome]
	case e.Lasting() && undated.State != tx.Unknown:
		return lastingVerdict(undated, o)
	case !e.Made && !hidden && (undated.State != tx.Unknown || v.stamped(e.UndatedKey())):
		return "taken"
	}
	return ""
}

func lastingVerdict(record tx.Order, o order) string {
	switch {
	case record.State == tx.Open:
		return ""
	case record.State == tx.Cancelled || record.Terms == tx.Terms{}:
		return record.State.String()
	case o.rows != nil && record.Terms != o.terms():
		return "other terms"
	}
	return "paid"
}

// settle is the wallet's one loop. It keeps nothing between two calls.
func (w *world) settle(wait func(), o order, who signer, cancel, committed bool) *view {
	for {
		v := w.view(committed || w.weak == "proofs that are not anchored")
		wait()
		if ended := w.verdict(v, o, !w.calm && w.chance(0.2)); ended != "" {
			if !committed {
				w.tell(ended, o, v)
			}
			return v
		}
		record := v.order(new(o.envelope()).Key())
		if cancel {
			w.signOne(v, o, who, tx.Step{Cancel: true})
			continue
		} else if record.State == tx.Open && record.Terms != o.terms() {
			w.tell("other terms", o, v)
			return v
		}
		d := w.draft(v, o, who, o.steps()...)
		for step := range o.rows {
			if !record.Steps.Has(step) {
				w.sign(v, d, o, who, step)
				wait()
			}
		}
	}
}

func (w *world) pay(o order, who signer) job {
	return func(wait func()) { w.settle(wait, o, who, false, false) }
}

func (w *world) cancel(o order, who signer) job {
	return func(wait func()) { w.settle(wait, o, who, true, false) }
}

// change makes or ends grants, or replaces the controller. Once that is final, a signer that it names may pay no more.
func (w *world) change(id string, who signer, step tx.Step, bars ...signer) job {
	return func(wait func()) {
		v := w.view(false)
		for ; v.order(keyOf(id, 0)).State == tx.Unknown; v = w.view(false) {
			wait()
			w.signOne(v, order{id: id}, who, step)
		}
		for _, ended := range bars {
			if at, barred := w.barred[ended]; !barred || len(v.credits) < at {
				w.barred[ended] = len(v.credits)
			}
		}
	}
}

// thief signs with any since that can still enter, and with a total that may be less than its steps pay.
func (w *world) thief(who signer) job {
	const totalAt = 104
	return func(wait func()) {
		v, o := *w.view(true), order{id: fmt.Sprint("loot ", w.rand.Uint64()), sheet: true}
		for step := range 1 + w.rand.IntN(2) {
			o.rows = append(o.rows, row{fmt.Sprint(o.id, step), "thief", 1 + w.rand.Uint64N(4)})
		}
		v.second = w.now - tick*w.rand.Uint64N(3)
		d, total := w.draft(&v, o, who, o.steps()...), 1+w.rand.Uint64N(4)
		for step := range o.rows {
			encoded := slices.Clone(must.Get(d.Step(step)).Bytes())
			if len(o.rows) > 1 {
				binary.BigEndian.PutUint64(encoded[totalAt:], total)
			}
			if signed, err := tx.Parse(encoded); err == nil {
				w.send(&message{signed: signed, id: o.id, row: &o.rows[step], signer: who, saw: -1})
			}
		}
		wait()
	}
}

// meddle has a merchant try to cancel one of the payer's own orders.
func (w *world) meddle(o order, who signer) job {
	return func(wait func()) {
		w.signOne(w.view(true), o, who, tx.Step{Cancel: true})
		wait()
	}
}
