package sim

import (
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx"
)

const (
	payingWallets = 6
	// idleWallets make a snapshot take several pieces.
	idleWallets    = 30
	openingBalance = 400
	// longLife outlasts any run.
	longLife = 50 * time.Minute
)

var errRefused = errors.New("unknown sender, used nonce or expired")

// wallets are the clients. They overdraw, let payments expire, resend, and reuse nonces.
type wallets struct {
	// shunned nodes get no posts.
	shunned  []*node
	keys     []chain.Signer
	nonces   []uint64
	payments []*payment
	byID     map[chain.Hash]*payment
	stopped  bool
}

type payment struct {
	chain.Payment
	id     chain.Hash
	sender int
	// holder is the last honest process that said it holds the payment.
	holder *process
	// places lists every batch that holds it.
	places []place
	// debt is the order that it pays or voids, if any.
	debt *debt
	// bill is the order of a transaction, whose handle the payment then is.
	bill *bill
}

type place struct {
	batch *batchState
	index int
}

func (w *world) openWallets() (opening []ledger.Wallet) {
	w.wallets = wallets{nonces: make([]uint64, payingWallets), byID: map[chain.Hash]*payment{}}
	balance := uint64(openingBalance)
	if w.plan.rich {
		balance <<= 20
	}
	for i := range payingWallets + w.plan.extraWallets {
		w.wallets.keys = append(w.wallets.keys, w.newKey())
		if w.plan.orders && i == w.plan.firstOrderWallet()+orderWallets-1 {
			balance = openingBalance << 20
		}
		if w.plan.isTransactor(i) && i != w.plan.firstTransactor+poorTransactor {
			opening = append(opening, ledger.Wallet{Address: w.wallets.keys[i].Public(), Balance: openingBalance << 20})
		} else if i > 0 { // wallet 0 exists only once it is paid
			opening = append(opening, ledger.Wallet{Address: w.wallets.keys[i].Public(), Balance: balance})
		}
	}
	for range idleWallets {
		opening = append(opening, ledger.Wallet{Address: chain.Key(w.dice.hash()), Balance: 1})
	}
	return opening
}

func (w *world) keepPaying() {
	w.after(w.dice.span(0, 2*w.plan.paymentGap), func() {
		if w.wallets.stopped {
			return
		}
		sender := w.dice.IntN(payingWallets)
		next := &w.wallets.nonces[sender]
		committed := w.model.batch(w.model.head().Tip.ID).accounts[w.wallets.keys[sender].Public()].Nonce
		switch {
		case w.dice.chance(0.1) && len(w.wallets.payments) > 0:
			w.submitAnywhere(w.recentPayment())
		case w.dice.chance(0.1) || *next > committed+uint64(time.Second/w.plan.paymentGap)+2:
			w.submitAnywhere(w.newPayment(sender, committed))
		default:
			*next = max(*next, committed) + 1
			w.submitAnywhere(w.newPayment(sender, *next-1))
		}
		w.keepPaying()
	})
}

// payInBulk gives one node a run of payments that are ready for the next batch.
func (w *world) payInBulk(count int) {
	w.withAny((*node).running, func(n *node) {
		sender := w.dice.between(1, payingWallets-1)
		next, _ := n.process.store.HeadNonce(w.wallets.keys[sender].Public())
		for i := range uint64(count) {
			n.process.submit(w.newPaymentFor(sender, next+i, longLife))
		}
	})
}

func (w *world) newPayment(sender int, nonce uint64) *payment {
	if w.dice.chance(0.2) {
		return w.newPaymentFor(sender, nonce, w.dice.span(time.Second, 10*time.Second))
	}
	return w.newPaymentFor(sender, nonce, longLife)
}

func (w *world) newPaymentFor(sender int, nonce uint64, life time.Duration) *payment {
	p := chain.Payment{
		To: pick(w.dice, w.wallets.keys...).Public(), Amount: uint64(w.dice.between(1, openingBalance/2)),
		Nonce: nonce, Expires: chain.Salted(w.now.Add(life).Seconds(), uint64(len(w.wallets.payments))), Reference: uint64(len(w.wallets.payments)),
	}
	if w.dice.chance(0.03) {
		p.To, p.Amount = chain.Key(w.dice.hash()), 1
	}
	if w.plan.withdrawals && w.dice.chance(0.2) {
		p.To = chain.ExitOf(w.drawExitOwner())
	}
	return w.signPayment(sender, p)
}

func (w *world) signPayment(sender int, unsigned chain.Payment) *payment {
	p := &payment{sender: sender, Payment: unsigned}
	p.id = p.Sign(w.chainID, w.wallets.keys[sender])
	w.wallets.payments = append(w.wallets.payments, p)
	w.wallets.byID[p.id] = p
	return p
}

// recentPayment favours the payments whose status can still change.
func (w *world) recentPayment() *payment {
	all := w.wallets.payments
	return all[len(all)-1-w.dice.IntN(1+w.dice.IntN(len(all)))]
}

func (w *world) submitAnywhere(pay *payment) {
	if n := pick(w.dice, w.nodes...); n.running() && !slices.Contains(w.wallets.shunned, n) {
		n.process.submit(pay)
	}
}

// post does what the API does with a POST, and reports whether the payment was taken. A nil process is a node that is down.
func (p *process) post(pay *payment) (taken bool) {
	if p == nil {
		return false
	}
	var refusal [1]error
	checked := p.pool.Screen(p.localTime(), ledger.LotOf(&pay.Payment, pay.id), refusal[:])[0]
	if refusal[0] != nil {
		return false
	}
	cost := p.w.plan.signatureTime
	if checked {
		cost /= 2 // as measured at a real door, in binary
	}
	p.charge(1, cost)
	return p.submit(pay)
}

func (p *process) answers() bool { return !p.paused && p.history.Chain().Ready }

// submit is post without the refusals that spare an overloaded node.
func (p *process) submit(pay *payment) (taken bool) {
	if !p.answers() {
		return false
	}
	keep := func() error {
		_, exists := p.store.HeadNonce(pay.From)
		if final := p.store.FinalStandings(1, func(int) *chain.Payment { return &pay.Payment })[0]; !exists || final.Closed() || pay.ExpiredAt(p.localTime()) {
			return errRefused
		}
		if pay.bill != nil {
			if refusal := p.store.JudgeHead(tx.Of(&pay.Payment)); refusal != "" && !refusal.Closed() {
				p.w.counts["refused: "+string(refusal)]++
				return errRefused
			}
		}
		return p.pool.Submit(p.localTime(), &pay.Payment, pay.id)
	}
	receipt, err := p.history.Admit(&pay.Payment, pay.id, keep)
	if errors.Is(err, history.ErrFull) && p.w.now >= p.sweptAt.Add(time.Second) {
		p.sweptAt = p.w.now
		p.history.ForgetPending(p.pool.Holds)
		receipt, err = p.history.Admit(&pay.Payment, pay.id, keep)
	}
	if err == nil && p.honest() {
		p.checkReceipt(pay, receipt)
		if receipt.Status == chain.StatusPending {
			pay.holder = p
		}
	}
	p.wakeAt(p.w.now + 1)
	return err == nil
}

// attackRollback resends rolled-back payments and respends their nonces, while the switch is under way.
func (w *world) attackRollback(checkpoint chain.Header) {
	if w.wallets.stopped {
		return
	}
	for range w.dice.between(0, 12) {
		w.after(w.dice.span(0, w.plan.maxLag+time.Second), func() {
			if w.dice.chance(0.3) && len(w.wallets.payments) > 0 {
				w.submitAnywhere(w.recentPayment())
			} else {
				w.submitAnywhere(w.respend(checkpoint.Tip))
			}
		})
	}
}

// respend returns a new payment that can enter the batch after tip.
func (w *world) respend(tip chain.BatchRef) *payment {
	sender := w.dice.IntN(payingWallets)
	return w.newPayment(sender, w.model.batch(tip.ID).accounts[w.wallets.keys[sender].Public()].Nonce)
}
