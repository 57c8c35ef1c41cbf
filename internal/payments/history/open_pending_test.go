package history_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx"
)

type judgingStore struct {
	history.Store
	judged atomic.Int64
}

func (s *judgingStore) FinalStandings(n int, payment func(int) *chain.Payment) []ledger.Standing {
	s.judged.Add(int64(n))
	return s.Store.FinalStandings(n, payment)
}

// With tens of thousands this outlasts a block. The history then trails the ledger, and balances are refused.
func TestOpenEveryFinalBlockJudgesEveryWaitingTransactionAgain(t *testing.T) {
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
	var wrong error
	if judged := store.judged.Load(); judged > 2*waiting {
		wrong = fmt.Errorf("a second of blocks that touch none of %d waiting transactions took %d judgements", waiting, judged)
	}
	openbug.Expect(t, wrong)
}
