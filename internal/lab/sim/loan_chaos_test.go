package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

var (
	firstLoanSeed = flag.Uint64("first-loan-seed", 0, "where TestLoansUnderRandomFaults starts")
	loanSeeds     = flag.Uint64("loan-seeds", 3, "how many seeds TestLoansUnderRandomFaults plays")
)

var loanFaults = []string{
	"crash", "crash between writes", "crash loop", "crash many", "full disk", "slow disk", "pause", "partition", "one-way partition",
	"loss", "delay", "anchor lag", "anchor unreachable", "held proofs", "payment burst", "another reset", "another reset",
}

// Few random seeds reach a loan, so these begin with a cold third. Faults then strike while history is kept from the
// joiners, who are asked about every payment all the while.
func TestLoansUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstLoanSeed; seed < *firstLoanSeed+*loanSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDice(seed, 0)
			once(t, seed, func(p *plan) {
				slowToReplay(p)
				p.lateSpares, p.snapshotEvery = pick(d, 3, 3, 2, 0), pick[uint64](d, 2, 8, 1000)
				p.paymentGap, p.extraWallets, p.jobTime = 400*time.Millisecond, pick(d, 0, 40), pick[time.Duration](d, 1, 5, 30)*time.Millisecond
			}, func(w *world) {
				w.sufferLoan(someOf(d, loanFaults, pick(d, 0.2, 0.6)))
				t.Logf("%d batches were executed on a loan", w.counts["batch executed on a borrowed state"])
			})
		})
	}
}

func (w *world) sufferLoan(faults []string) {
	followers := w.nodesWhere(func(n *node) bool { return n.running() && n.index >= w.plan.validators })
	w.after(w.dice.span(0, 14*time.Second), func() { each(followers, (*node).kill) }) // they join with an old ledger
	c := w.coldThirdAfter(w.dice.between(3, 12), pick[chain.Stake](w.dice, usualStake, 2*usualStake))
	liars := c.warm[:pick(w.dice, 0, 1, 2)]
	c.alter(liars, c.fickleLender())
	each(c.joiners, (*node).start)
	for end := w.now.Add(w.dice.span(10*time.Second, 60*time.Second)); w.now < end; w.runFor(w.dice.span(0, 2*time.Second)) {
		switch n := pick(w.dice, c.joiners...); {
		case w.dice.chance(0.2):
			w.after(w.dice.span(0, 40*time.Second), w.untilHealed(c.starve(n)))
		case w.dice.chance(0.02) && len(liars) == 0 && mayLoseDisk(n):
			n.replaceDisks(disk.NewMemory(), nil)
			n.start()
		case w.dice.chance(0.4) && len(faults) > 0:
			w.inject(pick(w.dice, faults...))
		}
		each(c.joiners, w.askAboutHistory)
	}
	w.endFaults()
	w.demandSettlement()
}

// askAboutHistory asks a node that answers clients for every receipt, and sends it an old payment again. The model judges the answers.
func (w *world) askAboutHistory(n *node) {
	if !n.running() || !n.process.history.Chain().Ready {
		return
	}
	for _, pay := range w.wallets.payments {
		n.process.askReceipt(pay)
	}
	n.process.submit(pick(w.dice, w.wallets.payments...))
}

// fickleLender gives and takes back its word, to each node apart, and serves little.
func (c *coldThird) fickleLender() func(*node, wire.Message) *wire.Message {
	silent, stingy := pick(c.dice, 0, 0.1, 0.5), pick(c.dice, 0, 0.5, 1)
	return func(_ *node, m wire.Message) *wire.Message {
		if (m.Piece != nil || (m.Batch != nil && m.Proposal == nil)) && c.dice.chance(stingy) {
			return nil
		}
		if m.Status != nil && c.dice.chance(silent) {
			m.Status = new(*m.Status)
			m.Status.Vouches, m.Status.Custody = nil, nil
		}
		return &m
	}
}

// starve keeps from one joiner, or from all, the anchored states and the orphans from some batch on.
func (c *coldThird) starve(n *node) (heal func()) {
	starved, states := pick(c.dice, []*node{n}, c.joiners), c.dice.chance(0.5)
	after := c.tip.Seq - min(c.tip.Seq, uint64(c.dice.between(1, 20)))
	return c.drop(func(_, to *node, m *wire.Message) bool {
		orphan := m.Batch != nil && m.Batch.Header.Seq > after && m.Batch.Header.Seq <= c.tip.Seq
		return slices.Contains(starved, to) && (orphan || (states && m.Piece != nil && m.Piece.Height > 0))
	})
}
