package service

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
)

// A parting is where another history leaves this log.
type parting struct {
	// kept counts the entries that the two share.
	kept uint64
	// start is the other's first that this log lacks.
	start anchor.Prefix
}

// noteWentOn reports that the reader's history went on after a restore which lacked the end of this log, and that
// this end holds no final block which the reader's lacks. A backup from just before that restore is such a log.
func (h *handing) noteWentOn() bool {
	call, log := h.turn.call, h.authority.Log()
	theirs, found := h.Lineage.Parting(log.Lineage())
	if h.state.Stage.Signs() || !found || !call.IsValidator(h.from.Reader) {
		return false
	}
	p := parting{theirs, h.Lineage[len(h.Lineage.Within(theirs))]}
	if ours, found := log.Lineage().Parting(h.Lineage); found {
		p.kept = min(p.kept, ours)
	}
	ours, other := log.Checkpoint(), h.checkpoint()
	isShared := ours.Height == 0 || log.ProofOf(ours.Height).Index < p.kept
	keptFinal := other.Height
	if other.Fork != ours.Fork {
		keptFinal = h.Cuts[ours.Fork] // only a reader's word, but the drop needs a quorum's
	}
	isPassed := log.Opening(ours.Fork).Index < p.kept && ours.Height <= keptFinal
	if p.kept <= log.First() || p.kept >= log.Len() || (!isShared && !isPassed) {
		return false
	}
	call.wentOn[h.from.Reader] = p
	return true
}

// draftDrop gives up the end of the log once a quorum has gone on without it, since no block can become final on it then.
func (c *call) draftDrop() *authority.Change {
	for _, set := range c.Known() {
		for _, v := range set.Members() {
			p, found := c.wentOn[v.Key]
			if !found || !set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return c.wentOn[key] == p })) {
				continue
			}
			c.log.Warn("the validators went on without the end of this log after an earlier restore, so the anchor drops it", "from", p.kept, "entries", c.authority.Log().Len())
			return c.authority.DraftDrop(c.now(), p.kept)
		}
	}
	return nil
}
