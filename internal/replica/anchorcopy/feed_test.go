package anchorcopy

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
	"harbor.example/kestrel/keys"
)

// newFeed returns an empty node's feed, with a minute of the anchor's log and a summary of its start.
func newFeed() (*Feed, []anchor.Entry, *anchor.Summary) {
	world := anchortest.New(3, 3, 4*time.Second)
	entries := anchortest.NewLife(world, 1).Run(time.Minute)
	source := anchor.NewLog(world.Genesis)
	source.Append(entries)
	clock := &alarm.Alarm{}
	clock.Set(1_000_000)
	return NewFeed(FeedConfig{
		Copy:  must.Get(Open(world.Genesis, keys.Verifier{}, disk.NewMemory(), smallFiles)),
		Clock: clock, Jobs: jobstest.New().Runner, Log: slog.New(slog.DiscardHandler),
		AllAnchored: func() bool { return true }, Newest: func() uint64 { return 0 }, Extended: func() {}, Skipped: func() {},
	}), entries, source.Summarize(world.Anchor, anchor.Period{Batches: 30})
}

func (f *Feed) wait(d time.Duration) { f.cfg.Clock.Set(f.cfg.Clock.Now().Add(d)) }

func TestPeersStartAnEmptyLogOnlyAfterTheAnchorHasHadItsChance(t *testing.T) {
	f, entries, _ := newFeed()
	for _, want := range []uint64{0, 0, 2} {
		must.Do(f.Hear(nil, entries[:2]))
		if f.log.Len() != want {
			t.Fatalf("the log has %d entries, want %d", f.log.Len(), want)
		}
		f.wait(StartPatience / 2)
	}
	forged := slices.Clone(entries[2:3])
	forged[0].Signature[0]++
	if gap, forgery := f.Hear(nil, entries[5:]), f.Hear(nil, forged); gap != nil || forgery == nil {
		t.Errorf("a gap gave %v, and a forgery %v", gap, forgery)
	}
}

func TestPeersCannotSpoilABridgeButTheWaitForOneEnds(t *testing.T) {
	f, entries, summary := newFeed()
	must.Do(f.Entries(entries[:2]))
	must.Do(f.Summary(summary, nil))
	for _, want := range []uint64{2, 3} {
		must.Do(f.Hear(nil, entries[2:3]))
		if f.log.Len() != want {
			t.Fatalf("the log has %d entries, want %d", f.log.Len(), want)
		}
		f.wait(bridgePatience)
	}
}
