package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// referenceSet is a fast chain on links of 1 Gbit/s, for a crowd to pay on.
func referenceSet(validators int, where geography) func(*plan) {
	return func(p *plan) {
		noWallets(p)
		p.validators, p.maxValidators, p.geography, p.uplinkRate = validators, validators, where, 125_000_000
		p.blockInterval, p.epoch, p.jobTime, p.snapshotEvery = 50*time.Millisecond, time.Minute, time.Millisecond, 1000
		p.maxBatch, p.rich, p.bulky, p.extraWallets = 1<<16, true, true, 2000
	}
}

// traffic counts what the nodes send. All that one has for a peer in one step leaves in one write.
type traffic struct {
	w                *world
	began            chain.Time
	from             chain.Height
	messages, bytes  map[string]int
	writes, crossing int
	wroteAt          map[[2]*node]chain.Time
	sentBy           map[*node]int
	stop             func()
}

func (w *world) countTraffic() *traffic {
	t := &traffic{
		w: w, began: w.now, from: w.model.head().Height,
		messages: map[string]int{}, bytes: map[string]int{}, wroteAt: map[[2]*node]chain.Time{}, sentBy: map[*node]int{},
	}
	t.stop = w.drop(func(from, to *node, m *wire.Message) bool {
		kind, size := kindOf(m), w.sizeOf(m)
		t.messages[kind]++
		t.bytes[kind] += size
		t.sentBy[from] += size
		if siteOf(from.index) != siteOf(to.index) {
			t.crossing += size
		}
		if link := [2]*node{from, to}; t.wroteAt[link] != w.now {
			t.wroteAt[link] = w.now
			t.writes++
		}
		return false
	})
	return t
}

func kindOf(m *wire.Message) string {
	switch about := m.Subjects(); {
	case m.Shard != nil:
		return "shards"
	case len(m.Run) > 0 || (m.Collection != nil && len(m.Collection.Runs) > 0):
		return "runs"
	case len(m.Votes) > 0:
		return "votes"
	case len(about) > 0:
		return strings.TrimLeft(strings.Replace(fmt.Sprintf("%T", about[0]), "wire.", "", 1), "*")
	case m.Status != nil:
		return "statuses"
	}
	return "news of the anchor"
}

func (t *traffic) blocks() int { return int(t.w.model.head().Height - t.from) }

// perBlock divides a count among the blocks and the validators.
func (t *traffic) perBlock(count int) float64 {
	return float64(count) / float64(t.blocks()*t.w.plan.validators)
}

func (t *traffic) blockTime() time.Duration { return t.w.now.Sub(t.began) / time.Duration(t.blocks()) }

func (t *traffic) String() string {
	busiest := float64(slices.Max(slices.Collect(maps.Values(t.sentBy)))) / 1e6 / t.w.now.Sub(t.began).Seconds()
	text := fmt.Sprintf("a block each %s; for each, a node makes %.1f writes, and %.1f KB cross; the busiest sends %.1f MB/s",
		t.blockTime(), t.perBlock(t.writes), t.perBlock(t.crossing)/1000, busiest)
	for _, kind := range slices.Sorted(maps.Keys(t.messages)) {
		text += fmt.Sprintf("\n%20s %7.1f messages %7.1f KB", kind, t.perBlock(t.messages[kind]), t.perBlock(t.bytes[kind])/1000)
	}
	return text
}
