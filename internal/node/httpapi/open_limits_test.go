//go:build faults

package httpapi

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/tx"
)

// wallet balance and wallet grant list both need this call. A ledger that refused so many grants would do right too.
func TestOpenAnAccountWithManyGrantsHasNoListOfThem(t *testing.T) {
	n := newTestNode(t)
	payer, grants := n.Payer(0), make([]chain.Payment, 25_000)
	card := tx.Grant{Keyholders: tx.OneKey(n.Wallets[1].Public()), End: tx.Never, Amount: 100, Period: 3600}
	for i := range grants {
		grants[i] = payer.One(payer.Envelope(fmt.Sprint("card-", i), n.Now.Seconds()), tx.Step{Grant: &card}).Handle()
	}
	for some := range slices.Chunk(grants, 5000) {
		n.Commit(some...)
	}
	n.Finalize(n.Head().Height)
	var wrong error
	if got := n.do(http.MethodGet, n.accountPath(0, "grants"), nil); got.status != http.StatusOK {
		wantRefusal(t, got, http.StatusRequestEntityTooLarge, api.CodeTooLarge, "too many records")
		wrong = fmt.Errorf("the node says %s", got.body)
	}
	openbug.Expect(t, wrong)
}

// A watchedStore calls reads whenever an entry is read from the disk.
type watchedStore struct {
	history.Store
	reads func()
}

func (s *watchedStore) Entry(id chain.Hash, index int) (chain.Payment, chain.Result, error) {
	s.reads()
	return s.Store.Entry(id, index)
}

// The node has one worker for posts, as on two cores. A new payment comes while the disk is read for a resent one.
func TestOpenAResendHoldsUpNewPaymentsWhileItIsLookedUp(t *testing.T) {
	c := historytest.New(3, chain.TimeOf(time.Now()))
	store := &watchedStore{Store: c.Store, reads: func() {}}
	c.WrappedStore = store
	c.Restart()
	n, resent := serveChain(t, c), c.Pay(0, 1, 5, 0)
	c.Commit(resent)
	for n.server.payments.workers.TryEnter() {
	}
	n.server.payments.workers.Leave()

	var first sync.Once
	var meanwhile answer
	store.reads = func() { first.Do(func() { meanwhile = n.post(c.Pay(2, 1, 5, 0)) }) }
	if got := decode[chain.Receipt](t, n.post(resent)); got.Status != chain.StatusCommitted || meanwhile.status == 0 {
		t.Fatalf("the resend got %+v, or read nothing", got)
	}
	var wrong error
	if meanwhile.status != http.StatusOK {
		wrong = fmt.Errorf("the new payment got %s", meanwhile.body)
	}
	openbug.Expect(t, wrong)
}
