package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// spendsOutOfTurn reports that a payment which had failed pays in a batch, where Select would not have had it pay.
// Such a payment robs, as does an order that is not owed, if it takes money that one of its sender's had spent.
// Otherwise it can harm only unread orphans.
func (p *Pool) spendsOutOfTurn(batch *chain.Batch, owed []bool) (revives, robs bool) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	line := p.owed.line
	if line == nil {
		return false, false
	}
	spenders := p.revivers(batch)
	revives = len(spenders) > 0
	for i := range owed {
		if owed[i] || !batch.Paid(i) {
			continue
		}
		if payment := batch.Payment(i); isOrder(&payment) && line.accounts.Get(payment.From) != nil {
			spenders.note(payment.From, i)
		}
	}
	return revives, len(spenders) > 0 && line.isRobbed(batch, spenders)
}

// spenders has the index in a batch of some senders' first payments out of turn.
type spenders map[chain.Key]int

func (s spenders) note(sender chain.Key, index int) {
	if first, found := s[sender]; !found || index < first {
		s[sender] = index
	}
}

func (p *Pool) revivers(batch *chain.Batch) spenders {
	line, found := p.owed.line, spenders{}
	if len(line.failed) == 0 {
		return found
	}
	inLine, indexes := 0, indexesBySlot(batch)
	for inLine < min(batch.Len(), len(line.picked)) && batch.Payment(inLine) == *line.picked[inLine] {
		inLine++
	}
	var yields Failures
	if p.owed.replays() {
		_, yields = line.replay().cut(len(line.picked))
	}
	for payment := range line.failed {
		i, included := indexes[slotOf(payment)]
		if included && batch.Paid(i) && sameID(batch.Payment(i), payment) && (yields[payment.Signature] || (i >= inLine && !line.revived[payment])) {
			found.note(payment.From, i)
		}
	}
	return found
}

// isRobbed reports that a spender's payment which had paid fails later in a batch, or is left out with too little.
func (l *owedLine) isRobbed(batch *chain.Batch, spenders spenders) bool {
	indexes, after, needs := indexesBySlot(batch), newPurses(l.pool.head), reserves{}
	for i := range batch.Len() {
		if payment := batch.Payment(i); batch.Paid(i) && after.covers(&payment) {
			after.pay(&payment)
		}
	}
	for _, payment := range slices.Backward(slices.Concat(l.picked, l.blocked)) {
		if l.failed[payment] || payment.ExpiredAt(batch.Header.Time) {
			continue
		}
		first, spends := spenders[payment.From]
		if i, seen := indexes[slotOf(payment)]; !seen {
			indexes[slotOf(payment)] = -1 // two forks may both have had it
			needs.precede(payment, after.costOf(payment), after.rules.FeeAccount)
		} else if spends && first < i && !batch.Paid(i) {
			return true
		}
	}
	for spender := range spenders {
		if balance := after.of(spender); balance != nil && *balance < needs[spender] {
			return true
		}
	}
	return false
}
