package sim

import (
	"io"
	"os"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/peer/wire"
)

// once plays one script under all the model's checks, and skips the settlement at the end.
func once(t *testing.T, seed uint64, shape func(*plan), script func(*world)) {
	t.Helper()
	slow.Test(t)
	p := quietPlan(seed)
	if shape != nil {
		shape(&p)
	}
	var trace io.Writer
	if *traceScripts {
		trace = os.Stdout
	}
	if r := simulate(p, trace, func(w *world) { w.runFor(time.Second); script(w) }); r.Violation != nil {
		t.Fatalf("seed %d: %.600v", seed, r.Violation.Error())
	}
}

// puppets are Byzantine validators whose nodes send only their status. The script sends the rest.
// No message between honest nodes is lost, delayed or reordered.
type puppets struct {
	w       *world
	nodes   []*node
	allowed map[*wire.Message]bool
	// mute says whether the nodes' own messages are being cut down to their status.
	mute func() bool
}

func (w *world) takeOver(nodes []*node, mute func() bool) *puppets {
	z := &puppets{w: w, nodes: nodes, allowed: map[*wire.Message]bool{}, mute: mute}
	each(nodes, func(n *node) { n.byzantine = true })
	w.drop(func(from, to *node, m *wire.Message) bool {
		if !from.byzantine || to.byzantine || z.allowed[m] || !z.mute() {
			return false
		}
		if m.Status != nil {
			status := *m.Status
			status.Valid = 0
			z.send(from, to, &wire.Message{Status: &status})
		}
		return m.Want == nil
	})
	return z
}

func (z *puppets) send(from, to *node, m *wire.Message) {
	z.allowed[m] = true
	z.w.transmit(from.process, to, m)
	delete(z.allowed, m)
}

func (z *puppets) as(n *node) forger { return forger{z.w.adversary, n.process} }

// vote has every puppet send one vote to some nodes.
func (z *puppets) vote(to []*node, at chain.Position, value chain.Hash) {
	for _, from := range z.nodes {
		m := &wire.Message{Votes: []chain.Vote{z.as(from).sign(chain.Ballot{Position: at, Value: value})}}
		each(to, func(n *node) { z.send(from, n, m) })
	}
}

func (z *puppets) signed(by *node, p *wire.Proposal) *wire.Proposal {
	p.Signature = z.as(by).sign(p.Vote().Ballot).Signature
	z.w.model.sawHeader(p.Header)
	return p
}

func (w *world) nodeOf(key chain.Key) *node { return w.byKey[key][0] }

// longestGap runs for a time, and returns the longest wait for a change in what progress returns.
func longestGap[T comparable](w *world, d time.Duration, progress func() T) (longest time.Duration) {
	for end := w.now.Add(d); w.now < end; {
		from, was := w.now, progress()
		w.runUntil(end.Sub(w.now), func() bool { return progress() != was })
		longest = max(longest, w.now.Sub(from))
	}
	return longest
}
