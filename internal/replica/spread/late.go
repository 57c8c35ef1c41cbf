package spread

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/wire"
)

// In a large cancel only owners hear of the voids, so a proposer can't put them in place of a run's payments. That matters
// if the run sat in a stalled link while they were posted. So such a run waits, and its owner withdraws it if it has been voided.

// lateAfter is how long a run can be on its way and still be taken at once.
const lateAfter = time.Second

// holdIfLate takes a run that has just come, and the height at which it was cut, or 0 if its owner does not say.
func (r *Runs) holdIfLate(fresh *run, cutAt chain.Height) {
	if cutAt != 0 && r.traffic.isLate(cutAt) {
		fresh.heldUntil, fresh.lateAt = r.Clock.Now().Add(pool.Patience), r.Turns.Present().Height-1
	}
}

// offersLate reports that a peer's offer may have sat in a stalled link. Such an offer is dropped, since each turn is offered
// all that still waits. One with no height goes by its sender's status, though that may have come by a quicker way.
func (t *traffic) offersLate(from chain.Key, cutAt chain.Height) bool {
	if p := t.Peers.Get(from); cutAt == 0 && p != nil && p.HasStatus {
		cutAt = p.Status.Height + 1
	}
	return cutAt != 0 && t.isLate(cutAt)
}

// isLate reports that what was sent at a height may have been cancelled on its way.
func (t *traffic) isLate(sentAt chain.Height) bool {
	present := t.Turns.Present().Height
	if sentAt >= present || !t.inLargeCancel() {
		return false
	}
	if time.Duration(present-sentAt-1)*max(t.Turns.Interval(), chain.DefaultBlockInterval) >= lateAfter {
		return true
	}
	// A chain that rests or lags is far slower than its interval.
	block, _ := t.Chain.Block(sentAt)
	then, head := t.Chain.Batch(block.Header.Tip.ID), t.Chain.Batch(t.Chain.Head().Tip.ID)
	return then.Known() && head.Known() && head.Header.Time.Sub(then.Header.Time) >= lateAfter
}

// mayPropose reports that a live run is checked, and that its owner stands by it.
func (r *Runs) mayPropose(held *run) bool {
	return held.lot != nil && (held.heldUntil == 0 || r.isBorneOut(held))
}

// isBorneOut reports that a late run's owner has caught up, and outlived the time to withdraw it. A dead owner's silence is no consent.
func (r *Runs) isBorneOut(late *run) bool {
	owner := r.Peers.Get(late.origin)
	return owner != nil && owner.StatusAt >= late.heldUntil && owner.Status.Height >= min(late.lateAt, r.Chain.Head().Height)
}

// OnWithdrawn ends only runs that came late. Otherwise a client could spoil every run, for one fee each.
func (r *Runs) OnWithdrawn(origin chain.Key, names []wire.RunName) {
	for _, name := range names {
		if held := r.byName[name]; held != nil && held.live && held.origin == origin && held.heldUntil != 0 {
			r.end(held)
		}
	}
	r.dropEnded()
}

// withdrawals name this node's live runs among some voided ones. They go at every beat, since one may pass its run.
func (o *Owner) withdrawals(voided []uint32) (sends []Send) {
	if len(voided) == 0 || !o.runs.traffic.inLargeCancel() {
		return nil
	}
	var names wire.Withdrawn
	for _, own := range o.runs.live {
		if slices.Contains(voided, own.number) {
			names = append(names, own.name)
		}
	}
	m := wire.About(names)
	for _, v := range o.Turns.Set().Members() {
		if v.Key != o.Self && len(names) > 0 {
			sends = append(sends, Send{v.Key, m})
		}
	}
	return sends
}
