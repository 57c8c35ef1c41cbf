package spread

import (
	"time"

	"harbor.example/kestrel/chain"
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
	// lagging says that the last batch left runs waiting which were old enough to be confirmed.
	lagging bool
	// A peer's word that it is cancelling holds until heardUntil, and a guest's is passed on until echoUntil.
	heardUntil, echoUntil chain.Time
}

// isBusy also holds during a large cancel, of which only the owners know, so that no copy of a payment gets past them.
func (t *traffic) isBusy() bool { return t.busy || t.inLargeCancel() }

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

// noteBatch is the only way to become quiet, so a stall never turns a busy chain's payments on one proposer.
func (t *traffic) noteBatch(batch chain.BatchHeader, inRuns int) {
	count, load := int(batch.Count), t.loadUpTo(batch)
	if t.AlwaysBusy || load >= t.busyFrom() || (t.busy && load+inRuns >= t.busyFrom()*3/4) || count >= t.mostSpelled(0)*3/4 || t.isFull(count) {
		t.busy, t.busyAt = true, t.Clock.Now()
	} else if t.Clock.Now().Sub(t.busyAt) > staysBusy {
		t.busy = false
	}
}

// loadUpTo goes by the rate where blocks are quick, since the size of one batch then shows only how long its height took.
func (t *traffic) loadUpTo(newest chain.BatchHeader) int {
	if !isQuick(t.Turns.Interval()) {
		return int(newest.Count)
	}
	count, span, batch := 0, time.Duration(0), newest
	for range t.Chain.Tempo().In(2 * quickTurn) {
		count += int(batch.Count)
		parent := t.Chain.Batch(batch.Parent)
		if !parent.Known() {
			break
		}
		if batch, span = parent.Header, newest.Time.Sub(parent.Header.Time); span >= quickTurn {
			break
		}
	}
	return int(time.Duration(count) * quickTurn / max(span, quickTurn))
}
