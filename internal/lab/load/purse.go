package load

import (
	"math/rand/v2"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

const (
	// One overdraft in hugeEvery is huge. The others ask for a tenth more than the opening balance, which a node can't rule
	// out at a glance.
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
	// transaction is sent if it is not nil, and has the ID. The payment is then the plain order with its key and terms.
	transaction *tx.Signed
}

// A purse makes a load's payments. It gives the same one every time that it is asked for a number.
type purse struct {
	record    *Record
	addresses addressBook
	// nonces holds each wallet's next nonce when the load began. It is empty if none had paid.
	nonces []uint64
	signer *keys.TestSigner
	// renewed has the since of each order that was signed again, by number.
	renewed sync.Map
}

func newPurse(record *Record) *purse {
	plan := &record.Plan
	p := &purse{record: record, addresses: newAddressBook(plan), signer: keys.NewTestSigner(plan.Family, plan.Seed*MaxParts+uint64(plan.Part))}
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

// A ticket is all that a payment of any part follows from.
type ticket struct {
	order
	part   int
	number uint32
}

// writeAll fills in all but the signatures, and returns each payment's wallets.
func (w *pen) writeAll(payments []chain.Payment, tickets []ticket) []Parties {
	wallets, parties := make([]uint32, 0, 2*len(tickets)), make([]Parties, len(tickets))
	for _, t := range tickets {
		wallets = append(wallets, t.sender, w.begin(t))
	}
	addresses := w.addresses.find(wallets)
	for i, t := range tickets {
		payments[i].From, payments[i].To = addresses[2*i], addresses[2*i+1]
		parties[i] = Parties{t.sender, w.write(&payments[i], t)}
	}
	return parties
}

// begin starts a payment's draws afresh, and makes the first: the wallet that it pays.
func (w *pen) begin(t ticket) (payee uint32) {
	plan, i := &w.record.Plan, int(t.number&^Respent)
	w.source.Seed(plan.Seed, uint64(t.part+1)<<32|uint64(t.number))
	payee = uint32(plan.Wallets - 1 - uneven(w.rng, plan.Wallets))
	if plan.isGift(i) && !plan.Overdraft(i) {
		return uint32(plan.senders() - 1 - i)
	}
	return payee
}

// write completes a payment that has its wallets' addresses, and returns the payee's index.
func (w *pen) write(p *chain.Payment, t ticket) (payee uint32) {
	plan, i := &w.record.Plan, int(t.number&^Respent)
	payee = w.begin(t)
	due, _ := plan.Due(i)
	p.Amount, p.Nonce = 1+w.rng.Uint64N(plan.largestAmount()), w.firstNonce(t.sender)+uint64(t.nonce)
	// It is salted as wallets' are, which costs bytes in runs.
	p.Expires = chain.Salted(uint64(w.record.Start.Unix())+uint64((due+lifetime)/time.Second), uint64(p.To[0])<<13|uint64(t.number))
	p.Reference = w.record.reference(t.part, t.number)
	switch {
	case plan.Overdraft(i) && (plan.Balance == 0 || w.rng.IntN(hugeEvery) == 0):
		p.Amount += hugeAmount
	case plan.Overdraft(i):
		p.Amount += plan.Balance + plan.Balance/10
	case plan.isGift(i):
		p.Amount += plan.Balance / giftShare
	case plan.Opener(i) != NoOpener:
		p.To, payee = newPayee(w.rng, p.Reference), NoWallet
	}
	if w.paysByOrder(t.sender) && !w.asOrder(p, t) {
		return t.sender
	}
	return payee
}

// largestAmount is such that a wallet would need 20 million payments to make an overdraft good. A large chain's wallets are poorer.
func (p *Plan) largestAmount() uint64 {
	if p.Wallets > 10_000_000 {
		return max(p.Balance/1e8, 1)
	}
	return 10_000
}

// sign makes this part's payments with these numbers and orders.
func (p *purse) sign(numbers []uint32, orders []order) []signed {
	tickets := make([]ticket, len(numbers))
	for i := range tickets {
		tickets[i] = ticket{orders[i], p.record.Plan.Part, numbers[i]}
	}
	return p.signAll(tickets, func(payments []chain.Payment, tickets []ticket) { p.pen().writeAll(payments, tickets) })
}

// A writer fills in a payment for each ticket.
type writer func([]chain.Payment, []ticket)

func (p *purse) signAll(tickets []ticket, write writer) []signed {
	made := make([]signed, len(tickets))
	cores.Split(len(made), func(from, to int) { p.signInto(made[from:to], tickets[from:to], write) })
	return made
}

func (p *purse) signInto(made []signed, tickets []ticket, write writer) {
	n := len(made)
	payments, ids, claims, signers := make([]chain.Payment, n), make([]chain.Hash, n), make([]chain.Claim, n), make([]keys.TestOrder, n)
	for i, t := range tickets {
		signers[i] = keys.TestOrder{Wallet: t.sender, Serial: t.number}
	}
	write(payments, tickets)
	chain.PaymentIDs(p.record.ChainID, payments, ids)
	drafts := make([]*tx.Draft, n)
	for i := range made {
		claims[i] = chain.Claim{Key: payments[i].From, Digest: ids[i]}
		if drafts[i] = p.draft(&payments[i], tickets[i]); drafts[i] != nil {
			claims[i].Digest = drafts[i].Hash()
		}
	}
	p.signer.Sign(claims, signers)
	for i := range made {
		payments[i].Signature = claims[i].Signature
		made[i] = signed{number: signers[i].Serial, id: ids[i], payment: payments[i]}
		if drafts[i] != nil {
			t := withSignature(drafts[i], claims[i])
			made[i].id, made[i].transaction = t.ID(), t
		}
	}
}
