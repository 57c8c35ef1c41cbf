package pool

import (
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hashtable"
	"harbor.example/kestrel/internal/payments/ledger"
)

// sendersWarmed are looked up together, so that their cache misses overlap.
const sendersWarmed = 64

// lastCall is how long before its expiry a payment stops waiting for the sake of others.
const lastCall = 30 * time.Second

// An owedLine is a lineup with no ration. It also admits a sender whose account an earlier pick would open:
// putting that one off for a batch could leave its payees short, and void their receipts.
//
// A payment that had paid must pay again. So each sender's keep their old sequence, and none passes money that it needs.
// The one exception is an order that had failed and would now pay, which goes after the rest of its sender's.
type owedLine struct {
	*Lineup
	head   chain.BatchRef
	began  chain.Time
	purses purses
	// failed are the payments that had failed in their orphans, and revived those of them that may now pay.
	failed, revived map[*chain.Payment]bool
	// inDoubt says that a pick had failed, and that only a replay can tell if it pays. Its amount, its fee or
	// the account that it opens may then cover a payment that the purses do not.
	inDoubt bool
	// blocked were not picked in their turn. stuck are the senders of those that are awaited, and unpaid has what they would bring each payee.
	blocked []*chain.Payment
	stuck   map[chain.Key]bool
	unpaid  map[chain.Key]uint64
	// withheld are those of the blocked that the ledger might take.
	withheld map[*chain.Payment]bool
	// firstOrders are those of the blocked that any nonce payment of their key would shut out.
	firstOrders map[*chain.Payment]bool
}

func (p *Pool) newOwedLine(now chain.Time, limit int) *owedLine {
	line := &owedLine{
		Lineup: p.NewLineup(now, limit, ledger.Ration{}), purses: newPurses(p.head),
		failed: map[*chain.Payment]bool{}, revived: map[*chain.Payment]bool{},
		stuck: map[chain.Key]bool{}, unpaid: map[chain.Key]uint64{},
		withheld: map[*chain.Payment]bool{}, firstOrders: map[*chain.Payment]bool{},
	}
	line.ration = nil
	if p.owed.replays() {
		line.purses.failing = line.failed
	}
	return line
}

func (l *owedLine) extend(orphan *Orphan, prospects []prospect) (added extension) {
	for i := 0; i < orphan.Len() && !l.Full(); i++ {
		if i%sendersWarmed == 0 {
			coming := orphan.Payments[i:min(i+sendersWarmed, orphan.Len())]
			l.accounts.Warm(len(coming), func(k int) hashtable.Hash { return l.accounts.Hash(coming[k].From) })
		}
		payment, its, before := &orphan.Payments[i], prospects[i], len(l.picked)
		if its.Nonce == ledger.NoAccount && l.purses.after(l.picked).exists(payment.From) {
			its.Nonce = 0
		}
		if orphan.Failed[payment.Signature] {
			if l.pool.owed.paidElsewhere[payment.Signature] {
				added.withholds = true
				continue
			}
			l.failed[payment] = true
		}
		if l.withholds(payment, its, orphan.Seq) && !l.isTaken(payment) {
			l.withheld[payment], added.withholds = true, true
		} else {
			if l.failed[payment] && l.covers(payment) {
				l.revived[payment] = true
			}
			l.add(payment, its)
		}
		if len(l.picked) == before {
			l.block(payment, its, orphan.Seq)
		}
		for _, pick := range l.picked[before:] {
			added.ready, added.reordered = added.ready+1, added.reordered || pick != payment
			l.inDoubt = l.inDoubt || l.purses.failing[pick]
		}
	}
	return added
}

// withholds reports that a payment, or one of its sender's, might not end as it did, and that waiting may mend that.
func (l *owedLine) withholds(payment *chain.Payment, its prospect, seq uint64) bool {
	from, urgent := payment.From, l.isUrgent(payment)
	// The next nonce is behind nothing, though another fork's later nonces may come first in the line.
	// Any other is behind something, if only a gap, and what closes that will spend too.
	stuck := !urgent && ((isMovable(payment) && l.isStuck(from, seq)) || (!isMovable(payment) && !l.isNext(payment, its)))
	switch {
	case stuck && isMovable(payment):
		return true
	case l.failed[payment] && !isMovable(payment):
		o := &l.pool.owed
		return o.mayYield.Load() && !o.freed[payment.Signature] && (o.replays() || !l.isNext(payment, its) || l.covers(payment))
	case l.failed[payment]:
		return !l.pool.owed.solvent[from] && (!urgent || !isCancel(payment)) && (l.covers(payment) || l.inDoubt)
	case l.isUnpaid(from, seq) && (stuck || l.needsUnpaid(payment, seq)):
		return true
	case !urgent && l.purses.rules.PaysFeesTo(from) && !l.covers(payment):
		return true // this fork may have charged less than that one, and new fees will make it up
	}
	takesOpeningFee := l.purses.rules.OpeningFee > 0 && l.isUnpaid(payment.To, seq) && !l.purses.after(l.picked).exists(payment.To)
	return takesOpeningFee && !l.pool.owed.solvent[from] && (!urgent || !l.covers(payment))
}

func (l *owedLine) isNext(payment *chain.Payment, its prospect) bool {
	return slotOf(payment).nonce == l.accountOf(payment.From, its).Nonce
}

func (l *owedLine) isUrgent(payment *chain.Payment) bool {
	return payment.ExpiredAt(l.at.Add(lastCall))
}

// isMovable reports that the ledger gives a payment no place among its sender's.
func isMovable(payment *chain.Payment) bool {
	_, converts := payment.Converts()
	return isOrder(payment) && !converts
}

func (l *owedLine) isStuck(address chain.Key, seq uint64) bool {
	return l.stuck[address] || l.pool.owed.shelved.hasBefore(stuckOf, address, seq, l.at)
}

func (l *owedLine) isUnpaid(address chain.Key, seq uint64) bool {
	_, unpaid := l.unpaid[address]
	return unpaid || l.pool.owed.shelved.hasBefore(payeesOf, address, seq, l.at)
}

// needsUnpaid reports that a payment would fail now, and might pay after the blocked payments to its sender.
func (l *owedLine) needsUnpaid(payment *chain.Payment, seq uint64) bool {
	lack := l.purses.after(l.picked).lack(payment)
	return lack > 0 && (lack <= l.unpaid[payment.From] || l.pool.owed.shelved.hasBefore(payeesOf, payment.From, seq, l.at))
}

func (l *owedLine) covers(payment *chain.Payment) bool {
	return l.purses.after(l.picked).covers(payment)
}

// isTaken reports that a pick has a payment's slot, as when two forks had both included it.
func (l *owedLine) isTaken(payment *chain.Payment) bool {
	if isMovable(payment) {
		return l.decided[slotOf(payment)]
	}
	lined := l.accounts.Get(payment.From)
	return lined != nil && slotOf(payment).nonce < lined.Nonce
}

// awaits reports that later payments may depend on a blocked one.
func (l *owedLine) awaits(payment *chain.Payment) bool {
	return (!l.failed[payment] || !isMovable(payment)) && !payment.ExpiredAt(l.at) && !l.isTaken(payment)
}

func (l *owedLine) block(payment *chain.Payment, its prospect, seq uint64) {
	l.blocked = append(l.blocked, payment)
	if !l.awaits(payment) {
		return
	}
	if isMovable(payment) && !l.isStuck(payment.From, seq) && orEmpty(l.accountOf(payment.From, its)).Nonce == 0 {
		l.firstOrders[payment] = true
	}
	l.stuck[payment.From] = true
	if l.funds(payment) {
		l.unpaid[payment.To] = cappedSum(l.unpaid[payment.To], payment.Amount)
	}
	rules := &l.purses.rules
	l.unpaid[rules.FeeAccount] = cappedSum(l.unpaid[rules.FeeAccount], rules.Charge(chain.PaidOpening))
}

// funds reports that a payment had brought its payee money.
func (l *owedLine) funds(payment *chain.Payment) bool {
	return !l.failed[payment] && payment.To != payment.From
}

// barredBy returns the groups that must not pass a blocked payment. The sender's nonce payments mostly may, since it may wait for one.
func (l *owedLine) barredBy(payment *chain.Payment) []clash {
	if !isMovable(payment) {
		return []clash{{from: payment.From, class: byOrders}}
	}
	_, against := clashesOf(payment)
	if l.withheld[payment] && !l.failed[payment] && !isCancel(payment) { // its payer's money is spoken for
		against = append(against, clash{from: payment.From, class: byOrders})
	}
	return slices.DeleteFunc(against, func(group clash) bool { return group.class == byNonces && !l.firstOrders[payment] })
}

// addSolvent adds the payers whose withheld payments can take no money that another of theirs needs. Either
// only orders that had failed are left, or the balance covers all at the highest fee, with no gap whose closing will spend too.
// It reports any new payer.
func (l *owedLine) addSolvent(payers map[chain.Key]bool) bool {
	before, needs := len(payers), map[chain.Key]uint64{}
	for payment := range l.withheld {
		if l.accounts.Get(payment.From) == nil && !l.pool.owed.shelved.hasBefore(stuckOf, payment.From, math.MaxUint64, l.at) {
			needs[payment.From] = 0
		}
	}
	if len(needs) == 0 {
		return false
	}
	passed := map[chain.Key]uint64{}
	for _, payment := range l.blocked {
		need, withholds := needs[payment.From]
		if !withholds {
			continue
		}
		if !isMovable(payment) && l.awaits(payment) {
			if account, _, _ := l.pool.head.Head(payment.From); slotOf(payment).nonce > account.Nonce+passed[payment.From] {
				need = math.MaxUint64
			}
			passed[payment.From]++
		}
		needs[payment.From] = cappedSum(need, cappedSum(payment.Amount, l.purses.rules.Charge(chain.PaidOpening)))
	}
	for payer, need := range needs {
		if account, _, _ := l.pool.head.Head(payer); !l.stuck[payer] || need <= account.Balance {
			payers[payer] = true
		}
	}
	return len(payers) > before
}

// owedFirst starts a lineup on the present head with the owed payments. It needs owedMu.
func (p *Pool) owedFirst(now chain.Time, limit int) *Lineup {
	if p.owed.rests(now) {
		return p.newOwedLine(now, limit).Lineup
	}
	return p.lineUpOwed(now, limit).Lineup
}

func (p *Pool) lineUpOwed(now chain.Time, limit int) *owedLine {
	line := p.newOwedLine(now, limit)
	for i := 0; i < len(p.owed.orphans) && !line.Full(); i++ {
		orphan := &p.owed.orphans[i].Orphan
		line.extend(orphan, p.prospects(orphan.Lot))
	}
	return line
}
