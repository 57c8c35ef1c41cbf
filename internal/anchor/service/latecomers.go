package service

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// replacement returns the entry that was signed in place of the end of a reader's log, when the reader missed a
// roll call. It returns nil unless the reader can drop that end and keep all its blocks, and all its final ones final.
func (h *handing) replacement() *anchor.Entry {
	view, log := h.View(), h.authority.Log()
	kept, parted := log.Lineage().Parting(h.Lineage)
	if h.Summary != nil || !parted || kept >= h.from.Len || kept < h.Footing.Needs(h.footing()) || log.Lineage().Parts(h.Lineage, kept) {
		return nil
	}
	if h.Newest != nil && h.Newest.Proof.Index >= kept {
		// Its notice or a higher one was handed back, and that is the first block that this history went on to log.
		if proof, err := view.nextProof(kept, log.Len()); err != nil || proof == nil || !h.keepsFinal(*proof.Proof, kept) {
			return nil
		}
	}
	next, err := view.entries(kept, 1)
	if err != nil {
		return nil
	}
	return &next[0]
}

// keepsFinal reports that a block is the reader's checkpoint, or lies above it on a fork that opened in the entries which both logs share.
func (h *handing) keepsFinal(block chain.Header, shared uint64) bool {
	theirs := h.checkpoint()
	return block == theirs || (block.Fork == theirs.Fork && block.Height > theirs.Height && h.authority.Log().Opening(block.Fork).Index < shared)
}

// footing is the hash of this log's, at the fork and cursor of the reader's.
func (h *handing) footing() chain.Hash {
	return h.authority.Log().Footing(h.Footing.Fork, h.Footing.Cursor).Hash
}

// endsBefore reports that the reader has a replacement, and has seen no start that this log lacks.
func (h *handing) endsBefore(next *anchor.Entry) bool {
	return next != nil && len(h.Lineage.Within(next.Index)) == len(h.Lineage)
}

// missedRollCall reports that a quorum went on without the end of the reader's log, in the roll call that ended with next.
// That stays so whatever stake comes to hold those entries.
func (h *handing) missedRollCall(next *anchor.Entry) bool {
	if !h.endsBefore(next) {
		return false
	}
	after, err := h.View().entries(next.Index+1, 1)
	return err == nil && len(after) > 0 && after[0].SaysAnswered()
}

// isLatecomer reports that a reader's page answers the roll call, which its waiver must wait for. next is its replacement.
// Unless it is outvoted, one that has seen a notice that this log lacks may hold the true history.
func (h *handing) isLatecomer(next *anchor.Entry, outvoted bool) bool {
	return h.endsBefore(next) && !h.state.Stage.Signs() && (outvoted || h.from.Noted <= h.turn.call.Noted())
}

// checkpoint is the reader's.
func (h *handing) checkpoint() chain.Header {
	if h.Newest == nil {
		return h.cfg.Genesis.Header()
	}
	return *h.Newest.Proof.Proof
}
