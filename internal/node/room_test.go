package node

import (
	"log/slog"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/replica"
)

func TestANodeThatStartsOnAFullDiskShedsAndThenWaitsForRoom(t *testing.T) {
	c := historytest.New(2, chain.TimeOf(time.Now()))
	for nonce := range uint64(2) {
		c.Commit(c.Pay(0, 1, 1, nonce))
		c.Finalize(c.Head().Height)
		must.Do(c.Store.Snapshot())
	}
	n := &node{store: c.Store, log: slog.New(slog.DiscardHandler)}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		must.Do(n.makeRoom(t.Context(), func() (replica.Disk, error) {
			if time.Since(began) < time.Minute {
				return replica.Disk{Size: 8 << 30}, nil
			}
			return replica.Disk{Free: 1 << 30, Size: 8 << 30}, nil
		}, func() (uint64, error) { return math.MaxUint64, nil }))
		if kept := c.Store.Snapshots(); len(kept) != 1 || kept[0] != 2 || time.Since(began) != time.Minute {
			t.Errorf("after %s it has the snapshots %v", time.Since(began), kept)
		}
	})
}

func TestAStartOnAFullDiskKeepsDiscardedBatchesUntilTheirPaymentsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := historytest.New(2, chain.TimeOf(time.Now()))
		c.Commit()
		c.Finalize(1)
		owed := c.Commit(c.Pay(0, 1, 1, 0)).Header
		c.Reset()
		c.Commit()
		limit := func() uint64 {
			return must.Get(history.OldestOwed(c.Dir, c.ChainID, c.Store, chain.TimeOf(time.Now())))
		}
		if limit() != owed.Seq {
			t.Errorf("it may prune below batch %d, and batch %d is owed", limit(), owed.Seq)
		}
		if time.Sleep(chain.MaxExpiry + time.Second); limit() != math.MaxUint64 {
			t.Errorf("after all has expired it may prune only below batch %d", limit())
		}
	})
}
