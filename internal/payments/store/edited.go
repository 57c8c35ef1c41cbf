package store

import (
	"errors"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A borrower needs the checkpoint's state too, which differs from its loan only in the accounts that the orphans changed.

// runRooms are for runs that are only worked on, and neither sent nor kept.
var runRooms = sync.Pool{New: func() any { return new([]byte) }}

// EditFrom shortens a snapshot's piece for a peer that has borrowed the view.
func (p *SnapshotPiece) EditFrom(v *View) {
	// The release before names a snapshot's own tip in each request, and can't read edits.
	if runs := v.frozen.Runs(); p.Batch != v.batch && p.Index*runs.Size < min(runs.Total, p.Total) {
		lent := runRooms.Get().(*[]byte)
		defer runRooms.Put(lent)
		*lent, _ = v.frozen.Run((*lent)[:0], runs, p.Index)
		p.Accounts, p.Edited = ledger.AppendEdits(nil, *lent, p.Accounts), true
	}
}

// Like returns the batch whose state a source may send edits to. That is the snapshot's own tip if there is none.
func (d *Download) Like() chain.BatchRef {
	if d.lent == nil {
		return d.block.Tip
	}
	return d.lent.At()
}

// inFull returns a piece that is not Edited. It has yet to be verified, so a false loan can't get into a snapshot.
func (d *Download) inFull(piece *SnapshotPiece, room *[]byte) (_ *SnapshotPiece, err error) {
	if !piece.Edited {
		return piece, nil
	}
	runs := ledger.Runs{Size: d.pieceAccounts}
	if d.lent != nil {
		runs.Total = uint64(d.lent.Size())
	}
	if piece.Index >= runs.AccountRuns() {
		return nil, errors.New("it is edits to accounts that this node has not borrowed")
	}
	full := *piece
	*room = d.lent.AppendRun((*room)[:0], runs, piece.Index)
	full.Accounts, err = ledger.ApplyEdits(*room, piece.Accounts)
	return &full, err
}
