package replica

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	pieceWindow    = 16
	considerEvery  = 200 * time.Millisecond
	downloadStall  = 5 * time.Second
	batchSyncPause = 2 * time.Second
)

// download fetches a snapshot from peers, for a node too far behind to replay.
type download struct {
	block     chain.Header
	pieces    *store.Download
	requests  map[uint64]*request
	accepted  chain.Time
	restoring bool
	// next is when to look at peers' offers again.
	next chain.Time
}

func (d *download) offeredBy(p *peer) bool {
	return slices.Contains(p.status.Snapshots, d.block.Height)
}

// downloading reports that pieces are arriving, so fetching old batches would be wasted.
func (r *Replica) downloading() bool {
	d := &r.download
	return d.restoring || (d.pieces != nil && !r.reached(d.accepted.Add(batchSyncPause)))
}

func (r *Replica) fetchSnapshot() {
	d := &r.download
	switch {
	case d.restoring:
	case d.pieces == nil:
		if r.anchor.Checkpoint().Tip.Seq > r.published.Tip.Seq && r.now >= d.next {
			d.next = r.now.Add(considerEvery)
			r.chooseSnapshot()
		}
	case d.block.Height <= r.published.Height:
		*d = download{}
	case d.pieces.Done():
		r.restore()
	case d.requests[0] != nil && r.pickPeer(d.offeredBy, false) == nil:
		*d = download{next: r.now.Add(considerEvery)} // it was retired just as it was chosen, so a newer one is on offer
	case r.reached(d.accepted.Add(downloadStall)):
		r.cfg.Log.Warn("gave up on a snapshot that no peer serves", "height", d.block.Height)
		*d = download{next: r.now.Add(retryBulk)}
	default:
		for _, index := range d.pieces.Missing(pieceWindow) {
			if d.requests[index] == nil {
				d.requests[index] = &request{}
			}
			r.pull(d.requests[index], wire.Want{Kind: wire.WantPiece, From: uint64(d.block.Height), Count: index}, 0, d.offeredBy)
		}
	}
}

// chooseSnapshot takes the one that most stake offers. A node that jumps loses
// the receipts in between, so one with history replays unless it is far behind.
func (r *Replica) chooseSnapshot() {
	have, gain := r.published.Tip.Seq, r.cfg.SnapshotEvery
	if r.published.Height == 0 {
		gain /= 8
	}
	// Liars can claim to keep old batches, so a refusal to serve them counts too.
	keepers := r.pickPeer(func(p *peer) bool { return p.status.Oldest > 0 && p.status.Oldest <= have+1 && p.status.Held > have }, true)
	if keepers == nil || r.stuck() {
		gain = 0
	}
	support := map[chain.Height]chain.Stake{}
	var best chain.Header
	for _, p := range r.connected {
		weight := chain.Stake(1)
		if i, ok := r.height.set.Index(p.key); ok {
			weight += r.height.set.At(i).Stake
		}
		offered := p.status.Snapshots[max(len(p.status.Snapshots)-3, 0):]
		for k, height := range offered {
			i, ok := r.anchor.AnchoredAt(height)
			if !ok || r.anchor.Anchored()[i].Tip.Seq <= have+gain || slices.Contains(offered[:k], height) {
				continue
			}
			support[height] += weight
			if support[height] > support[best.Height] || (support[height] == support[best.Height] && height > best.Height) {
				best = r.anchor.Anchored()[i]
			}
		}
	}
	if best.Height > 0 {
		r.cfg.Log.Info("fetching a snapshot", "height", best.Height)
		r.download = download{block: best, pieces: r.cfg.Books.NewDownload(best), requests: map[uint64]*request{}, accepted: r.now}
		r.wake = r.now
	}
}

// stuck reports that peers have let many requests for the next old data go unanswered.
func (r *Replica) stuck() bool {
	const tries = 6
	s := &r.supply
	if r.catchUp.gapTop > 0 && r.catchUp.headers.tries >= tries {
		return true
	}
	if !s.lacks.ID.IsZero() {
		return s.headers.tries >= tries
	}
	return len(s.path) > 0 && r.batches[s.path[0].ID].pull.tries >= tries
}

func (r *Replica) onPiece(p *peer, piece *store.SnapshotPiece) {
	pieces := r.download.pieces
	if pieces == nil || piece.Height != r.download.block.Height || r.download.requests[piece.Index] == nil {
		return
	}
	r.cfg.Env.Run(Parallel, func() func() {
		err := pieces.Accept(piece)
		return func() {
			r.complain(p, err)
			if d := &r.download; err == nil && d.pieces == pieces && d.requests[piece.Index] != nil {
				d.accepted = r.now
				delete(d.requests, piece.Index)
			}
		}
	})
}

func (r *Replica) restore() {
	d := r.download
	r.download.restoring = true
	// A restart must find the entry that anchored the snapshot, so the Durable lane goes first.
	r.run(Durable, "save the anchor's log", r.anchorLog.Sync, func() {
		r.run(Ledger, "install a snapshot", func() error { return r.cfg.Books.Restore(d.pieces) }, func() {
			r.cfg.Log.Info("installed a snapshot", "height", d.block.Height)
			r.download = download{}
			r.rebase(d.block)
			r.dropSettledOrphans()
		})
	})
}
