package pool

import (
	"maps"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// A nonce payment or a conversion that had failed may be covered in the new fork, which makes deposits first. Nothing of
// its sender's can pass it. So it is withheld until it is known to take no money that those need, or can yield to them.

// gapWait is how long it then waits for a blocked payment, since its sender's others wait too, and the gap may never close.
const gapWait = time.Minute

// AllowYielding says whether voters would take a batch in which a covered payment fails.
func (p *Pool) AllowYielding(allowed bool) { p.owed.mayYield.Store(allowed) }

// replays reports that the next batch can't be executed just as its payments stand.
func (o *owed) replays() bool { return len(o.freed) > 0 && o.mayYield.Load() }

// freeFailures lets go of the withheld payments that can be decided, or can wait no longer. It reports any change.
func (p *Pool) freeFailures(now chain.Time) bool {
	o, line := &p.owed, p.owed.line
	before, waits := o.freed, false
	o.freed = Failures{}
	if line == nil {
		return false
	}
	for payment := range line.failed {
		if before[payment.Signature] && len(line.picked) > 0 {
			o.freed[payment.Signature] = true
		}
		waits = waits || (line.withheld[payment] && !isMovable(payment))
	}
	if waits && len(line.picked) == 0 && o.allRead.Load() {
		p.freeDecided(now)
	} else if waits {
		maps.Copy(o.freed, line.failuresOf(line.pressed()))
	}
	return !maps.Equal(before, o.freed)
}

// failuresOf returns some senders' payments that had failed, and can't be moved.
func (l *owedLine) failuresOf(senders func(chain.Key) bool) Failures {
	failures := Failures{}
	for payment := range l.failed {
		if !isMovable(payment) && senders(payment.From) {
			failures[payment.Signature] = true
		}
	}
	return failures
}

// isExpiring leaves a payment only a few turns, since freeing one that had failed too soon can cost another its money.
func (l *owedLine) isExpiring(payment *chain.Payment) bool {
	return payment.ExpiredAt(l.at.Add(5*time.Second + 3*l.pool.BlockInterval()))
}

// pressed matches the senders that have a blocked payment about to expire, or more of them than yielding could span.
func (l *owedLine) pressed() func(chain.Key) bool {
	counts := map[chain.Key]int{}
	for _, payment := range l.blocked {
		counts[payment.From]++
		if l.isExpiring(payment) && l.awaits(payment) {
			counts[payment.From] += mostSpanned
		}
	}
	return func(sender chain.Key) bool { return counts[sender] > mostSpanned }
}

// freeDecided frees all but those whose money a blocked payment needs. Holding one of those back may block more,
// and must not let any expire.
func (p *Pool) freeDecided(now chain.Time) {
	o := &p.owed
	all := o.line.failuresOf(func(chain.Key) bool { return true })
	o.freed = maps.Clone(all)
	line := p.lineUpOwed(now, math.MaxInt)
	urgent := map[*chain.Payment]bool{}
	for _, pick := range line.picked {
		if line.isExpiring(pick) {
			urgent[pick] = true
		}
	}
	for range passesOver(o.count) {
		undecided := line.replay().undecided()
		if len(undecided) == 0 || (now.Sub(o.readAt) >= gapWait && !o.shelved.anyUnread()) {
			break
		}
		for _, payment := range undecided {
			delete(o.freed, payment.Signature)
		}
		shorter := p.lineUpOwed(now, math.MaxInt)
		if slices.ContainsFunc(shorter.blocked, func(payment *chain.Payment) bool { return urgent[payment] }) {
			break
		}
		line = shorter
	}
	clear(o.freed)
	for _, pick := range line.picked {
		if all[pick.Signature] {
			o.freed[pick.Signature] = true
		}
	}
}

// AnyHadPaid reports that one of some payments is owed or reserved, and had paid in its orphan. Such a one must not yield.
func (p *Pool) AnyHadPaid(payments []chain.Payment) bool {
	if len(payments) == 0 {
		return false
	}
	bySlot := map[slot]*chain.Payment{}
	for i := range payments {
		bySlot[slotOf(&payments[i])] = &payments[i]
	}
	anyOf := func(revoked []chain.Payment, failed Failures) bool {
		return slices.ContainsFunc(revoked, func(payment chain.Payment) bool {
			its := bySlot[slotOf(&payment)]
			return its != nil && sameID(payment, its) && !failed[payment.Signature]
		})
	}
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	return slices.ContainsFunc(p.owed.orphans, func(o owedOrphan) bool { return anyOf(o.Payments, o.Failed) }) ||
		slices.ContainsFunc(p.early, func(o earlyOrphan) bool { return anyOf(o.payments, o.failed) })
}
