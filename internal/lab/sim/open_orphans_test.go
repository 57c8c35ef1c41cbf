//go:build faults

package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
)

// Joiners carry the orphans on a loan, and the honest holders lose their data. Two liars then give an orphan every 30 s.
// They look just like the holders of TestASlowHonestDownloadRevokesNoReceipt.
func TestOpenDrippedOrphansPutOffFinality(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, firstMiss(t, 3, "", slowToReplay, func(w *world) error {
		c := w.coldThirdAfter(10, 2*usualStake)
		w.takeOver(c.warm[:2], func() bool { return false })
		c.dripOrphans(30 * time.Second)
		each(c.joiners, (*node).start)
		c.awaitFreshBatch(commitLimit)
		each(c.warm[:2], func(n *node) { n.cutFromAnchor = true })
		each(c.warm[2:], func(n *node) {
			n.replaceDisks(disk.NewMemory(), nil)
			n.start()
		})
		if !w.runUntil(anchoringLimit, w.freshBatchIsAnchored) {
			return fmt.Errorf("no fresh batch was anchored in %s", anchoringLimit)
		}
		return nil
	}))
}

// heldTooLong plays an old set's attack, and returns how it broke the stated bound. Anything else that goes wrong fails the test.
func heldTooLong(t *testing.T, shape func(*plan), attack func(*oldSet), late bool) error {
	t.Helper()
	p := quietPlan(0)
	newSetOf(4)(&p)
	shape(&p)
	v := simulate(p, nil, func(w *world) {
		w.runFor(time.Second)
		w.sufferOldSet(t, attack, late)
	}).Violation
	if v == nil {
		return nil
	}
	miss, _, _ := strings.Cut(v.Detail, "\n")
	if !strings.Contains(miss, "new payment") {
		t.Fatal(v)
	}
	return errors.New(miss)
}

// The voters check 100 payments a second, and the old set supplies valid ones as fast.
func TestOpenAnOldSetKeepsSlowVotersChecking(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, heldTooLong(t, func(p *plan) { p.maxBatch, p.signatureTime = 200, 10*time.Millisecond }, func(o *oldSet) {
		var shown []chain.Certificate
		o.script(func() {
			for range 100 {
				payments := make([]chain.Payment, o.w.plan.maxBatch)
				for i := range payments {
					payments[i] = o.spend()
				}
				o.tip = o.build(o.tip, o.w.now, payments...).Header.Ref()
			}
			shown = []chain.Certificate{o.certify(o.tip, 100)}
		}, func(*node, time.Duration) []chain.Certificate { return shown })
	}, false))
}

// undercutInTurn has the old set make each of five voters in turn refuse batches for a rival.
func undercutInTurn(o *oldSet) {
	voters, began := o.w.nodes[4:9], o.w.now
	o.undercutEachProposal(func(n *node) bool { return n == voters[int(o.w.now.Sub(began)/(20*time.Second))%len(voters)] })
}

func ofSeven(p *plan) { p.spares, p.maxBatch = 7, 200 }

// Two of seven are down, so the quorum needs each of the others.
func TestNeededVotersRefusalsDoNotAddUp(t *testing.T) {
	t.Parallel()
	if err := heldTooLong(t, ofSeven, func(o *oldSet) {
		each(o.w.nodes[9:], (*node).kill)
		undercutInTurn(o)
	}, true); err != nil {
		t.Error(err)
	}
}

// Two liars of seven say that they read the orphans, and back no batch. Each needed voter in turn then sees what one of
// an honest third would, which has promised to refuse 20 batches.
func TestOpenLiarsGiveEachNeededVoterFalseCompany(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, heldTooLong(t, ofSeven, func(o *oldSet) {
		liars := o.w.takeOver(o.w.nodes[9:], func() bool { return false }).nodes
		o.w.drop(func(from, to *node, m *wire.Message) bool {
			if m.Report != nil && from == o.nodes[0] {
				each(liars, func(liar *node) {
					o.w.after(0, func() { o.send(liar, to, &wire.Message{Report: &wire.Report{Fork: 1, Owes: true}}) })
				})
			}
			return false
		})
		undercutInTurn(o)
	}, true))
}

// A third of the new set lies, from 20 seats, so the quorum needs a tiny validator with orphans of its own. Each seat
// insists on a higher one that can't be carried.
func TestLiarsThatNameOtherOrphansDoNotDelayACarry(t *testing.T) {
	t.Parallel()
	const seats = 20
	play := func(t *testing.T, orphan falseOrphan) error {
		return heldTooLong(t, func(p *plan) { p.spares, p.maxValidators = 4+seats, 8+seats }, func(o *oldSet) {
			stakes := slices.Concat([]chain.Stake{30, 7333, 7333, 7333}, slices.Repeat([]chain.Stake{11_000 / seats}, seats))
			for i, stake := range stakes {
				o.w.expect(o.w.post(o.w.nodes[4+i].key, stake), "the anchor refused a stake")
			}
			full := o.deadEnds(8, 1000)
			o.showABranchToOne(full)
			z := o.w.takeOver(o.w.nodes[8:], func() bool { return false })
			told, named := map[*node]bool{}, sync.OnceValue(func() (tips []chain.BatchRef) {
				for i := range seats {
					tips = append(tips, orphan(o, i))
				}
				return tips
			})
			// They speak once the lists are full, so that no voter takes their orphans for its own target.
			o.w.drop(func(from, to *node, m *wire.Message) bool {
				if m.Report != nil && len(m.Report.Orphans) == len(full) && from == o.nodes[0] && !told[to] {
					told[to] = true
					o.w.after(100*time.Millisecond, func() { o.keepInsisting(z.nodes, named(), to) })
				}
				return false
			})
		}, false)
	}
	for name, orphan := range falseOrphans {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := play(t, orphan); err != nil {
				t.Error(err)
			}
		})
	}
}

type falseOrphan func(o *oldSet, seat int) chain.BatchRef

var falseOrphans = map[string]falseOrphan{
	"never made": func(o *oldSet, seat int) chain.BatchRef { return o.unmade(100 + chain.Height(seat)).Header.Tip },
	"a header with no body": func(o *oldSet, seat int) chain.BatchRef {
		return o.serve(&chain.Batch{Header: chain.BatchHeader{Parent: o.tip.ID, Seq: o.tip.Seq + 1, Time: o.w.now, Count: uint32(1 + seat)}}).Header.Ref()
	},
	"a wrong ledger root": func(o *oldSet, seat int) chain.BatchRef {
		return o.serve(chain.NewBatch(o.w.chainID, o.tip, o.w.now, nil, chain.Hash{byte(1 + seat)})).Header.Ref()
	},
}

// keepInsisting has each liar name an orphan of its own.
func (o *oldSet) keepInsisting(liars []*node, tips []chain.BatchRef, to *node) {
	o.w.after(time.Second, func() { o.keepInsisting(liars, tips, to) })
	for i, liar := range liars {
		cert := o.certifyAs(chain.Prevote, tips[i], 100+chain.Height(i))
		o.send(liar, to, &wire.Message{Report: &wire.Report{Fork: 1, Insists: true, Orphans: []chain.Certificate{cert}}})
	}
}
