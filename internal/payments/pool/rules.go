package pool

import (
	"math"
	"math/bits"
	"time"

	"harbor.example/kestrel/chain"
)

// Rules returns the ledger's, as of the last FollowHead.
func (p *Pool) Rules() *chain.LedgerRules { return p.rules.Load() }

// SetBlockInterval takes the time between blocks.
func (p *Pool) SetBlockInterval(interval time.Duration) { p.interval.Store(int64(interval)) }

// BlockInterval returns the one in force.
func (p *Pool) BlockInterval() time.Duration { return time.Duration(p.interval.Load()) }

// CostOf returns what a payment would take from its sender. One that no balance can cover gets the most that there is.
func (p *Pool) CostOf(payment *chain.Payment) uint64 {
	rules, result := p.Rules(), chain.Paid
	if rules.OpeningFee > 0 && p.opens(payment) {
		result = chain.PaidOpening
	}
	var excess uint64
	fee := rules.Charge(result)
	if payment.Attached != nil {
		excess, fee = bits.Mul64(rules.Fee, uint64(payment.Attached.Fees))
	}
	cost, overflow := bits.Add64(payment.Amount, fee, 0)
	if overflow|excess != 0 {
		return math.MaxUint64
	}
	return cost
}

func (p *Pool) opens(payment *chain.Payment) bool {
	_, exists, _ := p.head.Head(payment.To)
	return !exists
}

// followRules takes up the head's rules. It needs mu.
func (p *Pool) followRules() {
	before, rules := p.Rules(), p.head.HeadRules()
	if rules == *before {
		return
	}
	p.rules.Store(&rules)
	if rules.MaxBatch != before.MaxBatch && p.leastLimit == DefaultLimit(before.MaxBatch) {
		p.leastLimit = DefaultLimit(rules.MaxBatch)
		p.limit = max(p.leastLimit, min(p.limit, blocksHeld*rules.MaxBatch))
	}
	if rules.Fee != before.Fee || rules.OpeningFee != before.OpeningFee {
		p.reprice()
	}
}

// reprice counts again what the payments in runs will take of their senders' balances, and gives the overdrawn another look.
func (p *Pool) reprice() {
	for _, run := range p.cuts.byNumber {
		for _, e := range run {
			if e.gone && !isOrder(&e.Payment) {
				e = e.sender.at(e.Nonce) // a rival may have its place
			}
			if e != nil && e.cost > 0 {
				cost := min(p.CostOf(&e.Payment), max(e.cost, e.sender.account.Balance))
				e.sender.spent, e.cost = e.sender.spent-e.cost+cost, cost
			}
		}
	}
	places, _ := p.overdrawn.take(p.overdrawn.len())
	for _, at := range places {
		p.settle(at.sender)
	}
}
