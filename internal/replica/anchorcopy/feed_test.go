package anchorcopy

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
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

func TestANodeSkipsAGapWhateverItRetainsUnlessAResetMayHaveCutItsBlocks(t *testing.T) {
	world := anchortest.New(3, 3, 4*time.Second)
	for _, c := range []struct {
		allAnchored, reset bool
		want               error
	}{{true, true, nil}, {false, false, nil}, {false, true, ErrStranded}} {
		f, entries, summary := newFeed()
		f.cfg.AllAnchored, f.cfg.Newest, f.cfg.RetainBytes = func() bool { return c.allAnchored }, func() uint64 { return 1 }, 1<<40
		must.Do(f.Entries(entries[:2]))
		if c.reset {
			summary.Last.Proof = new(*summary.Last.Proof)
			summary.Last.Proof.Fork++
			summary.Signature = world.Anchor.Sign(summary.Digest(world.ID))
		}
		bridge := summary.BridgeFrom(anchor.Prefix{Len: 2, Hash: f.log.Hash()}, world.ID, world.Anchor)
		if must.Do(f.Summary(summary, bridge)); f.log.Len() != 2 {
			t.Fatal("it skipped entries that it could have read")
		}
		if err := f.Gap(summary, bridge); !errors.Is(err, c.want) || (f.log.Len() == summary.Len()) != (err == nil) {
			t.Errorf("%+v: got %v, and %d entries", c, err, f.log.Len())
		}
	}
}

func TestANodeInsideAGapSkipsOnlyToASummaryOfItsOwnHistory(t *testing.T) {
	world := anchortest.New(3, 3, 4*time.Second)
	live := func(token byte) ([]anchor.Entry, *anchor.Summary) {
		life, log := anchortest.NewLife(world, 1), anchor.NewLog(world.Genesis)
		life.Token = &chain.Hash{token}
		log.Append(life.Run(time.Minute))
		return log.Entries(0, 5), log.Summarize(world.Anchor, anchor.Period{Batches: 30})
	}
	entries, own := live(1)
	_, other := live(2)
	f, _, _ := newFeed()
	must.Do(f.Entries(entries))
	if err := f.Gap(other, nil); !errors.Is(err, anchor.ErrDiverged) || f.log.Len() != 5 {
		t.Fatalf("another history's summary gave %v, and %d entries", err, f.log.Len())
	}
	if must.Do(f.Gap(own, nil)); f.log.Len() != own.Len() {
		t.Errorf("it has %d entries, and the summary %d", f.log.Len(), own.Len())
	}
}

func TestOnlySyncedEntriesCountAsSaved(t *testing.T) {
	f, entries, _ := newFeed()
	c := f.cfg.Copy
	save := must.Get(c.Extend(entries[:2]))
	before := c.Saved()
	if must.Do(save()); before != 0 || c.Saved() != 2 {
		t.Errorf("%d entries were saved before the write, and %d after", before, c.Saved())
	}
}

func TestANodeSkipsNoEntryThatItsHistoryNeeds(t *testing.T) {
	world := anchortest.New(3, 3, 4*time.Second)
	for name, c := range map[string]struct {
		change func(*FeedConfig)
		read   int
		skips  bool
	}{
		"far behind":        {func(*FeedConfig) {}, 2, true},
		"an archive":        {func(c *FeedConfig) { c.Archive = true }, 2, false},
		"within retain_for": {func(c *FeedConfig) { c.RetainFor = 100 * 365 * 24 * time.Hour }, 2, false},
		"a new archive":     {func(c *FeedConfig) { c.Archive, c.RetainBytes = true, 1<<40 }, 0, true},
	} {
		f, entries, summary := newFeed()
		f.cfg.Clock.Set(summary.Last.Time.Add(time.Hour))
		f.cfg.Newest = func() uint64 { return uint64(c.read) }
		c.change(&f.cfg)
		var bridge *anchor.Bridge
		if must.Do(f.Entries(entries[:c.read])); c.read > 0 {
			bridge = summary.BridgeFrom(anchor.Prefix{Len: 2, Hash: f.log.Hash()}, world.ID, world.Anchor)
		}
		if must.Do(f.Summary(summary, bridge)); (f.log.Len() == summary.Len()) != c.skips {
			t.Errorf("%s: it has %d entries, and the summary %d", name, f.log.Len(), summary.Len())
		}
	}
}
