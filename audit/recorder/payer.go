package recorder

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const (
	minWallets = 30
	maxWallets = 300
	// overdraftRation is how many payments that may not pay are sure of room in a batch.
	overdraftRation = 64
	whaleShare      = 10
	longLife        = 50 * 60 // seconds; outlasts any audit
)

// payer makes up the payments. It never uses the last wallet's nonce 0, so
// whatever that wallet sends can only expire. Before that one come the wallets of the ballast, the patient ones, the clerks' and the timed ones.
type payer struct {
	*Recorder
	random  *rand.Rand
	secrets map[spec.Hash]spec.Secret
	next    map[spec.Hash]uint64
	recent  []spec.Payment
	// fundWhale has others pay the whale. Unpaid it is soon broke, and then only the ration of overdrafts enters each block.
	fundWhale bool
}

// plainWallets is how many of the first wallets have no special part.
func (r *Recorder) plainWallets() int {
	return len(r.wallets) - 1 - ballastWallets - patientWallets - clerkWallets - timedWallets - treasurerWallets
}

func (r *Recorder) newPayer(ctx context.Context) (*payer, error) {
	p := &payer{Recorder: r, random: r.Random(1), secrets: map[spec.Hash]spec.Secret{}, next: map[spec.Hash]uint64{}}
	for _, wallet := range r.wallets {
		key := wallet.Key()
		p.secrets[key] = wallet
		if !Await(ctx, time.Minute, func() bool {
			account, err := r.askAccount(ctx, r.anyNode(p.random), key)
			p.next[key] = account.Committed.Nonce
			return err == nil
		}) {
			return nil, fmt.Errorf("no node has shown the account %v for a minute", key)
		}
	}
	return p, nil
}

func (p *payer) sign(payment spec.Payment) spec.Payment {
	payment.Reference = p.random.Uint64()
	payment.Signature = p.secrets[payment.From].Sign(payment.Digest(p.Chain))
	return payment
}

// invent makes one payment that takes a sender's next nonce, and sometimes an awkward one beside it.
func (p *payer) invent() []spec.Payment {
	stuck := len(p.wallets) - 1
	from := p.wallets[p.random.IntN(p.plainWallets())].Key()
	if p.random.IntN(whaleShare) == 0 {
		from = p.wallets[0].Key() // the whale
	}
	now := uint64(time.Now().Unix())
	salt := p.next[from] % spec.Salts << 32
	plain := spec.Payment{
		From: from, To: p.wallets[p.random.IntN(stuck)].Key(),
		Amount: 1 + p.random.Uint64N(10_000), Nonce: p.next[from], Expires: salt + now + longLife,
	}
	if p.fundWhale && p.random.IntN(8) == 0 {
		plain.To = p.wallets[0].Key()
	}
	p.next[from]++
	odd := plain
	var beside []spec.Payment
	switch p.random.IntN(200) {
	case 0, 1, 2, 3, 4, 5: // whether it pays depends on the order of other senders' payments
		plain.Amount = p.random.Uint64N(p.Net.Balance)
	case 6, 7:
		plain.Amount = p.Net.Balance * maxWallets
	case 8, 9:
		plain.To = from
	case 10:
		payees := 200 + int((record.Now()-p.record.Start)/record.Second)/2 // so that some are new when there is an opening fee
		plain.To = spec.Wallet("audit-payee", p.random.IntN(payees)).Key()
	case 11, 12: // a rival for the nonce
		beside = append(beside, p.sign(odd))
	case 13:
		odd.Amount = math.MaxUint64 // overflows with the fee
		beside = append(beside, p.sign(odd))
	case 14:
		odd.Expires = salt + now + p.random.Uint64N(3)
		beside = append(beside, p.sign(odd))
	case 15:
		odd.From, odd.Nonce, odd.Expires = p.wallets[stuck].Key(), 1+p.random.Uint64N(1000), now+2+p.random.Uint64N(8)
		beside = append(beside, p.sign(odd))
	case 16: // a forgery
		odd = p.sign(odd)
		odd.Amount++
		beside = append(beside, odd)
	case 17, 18: // a withdrawal
		plain.To = spec.ExitOf(claimant(p.random))
	}
	return append(beside, p.remember(plain))
}

func (p *payer) remember(payment spec.Payment) spec.Payment {
	payment = p.sign(payment)
	p.recent = append(p.recent[max(0, len(p.recent)-1000):], payment)
	return payment
}

// exploitReset sends some rolled-back payments again, and tries to spend the nonces of others anew.
func (p *payer) exploitReset() (payments []spec.Payment) {
	for i := range min(len(p.recent), 60) {
		payment := p.recent[p.random.IntN(len(p.recent))]
		if i%2 == 0 {
			payment = p.sign(payment)
		}
		payments = append(payments, payment)
	}
	return payments
}
