package history_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx"
)

const transferRoom = 3

type judgingStore struct {
	history.Store
	judged atomic.Int64
}

func (s *judgingStore) FinalStandings(n int, payment func(int) *chain.Payment) []ledger.Standing {
	s.judged.Add(int64(n))
	return s.Store.FinalStandings(n, payment)
}

// With tens of thousands that would outlast a block. The history would trail the ledger, and balances be refused.
func TestFinalBlocksDoNotJudgeEveryWaitingTransactionAgain(t *testing.T) {
	const waiting, blocks = 5000, 10
	c := historytest.New(3, start)
	store := &judgingStore{Store: c.Store}
	c.WrappedStore = store
	c.Restart()
	for i := range waiting {
		p := c.Payer(2).Pay(fmt.Sprint(i), c.Now.Seconds(), tx.Transfer{To: c.Wallets[1].Public(), Amount: historytest.Balance / 2}).Handle()
		must.Get(c.History.Admit(&p, p.ID(c.ChainID), func() error { return nil }))
	}
	store.judged.Store(0)
	for nonce := range uint64(blocks) {
		c.Now = c.Now.Add(chain.DefaultBlockInterval)
		c.Commit(c.Pay(0, 1, 1, nonce))
		c.Finalize(c.Head().Height)
	}
	if judged := store.judged.Load(); judged > 2*waiting {
		t.Errorf("a second of blocks that touch none of %d waiting transactions took %d judgements", waiting, judged)
	}
}

func holdAll(c *historytest.Chain, payments ...chain.Payment) {
	for _, answer := range c.History.StartAdmission(c.Now, c.History.Sight(ledger.NewLot(c.ChainID, payments, nil))).End(history.PendingRoom) {
		must.Do(answer.Err)
	}
}

func finalBlock(c *historytest.Chain, payments ...chain.Payment) {
	c.Now = c.Now.Add(chain.DefaultBlockInterval)
	c.Commit(payments...)
	c.Finalize(c.Head().Height)
}

func TestAFinalBlockCostsNoMoreAtTenTimesTheBacklog(t *testing.T) {
	const blocks, perBlock = 5, 20
	for _, shape := range historytest.Backlogs() {
		t.Run(shape.Name, func(t *testing.T) {
			workWith := func(times int) (most int64) {
				c := historytest.New(3, start)
				store := &judgingStore{Store: c.Store}
				c.WrappedStore = store
				c.Restart()
				holdAll(c, shape.Make(c, times*shape.Least)...)
				for block := range blocks {
					store.judged.Store(0)
					finalBlock(c, shape.Paying(c, block*perBlock, perBlock)...)
					most = max(most, store.judged.Load())
				}
				return most
			}
			if one, ten := workWith(1), workWith(10); ten > one+one/10 {
				t.Errorf("a block took up to %d judgements, and %d at ten times the backlog", one, ten)
			}
		})
	}
}

func TestTheBlockThatRulesOutAPaymentClosesItBesideAnothersBacklog(t *testing.T) {
	const backlog = 2000
	for name, ends := range map[string]func(c *historytest.Chain) (waits chain.Payment, end func()){
		"its nonce is used": func(c *historytest.Chain) (chain.Payment, func()) {
			return c.Pay(3, 1, 1, 0), func() { finalBlock(c, c.Pay(3, 1, 2, 0)) }
		},
		"its series is stopped": func(c *historytest.Chain) (chain.Payment, func()) {
			row := c.Order(3, "wages", "ann")
			return c.PayOrder(row, 1), func() { finalBlock(c, c.Signed(row.Stop(c.Now.Seconds()))) }
		},
		"its order has other terms": func(c *historytest.Chain) (chain.Payment, func()) {
			return c.Transfer(3, "rent", 1), func() { finalBlock(c, c.Transfer(3, "rent", 2)) }
		},
		"its key converts": func(c *historytest.Chain) (chain.Payment, func()) {
			return c.Pay(3, 1, 1, 0), func() { finalBlock(c, c.Transfer(3, "rent", 2)) }
		},
		"it expires": func(c *historytest.Chain) (chain.Payment, func()) {
			return c.Pay(3, 1, 1, 5), func() {
				c.Now = c.Now.Add(time.Minute)
				finalBlock(c)
			}
		},
		"its rival was committed long before": func(c *historytest.Chain) (chain.Payment, func()) {
			return c.Pay(3, 1, 1, 0), func() {
				c.Commit(c.Pay(0, 1, 1, 0))
				c.Commit(c.Pay(3, 1, 2, 0))
				c.Finalize(c.Head().Height - 1)
				c.Finalize(c.Head().Height)
			}
		},
		"its rival is in blocks that the node skips": func(c *historytest.Chain) (chain.Payment, func()) {
			return c.Pay(3, 1, 1, 0), func() {
				c.Silent = true
				finalBlock(c, c.Pay(3, 1, 2, 0))
				c.Join()
				finalBlock(c)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := historytest.New(4, start)
			waits, end := ends(c)
			holdAll(c, waits)
			for i := range backlog {
				holdAll(c, c.Transfer(2, fmt.Sprint(i), 1))
			}
			for range 12 {
				finalBlock(c)
			}
			if pending := c.History.Pending(); pending != backlog*transferRoom+waits.Room() {
				t.Fatalf("%d are pending, want %d", pending, backlog*transferRoom+waits.Room())
			}
			if end(); c.History.Pending() != backlog*transferRoom {
				t.Errorf("%d are pending, want %d", c.History.Pending(), backlog*transferRoom)
			}
		})
	}
}

func TestADropAmongItsPayersOwnBacklogIsFoundInOneRoundOfThat(t *testing.T) {
	const backlog, blocksInARound = 2000, 9
	c := historytest.New(3, start)
	for i := range backlog {
		holdAll(c, c.Transfer(2, fmt.Sprint(i), 1))
	}
	for i := range 3 {
		finalBlock(c, c.Transfer(2, fmt.Sprint(700*i), 2))
		for range blocksInARound {
			finalBlock(c)
		}
		if pending := c.History.Pending() / transferRoom; pending != backlog-i-1 {
			t.Fatalf("%d are pending, want %d", pending, backlog-i-1)
		}
	}
}

func TestAPayerThatABlockNamesGoesBeforeThoseWhoseFirstLookIsStillToCome(t *testing.T) {
	const payers = 3000
	c := historytest.New(2+payers, start)
	var waiting []chain.Payment
	for payer := 2; payer < 2+payers; payer++ {
		waiting = append(waiting, c.Transfer(payer, "rent", 1))
	}
	holdAll(c, waiting...)
	finalBlock(c)
	finalBlock(c, c.Transfer(1+payers, "rent", 2))
	if pending := c.History.Pending() / transferRoom; pending != payers-1 {
		t.Errorf("%d are pending, want %d", pending, payers-1)
	}
}
