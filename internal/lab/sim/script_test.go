package sim

import (
	"bytes"
	"flag"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/peer/wire"
)

var traceScripts = flag.Bool("trace-scripts", false, "print the trace of a directed run that fails")

// play runs a script under every check, for a few seeds, or for the first without the faults tag. shape may change the quiet plan.
func play(t *testing.T, seeds int, shape func(*plan), script func(*world)) {
	t.Helper()
	slow.Test(t)
	if !slowCases {
		seeds = 1
	}
	for seed := range uint64(seeds) {
		p := quietPlan(seed)
		if shape != nil {
			shape(&p)
		}
		var text bytes.Buffer
		var trace io.Writer
		if *traceScripts {
			trace = &text
		}
		result := simulate(p, trace, func(w *world) {
			w.runFor(time.Second)
			script(w)
			if w.endFaults(); w.model.closing.closed == nil {
				w.demandSettlement()
			}
		})
		if result.Violation != nil {
			_, _ = text.WriteTo(os.Stdout)
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
	}
}

func (w *world) expect(held bool, format string, args ...any) {
	if !held {
		w.fail("the script", format+"\n%s", append(args, w.describeNodes())...)
	}
}

func (w *world) within(limit time.Duration, what string, done func() bool) {
	w.expect(w.runUntil(limit, done), "not within %s: %s", limit, what)
}

// commitBlocks gives each block the promised time.
func (w *world) commitBlocks(count int) {
	for range count {
		head := w.model.head()
		w.within(commitLimit, "a block commits", func() bool { return w.model.head() != head })
	}
}

func (w *world) awaitReset() {
	fork := w.model.fork()
	w.within(2*w.plan.epoch, "a reset", func() bool { return w.model.fork() > fork })
}

// resetNow returns at the deadline, with proofs flowing again.
func (w *world) resetNow() {
	release := w.holdProofs()
	w.expect(w.nudgeStake(), "the anchor refused a registration")
	w.awaitReset()
	release()
}

// awaitSent runs until some node sends a message that matches.
func (w *world) awaitSent(match filter) {
	sent := false
	defer w.drop(func(from, to *node, m *wire.Message) bool {
		sent = sent || match(from, to, m)
		return false
	})()
	w.within(commitLimit, "the awaited message is sent", func() bool { return sent })
}

// awaitLevel runs until the node has announced the newest block and answers clients.
func (w *world) awaitLevel(n *node, limit time.Duration) {
	w.within(limit, n.String()+" catches up", func() bool {
		return n.running() && n.process.watch.head == w.model.head() && n.process.history.Chain().Ready
	})
}

// proveThrough proves the blocks up to a height from one node's disk, even while proofs are held.
func (w *world) proveThrough(n *node, height chain.Height) error {
	run := w.certificates(n, height)
	defer func(holds int) { w.anchor.holds = holds }(w.anchor.holds)
	w.anchor.holds = 0
	return w.prove(run)
}

func (w *world) certificates(n *node, through chain.Height) (run []chain.Certificate) {
	for h := w.model.checkpoint().Height + 1; h <= through; h++ {
		read, _ := n.process.replica.Report.Certificate(h)
		cert, err := read()
		w.must(err)
		run = append(run, *cert)
	}
	return run
}

func (w *world) expectNoneRevoked() { w.expect(!w.anyRevoked(), "receipts were revoked") }

func (w *world) anyRevoked() bool {
	for _, fork := range w.model.forks {
		if slices.ContainsFunc(fork.blocks, func(b *committedBlock) bool {
			return b != nil && b.revoked && w.model.batch(b.Tip.ID).header.Count > 0
		}) {
			return true
		}
	}
	return false
}

// hideBehind restarts a validator with sentries. It keeps its other links unless they are severed.
func (w *world) hideBehind(validator *node, sentries ...*node) {
	validator.kill()
	validator.sentries = sentries
	validator.start()
	w.within(commitLimit, "it votes again", func() bool { return statusOf(validator).Voting })
}

// linkAsGuest has a follower keep links to nodes that need not be its upstreams.
func (w *world) linkAsGuest(guest *node, hosts ...*node) {
	guest.sentries = hosts
	each(hosts, func(n *node) { guest.process.wanted[n.id] = true })
	w.relink(guest)
}

// simulate plays a script in a new world.
func simulate(p plan, trace io.Writer, script func(*world)) Result {
	w := newWorld(p, trace)
	return w.judge(func() {
		w.populate()
		script(w)
	})
}
