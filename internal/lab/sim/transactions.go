package sim

import (
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// The wallets that sign transactions, from the plan's firstTransactor on. All but the poor one never run out of money.
const (
	// grantor lets others spend its money, and sharer goes from its own key to two of three and back.
	grantor = iota
	sharer
	poorTransactor
	// migrant makes plain orders beside its dated transactions, until it migrates.
	migrant
	transactors
)

// withTransactions adds them to a drawn plan. It comes before withOrders, whose wallets are the last.
func withTransactions(p plan) plan {
	p.firstTransactor, p.protocol = payingWallets+p.extraWallets, max(p.protocol, release.Transactions)
	p.extraWallets += transactors
	d := newDice(p.seed, 17)
	p.orderTable, p.maxBatch = pick(d, 0, 0, 8, 32, 600), max(p.maxBatch, pick(d, 0, 200, 200))
	return p
}

func (p *plan) isTransactor(wallet int) bool {
	return p.firstTransactor > 0 && wallet >= p.firstTransactor && wallet < p.firstTransactor+transactors
}

// A bill is one ID, with every transaction that has been signed for it.
type bill struct {
	payer    int
	envelope tx.Envelope
	steps    []tx.Step
	signers  []chain.Signer
	signed   []*payment
}

// treasurers keep no book, and repeat, change and cancel each other's bills at any node.
type treasurers struct {
	*world
	bills []*bill
	// grants are the bills that make one.
	grants []*bill
}

// keepTransacting sends about a quarter of what batches can take.
func (w *world) keepTransacting() {
	k := &treasurers{world: w}
	var again func()
	again = func() {
		if w.wallets.stopped {
			return
		}
		room := 0
		for _, pay := range k.act() {
			room += pay.Room()
			w.after(w.dice.span(0, pick(w.dice, 300*time.Millisecond, 300*time.Millisecond, 3*time.Second)), func() { w.submitAnywhere(pay) })
		}
		w.after(w.dice.span(0, 150*time.Millisecond)+min(4*time.Second*time.Duration(room)/time.Duration(w.plan.maxBatch), 5*time.Second), again)
	}
	w.after(time.Second, again)
}

func (k *treasurers) key(transactor int) chain.Signer {
	return k.wallets.keys[k.plan.firstTransactor+transactor]
}

func (k *treasurers) act() []*payment {
	roll := k.dice.IntN(20)
	if roll < 9 || len(k.bills) == 0 {
		b := k.newBill(k.dice.IntN(transactors))
		k.drawOrder(b)
		return k.signBill(b, b.envelope, b.steps)
	}
	b := k.bills[len(k.bills)-1-k.dice.IntN(1+k.dice.IntN(min(len(k.bills), 8)))]
	e := b.envelope
	switch roll {
	case 9, 10:
		return k.signBill(b, e, []tx.Step{{Cancel: true}})
	case 11:
		return k.signBill(b, e, []tx.Step{k.drawStep(1)})
	case 12:
		if !e.Made && len(b.steps) == 1 && len(b.steps[0].Transfers) > 0 { // the same ID with another date, or none
			e.Date, e.Cutover = pick(k.dice, 0, e.Since-1, e.Since-2), 0
		}
	case 13, 14, 15:
		return k.manage()
	case 16:
		return k.payPlainly(b)
	}
	return k.signBill(b, e, b.steps)
}

// newBill has no steps yet. Its signers are those of the head, or now and then stale.
func (k *treasurers) newBill(transactor int) *bill {
	payer := k.key(transactor)
	b := &bill{payer: k.plan.firstTransactor + transactor, signers: []chain.Signer{payer}}
	b.envelope = txtest.Payer{Chain: k.chainID, Signer: payer}.Envelope(fmt.Sprint(len(k.bills)), k.now.Add(k.dice.span(0, 3*time.Second)-2*time.Second).Seconds())
	head := k.model.batch(k.model.head().Tip.ID)
	b.envelope.Cutover = head.lasting.Cutover(payer.Public(), head.accounts[payer.Public()])
	if transactor == sharer && head.lasting.Controller(payer.Public()).Need == 2 != k.dice.chance(0.1) {
		b.envelope.Payer.Keyholders, b.signers = k.committee(), []chain.Signer{k.key(grantor), k.key(pick(k.dice, sharer, migrant))}
	}
	k.bills = append(k.bills, b)
	return b
}

func (k *treasurers) committee() tx.Keyholders {
	var keys []tx.Keyholder
	for _, transactor := range []int{grantor, sharer, migrant} {
		keys = append(keys, tx.Keyholder{Scheme: tx.Ed25519, Key: k.key(transactor).Public()})
	}
	committee, err := tx.NewKeyholders(2, keys...)
	k.must(err)
	return committee
}

func (k *treasurers) drawOrder(b *bill) {
	e := &b.envelope
	b.steps = []tx.Step{k.drawStep(k.dice.between(1, 3))}
	switch roll := k.dice.IntN(20); {
	case roll < 11 || e.Cutover == tx.Never || (b.payer == k.plan.firstTransactor+migrant && e.Cutover == 0):
		e.Date, e.Made, e.Cutover = e.Since, roll%2 == 0, 0
	case roll < 15:
		b.steps = append(b.steps, k.drawStep(2), k.drawStep(1))
	case roll == 15:
		b.steps = append(b.steps, k.drawStep(pick(k.dice, 40, tx.MaxOperations)))
	}
	switch transactor := b.payer - k.plan.firstTransactor; {
	case transactor == grantor && len(k.grants) > 0 && k.dice.chance(0.6):
		k.underGrant(b, pick(k.dice, k.grants...))
	case transactor == poorTransactor:
		b.steps[0].Transfers[0].Amount = uint64(k.dice.between(1, openingBalance))
		if k.dice.chance(0.3) {
			e.Sponsor, b.signers = &tx.Authority{Account: k.key(grantor).Public()}, append(b.signers, k.key(grantor))
		}
	}
}

func (k *treasurers) drawStep(transfers int) (step tx.Step) {
	for range transfers {
		row := tx.Transfer{To: pick(k.dice, k.wallets.keys...).Public(), Amount: uint64(k.dice.between(1, 9)), Reference: tx.Reference(k.dice.hash())}
		if transfers < 4 && k.dice.chance(0.2) {
			row.To, row.Amount = k.key(poorTransactor).Public(), openingBalance/2
		} else if k.dice.chance(0.03) {
			row.To = chain.Key(k.dice.hash())
		}
		step.Transfers = append(step.Transfers, row)
	}
	return step
}

// underGrant has the poor transactor's key sign a bill of the grantor's.
func (k *treasurers) underGrant(b, making *bill) {
	grant, e := making.steps[0].Grant, &b.envelope
	e.Payer.Keyholders, e.Payer.Grant, b.signers = grant.Keyholders, making.envelope.Key(), []chain.Signer{k.key(poorTransactor)}
	e.Space, e.Expiry = grant.Payee, max(min(e.Expiry, grant.End), e.Since)
	for _, step := range b.steps {
		for i := range step.Transfers {
			if grant.Payee != (chain.Key{}) {
				step.Transfers[i].To = grant.Payee
			}
		}
	}
}

// manage makes or ends a grant, replaces a controller, or migrates.
func (k *treasurers) manage() []*payment {
	var b *bill
	switch roll := k.dice.IntN(8); {
	case roll < 3 || len(k.grants) == 0:
		b = k.newBill(grantor)
		holder := k.key(poorTransactor).Public()
		b.steps = []tx.Step{{Grant: &tx.Grant{
			Keyholders: tx.OneKey(holder), End: pick(k.dice, tx.Never, k.now.Seconds()+uint64(k.dice.between(3, 20))),
			Payee: pick(k.dice, chain.Key{}, holder), Amount: pick[uint64](k.dice, 50, openingBalance, 20*openingBalance), Period: pick[uint64](k.dice, 0, tx.MinPeriod),
		}}}
		k.grants = append(k.grants, b)
	case roll < 5:
		b = k.newBill(grantor)
		making := pick(k.dice, k.grants...)
		if b.steps = []tx.Step{{Ends: []tx.End{{Grant: making.envelope.Key()}}}}; k.dice.chance(0.4) {
			k.underGrant(b, making)
		}
	case roll < 7:
		b = k.newBill(sharer)
		b.steps = []tx.Step{{Control: &tx.Control{Keyholders: pick(k.dice, k.committee(), tx.OneKey(k.key(sharer).Public()))}}}
	default:
		b = k.newBill(migrant)
		count := k.headAccount(k.key(migrant).Public()).Sent()
		b.steps = []tx.Step{{Imports: []tx.Import{{Key: chain.OrderKey{Number: 1 + count%3}}}, Migrate: &tx.Migrate{Count: count, Second: b.envelope.Since}}}
	}
	return k.signBill(b, b.envelope, b.steps)
}

// payPlainly is the migrant's earlier wallet. If the bill is that payer's, it races the bill for its record in the table.
func (k *treasurers) payPlainly(b *bill) []*payment {
	payer, key, since := k.plan.firstTransactor+migrant, b.envelope.Key(), b.envelope.Since
	if b.payer != payer || b.envelope.Lasting() {
		key = chain.SingleOrderKey(k.key(migrant).Public(), k.dice.hash(), since)
	}
	plain := chain.OrderPayment(pick(k.dice, chain.KindOrder, chain.KindVoid), k.key(migrant).Public(), key, since)
	return []*payment{k.signOnce(payer, plain)}
}

// signBill keeps the bill's since, and now and then gives it a short life.
func (w *world) signBill(b *bill, e tx.Envelope, steps []tx.Step) (all []*payment) {
	if w.dice.chance(0.15) {
		e.Expiry = min(e.Expiry, max(e.Since, w.now.Add(w.dice.span(time.Second, 10*time.Second)).Seconds()))
	}
	for _, t := range txtest.Sign(e, steps, b.signers...) {
		pay := w.wallets.byID[t.ID()]
		if pay == nil {
			pay = &payment{Payment: t.Handle(), id: t.ID(), sender: b.payer, bill: b}
			w.wallets.payments, w.wallets.byID[pay.id], b.signed = append(w.wallets.payments, pay), pay, append(b.signed, pay)
		}
		all = append(all, pay)
	}
	return all
}
