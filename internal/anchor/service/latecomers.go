package service

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
)

// A latecomer is a reader that holds entries which a restore lost, since it missed the roll call. It is judged by what that
// roll call decided, and not by what has been logged since: a quorum may need the latecomer before it can log anything.
type latecomer struct {
	// next is the start that was signed in place of the end of the reader's log. It is nil if the logs part in another way.
	next *anchor.Entry
	// answered says that a quorum answered that start's roll call.
	answered bool
	// mayDrop says that the reader could drop that end, and keep all its blocks.
	mayDrop bool
	// lacksFinal says that this log has yet to pass the reader's checkpoint. lost is then that block's notice, if it could be the next.
	lacksFinal bool
	lost       *anchor.Notice
}

func (h *handing) latecomer() (l latecomer) {
	view, log := h.View(), h.authority.Log()
	kept, parted := log.Lineage().Parting(h.Lineage)
	if h.Summary != nil || !parted || kept >= h.from.Len || log.Lineage().Parts(h.Lineage, kept) {
		return l
	}
	since, err := view.entries(kept, 2)
	if err != nil {
		return l
	}
	l.next, l.answered = &since[0], len(since) > 1 && since[1].SaysAnswered()
	l.mayDrop = kept >= h.Footing.Needs(h.footing())
	if h.Newest == nil || h.Newest.Proof.Index < kept {
		return l
	}
	theirs := h.checkpoint()
	proof, err := view.firstProof(kept, log.Len(), func(block *chain.Header) bool { return block.Height >= theirs.Height })
	l.lacksFinal = err != nil || proof == nil || !h.keepsFinal(*proof.Proof, kept)
	if l.lacksFinal && h.newestSet != nil && log.Awaits(theirs) && log.Opening(theirs.Fork).Index < kept {
		l.lost = h.authority.Proofs.NoticeFor(&h.Newest.Proof)
	}
	return l
}

// earnsWaiver reports that a quorum has gone on without the end of the reader's log, and that all its final blocks stay final.
func (h *handing) earnsWaiver(l latecomer) bool {
	return l.mayDrop && !l.lacksFinal && (h.state.Stage == Signing || (h.state.Stage == Alone && l.answered))
}

// draftOwed takes back the blocks that a latecomer may be the last to know of. A roll call that counts it must keep them,
// and its waiver waits for its proof, which the anchor logs again on the strength of its own signature.
func (h *handing) draftOwed(l latecomer) *authority.Change {
	switch {
	case !h.turn.call.IsValidator(h.from.Reader):
	case h.state.Stage.Signs() && l.lost != nil:
		return h.authority.Proofs.DraftFinalAgain(h.now(), l.lost, h.state.Stage == Alone && h.isOutvoted(l))
	case !h.state.Stage.Signs() && h.isOutvoted(l):
		for _, notice := range []*anchor.Notice{h.Notice, l.lost} {
			if notice == nil {
				continue
			}
			if change, _ := h.authority.Proofs.DraftInherited(h.now(), notice); change != nil { // one that rests on lost entries can't follow this log
				return change
			}
		}
	}
	return h.draftLateCommit(l)
}

// owesCommit reports that a latecomer's commit could follow this log, and has yet to come back.
func (h *handing) owesCommit(l latecomer) bool {
	log, theirs := h.authority.Log(), h.checkpoint()
	isLevel := theirs.Fork == log.Fork() && theirs.Cursor == log.Required() && l.next.Index > log.Opening(log.Fork()).Index
	return isLevel && h.from.Kept > theirs.Height && h.turn.call.LacksCommit(h.from.Kept)
}

func (h *handing) draftLateCommit(l latecomer) *authority.Change {
	if h.Commit == nil || !h.turn.call.IsValidator(h.from.Reader) || !h.answersLate(l) || !h.owesCommit(l) {
		return nil
	}
	from := h.authority.Log().Checkpoint()
	if l.lost != nil {
		from = l.lost.Block
	}
	change, _ := h.authority.Proofs.DraftCommit(h.now(), h.Commit, from) // with a bad one, its answer does not count
	return change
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

// endsBefore reports that the reader could drop the end of its log, and has seen no start that this log lacks.
func (h *handing) endsBefore(l latecomer) bool {
	return l.mayDrop && len(h.Lineage.Within(l.next.Index)) == len(h.Lineage)
}

// isOutvoted reports that a quorum went on without the end of the reader's log, and that this log can keep its final blocks.
// That stays so whatever stake comes to hold those entries.
func (h *handing) isOutvoted(l latecomer) bool {
	return h.endsBefore(l) && l.answered && (!l.lacksFinal || l.lost != nil)
}

// answersLate reports that a reader's page answers the roll call, which its waiver must wait for.
// Unless it is outvoted, one that has seen a notice or a proof that this log lacks may hold the true history.
func (h *handing) answersLate(l latecomer) bool {
	return !h.state.Stage.Signs() && (h.isOutvoted(l) || (h.endsBefore(l) && !l.lacksFinal && h.from.Noted <= h.turn.call.Noted()))
}

// checkpoint is the reader's.
func (h *handing) checkpoint() chain.Header {
	if h.Newest == nil {
		return h.cfg.Genesis.Header()
	}
	return *h.Newest.Proof.Proof
}
