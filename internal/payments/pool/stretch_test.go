package pool

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
)

// Every stage lets go of the lock between stretches, and the ledger moves under them all.
func TestEachPaymentIsCutOnceWhilePostsSweepsAndBlocksOverlap(t *testing.T) {
	const wallets, count = 2000, 6 * shortQueue
	c := historytest.New(wallets, 1_800_000_000_000)
	r, now := &orderRig{Chain: c, pool: New(c.ChainID, c.Store, roomy, time.Second), t: t}, c.Now
	payments := make([]chain.Payment, count)
	for i := range payments {
		payments[i] = chain.Payment{From: c.Wallets[i%wallets].Public(), To: c.Wallets[0].Public(), Amount: 1, Nonce: uint64(i / wallets), Expires: now.Seconds() + 600}
		if i%2 == 0 {
			payments[i] = c.Order(i%wallets, "", fmt.Sprint(i)).Pay(payments[i].To, 1, 0, now.Seconds())
		}
	}
	post := func(some []chain.Payment) {
		r.pool.SubmitLot(now, ledger.NewLot(c.ChainID, some, nil), make([]error, len(some)))
	}
	var others sync.WaitGroup
	paid := 0
	block := func(most int) {
		r.pool.HandOver(now, ToOwners, 0, &onlyOwner{})
		run := r.cut(most, 1)
		if entered := c.Commit(run...).Len(); entered != len(run) {
			t.Errorf("%d of a run's %d entered", entered, len(run))
		}
		if paid += len(run); r.pool.FollowHead(c.Now, c.Now) {
			others.Go(r.pool.Sweep)
		}
		r.pool.Recall(c.Now, r.runs)
	}
	post(payments[:count/2])
	for some := range slices.Chunk(payments, count/8) { // the first half come twice
		others.Go(func() { post(some) })
		block(count / 16)
	}
	others.Wait()
	block(count)
	if others.Wait(); paid != count {
		t.Errorf("%d of %d paid", paid, count)
	}
	r.wantEmpty()
}

// A cut remembers that an order was ready, but only for one head.
func TestACutLeavesOutTheOrdersThatHavePaidSinceTheyCame(t *testing.T) {
	for _, count := range []int{8, 4 * stretch} {
		c := historytest.New(count, 1_800_000_000_000)
		r := &orderRig{Chain: c, pool: New(c.ChainID, c.Store, roomy, time.Second), t: t}
		payments := make([]chain.Payment, count)
		for i := range payments {
			payments[i] = c.Order(i, "", "1").Pay(c.Wallets[0].Public(), 1, 0, c.Now.Seconds())
		}
		r.hand(payments...)
		c.Commit(payments[:count/2]...)
		if run := r.cut(count, 1); len(run) != count/2 || c.Commit(run...).Len() != count/2 {
			t.Errorf("a run of %d is not the unpaid half of %d", len(run), count)
		}
	}
}
