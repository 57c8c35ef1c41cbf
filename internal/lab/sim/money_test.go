package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// playWithEscrow starts a script once the escrow's opening is final, and ends it by balancing the books.
func playWithEscrow(t *testing.T, seeds int, shape func(*plan), script func(*world, *anchorGroup)) {
	t.Helper()
	playWithGroup(t, seeds, 1, shape, func(w *world, g *anchorGroup) {
		w.switchEscrowOn(1 << 40)
		w.demandBalancedBooks()
		script(w, g)
		w.demandWholeGroup()
		w.demandBalancedBooks()
	})
}

func (w *world) depositTo(wallet int, amount uint64) {
	w.deposit(api.Deposit{ID: fmt.Sprint(len(w.model.money.asked)), To: w.wallets.keys[wallet].Public(), Amount: amount})
}

func (w *world) movedAtHead() int { return w.model.batch(w.model.head().Tip.ID).moved }

func (w *world) commitDeposit(wallet int, amount uint64) {
	before := w.movedAtHead()
	w.depositTo(wallet, amount)
	w.within(commitLimit, "the deposit commits", func() bool { return w.movedAtHead() > before })
}

func (w *world) commitWithdrawal(wallet int, amount, nonce uint64) *payment {
	pay := w.signPayment(wallet, chain.Payment{To: chain.ExitOf(w.wallets.keys[wallet].Public()), Amount: amount, Nonce: nonce, Expires: w.now.Add(longLife).Seconds()})
	w.within(commitLimit, "a node takes the withdrawal", func() bool { return w.nodes[0].process.submit(pay) })
	w.within(commitLimit, "the withdrawal commits", func() bool { return w.hasCommitted(pay) })
	return pay
}

func TestADepositThatAResetDiscardsComesBackBeforeThePaymentThatSpentIt(t *testing.T) {
	t.Parallel()
	playDiscardedDeposits(t, func(*world) {})
}

func TestAPaymentThatHadFailedTakesNoLaterDepositAfterAReset(t *testing.T) {
	t.Parallel()
	playWithEscrow(t, 3, func(p *plan) { p.spares = 4; noWallets(p) }, func(w *world, _ *anchorGroup) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		each(w.nodes[4:], (*node).kill)
		w.commitDeposit(0, 1)
		w.commitWithdrawal(0, 500, 0)
		w.commitDeposit(0, 1000)
		pay := w.commitWithdrawal(0, 900, 1)
		w.commitBlocks(1)
		old := w.resetWithoutHolders(func() {})
		release()
		w.within(anchoringLimit, "a fresh batch anchors", w.freshBatchIsAnchored)
		w.expect(!w.hasCommitted(pay), "the withdrawal was carried")
		each(old, (*node).start)
		w.within(anchoringLimit, "the withdrawal is back", func() bool { return w.hasCommitted(pay) })
		at, _ := pay.placeIn(w.model.batch(w.model.head().Tip.ID))
		w.expect(at.paid(), "the withdrawal that had paid has failed")
	})
}

// Honest proposers put the deposits first anyway, so their turns are lost until the liar has had its own.
func TestNoProposerPassesTheDepositsThatAResetDiscarded(t *testing.T) {
	t.Parallel()
	playDiscardedDeposits(t, func(w *world) {
		liar := w.nodes[4]
		var lie *wire.Proposal
		liars := w.takeOver([]*node{liar}, func() bool { return false })
		defer w.drop(func(from, to *node, m *wire.Message) bool {
			if m.Proposal == nil || m.Proposal.Header.Carrying || m.Proposal == lie {
				return false
			}
			if forged := *m; from == liar && rival(forger.censor)(liars.as(liar), &forged) {
				lie = forged.Proposal
				liars.send(liar, to, &forged)
			}
			return true
		})()
		w.within(anchoringLimit, "the liar proposes a batch with no deposits", func() bool { return lie != nil && lie.Batch != nil })
		w.runFor(commitLimit)
	})
}

func playDiscardedDeposits(t *testing.T, afterReset func(*world)) {
	playWithEscrow(t, 3, func(p *plan) { p.spares, p.maxBatch = 4, 2; noWallets(p) }, func(w *world, _ *anchorGroup) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		each(w.nodes[4:], (*node).kill)
		for range 5 {
			w.commitDeposit(0, 1000)
		}
		pay := w.commitWithdrawal(0, 4999, 0)
		w.commitBlocks(1)
		w.expect(w.exitProof(pay.From) == nil, "a node proves a withdrawal that is only committed")
		old := w.resetWithoutHolders(func() {})
		release()
		afterReset(w)
		w.within(anchoringLimit, "a fresh batch anchors", w.freshBatchIsAnchored)
		w.expect(!w.hasCommitted(pay), "the withdrawal was carried")
		each(old, (*node).start)
		w.within(settlementLimit, "the withdrawal is re-included, and pays", func() bool { return w.model.withdrawnTo(pay.From) == 4999 })
	})
}

// The checks see that nothing confirmed is lost, and that nothing moves twice.
func TestAMovementOutlivesARestoreAtEachStep(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	playWithEscrow(t, 2, func(p *plan) { p.epoch, p.maxLag, p.relay = time.Hour, time.Second, false; noWallets(p) }, func(w *world, g *anchorGroup) {
		money := &w.model.money
		for i, step := range []func() int{func() int { return len(money.logged) }, func() int { return money.confirmed }} {
			withdrawal := w.commitWithdrawal(1, 10, uint64(i))
			owner, tip, limit := withdrawal.From, w.model.head().Tip, w.now.Add(3*time.Second)
			w.within(limit.Sub(w.now), "the withdrawal is anchored", func() bool { return w.model.checkpoint().Tip.Seq >= tip.Seq })
			anchored := w.now
			for _, n := range slices.SortedFunc(slices.Values(w.nodes), func(a, b *node) int { return int(a.lag - b.lag) }) {
				// An answer that is held back for the lag may just have missed the entry.
				read := anchored.Add(2 * (n.lag + 3*w.plan.latency))
				w.within(max(limit, read).Sub(w.now), "the withdrawal is final", func() bool { return statusAt(n, withdrawal).Status == chain.StatusFinal })
			}
			proof, deposit := w.exitProof(owner), api.Deposit{ID: fmt.Sprint("wire-", i), To: owner, Amount: 5}
			for _, ask := range []func(){func() { w.deposit(deposit) }, func() { w.claim(proof) }} {
				before, logged := step(), len(money.logged)
				g.each((*anchorMember).takeBackup)
				ask()
				w.within(commitLimit, "the step is logged", func() bool { return step() > before })
				g.checks.mayLoseFrom, _ = w.copiedEntries()
				w.after(time.Second, onGroup((*anchorGroup).restoreAll)(w))
				w.runFor(15 * time.Second)
				w.demandWholeGroup()
				ask()
				w.runFor(5 * time.Second)
				w.expect(money.confirmed == logged+1, "%d movements are confirmed, after %d", money.confirmed, logged)
			}
		}
		for event, count := range w.counts {
			seen[event] += count
		}
	})
	for _, event := range []string{"restore lost a deposit", "restore lost a claim", "restore lost a confirmation"} {
		if seen[event] == 0 {
			t.Errorf("no %s", event)
		}
	}
}

func TestANodeThatMeetsADepositBeforeItsLogHasItGoesOn(t *testing.T) {
	t.Parallel()
	playWithEscrow(t, 3, func(p *plan) { p.epoch, p.relay, p.snapshotEvery = time.Hour, false, 1000 }, func(w *world, _ *anchorGroup) {
		behind := w.nodes[3]
		made := func() uint64 { return behind.process.store.HeadBook().Supply.Movements }
		behind.cutFromAnchor = true
		w.commitDeposit(0, 5)
		w.commitBlocks(3)
		w.expect(made() == 1, "it made a deposit that its log lacks")
		behind.cutFromAnchor = false
		w.within(commitLimit, "it makes the deposit", func() bool { return made() == 2 })
	})
}

func TestDepositsTakeNoTurnFromPayments(t *testing.T) {
	t.Parallel()
	playWithEscrow(t, 4, func(p *plan) { p.alwaysBusy = p.seed%2 == 0 }, func(w *world, _ *anchorGroup) {
		from := w.model.batch(w.model.head().Tip.ID)
		for range 100 {
			w.depositTo(0, 1)
			w.runFor(200 * time.Millisecond)
		}
		var movements, others int
		for b := w.model.batch(w.model.head().Tip.ID); b != from; b = b.parent {
			if b.body.Moves() {
				movements++
			} else {
				others++
				w.expect(b.header.Time%1000 < 300, "batch %d is %d ms late", b.header.Seq, b.header.Time%1000)
			}
		}
		w.expect(others >= 19 && movements >= 15, "20 s brought %d batches of payments, and %d of deposits", others, movements)
	})
}

func TestDepositsTakeFewTurnsFromTheReplay(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { forRevocation(p); p.anchors, p.lateSpares = 1, 0 }, func(w *world) {
		w.switchEscrowOn(1)
		w.demandBalancedBooks()
		each(w.nodes[1:], (*node).kill)
		r := w.revokePayments(120)
		r.startSlowly(100 * time.Millisecond)
		w.within(time.Minute, "a payment is back", func() bool { return len(w.committedPayments()) > 0 })
		for i := range 20 {
			w.after(time.Duration(i)*100*time.Millisecond, func() { w.depositTo(0, 1) })
		}
		r.expectAllBack()
		w.expect(w.movedAtHead() < 10, "%d movements went between the owed payments", w.movedAtHead())
		w.runFor(2 * time.Second)
		w.demandBalancedBooks()
	})
}
