package migrate

import (
	"cmp"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

// A past joins what the books say to what the nodes prove. It calls nobody.
type past struct {
	*books
	// table has every record that is known, by its key, with one for each second.
	table map[chain.OrderKey][]record
	// users are the proven payments by nonce.
	users map[uint64]client.Outcome
	// transfers counts those of transactions, by their second.
	transfers map[uint64]uint64
	// unowned are the payments by nonce that paid, and that no book has an order for. alike counts them by payee and amount.
	unowned []chain.Payment
	alike   map[terms]int
	// known is how much of the account's count all these explain, and lacking what they leave.
	known, lacking uint64
	// closed says that plain payments are barred, so that none can be added.
	closed bool
}

type record struct {
	chain.OrderRecord
	// payment is nil unless a node has proved the plain payment behind it.
	payment       *chain.Payment
	byTransaction bool
}

// newPast counts only anchored facts, each once. So if they are as many as an account's count that does not move, they are all.
func newPast(b *books, proven *client.Past, count uint64) *past {
	p := &past{books: b, table: map[chain.OrderKey][]record{}, users: map[uint64]client.Outcome{}, transfers: map[uint64]uint64{}, alike: map[terms]int{}}
	for _, o := range proven.Outcomes {
		p.addOutcome(o)
	}
	for _, r := range slices.AppendSeq(slices.Clone(b.records), maps.Keys(proven.Records)) {
		p.add(record{OrderRecord: r})
	}
	p.known = p.countUpTo(never)
	p.lacking = count - min(p.known, count)
	p.findUnowned()
	return p
}

// countUpTo returns how much the known facts had added to the account's count by a second.
func (p *past) countUpTo(second uint64) uint64 {
	known := uint64(len(p.nonces))
	for nonce := range p.users {
		if !p.nonces[nonce] {
			known++
		}
	}
	for at, transfers := range p.transfers {
		if at <= second {
			known += transfers
		}
	}
	for _, records := range p.table {
		for _, r := range records {
			if cmp.Or(r.Second, never) <= second { // one with no second may be from any time
				known++
			}
		}
	}
	return known
}

// unexplained counts the single orders' records that no proof and no book accounts for. Each may be a transaction's, or a plain payment's.
func (p *past) unexplained() (records int) {
	booked := map[chain.OrderKey]bool{chain.ConversionKey: true}
	for _, d := range p.debts {
		booked[chain.Order{Payer: p.payer, ID: d.ID, Placed: d.Placed}.Key()] = true
	}
	for key, known := range p.table {
		if !booked[key] && !key.InSeries() && slices.ContainsFunc(known, func(r record) bool { return r.payment == nil && !r.byTransaction }) {
			records++
		}
	}
	return records
}

func (p *past) addOutcome(o client.Outcome) {
	second := o.Receipt.Time.Seconds()
	switch t, plain := o.Transaction, o.Payment; {
	case t != nil:
		p.transfers[second] += uint64(len(t.Transfers()))
		e := t.Envelope()
		if !e.Lasting() {
			p.add(record{OrderRecord: chain.OrderRecord{Key: e.Key(), Second: second}, byTransaction: true})
		}
		if !e.Lasting() && !e.Made { // its stamp
			p.add(record{OrderRecord: chain.OrderRecord{Key: e.UndatedKey(), Second: second}, byTransaction: true})
		}
	case plain.Kind() == chain.KindNonce:
		p.users[plain.Nonce] = o
	default:
		p.add(record{OrderRecord: chain.OrderRecord{Key: plain.OrderKey(), Second: second, Outcome: plain.Outcome(o.Receipt.Status.Paid())}, payment: plain})
	}
}

// add takes a record with no second for any other of its key. That can only make the count fall short.
func (p *past) add(r record) {
	known := p.table[r.Key]
	switch i := slices.IndexFunc(known, func(k record) bool { return k.Second == r.Second || k.Second == 0 || r.Second == 0 }); {
	case i < 0:
		p.table[r.Key] = append(known, r)
	case known[i].Second == 0 && r.Second != 0:
		known[i] = r
	}
}

func (p *past) findUnowned() {
	unowned := map[chain.Hash]chain.Payment{}
	for _, s := range p.strangers {
		unowned[s.ID(p.chainID)] = s
	}
	for _, o := range p.users {
		if o.Receipt.Status.Paid() && !o.Payment.IsVoid() {
			unowned[o.Receipt.ID] = *o.Payment
		}
	}
	for i := 0; i < len(p.debts) && len(unowned) > 0; i++ {
		for _, signed := range p.debts[i].byNonce() {
			delete(unowned, signed.ID(p.chainID))
		}
	}
	p.unowned = slices.SortedFunc(maps.Values(unowned), func(a, b chain.Payment) int { return cmp.Compare(a.Nonce, b.Nonce) })
	for _, s := range p.unowned {
		p.alike[terms{To: s.To, Amount: s.Amount}]++
	}
}

func (d *debt) byNonce() []*chain.Payment {
	return slices.DeleteFunc([]*chain.Payment{d.Payment, d.Former}, func(p *chain.Payment) bool { return p == nil || p.Kind() != chain.KindNonce })
}
