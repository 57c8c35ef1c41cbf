package store

import (
	"io"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// BenchmarkColdJoiner times all that an empty validator's store does before it has custody of 2.4 million orphans.
// The lenders' work, the links and the signatures are left out.
func BenchmarkColdJoiner(b *testing.B) {
	lender := newBench(b)
	lender.grow(1)
	checkpoint := lender.block()
	must.Pass(b, lender.Finalize(checkpoint), lender.Snapshot())
	var orphans []*chain.Batch
	for range 100 {
		orphans = append(orphans, lender.commit(lender.traffic(24_000)))
	}
	view := must.Get(lender.Freeze(lender.tip()))
	joiner := must.Get(Open(must.Get(disk.OS(b.TempDir())), lender.genesis, func() (io.ReadCloser, error) { return nil, ErrNoOpening }, Options{DeferOpening: true}))
	defer joiner.Close()
	took := map[string]time.Duration{}
	timed := func(what string, work func() error) {
		began := time.Now()
		must.Pass(b, work())
		took[what] += time.Since(began)
		b.ReportMetric(took[what].Seconds(), what+"-s")
	}
	fetch := func(what string, d *Download, read func(uint64) *SnapshotPiece) *Download {
		for !d.Done() {
			var pieces []*SnapshotPiece
			for _, i := range d.Missing(64) {
				pieces = append(pieces, read(i))
			}
			timed(what, func() error {
				var accepting errgroup.Group
				accepting.SetLimit(runtime.GOMAXPROCS(0))
				for _, piece := range pieces {
					accepting.Go(func() error { return d.Accept(piece) })
				}
				return accepting.Wait()
			})
		}
		return d
	}
	loan := fetch("1-accept-loan", joiner.NewDownload(chain.Header{Tip: lender.tip()}, checkpoint), func(i uint64) *SnapshotPiece {
		return must.Get(lender.Lend(view, i))
	})
	timed("2-borrow", func() error { return joiner.Borrow(loan) })
	snapshot := fetch("3-accept-edits", joiner.NewDownload(checkpoint), func(i uint64) *SnapshotPiece {
		piece := must.Get(lender.Piece(uint64(checkpoint.Height), i))
		piece.EditFrom(view)
		return piece
	})
	timed("4-restore", func() error { return joiner.Restore(snapshot, Shortfall{}) })
	timed("5-backfill", func() error {
		_, err := joiner.Backfill(orphans)
		return err
	})
	timed("6-end-loan", func() error { return joiner.MoveTo(lender.tip()) })
}
