package sim

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
)

// savePoll is how often a reader looks whether its node has saved what the last poll brought.
const savePoll = 5 * time.Millisecond

// saveNotice does what a node's reader does: it hands a notice over, and polls again once that is saved.
func (w *world) saveNotice(p *process, n *anchor.Notice) {
	w.must(p.replica.Poll.Feed.Notice(n))
	var poll func()
	poll = func() {
		if p.replica.Poll.Feed.PollMustWait() {
			p.later(savePoll, poll)
		} else {
			p.Acknowledge(p.replica.Poll.Holding())
		}
	}
	poll()
}

// Acknowledge implements replica.Env.
func (p *process) Acknowledge(held remote.Holding) {
	w := p.w
	switch held.Reader = p.id; {
	case p.doomed() || w.adversary.deniesNotice(p):
	case p.reader != nil:
		p.reader.acknowledge(&held)
	default:
		w.after(w.delay(), func() {
			if !p.cutFromAnchor && p.staleAnchor == nil {
				// A restarted anchor has forgotten the proof, which is then sent again.
				_ = w.callAnchor(func(a *authority.Authority) error { a.Proofs.CountSaver(p.id, service.SavedBy(&held)); return nil })
			}
		})
	}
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

// newestNotice returns the highest that is out, or nil.
func newestNotice(a *authority.Authority) *authority.Pending {
	if notices := a.Proofs.Notices(); len(notices) > 0 {
		return notices[len(notices)-1]
	}
	return nil
}
