package spread

import (
	"maps"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
)

const (
	// farBehind is how far the ledger may trail before runs would be forgotten by the time it could use them.
	farBehind = 6 * time.Second
	// A run ends once mostReadings batches have read it. One is not enough, since its proposer may be hostile.
	mostReadings = 2
	// mostStill is how many batches with room may leave the front run waiting.
	mostStill = 4
	// A run ends when the chain has passed it by runLife, or after longestLife, even if no block comes.
	runLife     = 2 * pool.Patience
	longestLife = time.Minute
	// A run that has ended is kept for afterlife, since others see blocks at other times.
	afterlife = 2 * pool.Patience
	ageEvery  = time.Second
)

// settling is what the runs know of batches.
type settling struct {
	// tip is the last batch that they were settled at.
	tip     chain.BatchRef
	drafted map[chain.BatchRef]drafted
	// front has been the front run since a batch, and a time.
	front    *run
	frontSeq uint64
	frontAt  chain.Time
	// newestEntered is when the newest run came that a batch has taken from.
	newestEntered chain.Time
	agedAt        chain.Time
	wasted        uint64
}

// drafted is what a batch took from runs.
type drafted struct {
	parent   chain.BatchRef
	readings []reading
}

type reading struct {
	run *run
	// seq is the batch's.
	seq             uint64
	entered, failed int
	// toEnd says that the batch had room for all of it, and whole that all of it entered.
	toEnd, whole bool
	left         leftover
	// unchecked says that the leftover may have a forgery, so that it must not go back to the run.
	unchecked bool
}

// A leftover is the payments of a lot that a batch skipped, and those from unread on.
type leftover struct {
	lot     ledger.Lot
	skipped []int
	unread  int
}

func (l leftover) payments() ledger.Lot {
	if l.unread == 0 {
		return l.lot
	}
	indexes := slices.Clone(l.skipped)
	for i := l.unread; i < l.lot.Len(); i++ {
		indexes = append(indexes, i)
	}
	return l.lot.At(indexes)
}

// Settle returns a job that ends the runs which the batches up to a tip have spent or left behind.
// It is to be run once the ledger's head is there. It asks the ledger only about what this node's own drafts can't tell.
func (r *Runs) Settle(tip chain.BatchRef) Job {
	readings, exact := r.readingsUpTo(tip)
	var doubtful []*run
	var left []leftover
	for _, read := range readings {
		if read.whole || read.run.lot == nil {
			continue
		}
		if read.unchecked {
			read.left = leftover{lot: *read.run.lot}
		}
		doubtful, left = append(doubtful, read.run), append(left, read.left)
	}
	if !exact {
		for _, held := range r.mayHaveFed(tip) {
			doubtful, left = append(doubtful, held), append(left, leftover{lot: *held.lot})
		}
	}
	return func() func() {
		lots := make([]ledger.Lot, len(left))
		for i := range lots {
			lots[i] = r.Pool.Unused(left[i].payments())
		}
		return func() {
			r.noteReadings(readings)
			for i, held := range doubtful {
				r.keepUnused(held, &lots[i], exact)
			}
			r.passTo(tip)
		}
	}
}

// readingsUpTo returns what the batches since the last settled one took from runs, or false if this node did not draft them all.
func (r *Runs) readingsUpTo(at chain.BatchRef) (readings []reading, exact bool) {
	for at != r.tip {
		d, known := r.drafted[at]
		if !known {
			return nil, false
		}
		readings, at = append(readings, d.readings...), d.parent
	}
	return readings, true
}

// mayHaveFed returns the runs that batches which came whole are likely to have taken from. One batch takes the oldest, and
// a search of all the backlog would make the next proposer miss its turn. A later draft skips whatever this overlooks.
func (r *Runs) mayHaveFed(tip chain.BatchRef) (runs []*run) {
	room := math.MaxInt
	if header := r.Chain.Batch(tip.ID).Header; header.ParentRef() == r.tip {
		room = mostPart + 4*int(header.Count)
	}
	for _, held := range r.live {
		if held.lot != nil && room > 0 {
			runs, room = append(runs, held), room-held.room
		}
	}
	return runs
}

func (r *Runs) noteReadings(readings []reading) {
	for _, read := range readings {
		held := read.run
		r.noteEntered(held, read.entered)
		if read.failed > 0 {
			r.credit.noteOverdrafts(held.origin, read.failed)
		}
		if read.toEnd && held.readIn != read.seq {
			held.readings, held.readIn = held.readings+1, read.seq
		}
		if held.live && (read.whole || held.readings >= mostReadings) {
			r.end(held)
		}
	}
}

func (r *Runs) noteEntered(held *run, count int) {
	held.entered += count
	if count > 0 && held.live {
		a := r.credit.of(held.origin)
		a.movedAt, a.movedTo = r.Clock.Now(), max(a.movedTo, held.arrived)
		if a.paidAfter != r.tip.Seq {
			a.paid, a.paidAfter = a.paid/2, r.tip.Seq
		}
		a.paid += count
		r.newestEntered = max(r.newestEntered, held.arrived)
	}
}

// keepUnused leaves a run the payments that may still enter. Unless counted, the others are taken to have entered from it.
func (r *Runs) keepUnused(held *run, unused *ledger.Lot, counted bool) {
	if !held.live {
		return
	}
	if !counted {
		r.noteEntered(held, held.room-unused.Room())
	}
	r.setLot(held, unused)
	if unused.Len() == 0 {
		r.end(held)
	}
}

// passTo ends the runs that the chain has left behind, and tells the pool how far it has got.
func (r *Runs) passTo(tip chain.BatchRef) {
	header := r.Chain.Batch(tip.ID).Header
	r.tip = tip
	maps.DeleteFunc(r.drafted, func(ref chain.BatchRef, _ drafted) bool { return ref.Seq <= tip.Seq })
	r.dropEnded()
	reached := r.reachedBy(header)
	hadRoom := !r.isFull(int(header.Count))
	r.Pool.Reached(reached, hadRoom && !r.leftOut(header))
	r.traffic.noteBatch(header, r.livePayments())
	r.traffic.lagging = r.traffic.busy && min(header.Time, r.Clock.Now()).Sub(reached) >= confirmTime
	r.endWhere(func(held *run) bool { return reached.Sub(r.waitingSince(held, hadRoom)) >= runLife })
	stats := r.Pool.Stats()
	r.Log.Debug("runs settled", "seq", tip.Seq, "runs", len(r.live), "unchecked", len(r.unchecked), "held", r.credit.held, "wasted", r.wasted,
		"own", r.credit.of(r.Self).held, "waiting", stats.Waiting, "handed_again", stats.HandedAgain, "behind", r.Clock.Now().Sub(reached))
}

// livePayments is not the credit held, of which even the smallest run takes some.
func (r *Runs) livePayments() (count int) {
	for _, held := range r.live {
		count += held.count()
	}
	return count
}

// waitingSince allows for an owner's runs entering in order: while earlier ones do, a later one only waits for its link.
// One that no quorum has gains no time so, since this node's turns may be the only ones that take from it.
// Nor does one of its own that has begun to enter, once a batch with room leaves the rest: the others have ended it.
func (r *Runs) waitingSince(held *run, hadRoom bool) chain.Time {
	lost := !held.confirmed && r.Turns.Set().MeetsEveryQuorum(held.lacking) || hadRoom && held.number > 0 && held.entered > 0
	if a := r.credit.of(held.origin); a.movedTo <= held.arrived && !lost {
		return max(held.arrived, a.movedAt)
	}
	return held.arrived
}

// leftOut reports that a batch left waiting the runs of over a third of the stake, or this node's own.
func (r *Runs) leftOut(batch chain.BatchHeader) bool {
	old := min(batch.Time, r.Clock.Now()).Add(-confirmTime)
	return slices.ContainsFunc(r.live, func(held *run) bool { return (held == r.front || held.number > 0) && held.arrived < old })
}

// reachedBy returns the time up to which a batch has taken what came. That is its own, unless it was full or left
// out the runs of over a third of the stake. Those then wait their turn, and nothing that came after them has been passed.
func (r *Runs) reachedBy(batch chain.BatchHeader) chain.Time {
	reached, front, full := min(batch.Time, r.Clock.Now()), r.frontRun(), r.isFull(int(batch.Count))
	// While this node's cores are far behind, others' may be too, so runs that stand still need not be lost.
	behind := slices.ContainsFunc(r.checking, func(held *run) bool { return held.live && reached.Sub(held.arrived) >= pool.Patience })
	if front != r.front || behind {
		r.front, r.frontSeq, r.frontAt = front, batch.Seq, reached
	}
	switch {
	case full && len(r.live) > 0:
		reached = min(reached, max(r.newestEntered, r.live[0].arrived))
	case batch.Seq >= r.frontSeq+mostStill && reached.Sub(r.frontAt) >= runLife:
		return reached // runs that don't move for longer than a few hostile turns were lost on their way to the others
	}
	if front == nil {
		return reached
	}
	return min(reached, front.arrived)
}

// frontRun returns the live run with which the oldest ones' owners have over a third of the stake, or nil.
func (r *Runs) frontRun() *run {
	shares, counted, waiting := r.owners.present().shares, map[chain.Key]bool{}, 0.0
	for _, held := range r.live {
		if !counted[held.origin] {
			counted[held.origin], waiting = true, waiting+shares[held.origin]
		}
		if waiting > 1.0/3 {
			return held
		}
	}
	return nil
}

func (r *Runs) endWhere(over func(*run) bool) {
	for _, held := range r.live {
		if over(held) {
			r.end(held)
		}
	}
	r.dropEnded()
}

// end gives a live run's credit back. The caller then calls dropEnded.
func (r *Runs) end(held *run) {
	wasted := max(0, held.count()-held.entered)
	r.credit.release(held.origin, held.cost, wasted)
	r.wasted += uint64(wasted)
	r.setLot(held, nil)
	held.live, held.arrived, held.standIns = false, r.Clock.Now(), pool.StandIns{}
	r.spent = append(r.spent, held)
	if held.number > 0 {
		r.ended = append(r.ended, held.number)
	}
}

func (r *Runs) dropEnded() {
	r.live = slices.DeleteFunc(r.live, func(held *run) bool { return !held.live })
}

// Age forgets by the clock, so that whatever has clogged the runs goes even if no block comes.
func (r *Runs) Age() {
	if len(r.byName)+len(r.bundles)+len(r.pulls.wanted) == 0 || !r.Clock.Every(&r.agedAt, ageEvery) {
		return
	}
	now := r.Clock.Now()
	r.endWhere(func(held *run) bool { return now.Sub(held.arrived) >= longestLife })
	forgotten := func(held *run) bool { return !held.live && !held.needed && now.Sub(held.arrived) >= afterlife }
	r.spent = slices.DeleteFunc(r.spent, func(held *run) bool {
		if !forgotten(held) {
			return false
		}
		r.credit.of(held.origin).pulled -= held.pulled
		if r.byName[held.name] == held {
			delete(r.byName, held.name)
		}
		return true
	})
	r.unchecked = slices.DeleteFunc(r.unchecked, forgotten)
	r.dropOldBundles()
	r.pulls.forget(now)
	r.credit.forgetIdle()
}
