package replica

import (
	"cmp"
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
	// longestPause bounds how long snapshots may keep batches from being fetched beside them.
	longestPause = 30 * time.Second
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
	// backed says that over a third of a set's stake offers it, so that an honest node does.
	backed bool
	// began is when the first of an unbroken series of attempts did.
	began chain.Time
}

func (d *download) offeredBy(p *peer) bool {
	return slices.Contains(p.status.Snapshots, d.block.Height)
}

// downloading reports that pieces are arriving, so fetching old batches would be wasted.
// A snapshot that only a few offer is fetched beside the batches, since they could drip it.
func (r *Replica) downloading() bool {
	d := &r.download
	return d.restoring || (d.pieces != nil && d.backed && !r.reached(min(d.accepted.Add(batchSyncPause), d.began.Add(longestPause))))
}

func (r *Replica) fetchSnapshot() {
	d := &r.download
	behind := r.anchor.Checkpoint().Tip.Seq > r.published.Tip.Seq
	if !behind && d.pieces == nil {
		d.began = 0
	}
	if behind && !d.restoring && r.now >= d.next {
		d.next = r.now.Add(considerEvery)
		r.chooseSnapshot()
	}
	switch {
	case d.restoring || d.pieces == nil:
	case d.block.Height <= r.published.Height:
		*d = download{}
	case d.pieces.Done():
		r.restore()
	case d.requests[0] != nil && r.pickPeer(d.offeredBy, false) == nil:
		*d = download{next: r.now.Add(considerEvery), began: d.began} // it was retired just as it was chosen, so a newer one is on offer
	case r.reached(d.accepted.Add(downloadStall)):
		r.cfg.Log.Warn("gave up on a snapshot that no peer serves", "height", d.block.Height)
		*d = download{next: r.now.Add(retryBulk), began: d.began}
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
	} else if r.published.Height > 0 && !r.anchor.SetAt(r.anchor.Registrations()).Has(r.self) && !r.height.set.Has(r.self) {
		return // a follower is run for its history, and no quorum waits for it
	}
	d := &r.download
	if d.pieces != nil {
		if d.backed = r.backs(d.offeredBy); d.backed {
			return
		}
	}
	worthwhile := func(height chain.Height) bool {
		i, ok := r.anchor.AnchoredAt(height)
		return ok && r.anchor.Anchored()[i].Tip.Seq > have+gain
	}
	support := map[chain.Height]uint64{}
	var best chain.Height
	for _, p := range r.connected {
		weight := r.weight(p)
		if p.indirect || weight == 0 || r.now < p.passedOverUntil || r.now.Sub(p.heard) > goneAfter {
			continue
		}
		for k, height := range p.status.Snapshots {
			if !worthwhile(height) || slices.Contains(p.status.Snapshots[:k], height) {
				continue
			}
			support[height] += weight
			if support[height] > support[best] || (support[height] == support[best] && height > best) {
				best = height
			}
		}
	}
	if best == 0 && d.pieces == nil {
		// Anyone can be many guests, so one is drawn and they are not counted.
		if p := r.pickPeer(func(p *peer) bool { return slices.ContainsFunc(p.status.Snapshots, worthwhile) }, true); p != nil {
			for _, height := range p.status.Snapshots {
				if worthwhile(height) {
					best = max(best, height)
				}
			}
		}
	}
	if best == 0 || best == d.block.Height {
		return
	}
	i, _ := r.anchor.AnchoredAt(best)
	next := download{block: r.anchor.Anchored()[i], requests: map[uint64]*request{}, accepted: r.now, next: d.next, began: cmp.Or(d.began, r.now)}
	next.backed = r.backs(next.offeredBy)
	// Changing throws pieces away, so it takes an honest node's offer, or any stake's against none.
	if d.pieces == nil || next.backed || (r.pickPeer(func(p *peer) bool { return d.offeredBy(p) && r.weight(p) > 0 }, true) == nil) {
		r.cfg.Log.Info("fetching a snapshot", "height", best)
		next.pieces = r.cfg.Books.NewDownload(next.block)
		*d, r.wake = next, r.now
	}
}

// backs reports that the directly linked peers which match hold over a third of a linked set's stake.
func (r *Replica) backs(match func(*peer) bool) bool {
	return slices.ContainsFunc(r.linkedSets(), func(set *chain.Set) bool {
		return set.MeetsEveryQuorum(set.StakeOf(func(key chain.Key) bool {
			p := r.peers[key]
			return p != nil && p.up && !p.indirect && match(p)
		}))
	})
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
	if pieces == nil || piece.Height != r.download.block.Height || r.download.requests[piece.Index] == nil ||
		!p.answered(question{kind: wire.WantPiece, piece: piece.Index}) {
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
