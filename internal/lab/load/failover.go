package load

import (
	"context"
	"time"

	"harbor.example/kestrel/internal/base/patience"
)

const (
	// The senders are shared among so many programs, each with the wallet library's budget for asking a second node.
	programs = 1024
	// mostHedged is how many nodes may hold a payment before it only has blockPatience.
	mostHedged = 3
)

// hedging is the wallet library's rule for going round a node that is silent. The tracker's lock guards it.
type hedging struct {
	// commit is the wait for a block, and answer for a node to take a post.
	commit, answer patience.Wait
	budgets        [programs]patience.Budget
}

func newHedging() *hedging {
	return &hedging{commit: patience.ForCall(250*time.Millisecond, blockPatience), answer: patience.ForCall(0, quickCall)}
}

// isPrompt is false in a backlog. A copy would then only queue behind it, and take the room of a payment that has none.
func (h *hedging) isPrompt() bool { return h.commit.Limit() < blockPatience }

// observeCommits takes the wait of one among a batch's payments, as often as each program has had one there.
func (h *hedging) observeCommits(payments int, wait time.Duration) {
	const most = 16
	for range min(1+payments/programs, most) {
		h.commit.Observe(wait)
	}
}

func (h *hedging) budgetOf(s *slot) *patience.Budget { return &h.budgets[s.sender%programs] }

// watchPost shuns a node that answers nothing for longer than a post usually takes, while others do. Its payments then go
// elsewhere as each wallet's own wait runs out. Call the result when the post ends.
func (r *run) watchPost(ctx context.Context, node int) (ended func(answered bool)) {
	var limit time.Duration
	r.with(func() { limit = r.hedging.answer.Limit() })
	began := r.now()
	late := time.NewTimer(limit)
	done := make(chan struct{})
	r.tasks.Go(func() {
		defer late.Stop()
		select {
		case <-done:
		case <-late.C:
			if r.roster.isOutrun(node, began) {
				r.shun(ctx, node)
			}
		}
	})
	return func(answered bool) {
		close(done)
		if now := r.now(); answered {
			r.roster.noteAnswer(node, began, now)
			r.with(func() { r.hedging.answer.Observe(now - began) })
		}
	}
}

// lose is for a node that seems gone or cut off. A wallet that learns that does not wait for its payments to be overdue.
// In a backlog the node is more likely slow, so those that it holds move only once others have passed them.
func (r *run) lose(ctx context.Context, node int) {
	r.shun(ctx, node)
	if !r.roster.nodes[node].lost.Swap(true) {
		r.with(func() {
			if r.hedging.isPrompt() {
				r.agenda.hasten(node, r.now(), r.slot)
			}
		})
	}
}

// shun avoids a node until it says that it takes payments.
func (r *run) shun(ctx context.Context, node int) {
	state := &r.roster.nodes[node]
	if state.shunned.Swap(true) {
		return
	}
	r.tasks.Go(func() {
		for pause(ctx, shunFor) {
			if status, err := r.client.Status(ctx, r.roster.urls[node]); err == nil && status.Ready && !status.CutOff {
				state.lost.Store(false)
				state.shunned.Store(false)
				return
			}
		}
	})
}
