package pool

import (
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hashtable"
	"harbor.example/kestrel/internal/payments/ledger"
)

// sendersWarmed are looked up together, so that their cache misses overlap.
const sendersWarmed = 64

// An owedLine is a lineup with no ration. It also admits a sender whose account an earlier pick would open:
// putting that one off for a batch could leave its payees short, and void their receipts.
type owedLine struct {
	*Lineup
	head chain.BatchRef
	// flows are those of the first noted picks. They are added up only once a sender's own money leaves a doubt.
	flows map[chain.Key]flow
	noted int
	// failed are the payments that had failed in their orphans, and revived those of them that may now pay.
	failed, revived map[*chain.Payment]bool
	// blocked were not picked in their turn, and unpaid are their payees.
	blocked []*chain.Payment
	unpaid  map[chain.Key]bool
	// withheld are those of the blocked that the ledger would take, and barred the groups that must wait for them.
	withheld map[*chain.Payment]bool
	barred   map[clash]bool
}

// A flow is what an account gets and spends.
type flow struct{ in, out uint64 }

func (p *Pool) newOwedLine(now chain.Time, limit int) *owedLine {
	line := &owedLine{
		Lineup: p.NewLineup(now, limit, ledger.Ration{}), flows: map[chain.Key]flow{}, failed: map[*chain.Payment]bool{},
		unpaid: map[chain.Key]bool{}, withheld: map[*chain.Payment]bool{}, barred: map[clash]bool{}, revived: map[*chain.Payment]bool{},
	}
	line.ration = nil
	return line
}

func (l *owedLine) extend(orphan *Orphan, prospects []prospect) (added extension) {
	for i := 0; i < orphan.Len() && !l.Full(); i++ {
		if i%sendersWarmed == 0 {
			coming := orphan.Payments[i:min(i+sendersWarmed, orphan.Len())]
			l.accounts.Warm(len(coming), func(k int) hashtable.Hash { return l.accounts.Hash(coming[k].From) })
		}
		payment, its, before := &orphan.Payments[i], prospects[i], len(l.picked)
		if its.Nonce == ledger.NoAccount {
			if _, paid := l.flowOf(payment.From); paid {
				its.Nonce = 0
			}
		}
		if orphan.Failed[payment.Signature] {
			l.failed[payment] = true
		}
		if l.withholds(payment, orphan.Seq, its.Balance) {
			l.withheld[payment], added.withholds = true, true
		} else {
			if l.failed[payment] && l.covers(payment, its.Balance) {
				l.revived[payment] = true
			}
			l.add(payment, its)
		}
		if len(l.picked) == before {
			l.block(payment)
		}
		for _, pick := range l.picked[before:] {
			added.ready, added.reordered = added.ready+1, added.reordered || pick != payment
		}
	}
	return added
}

// withholds reports that a payment would not end as it did, and that waiting may mend that. One that had paid waits for a blocked
// payment to its sender. An order that had failed goes last if it meets new money, such as a deposit, which later payments have spent.
func (l *owedLine) withholds(payment *chain.Payment, seq, balance uint64) bool {
	if l.failed[payment] {
		return isOrder(payment) && !l.pool.owed.failuresDue && l.covers(payment, balance)
	}
	if len(l.barred) > 0 {
		if in, _ := clashesOf(payment); slices.ContainsFunc(in, func(group clash) bool { return l.barred[group] }) {
			return true
		}
	}
	return (l.unpaid[payment.From] || l.pool.owed.shelved.funds(payment.From, seq, l.at)) && !l.covers(payment, balance)
}

// hasOnlyFailuresLeft reports that orders which had failed are withheld, and can take no money that another owed payment needs.
func (l *owedLine) hasOnlyFailuresLeft() bool {
	if l == nil || len(l.picked) > 0 {
		return false
	}
	payers := map[chain.Key]bool{}
	for payment := range l.withheld {
		if l.failed[payment] {
			payers[payment.From] = true
		}
	}
	for payment := range l.withheld {
		if payers[payment.From] && (!l.failed[payment] || l.pool.owed.shelved.leavesShort(payment.From, l.at)) {
			return false
		}
	}
	return len(payers) > 0
}

func (l *owedLine) block(payment *chain.Payment) {
	l.blocked = append(l.blocked, payment)
	if l.failed[payment] || payment.ExpiredAt(l.at) {
		return
	}
	if l.funds(payment) {
		l.unpaid[payment.To] = true
	}
	if _, isRow := stopSlotOf(payment); isRow && l.withheld[payment] {
		l.barred[clash{payment.From, stops, payment.OrderKey().Series}] = true
	}
}

// funds reports that a payment had brought its payee money.
func (l *owedLine) funds(payment *chain.Payment) bool {
	return !l.failed[payment] && payment.To != payment.From
}

// covers reports that a sender with some balance at the head can make a payment after the picks.
func (l *owedLine) covers(payment *chain.Payment, balance uint64) bool {
	its, _ := l.flowOf(payment.From)
	return cappedSum(balance, its.in) >= cappedSum(its.out, l.pool.CostOf(payment))
}

// flowOf takes each pick to end as it did. It also reports whether any pick names the address.
func (l *owedLine) flowOf(address chain.Key) (its flow, named bool) {
	for ; l.noted < len(l.picked); l.noted++ {
		pick := l.picked[l.noted]
		var moved flow
		if !l.failed[pick] {
			moved = flow{pick.Amount, l.pool.CostOf(pick)}
		}
		l.addFlow(pick.From, flow{out: moved.out})
		l.addFlow(pick.To, flow{in: moved.in})
	}
	its, named = l.flows[address]
	return its, named
}

func (l *owedLine) addFlow(address chain.Key, more flow) {
	its := l.flows[address]
	l.flows[address] = flow{cappedSum(its.in, more.in), cappedSum(its.out, more.out)}
}

func cappedSum(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

// owedFirst starts a lineup on the present head with the owed payments. It needs owedMu.
func (p *Pool) owedFirst(now chain.Time, limit int) *Lineup {
	line := p.newOwedLine(now, limit)
	for i := 0; i < len(p.owed.orphans) && !line.Full(); i++ {
		orphan := &p.owed.orphans[i].Orphan
		line.extend(orphan, p.prospects(orphan.Lot))
	}
	return line.Lineup
}
