package history_test

import (
	"errors"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

func admit(c *historytest.Chain, p chain.Payment) chain.Hash {
	return must.Get(c.History.Admit(&p, p.ID(c.ChainID), func() error { return nil })).ID
}

func TestAPaymentThatCommitsWhileItIsBeingTaken(t *testing.T) {
	c := historytest.New(2, start)
	p := c.Pay(0, 1, 1, 0)
	got, err := c.History.Admit(&p, p.ID(c.ChainID), func() error {
		c.Commit(p)
		payMany(c, 5) // so that its run is sealed
		return nil
	})
	if err != nil || got.Status != chain.StatusCommitted || c.History.Pending() != 0 {
		t.Errorf("got %+v, %v, with %d pending", got, err, c.History.Pending())
	}
}

func TestTheLedgerRunningAheadDropsNothing(t *testing.T) {
	c := historytest.New(2, start)
	replaced, paying := admit(c, c.Pay(0, 1, 1, 0)), c.Pay(0, 1, 1, 1)
	c.Commit(c.Pay(0, 1, 2, 0))
	admit(c, paying)
	c.Silent = true
	c.Finalize(1)
	wantAll(t, c.History, []chain.Hash{replaced}, chain.StatusPending)
	c.Commit(paying)
	c.Finalize(2)
	if got, err := c.History.Receipt(paying.ID(c.ChainID)); !errors.Is(err, history.ErrBusy) {
		t.Errorf("its nonce is used in a block that is not announced, and it got %+v, %v", got, err)
	}
}

func TestARivalThatComesBetweenTheLedgerAndTheAnnouncementIsDropped(t *testing.T) {
	c := historytest.New(2, start)
	rival := c.Pay(0, 1, 1, 0)
	c.Commit(c.Pay(0, 1, 2, 0))
	c.Silent = true
	c.Finalize(1)
	got, err := c.History.Admit(&rival, rival.ID(c.ChainID), func() error { return errors.New("the nonce was used before history begins") })
	if err != nil || got.Status != chain.StatusPending {
		t.Fatalf("got %+v, %v", got, err)
	}
	c.History.Writer.Finalized(c.Head())
	must.Pass(t, c.History.Writer.Drain())
	wantAll(t, c.History, []chain.Hash{got.ID}, chain.StatusDropped)
}

// hookedStore run a check each time that a batch is about to be indexed.
type hookedStore struct {
	history.Store
	hook func()
}

func (b hookedStore) Batch(id chain.Hash) (*chain.Batch, error) {
	b.hook()
	return b.Store.Batch(id)
}

func TestPaymentsStayPendingWhileTheirBlockIsIndexed(t *testing.T) {
	c := historytest.New(2, start)
	var ids []chain.Hash
	c.WrappedStore = hookedStore{c.Store, func() { wantAll(t, c.History, ids, chain.StatusPending) }}
	c.Restart()
	ids = append(ids, admit(c, c.Pay(0, 1, 1, 0)))
	c.Silent = true
	payMany(c, 5)
	c.Reset()
	c.Silent = false
	c.History.Writer.Committed(c.Head(), nil)
	c.Carry(5) // one block, of batches that this node never saw commit
	wantAll(t, c.History, ids, chain.StatusCommitted)
}

func TestADropIsToldOnceAndSurvivesACrash(t *testing.T) {
	c := historytest.New(2, start)
	id := c.Commit(c.Pay(0, 1, 1, 0)).Claims(c.ChainID)[0].Digest
	c.Reset()
	c.Commit(c.Pay(0, 1, 2, 0))
	c.Finalize(2)
	c.Restart()
	wantAll(t, c.History, []chain.Hash{id}, chain.StatusDropped)

	f := must.Get(c.History.Follow("", &history.Party{Account: c.Wallets[0].Public(), Failed: true}))
	c.Commit()
	c.Finalize(3)
	if events := drain(t, f); len(events) != 2 {
		t.Errorf("a stream that began after the drop got %+v", events)
	}
}

// prunedStore has lost a batch before the history has heard of the pruning.
type prunedStore struct{ gappedStore }

func (s *prunedStore) Entries(id chain.Hash, first, count int) ([]byte, error) {
	if id == s.lacks {
		return nil, errors.New("no such batch")
	}
	return s.Store.Entries(id, first, count)
}

func TestNothingIsGoneFromWithinWhatHistoryCovers(t *testing.T) {
	c := historytest.New(2, start)
	store := &prunedStore{gappedStore{Store: c.Store}}
	c.WrappedStore = store
	c.Restart()
	p := c.Pay(0, 1, 1, 0)
	store.lacks = c.Commit(p).Header.ID()
	c.Finalize(1)
	_, byID := c.History.Receipt(p.ID(c.ChainID))
	_, byNonce := c.History.ByNonce(p.From, 0)
	_, page := c.History.Payments(history.Query{Account: p.From, Limit: 1})
	_, repost := c.History.Admit(&p, p.ID(c.ChainID), func() error { return errors.New("the nonce is used") })
	for _, err := range []error{byID, byNonce, page, repost} {
		if !errors.Is(err, history.ErrBusy) {
			t.Errorf("got %v", err)
		}
	}
}
