package history_test

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

func TestDiscardedPaymentsKeepTheirReceiptsThroughAnyRestart(t *testing.T) {
	for name, stop := range map[string]func(*historytest.Chain){
		"a clean stop":    func(c *historytest.Chain) { must.Do(c.History.Close()) },
		"a crash":         func(*historytest.Chain) {},
		"a deleted index": func(c *historytest.Chain) { c.IndexDir = disk.NewMemory() },
	} {
		for _, skips := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				c := historytest.New(3, start)
				brief := c.Pay(0, 1, 1, 0)
				c.Now = c.Now.Add(50 * time.Second)
				lasting := c.Pay(2, 1, 1, 0)
				c.Commit(brief, lasting)
				c.Reset()
				c.Silent, c.Now = skips, c.Now.Add(30*time.Second)
				c.Commit()
				c.Commit()
				if c.Finalize(c.Head().Height); skips {
					c.Join()
				}
				for range 2 {
					stop(c)
					c.Restart()
					wantAll(t, c.History, []chain.Hash{brief.ID(c.ChainID)}, chain.StatusDropped)
					wantAll(t, c.History, []chain.Hash{lasting.ID(c.ChainID)}, chain.StatusReverted)
				}
			})
		}
	}
}

func TestACarriedBatchIsNoOrphanAfterARestart(t *testing.T) {
	c := historytest.New(2, start)
	payMany(c, 6)
	c.Reset()
	c.Carry(6)
	c.Commit()
	c.Finalize(c.Head().Height)
	c.Base = c.Final
	if c.Restart(); c.History.Chain().Orphaned != 0 {
		t.Errorf("%d payments count as orphaned", c.History.Chain().Orphaned)
	}
}

func TestTheIndexIsPrunedAroundARevertedPayment(t *testing.T) {
	c := historytest.New(3, start)
	reverted := c.Pay(2, 1, 1, 0)
	c.Commit(reverted)
	c.Reset()
	must.Pass(t, c.Store.MoveTo(c.Head().Tip))
	payMany(c, 30)
	c.Finalize(c.Head().Height)
	size := func() (bytes int) {
		for _, name := range must.Get(c.IndexDir.List()) {
			bytes += len(must.Get(disk.ReadAll(c.IndexDir, name)))
		}
		return bytes
	}
	before := size()
	if c.Prune(27); before-size() < 20*3*24 {
		t.Errorf("pruning 27 blocks took the index from %d bytes to %d", before, size())
	}
	for _, c.Base = range []chain.Height{27, 12, 0} {
		c.Restart()
		wantWhole(t, c)
		wantAll(t, c.History, []chain.Hash{reverted.ID(c.ChainID)}, chain.StatusReverted)
		must.Pass(t, c.History.Scrub(func() error { return nil }))
	}
}

// A thinnedStore has deleted one batch.
type thinnedStore struct {
	history.Store
	deleted chain.Hash
	lookups int
}

func (s *thinnedStore) Forgotten() uint64 {
	if s.deleted.IsZero() {
		return s.Store.Forgotten()
	}
	return s.Store.Forgotten() + 1
}

func (s *thinnedStore) BatchHeader(id chain.Hash) (chain.BatchHeader, bool) {
	s.lookups++
	header, kept := s.Store.BatchHeader(id)
	return header, kept && id != s.deleted
}

func (s *thinnedStore) Entries(id chain.Hash, first, count int) ([]byte, error) {
	if id == s.deleted {
		return nil, errors.New("not found")
	}
	return s.Store.Entries(id, first, count)
}

func TestAFinalBlockCostsNoLookAtEachOrphan(t *testing.T) {
	const orphans = 40
	c := historytest.New(2, start)
	store := &thinnedStore{Store: c.Store}
	c.WrappedStore = store
	c.Restart()
	payMany(c, orphans)
	c.Reset()
	for range 2 {
		store.lookups = 0
		c.Commit()
		c.Finalize(c.Head().Height)
	}
	if c.History.Chain().Orphaned < orphans || store.lookups > orphans/4 {
		t.Errorf("with %d payments orphaned, a block took %d lookups", c.History.Chain().Orphaned, store.lookups)
	}
}

// readOn returns a stream's last event ID, and whether it told of a drop.
func readOn(f *history.Follower) (last string, told bool, err error) {
	for idle := false; !idle && err == nil; {
		var events []history.Event
		events, idle, err = f.Next()
		for _, e := range events {
			receipt, _ := e.Data.(chain.Receipt)
			last, told = e.ID, told || receipt.Status == chain.StatusDropped
		}
	}
	return last, told, err
}

func TestAStreamMissesNoDropOfAPrunedOrphanOrIsToldSo(t *testing.T) {
	for _, deletes := range []bool{false, true} {
		c := historytest.New(2, start)
		store := &thinnedStore{Store: c.Store}
		c.WrappedStore = store
		c.Restart()
		anchorAfter := func(d time.Duration) {
			c.Now = c.Now.Add(d)
			c.Commit()
			c.Finalize(c.Head().Height)
		}
		sender, orphan := c.Wallets[0].Public(), c.Commit(c.Pay(0, 1, 1, 0))
		c.Reset()
		live := must.Get(c.History.Follow("", &history.Party{Account: sender, Failed: true}))
		for range 3 {
			anchorAfter(time.Second)
		}
		before, _, _ := readOn(live)
		stalled := must.Get(c.History.Follow(before, &history.Party{Account: sender, Failed: true}))
		anchorAfter(time.Hour)
		if _, told, err := readOn(live); !told {
			t.Fatal("an open stream is not told: ", err)
		}
		if c.Prune(c.Final - 2); deletes {
			store.deleted = orphan.Header.ID()
		}
		anchorAfter(time.Second)
		anchorAfter(time.Second)
		if _, told, err := readOn(stalled); !told && !errors.Is(err, history.ErrGone) {
			t.Errorf("with the batch deleted %t, a stream missed the drop: %v", deletes, err)
		}
		if _, err := c.History.Follow(before, &history.Party{Account: sender, Failed: true}); errors.Is(err, history.ErrGone) != deletes {
			t.Errorf("with the batch deleted %t, a resume got %v", deletes, err)
		}
		after, _, err := readOn(live)
		must.Pass(t, err)
		if _, _, err := readOn(must.Get(c.History.Follow(after, &history.Party{Account: sender, Failed: true}))); err != nil {
			t.Errorf("a stream that has missed nothing got %v", err)
		}
	}
}
