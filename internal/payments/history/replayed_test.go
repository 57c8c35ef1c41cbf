package history_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

func followFirstWallet(c *historytest.Chain) *history.Follower {
	return must.Get(c.History.Follow("", &history.Party{Account: c.Wallets[0].Public(), Failed: true}))
}

func receiptsSoFar(f *history.Follower) (receipts []chain.Receipt) {
	for {
		events, idle, err := f.Next()
		must.Do(err)
		for _, e := range events {
			if receipt, ok := e.Data.(chain.Receipt); ok {
				receipts = append(receipts, receipt)
			}
		}
		if idle {
			return receipts
		}
	}
}

func anchorLater(c *historytest.Chain, wait time.Duration) {
	c.Now = c.Now.Add(wait)
	c.Commit()
	c.Finalize(c.Head().Height)
}

// A node that had only a loan never announced the orphan's block.
func TestAStreamTellsOfADropInAnOrphanThatIsAnnouncedLate(t *testing.T) {
	c := historytest.New(2, start)
	orphan := must.Get(c.Store.Build(c.Head().Tip, c.Now, []chain.Payment{c.Pay(0, 1, 1, 0)}, 1))
	stream := followFirstWallet(c)
	c.Reset()
	anchorLater(c, time.Second)
	receiptsSoFar(stream)
	c.History.Writer.Orphaned([]chain.BatchHeader{orphan.Header})
	anchorLater(c, time.Hour)
	if got := receiptsSoFar(stream); len(got) != 1 || got[0].Status != chain.StatusDropped {
		t.Errorf("got %+v", got)
	}
}

func TestAStreamThatIsBehindGivesARevokedBlockItsOwnFee(t *testing.T) {
	c := historytest.New(2, start)
	stream := followFirstWallet(c)
	c.Commit()
	c.Commit(c.Pay(0, 1, 1, 0))
	c.Reset()
	c.Amend(func(rules *chain.LedgerRules) { rules.Fee = 7 })
	anchorLater(c, time.Second)
	if fee := receiptsSoFar(stream)[0].Fee; fee != 1 {
		t.Errorf("its committed event has the fee %d", fee)
	}
}
