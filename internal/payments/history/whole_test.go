package history_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

type failer interface{ Fatalf(string, ...any) }

// wantWhole compares the pages and nonces of payMany's sender with the chain, from where history says that it starts.
func wantWhole(t failer, c *historytest.Chain) {
	var want []chain.Hash
	first, sender := c.History.Chain().FirstHeight, c.Wallets[0].Public()
	for _, header := range c.Batches(c.Blocks[first-1].Header.Tip, c.Head().Tip) {
		batch := must.Get(c.Store.Batch(header.ID()))
		for i, id := range batch.IDs(c.ChainID) {
			want = append(want, id)
			if user, err := c.History.ByNonce(sender, batch.Payment(i).Nonce); err != nil || user.Receipt.ID != id {
				t.Fatalf("from block %d, nonce %d gave %+v, %v", first, batch.Payment(i).Nonce, user.Receipt, err)
			}
		}
	}
	for _, newestFirst := range []bool{false, true} {
		var got []chain.Hash
		for q, more := (history.Query{Account: sender, Limit: 5, NewestFirst: newestFirst}), true; more; {
			page := must.Get(c.History.Payments(q))
			for _, row := range page.Payments {
				got = append(got, row.Receipt.ID)
			}
			q.Cursor, more = page.Next, page.More
		}
		if newestFirst {
			slices.Reverse(got)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("from block %d, the pages have %d payments of %d, or in another order", first, len(got), len(want))
		}
	}
}

// A start announces whatever is still on disk, which may reach further back than the node had said.
func TestHistoryIsWholeWhereverAStartFindsItsOldestBlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := historytest.New(3, start)
		if rapid.Bool().Draw(t, "a reverted payment keeps the oldest run") {
			c.Commit(c.Pay(2, 1, 1, 0))
			c.Reset()
		}
		below := func(top chain.Height) chain.Height {
			return chain.Height(rapid.Uint64Range(0, uint64(top)).Draw(t, "height"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"pay":    func(t *rapid.T) { payMany(c, rapid.IntRange(1, 6).Draw(t, "blocks")) },
			"idle":   func(*rapid.T) { c.Commit() },
			"anchor": func(*rapid.T) { c.Finalize(c.Head().Height) },
			"prune":  func(*rapid.T) { c.Prune(below(c.Final)) },
			"skip": func(*rapid.T) {
				c.Silent = true
				payMany(c, 3)
				c.Finalize(c.Head().Height)
				c.Join()
			},
			"restart": func(t *rapid.T) {
				first := c.History.Chain().FirstHeight
				if rapid.Bool().Draw(t, "clean") {
					must.Do(c.History.Close())
				}
				c.Base, c.Earlier = below(first-1), nil
				if c.Restart(); c.History.Chain().FirstHeight > first {
					t.Fatalf("history started at %d, and now at %d", first, c.History.Chain().FirstHeight)
				}
			},
			"": func(t *rapid.T) { wantWhole(t, c) },
		})
	})
}

// gappedStore lacks one batch for a time, as a node that holds only a later orphan does.
type gappedStore struct {
	history.Store
	lacks chain.Hash
}

func (s *gappedStore) BatchHeader(id chain.Hash) (chain.BatchHeader, bool) {
	header, kept := s.Store.BatchHeader(id)
	return header, kept && id != s.lacks
}

func TestAnOrphanThatWasIndexedBeforeItsParentIsIndexedAgain(t *testing.T) {
	c := historytest.New(2, start)
	store := &gappedStore{Store: c.Store}
	c.WrappedStore, c.Silent = store, true
	ids := payMany(c, 8)
	c.Reset()
	all := c.Orphans
	c.Silent, c.Orphans, store.lacks = false, all[4:], all[3].ID()
	c.Restart()
	c.Orphans, store.lacks = all, chain.Hash{}
	c.Carry(8)
	for range 2 {
		wantWhole(t, c)
		wantAll(t, c.History, ids, chain.StatusCommitted)
		must.Pass(t, c.History.Close())
		c.Restart()
	}
}

func TestASkipToASnapshotKeepsRevertedPayments(t *testing.T) {
	c := historytest.New(3, start)
	brief := c.Pay(0, 1, 1, 0)
	c.Now = c.Now.Add(50 * time.Second)
	lasting := c.Pay(2, 1, 1, 0)
	c.Commit(brief, lasting)
	c.Reset()
	c.Silent, c.Now = true, c.Now.Add(30*time.Second)
	c.Commit()
	c.Commit()
	c.Finalize(c.Head().Height)
	c.Join()
	for range 2 {
		wantAll(t, c.History, []chain.Hash{brief.ID(c.ChainID)}, chain.StatusDropped)
		wantAll(t, c.History, []chain.Hash{lasting.ID(c.ChainID)}, chain.StatusReverted)
		c.Commit()
		c.Finalize(c.Head().Height)
		c.Prune(c.Final)
	}
}

func TestANonceIsFoundAmongAnyNumberOfRevertedPayments(t *testing.T) {
	c := historytest.New(2, start)
	var payments []chain.Payment
	for nonce := range uint64(2500) {
		payments = append(payments, c.Pay(0, 1, 1, nonce))
	}
	c.Commit(payments[:100]...)
	c.Commit(payments[100:]...)
	c.Reset()
	must.Pass(t, c.Store.MoveTo(c.Head().Tip))
	for _, nonce := range []uint64{0, 99, 100, 1234, 2499} {
		if user, err := c.History.ByNonce(payments[0].From, nonce); err != nil || user.Payment != payments[nonce] || user.Receipt.Status != chain.StatusReverted {
			t.Errorf("nonce %d gave %+v, %v", nonce, user.Receipt, err)
		}
	}
	if _, err := c.History.ByNonce(payments[0].From, 2500); !errors.Is(err, history.ErrUnknown) {
		t.Errorf("an unused nonce gave %v", err)
	}
}

func TestAFinalCursorOfALaterForkIsNotGoneAtANodeThatMissedTheReset(t *testing.T) {
	c := historytest.New(2, start)
	payMany(c, 2)
	stale := c.History
	c.Restart()
	c.Reset()
	c.Commit(c.Pay(1, 0, 9, 0))
	c.Finalize(c.Head().Height)
	q := history.Query{Account: c.Wallets[0].Public(), Limit: 5, FinalOnly: true}
	q.Cursor = must.Get(c.History.Payments(q)).Next
	if page, err := stale.Payments(q); err != nil || page.Next != q.Cursor || len(page.Payments) > 0 {
		t.Errorf("got %+v, %v", page, err)
	}
}

func TestAStreamMissesNoDropOrIsToldSo(t *testing.T) {
	c := historytest.New(3, start)
	payer, shop := c.Wallets[0].Public(), c.Wallets[2].Public()
	made := 0
	expire := func(from chain.Key, count int) {
		for range count {
			made++
			p := chain.Payment{From: from, To: from, Nonce: uint64(made), Expires: c.Now.Seconds() + 1}
			must.Get(c.History.Admit(&p, p.ID(c.ChainID), func() error { return nil }))
		}
		c.Now = c.Now.Add(time.Minute)
		c.Commit()
		c.Finalize(c.Head().Height)
	}
	read := func(f *history.Follower) (drops int, lastID string, err error) {
		for idle := false; !idle && err == nil; {
			var events []history.Event
			events, idle, err = f.Next()
			for _, e := range events {
				if lastID = e.ID; e.Name == "payment" {
					drops++
				}
			}
		}
		return drops, lastID, err
	}
	open, slow := must.Get(c.History.Follow("", &history.Party{Account: payer, Failed: true})), must.Get(c.History.Follow("", &history.Party{Account: shop, Failed: true}))
	c.Commit()
	_, left, _ := read(slow)
	expire(shop, 1)
	expire(payer, history.MaxClosed+100)
	if drops, _, err := read(open); drops != history.MaxClosed+100 || err != nil {
		t.Errorf("an open stream got %d drops, %v", drops, err)
	}
	expire(payer, 1)
	if drops, _, err := read(slow); !errors.Is(err, history.ErrGone) {
		t.Errorf("a stream that fell behind got %d drops, %v", drops, err)
	}
	if _, err := c.History.Follow(left, &history.Party{Account: shop, Failed: true}); !errors.Is(err, history.ErrGone) {
		t.Errorf("a resume gave %v", err)
	}
}

func TestAFallOfReadinessDoesNotWaitItsTurn(t *testing.T) {
	h := historytest.New(1, start).History
	h.Writer.SetState(history.State{})
	h.Writer.SetState(history.State{Ready: true})
	if h.Chain().Ready {
		t.Error("it is ready before it has caught up with what came after the pause")
	}
	if must.Pass(t, h.Writer.Drain()); !h.Chain().Ready {
		t.Error("it is not ready again")
	}
}

func TestAFullDiskLeavesTheIndexInMemory(t *testing.T) {
	c := historytest.New(2, start)
	c.IndexDir.(*disk.Memory).FailAfter(0, syscall.ENOSPC)
	ids := payMany(c, 10)
	c.IndexDir.(*disk.Memory).SetHook(nil)
	ids = append(ids, payMany(c, 2)...)
	c.Restart()
	wantAll(t, c.History, ids, chain.StatusCommitted)
	wantWhole(t, c)
}

func TestEveryRevertedPaymentIsListedAsUnanchored(t *testing.T) {
	c := historytest.New(2, start)
	var payments, listed []chain.Payment
	for nonce := range uint64(2500) {
		payments = append(payments, c.Pay(0, 1, 1, nonce))
	}
	c.Commit(payments[:300]...)
	c.Commit(payments[300:]...)
	c.Reset()
	c.Commit(payments[:10]...)
	for next := new(uint64(5)); next != nil; {
		page := must.Get(c.History.Unanchored(payments[0].From, *next, 256))
		listed, next = append(listed, page.Payments...), page.Next
	}
	slices.SortFunc(listed, func(a, b chain.Payment) int { return int(a.Nonce) - int(b.Nonce) })
	if !slices.Equal(listed, payments[5:]) {
		t.Errorf("it lists %d payments of %d", len(listed), len(payments[5:]))
	}
}
