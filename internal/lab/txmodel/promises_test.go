package txmodel

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
)

// inspect checks what must hold at all times.
func (w *world) inspect() {
	head, final := w.head(), w.views[w.final]
	debts, stolen := map[string]bool{}, uint64(0)
	for i, c := range head.credits {
		_, cancelled := w.cancelled[[2]string{c.id, c.debt}]
		barredAt, barred := w.barred[c.signer]
		check(!debts[c.debt], "a debt was paid twice")
		check(!cancelled, "a debt was paid after a final cancel")
		for _, e := range w.excluded {
			check(!e.covers(c.id) || slices.Contains(e.rows, c.row), "a row paid after a command that excluded it had succeeded")
		}
		check(!barred || i < barredAt, "a key paid after its end was final")
		if debts[c.debt] = true; c.to == "thief" {
			stolen += c.amount
		}
	}
	for name, r := range w.paid {
		check(slices.ContainsFunc(final.credits, func(c credit) bool { return c.id == name[0] && c.row == r }), "a device said paid of what is not final")
	}
	check(stolen <= limit*(w.now/tx.MinPeriod-start/tx.MinPeriod+1), "a thief passed the limit")

	sum := must.Get(head.proven(tx.Query{Kind: tx.KindGrant}, tx.Query{Kind: tx.KindHold}).Reserved())
	for _, balance := range w.balances() {
		check(balance <= w.supply && sum <= w.supply, "a balance or a hold is below zero")
		sum += balance
	}
	check(sum == w.supply && w.state.Sum() == w.supply, "money was made or lost")
}

// inspectID checks that a caller's ID has one date at a time. A plain dated order takes no ID and heeds none.
func (w *world) inspectID(m *message, before *view) {
	var undated chain.OrderKey
	if m.signed != nil {
		e := m.signed.Envelope()
		if undated = e.UndatedKey(); e.Made || e.Lasting() && before.order(undated).State != tx.Unknown {
			return
		}
	} else if undated = m.payment.OrderKey(); m.date != 0 || undated.InSeries() {
		return
	}
	check(before.order(undated).State == tx.Unknown, "an order took the ID of a lasting one")
	for at, i := range before.items {
		if rival := !i.isTransfer && (i.Key == undated || !i.isPlain() && i.by.signed.Envelope().UndatedKey() == undated); rival {
			check(!before.inTable(i) || w.now-i.Second >= day, "an order took an ID that the table has")
			check(m.saw < 0 || at < m.saw, "the loser of a race for an ID entered later")
		}
	}
}

// inspectStep checks that a transaction has kept to its own business.
func (w *world) inspectStep(m *message, before *view) {
	e, after := m.signed.Envelope(), w.head()
	if !e.Lasting() {
		check(after.order(e.Key()).State == tx.Unknown, "a dated order made a lasting record")
		check(after.account.NoPlain() == before.account.NoPlain(), "a dated order barred plain payments")
		check((after.cutover() == tx.Never) == (before.cutover() == tx.Never), "a dated order called for a migration")
	}
	grants, left := before.grants(), after.grants()
	if payee := grants[e.Payer.Grant].Payee; m.signed.IsCancel() {
		check(payee == chain.Key{} || payee == e.Space, "a merchant ended the payer's order")
	}
	for key, g := range grants {
		check(g.Held() <= left[key].Held() || key == e.Payer.Grant || w.now > g.End, "a hold was taken away")
	}
}
