package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// leastRunRation is how many rationed payments a run may hold beside no others. It is low, since each node sends several a second.
const leastRunRation = 8

func (l *ownList) inRun(o *ownPayment) bool { return o.run > l.recalled }

// Spread returns up to room own payments that are in no run, oldest first, and notes them as being in the run with this
// number, which must rise. If more wait than fit, those with their sender's next nonce get half of the room at least.
func (p *Pool) Spread(number uint32, room int) []chain.Payment {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := &p.own
	var chosen [kinds][]int
	for i := range l.payments {
		o := &l.payments[i]
		// Every node has checked one that was spread before, so it goes again only when its gap has moved.
		if !l.inRun(o) && !o.stuck() && !o.proposed && (o.run == 0 || o.stalled < queueStands) {
			chosen[o.kind()] = append(chosen[o.kind()], i)
		}
	}
	unpaid := min(len(chosen[rationed]), leastRunRation+min(room, len(chosen[due])+len(chosen[ahead]))/paidPerRationed, (room+1)/2)
	room -= unpaid
	dueRoom := min(len(chosen[due]), max((room+1)/2, room*len(chosen[due])/max(len(chosen[due])+len(chosen[ahead]), 1)+1), room)
	all := slices.Concat(l.best(due, chosen[due], dueRoom), l.best(ahead, chosen[ahead], room-dueRoom), l.best(rationed, chosen[rationed], unpaid))
	slices.Sort(all)
	payments := make([]chain.Payment, len(all))
	for at, i := range all {
		l.payments[i].run, payments[at] = number, l.payments[i].Payment
	}
	return payments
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
