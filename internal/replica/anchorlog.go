package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/anchorcopy"
)

func (r *Replica) openFeed() {
	r.feed = anchorcopy.NewFeed(anchorcopy.FeedConfig{
		Copy: r.anchorLog, Clock: &r.clock, Jobs: r.jobs, Log: r.cfg.Log, RetainBytes: r.cfg.RetainBytes,
		RetainFor: r.cfg.RetainFor, Archive: r.keepsArchive(),
		AllAnchored: func() bool { return !r.chainIsOpen() || r.chain.Head() == r.anchor.Checkpoint() },
		Newest:      func() uint64 { return max(r.chain.Published().Tip.Seq, r.cfg.Store.Base().Tip.Seq) },
		Extended:    r.followAnchor, Skipped: r.skipToAnchor, Switched: r.cfg.RequireProtocol,
		Acknowledge: func() { r.cfg.Env.Acknowledge(r.AnchorHolding()) },
	})
}

// followAnchor acts on new entries of the anchor's log.
func (r *Replica) followAnchor() {
	checkpoint := r.anchor.Checkpoint()
	switch {
	case !r.chainIsOpen():
	case r.anchor.Fork() > r.fork:
		r.reset()
	case checkpoint.Height > r.chain.Head().Height:
		r.jumpTo(checkpoint)
	default:
		r.requireOnChain(checkpoint)
	}
}

// skipToAnchor follows a summary. The node has blocks to roll back only if it crossed a gap, and their payments have expired.
func (r *Replica) skipToAnchor() {
	if !r.chainIsOpen() {
		return
	}
	if r.anchor.Fork() == r.fork {
		r.followAnchor()
		return
	}
	old := r.fork
	r.enterFork()
	if cut, known := r.AnchorBase().Cut(old); known && r.chain.Head().Height > cut.Height {
		r.requireOnChain(cut)
		if r.chain.Published().Height > cut.Height {
			r.chain.Unpublish(cut)
		}
		r.chain.Discard(func(block chain.Header) bool { return block.Height > cut.Height })
		r.holdReset(untoldReset{old: old, fork: r.fork, cut: cut})
	}
	r.jumpTo(r.anchor.Checkpoint())
}

// AnchorEntries takes a run of the anchor's log from the anchor itself.
func (r *Replica) AnchorEntries(entries []anchor.Entry) error {
	if len(entries) > 0 {
		r.news.sources.AnchorBrought()
	}
	err := r.feed.Entries(entries)
	r.freshness.Refused(err)
	return err
}

// AnchorSummary takes a summary from the anchor itself, with its bridge from this node's log if there is one.
func (r *Replica) AnchorSummary(s *anchor.Summary, bridge *anchor.Bridge) error {
	err := r.feed.Summary(s, bridge)
	r.freshness.Refused(err)
	return err
}

// AnchorGap is AnchorSummary when the anchor has lost the entries that lead there.
func (r *Replica) AnchorGap(s *anchor.Summary, bridge *anchor.Bridge) error {
	err := r.feed.Gap(s, bridge)
	r.freshness.Refused(err)
	return err
}

// AnswersRollCall takes the name of one, or zero once the anchor has shown the node its outcome.
func (r *Replica) AnswersRollCall(roll chain.Hash) { r.feed.Answering(roll) }

// AnchorRefusedLog takes the anchor's word that this node's log is of another history.
func (r *Replica) AnchorRefusedLog() { r.freshness.Refused(anchor.ErrDiverged) }

// AnchorWaiver drops the entries that the anchor has gone on without. The replica then stops with anchorcopy.ErrWaived, and must be opened again.
func (r *Replica) AnchorWaiver(w *anchor.Waiver) error {
	return r.feed.Waive(w, r.AnchorFooting().Needs(w.Footing))
}

// AnchorFooting returns what this node's certificates rest on.
func (r *Replica) AnchorFooting() anchor.Footing {
	if !r.chainIsOpen() {
		return anchor.Footing{Entries: r.anchor.Len()}
	}
	return r.anchor.Footing(r.blockLog.Reach())
}

// AnchorSaved counts the entries of the anchor's log that are on this node's disk.
func (r *Replica) AnchorSaved() uint64 { return r.anchorLog.Saved() }

// Able reports that the node would vote and be heard, were it in the set.
func (r *Replica) Able() bool {
	if !r.chainIsOpen() || r.State().CutOff {
		return false
	}
	// A follower holds its survey only once it has links to the set.
	return r.freeToSign() || (!r.inMesh() && r.State().Ready)
}

// Summarized returns the length that a summary must pass to be of use to this node.
func (r *Replica) Summarized() uint64 { return r.feed.Summarized() }

// AnchorBase returns the summary that this node's copy of the log starts from, or nil if the copy is whole.
func (r *Replica) AnchorBase() *anchor.Summary { return r.anchorLog.Base() }

// AnchorKeys returns those that the node knows of, and whether the anchor has said since this start that they are the newest.
func (r *Replica) AnchorKeys() (_ anchor.Keys, confirmed bool) { return r.freshness.Keys() }
