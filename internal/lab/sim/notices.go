package sim

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
)

// savePoll is how often a node looks whether the entries that a notice rests on are synced.
const savePoll = 10 * time.Millisecond

// saveNotice does what a node's reader does: it syncs a notice after the entries that it rests on, and says so in its next poll.
func (w *world) saveNotice(p *process, pending *authority.Pending) {
	log := p.replica.Anchor()
	switch {
	case !log.Awaits(pending.Block) || w.adversary.deniesNotice(p):
	case p.replica.AnchorSaved() < log.LenFor(pending.Block):
		p.later(savePoll, func() { w.saveNotice(p, pending) })
	default:
		p.later(p.jobTime(), func() { w.reportNotice(p, log.Len(), pending.Block.Height) })
	}
}

func (w *world) reportNotice(p *process, entries uint64, noted chain.Height) {
	w.after(w.delay(), func() {
		if !p.cutFromAnchor && p.staleAnchor == nil {
			// A restarted anchor has forgotten the proof, which is then sent again.
			_ = w.callAnchor(func(a *authority.Authority) error { a.CountSaver(p.id, entries, noted); return nil })
		}
	})
}

// deniesNotice has liars leave a notice to the honest validators, in every other seed. Where those are no quorum, no progress is promised.
func (a *adversary) deniesNotice(p *process) bool {
	if !p.byzantine || a.w.plan.seed%2 != 0 {
		return false
	}
	log := p.replica.Anchor()
	set := log.SetAt(log.Required())
	return set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return len(a.w.byKey[key]) > 0 && a.w.byKey[key][0].honest() }))
}
