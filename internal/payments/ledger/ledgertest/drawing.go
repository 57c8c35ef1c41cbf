package ledgertest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
)

// busyAccounts make most transactions, so that their grants, controllers and payrolls meet.
const busyAccounts = 4

var someKeyholders = []tx.Keyholders{
	tx.OneKey(Address(1)), tx.OneKey(Address(7)),
	must.Get(tx.NewKeyholders(2, tx.Keyholder{Scheme: tx.PasskeyOdd}, tx.OneKey(Address(1)).Keys[0], tx.OneKey(Address(7)).Keys[0])),
}

// A drawing makes one transaction. Most can enter, and the rest try each way of being refused.
type drawing struct {
	*Model
	*rand.Rand
	second uint64
}

func (d drawing) seldom() bool { return d.IntN(12) == 0 }

func oneOf[T any](d drawing, all ...T) T { return all[d.IntN(len(all))] }

func (d drawing) account() chain.Key {
	if d.IntN(5) == 0 {
		return Address(d.IntN(len(d.Order)+3) - 1)
	}
	return Address(1 + d.IntN(busyAccounts))
}

func (d drawing) authority() (a tx.Authority, grant tx.Grant) {
	a.Account = d.account()
	a.Keyholders = d.Lasting.Controller(a.Account)
	if keys, grants := d.Lasting.Grants(a.Account); len(keys) > 0 && d.IntN(2) == 0 {
		a.Grant = oneOf(d, keys...)
		grant, a.Keyholders = grants[a.Grant], grants[a.Grant].Keyholders
	}
	if d.seldom() {
		a.Keyholders, a.Grant = oneOf(d, someKeyholders...), oneOf(d, a.Grant, a.Grant, chain.OrderKey{Number: 1})
	}
	return a, grant
}

func (d drawing) envelope() (e tx.Envelope, payee chain.Key) {
	payer, grant := d.authority()
	e = tx.Envelope{Chain: d.ChainID, Payer: payer, Space: grant.Payee, ID: tx.HashID(fmt.Sprint(d.IntN(20 + len(d.Lasting.Orders)))), MaxFee: math.MaxUint64}
	e.Since = d.second - d.Uint64N(4)
	if d.seldom() {
		e.Since, e.MaxFee = oneOf(d, e.Since, d.second+1, d.second-1200, d.Orders.Floor+1), oneOf(d, e.MaxFee, d.Uint64N(30))
	}
	e.Expiry = e.Since + tx.MaxLife
	if grant.End > 0 && !d.seldom() {
		e.Expiry = min(e.Expiry, grant.End)
	}
	if d.seldom() {
		e.Space = oneOf(d, chain.Key{}, Address(2))
	}
	if d.IntN(5) == 0 {
		sponsor, _ := d.authority()
		e.Sponsor = &sponsor
	}
	return e, grant.Payee
}

func (d drawing) transfers(e *tx.Envelope, payee chain.Key) (all []tx.Transfer) {
	balance := d.Accounts[e.Payer.Account].Balance
	for range 1 + d.IntN(3) {
		t := tx.Transfer{To: oneOf(d, d.account(), d.account(), Address(d.IntN(2*len(d.Order)+20))), Amount: d.Uint64N(balance/30 + 2), Reference: tx.Reference{oneOf[byte](d, 0, 1)}}
		if payee != (chain.Key{}) && !d.seldom() {
			t.To = payee
		}
		if d.IntN(100) == 0 {
			t.Amount = oneOf(d, balance-d.Uint64N(4), math.MaxUint64-d.Uint64N(4))
		}
		all = append(all, t)
	}
	return all
}

func (d drawing) management(e *tx.Envelope) (s tx.Step) {
	if keys, _ := d.Lasting.Grants(e.Payer.Account); e.Payer.HasGrant() && !d.seldom() {
		return tx.Step{Ends: []tx.End{{Grant: e.Payer.Grant}}}
	} else if len(keys) > 2 || d.seldom() {
		s.Ends = []tx.End{{Grant: oneOf(d, append(keys, chain.OrderKey{Number: 1})...)}}
	}
	if d.IntN(3) > 0 {
		s.Grant = &tx.Grant{
			Keyholders: oneOf(d, someKeyholders...), End: d.second + oneOf[uint64](d, 2, 600, 1e6), Payee: oneOf(d, chain.Key{}, Address(2)),
			Amount: oneOf[uint64](d, 1+d.Uint64N(150), 60, 60, math.MaxUint64), Period: oneOf[uint64](d, 0, tx.MinPeriod),
		}
	}
	if d.IntN(4) == 0 {
		s.Control = &tx.Control{Keyholders: oneOf(d, someKeyholders...)}
	}
	if d.IntN(4) == 0 {
		s.Transfers = d.transfers(e, chain.Key{})
	}
	return s
}

func (d drawing) migration(e *tx.Envelope) (s tx.Step) {
	first := oneOf(d, 0, 0, d.IntN(1000))
	for id := range d.IntN(4 + min(first, 120)) { // so that a small ledger's trie has several chunks
		s.Imports = append(s.Imports, tx.Import{Key: chain.Order{Payer: e.Payer.Account, ID: fmt.Sprint(first + id)}.Key(), Terms: tx.Terms{byte(d.IntN(3))}})
	}
	slices.SortFunc(s.Imports, func(a, b tx.Import) int { return a.Key.Compare(b.Key) })
	if d.IntN(3) > 0 {
		s.Migrate = &tx.Migrate{Count: d.Accounts[e.Payer.Account].Sent() + d.Uint64N(8)/7, Second: e.Since}
	}
	return s
}

func (d drawing) steps(e *tx.Envelope, payee chain.Key) []tx.Step {
	kind, cutover := d.IntN(10), d.Lasting.Cutover(e.Payer.Account, d.Accounts[e.Payer.Account])
	if kind < 3 {
		e.Date, e.Made = d.second-d.Uint64N(3)+1, kind == 0
	} else if d.seldom() {
		e.Cutover = oneOf[uint64](d, 0, tx.Never)
	} else {
		e.Cutover = cutover
	}
	switch {
	case e.Lasting() && (cutover == tx.Never) != d.seldom():
		return []tx.Step{d.migration(e)}
	case d.seldom():
		return []tx.Step{{Cancel: true}}
	case kind < 5:
		return []tx.Step{{Transfers: d.transfers(e, payee)}}
	case kind < 7:
		return []tx.Step{d.management(e)}
	}
	// A payroll's rows follow from its name, so that later draws bring its other steps.
	name := d.IntN(2 + len(d.Lasting.Orders)/30)
	row := tx.Step{Transfers: []tx.Transfer{{To: Address(2), Amount: uint64(name % 5)}}}
	e.ID = tx.HashID(fmt.Sprint("wages ", name))
	if d.seldom() {
		return []tx.Step{oneOf(d, row, tx.Step{Cancel: true}, tx.Step{Cancel: true})}
	}
	return slices.Repeat([]tx.Step{row}, 2+name%2*8)
}

// transaction returns a handle, unless it has drawn a malformed one.
func (d drawing) transaction() (chain.Payment, bool) {
	e, payee := d.envelope()
	steps := d.steps(&e, payee)
	draft, err := tx.NewDraft(e, steps...)
	if err != nil {
		return chain.Payment{}, false
	}
	for _, who := range []*tx.Authority{&draft.Envelope().Payer, draft.Envelope().Sponsor} {
		for i := 0; who != nil && i < len(who.Keyholders.Keys); i++ {
			_ = draft.Add(tx.Signature{By: who.Keyholders.Keys[i]}) // it is one of the keyholders
		}
	}
	return must.Get(draft.Step(d.IntN(len(steps)))).Handle(), true
}
