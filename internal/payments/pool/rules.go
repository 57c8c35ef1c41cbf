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
	rules, fees, openings := p.Rules(), 1, 0
	if payment.Attached != nil {
		fees = int(payment.Attached.Fees)
	}
	if rules.OpeningFee > 0 && fees > 0 {
		openings = p.newAccounts(payment) + newRecords(payment)
	}
	excess, fee := bits.Mul64(rules.Fee, uint64(fees))
	openingExcess, openingFee := bits.Mul64(rules.OpeningFee, uint64(openings))
	fee, carry := bits.Add64(fee, openingFee, 0)
	cost, overflow := bits.Add64(payment.Amount, fee, 0)
	if overflow|carry|excess|openingExcess != 0 {
		return math.MaxUint64
	}
	return cost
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
