package spread

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/pack"
)

const (
	// A chain stays busy for staysBusy, since each change of route can cost a busy sender a block.
	staysBusy = 5 * time.Second
	// Among quick blocks, the payments of so long count as one batch.
	quickTurn = 500 * time.Millisecond
)

// traffic says which way clients' payments go. Nodes go by the same batches, so that a sender's payments stay together.
type traffic struct {
	Config
	busy   bool
	busyAt chain.Time
	// A part that spends the offers' budget warns of a rush until warnedUntil. overflowedAt is when such a batch last committed.
	warnedUntil, overflowedAt chain.Time
	// lagging says that the last batch left runs waiting which were old enough to be confirmed.
	lagging bool
	// A peer's word that it is cancelling holds until heardUntil, and a guest's is passed on until echoUntil.
	heardUntil, echoUntil chain.Time
}

// isBusy also holds during a large cancel, of which only the owners know, so that no copy of a payment gets past them.
func (t *traffic) isBusy() bool {
	return t.busy || t.Clock.Now() < t.warnedUntil || t.inLargeCancel()
}

func (t *traffic) inLargeCancel() bool { return t.Clock.Now() < t.heardUntil || t.holdsManyVoids() }

func (t *traffic) holdsManyVoids() bool { return t.Pool.Stats().Voids > t.mostVoids() }

// Cancelling reports that this node, or a guest of it, has more voids than it can tell all validators of.
func (o *Owner) Cancelling() bool {
	t := o.runs.traffic
	return t.holdsManyVoids() || (t.Clock.Now() < t.echoUntil && t.Turns.Set().Has(t.Self))
}

// OnCancelling takes a peer's word that it is. A validator speaks for its guests, since they don't hear each other.
// Anyone may lie, which costs payments a hop, and a client could as well post the voids.
func (o *Owner) OnCancelling(from chain.Key) {
	t := o.runs.traffic
	t.heardUntil = t.Clock.Now().Add(staysBusy)
	if !t.Turns.Set().Has(from) {
		t.echoUntil = t.heardUntil
	}
}

// NoteHold says that no fresh batch can come for seconds, though a quorum is up. The backlog
// then goes to the owners, so that every node checks it meanwhile and not afterwards.
func (o *Owner) NoteHold() { o.runs.traffic.busy, o.runs.traffic.busyAt = true, o.Clock.Now() }

// isFull reports that a batch had no room to spare.
func (c *Config) isFull(count int) bool { return count > c.maxBatch()*3/4 }

// offerBudget is how many offers a quiet chain's batch may take among quick blocks: just enough to make the chain busy.
// So a stall's backlog fits, and a rush holds up no block. See journal/sudden-load.md.
func (t *traffic) offerBudget(parent chain.BatchRef, dated chain.Time) (most int, binds bool) {
	if t.busy || t.inLargeCancel() || !isQuick(t.Turns.Interval()) {
		return 0, false
	}
	taken, span := t.lately(parent.ID, dated)
	return max(int(time.Duration(t.busyFrom())*span/quickTurn)-taken, 0) + t.busyFrom()/8, true
}

// noteSpelled takes the room of the offers in a batch's parts so far. Their commit would say the same, but they delay it.
// A part may be a lie that is shown to this node alone, so it moves only this node's own clients' payments.
func (t *traffic) noteSpelled(step *pack.Step, room int) {
	if !t.busy && isQuick(t.Turns.Interval()) && t.Chain.Batch(step.Parent.ID).Known() && t.loadWith(step.Parent.ID, step.Time, room) >= t.busyFrom() {
		t.warnedUntil = t.Clock.Now().Add(pool.Patience)
	}
}

// noteBatch is the only way to become quiet, so a stall never turns a busy chain's payments on one proposer.
func (t *traffic) noteBatch(batch chain.BatchHeader, inRuns int) {
	count := int(batch.Count)
	load := t.loadWith(batch.Parent, batch.Time, count)
	if !t.busy && isQuick(t.Turns.Interval()) && load >= t.busyFrom() {
		t.overflowedAt = t.Clock.Now()
	}
	if t.AlwaysBusy || load >= t.busyFrom() || (t.busy && load+inRuns >= t.busyFrom()*3/4) || count >= t.mostSpelled()*3/4 || t.isFull(count) {
		t.busy, t.busyAt = true, t.Clock.Now()
	} else if t.Clock.Now().Sub(t.busyAt) > staysBusy {
		t.busy = false
	}
}

// loadWith goes by the rate where blocks are quick, since the size of one batch then shows only how long its height took.
func (t *traffic) loadWith(parent chain.Hash, dated chain.Time, count int) int {
	if !isQuick(t.Turns.Interval()) {
		return count
	}
	taken, span := t.lately(parent, dated)
	return int(time.Duration(taken+count) * quickTurn / span)
}

// lately returns about a quickTurn that ends with a batch, and what those before it took in that time.
// The time for which the chain rested is left out, or it would hide the rush that ended it.
func (t *traffic) lately(parent chain.Hash, dated chain.Time) (taken int, span time.Duration) {
	batch := t.Chain.Batch(parent).Header
	for range t.Chain.Tempo().In(2 * quickTurn) {
		before := t.Chain.Batch(batch.Parent).Header
		if dated.Sub(batch.Time) >= quickTurn || batch.Count == 0 || before.Count == 0 {
			break
		}
		taken, batch = taken+int(batch.Count), before
	}
	return taken, min(max(dated.Sub(batch.Time), quickTurn/4), 4*quickTurn)
}
