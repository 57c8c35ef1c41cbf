package jobs

import (
	"cmp"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
)

const (
	// One large batch makes many nodes late. If they all gave their senders up, the copies would make the next batch larger still.
	trailingFor = 2 * time.Second
	// But one that has worked on them for all of outrunAfter, and still lacks over outrunBy, would miss its turn anyway.
	outrunAfter, outrunBy = time.Second, 2
	// A node that was behind stays slow for as long again, up to longestRest. One that can't keep up often catches up by a snapshot.
	longestRest = 30 * time.Second
)

// A Trail tells from the committed batches that a node lacks whether its cores keep up with blocks.
type Trail struct {
	// lacked are the tips of the heads whose batches are not yet held, oldest first.
	lacked []committed
	// These are the first and last sightings of a late batch in the newest spell.
	firstLate, lastLate chain.Time
	// busySince is when the cores became all that committed batches wait for, or 0.
	busySince chain.Time
}

type committed struct {
	seq uint64
	at  chain.Time
}

// Slow takes the numbers of the head's batch and of the last that is held, and whether the one after that waits only for
// the cores. Nothing else begins a spell, since a hostile proposer can keep its batch from a node.
func (a *Trail) Slow(clock *alarm.Alarm, head, held uint64, waitsForCores bool) bool {
	now := clock.Now()
	for len(a.lacked) > 0 && (a.lacked[0].seq <= held || a.lacked[len(a.lacked)-1].seq > head) {
		a.lacked = a.lacked[1:]
	}
	if last := len(a.lacked) - 1; head > held && (last < 0 || a.lacked[last].seq < head) {
		a.lacked = append(a.lacked, committed{head, now})
	}
	for len(a.lacked) > 1 && now.Sub(a.lacked[1].at) >= lateAfter {
		a.lacked = a.lacked[1:]
	}
	if a.lastLate != 0 && now.Sub(a.lastLate) > min(max(a.lastLate.Sub(a.firstLate), time.Second), longestRest) {
		a.firstLate, a.lastLate = 0, 0
	}
	if len(a.lacked) > 0 && (waitsForCores || a.lasted()) && clock.Reached(a.lacked[0].at.Add(lateAfter)) {
		a.firstLate, a.lastLate = cmp.Or(a.firstLate, now), now
	}
	a.busySince = cmp.Or(a.busySince, now)
	if len(a.lacked) == 0 || !waitsForCores {
		a.busySince = 0
	} else if head > held+outrunBy && clock.Reached(a.busySince.Add(outrunAfter)) {
		a.firstLate, a.lastLate = min(cmp.Or(a.firstLate, now), now.Add(-trailingFor)), now
	}
	return a.lasted()
}

func (a *Trail) lasted() bool { return a.lastLate.Sub(a.firstLate) >= trailingFor }
