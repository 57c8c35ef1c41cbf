package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// leastRunRation is how many rationed payments a run may hold beside no others. It is low, since each node sends several a second.
const leastRunRation = 8

func (l *ownList) inRun(o *ownPayment) bool { return o.run > l.recalled }

// Spread returns up to room own payments that are in no run, and notes them as being in the run with this number,
// which must rise. window is the most that this node keeps on their way.
//
// A payment whose earlier nonces are not here may never commit, and every node would have checked it for nothing.
// So those get only a part of the window. While gaps stay open, they wait here until their sender is about to reach them.
func (p *Pool) Spread(now chain.Time, number uint32, room, window int) []chain.Payment {
	p.mu.Lock()
	wary := p.own.backlog.wary(now)
	p.mu.Unlock()
	unsureRoom := window * 2 / 3
	if wary {
		unsureRoom = window / 3
		p.holding.Lock()
		defer p.holding.Unlock()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	l := &p.own
	var chosen [kinds][]int
	for i := range l.payments {
		o := &l.payments[i]
		k := o.kind()
		if k == ahead && !o.stuck() && l.reachable(o, o.next) {
			k = due
		}
		switch {
		case l.inRun(o) && k != due:
			unsureRoom--
		case l.inRun(o) || o.proposed:
		case wary && o.run == 0 && l.lastRun > l.recalled && p.isInAnothersRun(o):
			o.run = l.lastRun // once only, since that run's origin may have shown it to nobody else
		case wary && o.Nonce != o.next && k != due:
			if p.isNear(o) {
				chosen[k] = append(chosen[k], i)
			}
		case !o.stuck() && (k == due || o.run == 0 || o.stalled < queueStands):
			chosen[k] = append(chosen[k], i)
		}
	}
	sure, unsure := len(chosen[due]), min(len(chosen[ahead]), max(0, unsureRoom))
	unpaid := min(len(chosen[rationed]), leastRunRation+min(room, sure+unsure)/paidPerRationed, (room+1)/2)
	room -= unpaid
	sure = min(sure, max((room+1)/2, room-unsure))
	all := slices.Concat(l.best(due, chosen[due], sure), l.best(ahead, chosen[ahead], min(unsure, room-sure)), l.best(rationed, chosen[rationed], unpaid))
	slices.Sort(all)
	payments := make([]chain.Payment, len(all))
	for at, i := range all {
		l.lastRun, l.payments[i].run, payments[at] = number, number, l.payments[i].Payment
	}
	return payments
}

// isInAnothersRun reports that a client has sent a payment to another node too, as clients do when blocks are full. It needs holding.
func (p *Pool) isInAnothersRun(o *ownPayment) bool {
	held, found := p.seen.find(spotOf(&o.Payment))
	return found && held.run.checked.has(held.index) && *held.payment() == o.Payment
}

// isNear reports that a payment's sender will soon reach its nonce, going by its pace or by a run that holds its next. It needs holding.
func (p *Pool) isNear(o *ownPayment) bool {
	const blocks, start = 3, 16
	distance, reach := o.Nonce-o.next, blocks*p.own.senders[o.From].pace
	if distance <= reach || distance > reach+start {
		return distance <= reach
	}
	_, held := p.seen.find(spot{spotOf(&o.Payment).from, o.next})
	return held
}

// Recall says that no proposer picks from this node's runs up to a number any more. What they left is sent again.
func (p *Pool) Recall(number uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.own.recalled = max(p.own.recalled, number)
	p.own.rescan()
}

// Waiting counts the own payments that are not stuck.
func (p *Pool) Waiting() (count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, some := range p.own.backlog.waiting {
		count += some
	}
	return count
}
