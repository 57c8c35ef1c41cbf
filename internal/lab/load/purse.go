package load

import (
	"math/rand/v2"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/keys"
)

const (
	overdraftAmount = 1 << 62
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
}

func newPurse(record *Record) *purse {
	plan := &record.Plan
	return &purse{record: record, addresses: plan.Addresses(), signer: keys.NewTestSigner(plan.Family, plan.Seed*MaxParts+uint64(plan.Part))}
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
	p.From, p.To, p.Amount, p.Nonce = w.addresses[o.sender], w.addresses[payee], 1+w.rng.Uint64N(10_000), uint64(o.nonce)
	p.Expires, p.Reference = uint64(w.record.Start.Unix())+uint64((due+lifetime)/time.Second), w.record.reference(part, number)
	if len(w.nonces) > 0 {
		p.Nonce += w.nonces[o.sender]
	}
	if Overdraft(i) {
		p.Amount += overdraftAmount
	}
	return payee
}

// sign makes this part's payments with these numbers and orders.
func (p *purse) sign(numbers []uint32, orders []order) []signed {
	made := make([]signed, len(numbers))
	cores.Split(len(numbers), func(from, to int) { p.signInto(made[from:to], numbers[from:to], orders[from:to]) })
	return made
}

func (p *purse) signInto(made []signed, numbers []uint32, orders []order) {
	n, pen := len(numbers), p.pen()
	payments, ids, claims, signers := make([]chain.Payment, n), make([]chain.Hash, n), make([]chain.Claim, n), make([]keys.TestOrder, n)
	for i, number := range numbers {
		pen.write(&payments[i], p.record.Plan.Part, number, orders[i])
	}
	chain.PaymentIDs(p.record.ChainID, payments, ids)
	for i, number := range numbers {
		claims[i], signers[i] = chain.Claim{Key: payments[i].From, Digest: ids[i]}, keys.TestOrder{Wallet: orders[i].sender, Serial: number}
	}
	p.signer.Sign(claims, signers)
	for i, number := range numbers {
		payments[i].Signature = claims[i].Signature
		made[i] = signed{number, ids[i], payments[i]}
	}
}
