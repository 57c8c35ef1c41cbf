package fetch

import (
	"errors"

	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/network"
)

// OnPiece takes a piece of a snapshot or of a loan.
func (f *Fetcher) OnPiece(p *network.Peer, piece *store.SnapshotPiece) {
	snapshot := f.CatchUp.OnPiece(p.Peer, piece)
	if snapshot == nil {
		return
	}
	f.Jobs.Beside(func() func() {
		err := snapshot.Accept(piece)
		return func() {
			f.Net.Complain(p, err)
			if err == nil && piece.Height > 0 {
				f.Upkeep.Offered(piece.SnapshotBytes())
			}
			f.CatchUp.PieceChecked(snapshot, piece.Index, err == nil)
		}
	})
}

func (f *Fetcher) install(snapshot *store.Download) {
	if snapshot.Block().Height == 0 {
		f.Ledger.Borrow(snapshot, f.CatchUp.Installed, f.CatchUp.Unfinished)
		return
	}
	// A restart must find the entry that anchored the snapshot, so the Durable lane goes first.
	f.Jobs.Run(jobs.Durable, "save the anchor's log", f.Copy.Sync, func() {
		var unwritten error
		short := f.Upkeep.Shortfall()
		f.Jobs.Run(jobs.Ledger, "install a snapshot", func() error {
			err := f.Store.Restore(snapshot, short)
			if errors.Is(err, store.ErrNoRoom) || errors.Is(err, store.ErrFlawed) || errors.Is(err, store.ErrUnfinished) {
				unwritten, err = err, nil
			}
			return err
		}, func() {
			if errors.Is(unwritten, store.ErrUnfinished) {
				f.CatchUp.Unfinished()
				return
			}
			f.CatchUp.Installed()
			if unwritten != nil {
				f.Log.Warn("a fetched snapshot did not fit, or the disk failed, so this node stays behind until it can save one", "cause", unwritten)
				f.Upkeep.DidNotFit()
				return
			}
			f.Log.Info("installed a snapshot", "height", snapshot.Block().Height)
			f.Refill.SkipTo(snapshot.Block())
			f.Publish.Rebase(snapshot.Block())
			f.Upkeep.Installed()
		})
	})
}
