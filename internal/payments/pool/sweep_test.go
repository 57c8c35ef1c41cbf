package pool

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
)

// A countingHead adds up the ledger.JudgingCost of all that the pool reads.
type countingHead struct {
	*store.Store
	work atomic.Int64
}

func (h *countingHead) HeadStandings(n int, payment func(int) *chain.Payment) []ledger.Standing {
	for i := range n {
		h.work.Add(int64(ledger.JudgingCost(payment(i))))
	}
	return h.Store.HeadStandings(n, payment)
}

func (h *countingHead) Head(key chain.Key) (chain.Account, bool, chain.BatchRef) {
	h.work.Add(1)
	return h.Store.Head(key)
}

func (h *countingHead) HeadSenders(n int, sender func(int) (*chain.Key, ledger.Places)) []chain.Account {
	h.work.Add(int64(n))
	return h.Store.HeadSenders(n, sender)
}

// A backlogRig has ten blocks a second, and tells the pool of their batches as a node does.
type backlogRig struct {
	*orderRig
	head *countingHead
}

func newBacklogRig(t *testing.T) *backlogRig { return newBacklogRigOf(t, 8) }

func newBacklogRigOf(t *testing.T, wallets int) *backlogRig {
	c := historytest.New(wallets, 1_800_000_000_000)
	r := &backlogRig{orderRig: &orderRig{Chain: c, t: t}, head: &countingHead{Store: c.Store}}
	r.pool = New(c.ChainID, r.head, roomy, chain.DefaultBlockInterval)
	r.block(c.Pay(7, 6, 1, 0))
	return r
}

func (r *backlogRig) block(payments ...chain.Payment) (work int) {
	r.Now = r.Now.Add(100 * time.Millisecond)
	r.pool.NoteStored(r.Commit(payments...))
	before := r.head.work.Load()
	r.pool.Prune(r.Now, r.Now)
	return int(r.head.work.Load() - before)
}

func (r *backlogRig) take(payments []chain.Payment) {
	r.pool.SubmitLot(r.Now, r.lot(payments...), make([]error, len(payments)))
	r.hand(payments...)
}

func TestABlockCostsThePoolNoMoreAtTenTimesTheBacklog(t *testing.T) {
	const blocks, perBlock = 5, 20
	for _, shape := range historytest.Backlogs() {
		t.Run(shape.Name, func(t *testing.T) {
			workWith := func(times int) (work int) {
				r := newBacklogRig(t)
				waiting := shape.Make(r.Chain, times*shape.Least)
				r.take(waiting)
				for block := range blocks {
					// These are last in the round, so only their batch can show that they have paid.
					paying := shape.Paying(r.Chain, block*perBlock, perBlock)
					r.take(paying)
					work += r.block(paying...)
					if left := r.pool.Stats().Waiting; left != len(waiting) {
						t.Fatalf("%d wait after block %d, want %d", left, block, len(waiting))
					}
				}
				return work
			}
			if one, ten := workWith(1), workWith(10); ten > one+one/10 {
				t.Errorf("the blocks took %d reads of the ledger, and %d at ten times the backlog", one, ten)
			}
		})
	}
}

// While new accounts are rationed, ranking an order reads its payee.
func TestABeatCostsNoMoreAtTenTimesTheBacklog(t *testing.T) {
	const beats = 60
	workWith := func(backlog int) int64 {
		r := newBacklogRig(t)
		r.pool.SubmitLot(r.Now, r.lot(historytest.Backlogs()[2].Make(r.Chain, backlog)...), make([]error, backlog))
		r.pool.openings.mayQueue = true
		beat := func() {
			r.pool.KeepPace()
			r.pool.HandOver(r.Now, ToOwners, 0, &smallBatchOwners{})
		}
		beat()
		r.head.work.Store(0)
		for range beats {
			beat()
		}
		return r.head.work.Load()
	}
	if one, ten := workWith(20_000), workWith(200_000); ten > 2*one {
		t.Errorf("the beats took %d reads of the ledger, and %d at ten times the backlog", one, ten)
	}
}

// Each beat and each turn visits all that is offered.
func TestOnlyTheNearestOfAQuietChainsBacklogStayOffered(t *testing.T) {
	r := newRig(t, roomy)
	r.submit(0, run(1, 1, 5*keptOffers)...)
	r.submit(0, pay(2, 0))
	r.HandOver(0, ToProposers, keptOffers/2, &smallBatchOwners{})
	if offered := r.Stats().Offered; offered > 2*keptOffers {
		t.Errorf("%d stay offered", offered)
	}
	first, _ := r.Offers(0, ToProposers, 3)
	expect(t, first, pay(2, 0), pay(1, 1), pay(1, 2))
	if handed := r.handOver(0, false); len(handed[0]) < 5*keptOffers-smallBatch {
		t.Errorf("only %d of the rest go on to their owner", len(handed[0]))
	}
}

// The round would take seconds to come to any of these.
func TestAnOrderThatMustWaitGoesOnAtOnceBehindALongBacklog(t *testing.T) {
	for name, waits := range map[string]func(r *backlogRig) (waiting []chain.Payment, end func()){
		"for its date": func(r *backlogRig) ([]chain.Payment, func()) {
			second := r.Now.Seconds() + 1
			return []chain.Payment{r.Signed(r.Order(3, "", "x").Pay(r.Wallets[1].Public(), 1, 0, second))}, func() {
				for r.Now.Seconds() < second {
					r.block()
				}
			}
		},
		"for money": func(r *backlogRig) (waiting []chain.Payment, end func()) {
			for i := range 100 {
				waiting = append(waiting, r.Transfer(3, fmt.Sprint(i), 100))
			}
			r.block(r.Transfer(3, "all", historytest.Balance-50))
			return waiting, func() {
				for _, e := range r.pool.orders.sweep.booked.Take(1<<62, roomy) { // as after minutes
					e.looks = 2 * mostLooks
				}
				r.block(r.Pay(4, 3, historytest.Balance/2, 0))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newBacklogRig(t)
			var junk []chain.Payment
			for i := range 5000 {
				junk = append(junk, r.Transfer(2, fmt.Sprint(i), 2*historytest.Balance))
			}
			r.take(junk)
			waiting, end := waits(r)
			r.take(waiting)
			if run := r.cut(roomy, 0); len(run) > 0 {
				t.Fatalf("%d are spread too soon", len(run))
			}
			end()
			if run := r.cut(roomy, 0); len(run) != len(waiting) {
				t.Errorf("%d of %d are spread", len(run), len(waiting))
			}
		})
	}
}

func TestWhatEntersByBatchesThatWereNotNotedLeavesAllTheSame(t *testing.T) {
	r := newBacklogRig(t)
	var waiting []chain.Payment
	for i := range 5000 {
		waiting = append(waiting, r.Transfer(2, fmt.Sprint(i), 1))
	}
	r.take(waiting)
	r.Commit(waiting[4000:]...)
	for range 3 {
		r.block()
	}
	if left := r.pool.Stats().Waiting; left != 4000 {
		t.Errorf("%d wait, want 4000", left)
	}
}

func TestASweepThatComesAfterAResetKeepsWhatThatTookBack(t *testing.T) {
	r := newBacklogRig(t)
	waiting, parent := historytest.Backlogs()[2].Make(r.Chain, 2*shortQueue), r.Head().Tip
	r.take(waiting)
	r.pool.NoteStored(r.Commit(waiting[:10]...))
	if !r.pool.FollowHead(r.Now, r.Now) {
		t.Fatal("the sweep is not left for later")
	}
	must.Pass(t, r.Store.MoveTo(parent))
	if r.pool.Sweep(); r.pool.Stats().Waiting != len(waiting) {
		t.Errorf("%d wait, want %d", r.pool.Stats().Waiting, len(waiting))
	}
}

func TestAllThatAReplayHeldUpGoesOnWithItsEnd(t *testing.T) {
	r := newBacklogRig(t)
	r.pool.reserve(r.Transfer(2, "revoked", 1))
	waiting := historytest.Backlogs()[4].Make(r.Chain, 5000)
	r.take(waiting)
	if run := r.cut(roomy, 0); len(run) > 0 {
		t.Fatalf("%d are spread too soon", len(run))
	}
	for range 100 {
		r.block()
	}
	r.pool.Reserve(nil)
	r.block()
	if run := r.cut(roomy, 0); len(run) != len(waiting) {
		t.Errorf("%d of %d are spread", len(run), len(waiting))
	}
}

// At its usual pace the round would leave the room crowded for over 10 s.
func TestTransactionsThatCannotEnterLeaveTheRoomAsSoonAsTheyAreStuck(t *testing.T) {
	const room, payers = 120_000, 8000
	r := newBacklogRigOf(t, 8+payers)
	r.pool.limit, r.pool.leastLimit = room, room
	var junk []chain.Payment
	for i := range room / 3 {
		junk = append(junk, r.Transfer(8+i%payers, fmt.Sprint(i), 2*historytest.Balance))
	}
	r.pool.SubmitLot(r.Now, r.lot(junk...), make([]error, len(junk)))
	if posted := r.pool.Stats().Posted; posted < room*3/4 {
		t.Fatalf("the room has only %d", posted)
	}
	for range 70 {
		r.pool.Reached(r.Now, true)
		r.pool.HandOver(r.Now, ToOwners, 0, &fourOwners{})
		r.block()
	}
	if posted := r.pool.Stats().Posted; posted >= room/2 {
		t.Errorf("%d still crowd the room after 7 s", posted)
	}
}

func TestATransactionWhoseRivalHasEnteredLeavesOnceItIsPassedOver(t *testing.T) {
	const backlog = 20_000
	r := newBacklogRig(t)
	r.take(historytest.Backlogs()[4].Make(r.Chain, backlog))
	r.submit(r.Transfer(3, "rent", 1))
	r.block(r.Transfer(3, "rent", 2))
	r.pool.HandOver(r.Now, ToOwners, 0, &fourOwners{})
	for range 35 {
		r.pool.Reached(r.Now, true)
		r.pool.HandOver(r.Now, ToOwners, 0, &fourOwners{})
		r.block()
	}
	if left := r.pool.Stats().Waiting; left != backlog {
		t.Errorf("%d wait, want %d", left, backlog)
	}
}
