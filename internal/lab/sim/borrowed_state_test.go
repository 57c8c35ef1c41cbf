package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
)

// coldThirdWait is the target for the first fresh batch after a reset that a cold third joins.
const coldThirdWait = 5 * time.Second

// A coldThird is the warm validators, and the empty ones that join at a deadline.
type coldThird struct {
	*world
	warm, joiners []*node
	// tip is the last orphan that was committed before the deadline.
	tip chain.BatchRef
	// asked has the batches whose states the joiners have asked for.
	asked map[chain.Hash]bool
}

// slowToReplay makes ten payments a second, which take 20 ms each to check.
func slowToReplay(p *plan) {
	p.spares, p.lateSpares, p.extraWallets, p.paymentGap, p.signatureTime = 3, 3, 300, 100*time.Millisecond, 20*time.Millisecond
}

// coldThirdAfter discards about so many blocks. It returns at the deadline, before the joiners start.
func (w *world) coldThirdAfter(blocks int, joinerStake chain.Stake) *coldThird {
	c := &coldThird{world: w, warm: w.nodes[:w.plan.validators], joiners: w.nodes[w.plan.validators:], asked: map[chain.Hash]bool{}}
	w.commitBlocks(12)
	release := w.holdProofs()
	w.commitBlocks(blocks)
	each(c.joiners, func(n *node) { w.register(n.key, joinerStake) })
	w.awaitReset()
	release()
	c.tip = w.model.forks[0].head.Tip
	w.drop(func(_, _ *node, m *wire.Message) bool {
		if m.Want != nil && m.Want.Kind == wire.WantPiece && m.Want.From == 0 {
			c.asked[m.Want.ID] = true
		}
		return false
	})
	return c
}

func (c *coldThird) awaitFreshBatch(limit time.Duration) {
	c.within(limit, "a fresh batch", func() bool { return c.model.head().Fork == c.model.fork() && !c.model.head().Carrying })
}

// withholdHistory keeps from the joiners both the orphans and every anchored state.
func (c *coldThird) withholdHistory() (heal func()) {
	return c.drop(func(_, to *node, m *wire.Message) bool {
		return slices.Contains(c.joiners, to) && ((m.Batch != nil && m.Batch.Header.Seq <= c.tip.Seq) || (m.Piece != nil && m.Piece.Height > 0))
	})
}

// alter makes liars of some nodes, whose messages to the others go through a change. It may return nil, to lose one.
func (c *coldThird) alter(liars []*node, change func(from *node, m wire.Message) *wire.Message) *puppets {
	z := c.takeOver(liars, func() bool { return false })
	c.drop(func(from, to *node, m *wire.Message) bool {
		if !from.byzantine || z.allowed[m] {
			return false
		}
		if changed := change(from, *m); changed != nil {
			z.send(from, to, changed)
		}
		return true
	})
	return z
}

// These checks are too small to take time. TestColdThirdWaitsForNoReplayOfFullBatches has orphans that do.
func TestColdThirdWaitsNoLongerForMoreOrphans(t *testing.T) {
	t.Parallel()
	for _, blocks := range []int{10, 70} {
		play(t, 2, slowToReplay, func(w *world) {
			c := w.coldThirdAfter(blocks, usualStake)
			each(c.joiners, (*node).start)
			c.awaitFreshBatch(coldThirdWait)
			w.expect(len(c.asked) > 0, "no joiner asked for the state")
			each(c.joiners, func(n *node) { w.awaitLevel(n, 15*time.Second) })
			w.expectNoneRevoked()
		})
	}
}

// Two of the four warm validators lie about each piece of the state, or sit on it.
func TestFalseAndSlowPiecesOfTheCarriedState(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for _, slow := range []bool{false, true} {
		t.Run(fmt.Sprint("slow=", slow), func(t *testing.T) {
			play(t, 2, slowToReplay, func(w *world) {
				c, lies := w.coldThirdAfter(70, usualStake), 0
				c.alter(c.warm[:2], func(from *node, m wire.Message) *wire.Message {
					if m.Piece == nil || m.Piece.Height > 0 {
						return &m
					}
					lies++
					if slow {
						each(c.joiners, func(n *node) { w.after(1100*time.Millisecond, func() { n.process.receive(from.id, &m) }) })
						return nil
					}
					m.Piece = new(*m.Piece)
					m.Piece.Accounts = slices.Clone(m.Piece.Accounts)
					m.Piece.Accounts[len(chain.Key{})] ^= 1 // the top byte of a balance
					return &m
				})
				each(c.joiners, (*node).start)
				c.awaitFreshBatch(commitLimit)
				w.expect(lies > 0, "no liar was asked")
				w.expectNoneRevoked()
			})
		})
	}
}

// vouchForAFalseRoot has three of the four old validators certify a batch that undoes every payment, vouch for it
// and for any others given, and serve its state. It returns that batch.
func (c *coldThird) vouchForAFalseRoot(also ...chain.BatchRef) chain.BatchHeader {
	opening, err := c.openStore(disk.NewMemory())
	c.must(err)
	view, err := opening.Freeze(c.genesis.Header().Tip)
	c.must(err)
	return c.vouchForRoot(c.genesis.LedgerRoot, view.Piece, also...)
}

// vouchForRoot is vouchForAFalseRoot for any root, with the pieces that lead to it.
func (c *coldThird) vouchForRoot(root chain.Hash, pieces func(uint64) (*store.SnapshotPiece, error), also ...chain.BatchRef) chain.BatchHeader {
	last := c.model.forks[0].head
	forged := chain.NewBatch(c.chainID, last.Tip, c.now, nil, root).Header
	cert := chain.Certificate{Header: c.anchor.authority.Log().Child(last, last.Cursor), Round: 9, Step: chain.Prevote}
	cert.Header.Tip = forged.Ref()
	for i, v := range c.members.sets[last.Cursor].Members() {
		if n := c.nodeOf(v.Key); n != c.warm[3] {
			cert.Signers = append(cert.Signers, uint16(i))
			cert.Signatures = append(cert.Signatures, n.key.Sign(cert.Ballot().Digest(c.chainID)))
		}
	}
	z := c.alter(c.warm[:3], func(_ *node, m wire.Message) *wire.Message {
		if m.Report != nil {
			m.Report = &wire.Report{Fork: m.Report.Fork, Orphans: []chain.Certificate{cert}}
		} else if m.BatchHeaders == nil {
			m.BatchHeaders = []chain.BatchHeader{forged}
		}
		if m.Status != nil {
			m.Status = new(*m.Status)
			m.Status.Vouches = append([]chain.BatchRef{forged.Ref(), forged.Ref()}, also...)
		}
		return &m
	})
	c.drop(func(from, to *node, m *wire.Message) bool {
		if to.byzantine && m.Want != nil && m.Want.Kind == wire.WantPiece && m.Want.ID == forged.ID() {
			piece, err := pieces(m.Want.Count)
			if errors.Is(err, store.ErrNotFound) { // the joiner went by the size of the true state
				return false
			}
			c.must(err)
			piece.Batch = forged
			z.send(to, from, &wire.Message{Piece: piece})
		}
		return false
	})
	return forged
}

// The liars are a quorum of the old set and 26% of the new. Their word for the true tip counts once the honest one adds its own.
func TestHostileOldQuorumVouchesForAFalseRoot(t *testing.T) {
	t.Parallel()
	for _, alsoTrue := range []bool{false, true} {
		t.Run(fmt.Sprint("true tip too=", alsoTrue), func(t *testing.T) {
			once(t, 0, slowToReplay, func(w *world) {
				c := w.coldThirdAfter(10, 5*usualStake/2)
				w.runFor(time.Second)
				tip := w.model.forks[0].head.Tip
				forged := c.vouchForAFalseRoot(map[bool][]chain.BatchRef{true: {tip}}[alsoTrue]...)
				// Once a joiner has replayed the orphans it vouches too, and rightly counts.
				w.drop(func(from, _ *node, m *wire.Message) bool {
					if slices.Contains(c.joiners, from) && m.Status != nil {
						m.Status.Vouches = nil
					}
					return false
				})
				each(c.joiners, (*node).start)
				sawTarget := false
				w.within(30*time.Second, "a fresh batch", func() bool {
					carry := c.joiners[0].process.replica.Status().Carry
					sawTarget = sawTarget || (carry != nil && carry.Target == forged.Seq)
					return w.model.head().Fork == 1 && !w.model.head().Carrying
				})
				w.expect(sawTarget, "the false batch was never the target")
				w.expect(!c.asked[forged.ID()], "a joiner asked for the false state")
				w.expect(alsoTrue || len(c.asked) == 0, "a joiner took a state on the word of one validator")
				w.expect(w.model.batch(w.model.head().Tip.ID).extends(w.model.batch(tip.ID)), "the true orphans were not carried")
			})
		})
	}
}

// Here the liars are 43% of the new set, so the joiners do take the false state. The next reset brings a sound set, which it must not harm.
func TestFalseStateDoesNotOutliveTheSetThatVouched(t *testing.T) {
	t.Parallel()
	onceSuited(t, slowToReplay, func(w *world) bool {
		c := w.coldThirdAfter(10, usualStake)
		w.runFor(time.Second)
		release := w.holdProofs()
		each(c.joiners, func(n *node) { w.register(n.key, 5*usualStake) })
		tip, forged := w.model.forks[0].head.Tip, c.vouchForAFalseRoot()
		each(c.joiners, (*node).start)
		w.awaitReset()
		release()
		for _, n := range c.joiners {
			if loan, _ := n.process.store.Loan(); loan != forged {
				return false // it had replayed the true orphans first
			}
		}
		w.within(anchoringLimit, "a fresh batch anchors", func() bool { return w.model.checkpoint().Fork == 2 && !w.model.checkpoint().Carrying })
		w.expect(w.model.batch(w.model.checkpoint().Tip.ID).extends(w.model.batch(tip.ID)), "the true orphans were not carried")
		return true
	})
}

// The joiners get the state and never the orphans. Blocks commit, and two liars send the proof
// with every word of custody that exists. Only the fork block may anchor, and no joiner may answer.
func TestCarryThatFewHoldIsNotAnchored(t *testing.T) {
	t.Parallel()
	play(t, 2, slowToReplay, func(w *world) {
		c := w.coldThirdAfter(10, usualStake)
		base, heal := w.model.checkpoint(), c.withholdHistory()
		var custodians []anchor.Custodian
		w.drop(func(from, _ *node, m *wire.Message) bool {
			if m.Status != nil && m.Status.Custody != nil {
				custodians = append(custodians, anchor.Custodian{Key: from.id, Custody: *m.Status.Custody})
			}
			return false
		})
		c.alter(c.warm[:2], func(_ *node, m wire.Message) *wire.Message { return &m })
		each(c.joiners, (*node).start)
		c.awaitFreshBatch(coldThirdWait)
		w.commitBlocks(10)

		var run []chain.Certificate
		for height := base.Height + 1; height < w.model.head().Height; height++ {
			read, _ := c.warm[0].process.replica.Report.Certificate(height)
			cert, err := read()
			w.must(err)
			run = append(run, *cert)
		}
		w.expect(len(custodians) > 0 && w.prove(run, custodians...) != nil, "the anchor took the carry")
		w.expect(w.model.checkpoint().Fork == 1 && w.model.checkpoint().Tip == base.Tip, "the checkpoint is %s", describeBlock(w.model.checkpoint()))
		for _, n := range c.joiners {
			w.expect(n.process.replica.Status().Voting && !n.process.history.Chain().Ready, "%s must vote, and must not answer", n)
			for _, pay := range w.wallets.payments {
				n.process.askReceipt(pay) // the model judges whatever it would have said
			}
		}
		heal()
		w.within(commitLimit, "the carry anchors", func() bool { return !w.model.checkpoint().Carrying })
		w.expectNoneRevoked()
	})
}

// Every joiner stops at once, after each number of changes to its disks, so the chain can't go on without what they saved.
func TestJoinersLosePowerAtEachStep(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	stride := 7
	if slowCases {
		stride = 1
	}
	for changes, blown := 0, true; blown; changes += stride {
		t.Run(fmt.Sprint(changes), func(t *testing.T) {
			play(t, 1, slowToReplay, func(w *world) {
				c := w.coldThirdAfter(4, usualStake)
				var fuses []*fuse
				for _, n := range c.joiners {
					n.fuse = &fuse{changes: changes, err: errPowerCut}
					fuses = append(fuses, n.fuse)
					n.start()
				}
				c.awaitFreshBatch(2 * commitLimit)
				w.commitBlocks(1)
				w.within(anchoringLimit, "the carry anchors", func() bool {
					return w.model.checkpoint().Fork == w.model.head().Fork && !w.model.checkpoint().Carrying
				})
				blown = slices.ContainsFunc(fuses, func(f *fuse) bool { return f.blown })
				fork, rebooted := w.model.fork(), slices.ContainsFunc(c.joiners, func(n *node) bool { return n.powerCuts > 0 })
				t.Logf("fork %d, with a reboot: %t", fork, rebooted)
				w.expect(fork == 1 || (fork == 2 && rebooted), "it is on fork %d, and only a power cut may cost one renewal", fork)
				each(c.joiners, func(n *node) { n.fuse = nil })
				w.expectNoneRevoked()
			})
		})
	}
}

// With the orphans withheld and every view of the carried state gone, only their own disks can bring the joiners back.
func TestBorrowedStateOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	play(t, 2, slowToReplay, func(w *world) {
		c := w.coldThirdAfter(10, usualStake)
		heal := c.withholdHistory()
		each(c.joiners, (*node).start)
		c.awaitFreshBatch(coldThirdWait)
		w.commitBlocks(3)
		each(w.nodes, (*node).cutPower)
		each(w.nodes, (*node).start)
		tip := w.model.head().Tip
		w.within(commitLimit, "more fresh batches", func() bool { return w.model.head().Tip.Seq > tip.Seq+2 })
		heal()
		w.expectNoneRevoked()
	})
}

func TestSecondResetBeforeJoinersHaveTheCheckpoint(t *testing.T) {
	t.Parallel()
	for _, holdersStay := range []bool{true, false} {
		t.Run(fmt.Sprint("holders stay=", holdersStay), func(t *testing.T) {
			play(t, 2, slowToReplay, func(w *world) {
				c := w.coldThirdAfter(10, usualStake)
				heal := c.withholdHistory()
				each(c.joiners, (*node).start)
				c.awaitFreshBatch(coldThirdWait)
				if holdersStay {
					w.resetNow()
					clear(c.asked)
					c.awaitFreshBatch(coldThirdWait)
					w.expect(len(c.asked) == 0, "a joiner fetched the state again")
					heal()
					w.expectNoneRevoked()
					return
				}
				// The orphans are gone for good, so the joiners must give up a state that could never anchor.
				heal()
				base := w.model.checkpoint().Tip.Seq
				w.untilHealed(w.drop(func(from, _ *node, m *wire.Message) bool {
					return slices.Contains(c.warm, from) && m.Batch != nil && m.Batch.Header.Seq > base && m.Batch.Header.Seq <= c.tip.Seq
				}))
				each(c.warm, func(n *node) { w.register(n.key, 0) })
				w.awaitReset()
				w.within(anchoringLimit, "a fresh batch anchors", func() bool { return w.model.checkpoint().Fork >= 2 && !w.model.checkpoint().Carrying })
			})
		})
	}
}
