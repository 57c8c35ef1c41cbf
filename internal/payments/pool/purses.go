package pool

import (
	"math"

	"harbor.example/kestrel/chain"
)

// purses are the balances that some picks would leave. They are worked out only once a payment is in doubt.
type purses struct {
	head  Head
	rules chain.LedgerRules
	// byKey has nil for an address with no account.
	byKey map[chain.Key]*uint64
	// noted counts the picks.
	noted int
	// failing are the picks that move no money even if they are covered.
	failing map[*chain.Payment]bool
}

func newPurses(head Head) purses {
	return purses{head: head, rules: head.HeadRules(), byKey: map[chain.Key]*uint64{}}
}

// after takes all the picks so far.
func (p *purses) after(picks []*chain.Payment) *purses {
	for ; p.noted < len(picks); p.noted++ {
		if pick := picks[p.noted]; !p.failing[pick] && p.covers(pick) {
			p.pay(pick)
		}
	}
	return p
}

// pay takes a payment that is covered.
func (p *purses) pay(payment *chain.Payment) {
	fee := p.feeOf(payment)
	*p.of(payment.From) -= payment.Amount + fee
	p.credit(payment.To, payment.Amount)
	p.credit(p.rules.FeeAccount, fee)
}

func (p *purses) of(address chain.Key) *uint64 {
	balance, known := p.byKey[address]
	if !known {
		if account, exists, _ := p.head.Head(address); exists {
			balance = &account.Balance
		}
		p.byKey[address] = balance
	}
	return balance
}

func (p *purses) exists(address chain.Key) bool { return p.of(address) != nil }

func (p *purses) credit(address chain.Key, amount uint64) {
	if !p.exists(address) {
		p.byKey[address] = new(uint64)
	}
	*p.byKey[address] += amount
}

func (p *purses) feeOf(payment *chain.Payment) uint64 {
	if p.rules.OpeningFee > 0 && !p.exists(payment.To) {
		return p.rules.Charge(chain.PaidOpening)
	}
	return p.rules.Charge(chain.Paid)
}

func (p *purses) costOf(payment *chain.Payment) uint64 {
	return cappedSum(payment.Amount, p.feeOf(payment))
}

func (p *purses) covers(payment *chain.Payment) bool {
	return p.exists(payment.From) && p.lack(payment) == 0
}

// lack returns how much more a payment's sender needs.
func (p *purses) lack(payment *chain.Payment) uint64 {
	cost := p.costOf(payment)
	if balance := p.of(payment.From); balance != nil {
		return cost - min(cost, *balance)
	}
	return cost
}

func cappedSum(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }
