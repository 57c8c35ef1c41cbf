package load

import (
	"math/rand/v2"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/keys"
)

const (
	// One overdraft in hugeEvery is huge. The others ask for a tenth more than the opening balance, which a node can't rule
	// out at a glance. A wallet would need 20 million payments of the load to gain so much.
	hugeEvery  = 8
	hugeAmount = 1 << 62
	// lifetime leaves room under chain.MaxExpiry for a node whose clock is behind.
	lifetime = 55 * time.Minute
)

// A signed payment is ready to send.
type signed struct {
	number  uint32
	id      chain.Hash
	payment chain.Payment
}

// Addresses derives every test wallet's address.
func (p *Plan) Addresses() []chain.Key {
	addresses := make([]chain.Key, p.Wallets)
	cores.Split(len(addresses), func(from, to int) { keys.TestAddresses(p.Family, from, addresses[from:to]) })
	return addresses
}

// A purse makes a load's payments. It gives the same one every time that it is asked for a number.
type purse struct {
	record    *Record
	addresses []chain.Key
	// nonces holds each wallet's next nonce when the load began. It is empty if none had paid.
	nonces []uint64
	signer *keys.TestSigner
	// renewed has the since of each order that was signed again, by number.
	renewed sync.Map
}

func newPurse(record *Record) *purse {
	plan := &record.Plan
	p := &purse{record: record, addresses: plan.Addresses(), signer: keys.NewTestSigner(plan.Family, plan.Seed*MaxParts+uint64(plan.Part))}
	for _, renewal := range record.Renewals {
		p.renewed.Store(renewal.Number, renewal.Since)
	}
	return p
}

func (p *purse) firstNonce(wallet uint32) uint64 {
	if len(p.nonces) == 0 {
		return 0
	}
	return p.nonces[wallet]
}

// A pen fills in payments. Each goroutine needs its own.
type pen struct {
	*purse
	source rand.PCG
	rng    *rand.Rand
}

func (p *purse) pen() *pen {
	w := &pen{purse: p}
	w.rng = rand.New(&w.source)
	return w
}

// write fills in all but the signature of any part's payment, and returns the payee's index.
func (w *pen) write(p *chain.Payment, part int, number uint32, o order) (payee uint32) {
	plan, i := &w.record.Plan, int(number&^Respent)
	w.source.Seed(plan.Seed, uint64(part+1)<<32|uint64(number))
	payee = uint32(plan.Wallets - 1 - uneven(w.rng, plan.Wallets))
	due, _ := plan.Due(i)
	p.From, p.To, p.Amount, p.Nonce = w.addresses[o.sender], w.addresses[payee], 1+w.rng.Uint64N(10_000), w.firstNonce(o.sender)+uint64(o.nonce)
	// It is salted as wallets' are, which costs bytes in runs.
	p.Expires = chain.Salted(uint64(w.record.Start.Unix())+uint64((due+lifetime)/time.Second), uint64(p.To[0])<<13|uint64(number))
	p.Reference = w.record.reference(part, number)
	switch {
	case plan.Overdraft(i) && (plan.Balance == 0 || w.rng.IntN(hugeEvery) == 0):
		p.Amount += hugeAmount
	case plan.Overdraft(i):
		p.Amount += plan.Balance + plan.Balance/10
	case plan.isGift(i):
		payee = uint32(plan.senders() - 1 - i)
		p.To, p.Amount = w.addresses[payee], p.Amount+plan.Balance/giftShare
	case plan.Opener(i) != NoOpener:
		p.To, payee = newPayee(w.rng, p.Reference), NoWallet
	}
	if w.paysByOrder(o.sender) && !w.asOrder(p, part, number) {
		return o.sender
	}
	return payee
}

// sign makes this part's payments with these numbers and orders.
func (p *purse) sign(numbers []uint32, orders []order) []signed {
	return p.signAll(len(numbers), func(w *pen, i int, payment *chain.Payment) (sender, number uint32) {
		w.write(payment, p.record.Plan.Part, numbers[i], orders[i])
		return orders[i].sender, numbers[i]
	})
}

// A writer fills in the i-th of some payments.
type writer func(w *pen, i int, payment *chain.Payment) (sender, number uint32)

func (p *purse) signAll(count int, write writer) []signed {
	made := make([]signed, count)
	cores.Split(count, func(from, to int) { p.signInto(made[from:to], from, write) })
	return made
}

func (p *purse) signInto(made []signed, first int, write writer) {
	n, pen := len(made), p.pen()
	payments, ids, claims, signers := make([]chain.Payment, n), make([]chain.Hash, n), make([]chain.Claim, n), make([]keys.TestOrder, n)
	for i := range made {
		signers[i].Wallet, signers[i].Serial = write(pen, first+i, &payments[i])
	}
	chain.PaymentIDs(p.record.ChainID, payments, ids)
	for i := range made {
		claims[i] = chain.Claim{Key: payments[i].From, Digest: ids[i]}
	}
	p.signer.Sign(claims, signers)
	for i := range made {
		payments[i].Signature = claims[i].Signature
		made[i] = signed{signers[i].Serial, ids[i], payments[i]}
	}
}
