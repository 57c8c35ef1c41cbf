//go:build faults

package node

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// An unsigner saves the time of signing, since a store checks no signatures.
type unsigner struct{ chain.Signer }

func (unsigner) Sign(chain.Hash) chain.Signature { return chain.Signature{1} }

// The ledger is on protocol 8, which has no cap.
func TestAClosedChainProvesAnAccountWithAnyNumberOfHolds(t *testing.T) {
	const wallets, holds = 10, 76_000
	anchor, places := testnet.OnOwnAddresses(1, false)
	rules := testnet.Rules{Wallets: wallets, Family: keys.DevnetFamily, Epoch: time.Minute, BlockInterval: time.Second, MaxBatch: 1 << 16, Stakes: testnet.Stakes(1, false)}
	dir := t.TempDir()
	must.Pass(t, must.Get(testnet.NewPlan(rules, anchor, places)).WriteAll(dir, home.DefaultConfig()))
	h := must.Get(home.LoadNode(testnet.NodeHome(dir, 0)))
	folder := must.Get(disk.OS(filepath.Join(h.Path(home.DataDir), storeDir)))
	books := must.Get(store.Open(folder, h.Genesis, func() (io.ReadCloser, error) { return h.OpenAccounts() }, store.Options{}))
	books.AllowTransactions(true)

	var holders []tx.Keyholder
	for i := range 8 {
		holders = append(holders, tx.Keyholder{Scheme: tx.Ed25519, Key: keys.TestWallet("holder", i).Public()})
	}
	now, all := h.Genesis.Time, make([]chain.Payment, holds)
	hold := tx.Grant{Keyholders: must.Get(tx.NewKeyholders(1, holders...)), End: now.Seconds() + 86400, Amount: 5}
	payer := txtest.Payer{Chain: h.Genesis.ChainID(), Signer: unsigner{keys.TestWallet(keys.DevnetFamily, 2)}}
	for i := range all {
		all[i] = payer.One(payer.Envelope(fmt.Sprint("hold-", i), now.Seconds()), tx.Step{Grant: &hold}).Handle()
	}
	first, _, _ := books.Head(payer.Signer.Public())
	last, fee := h.Genesis.Header(), books.HeadRules().Fee
	for some := range slices.Chunk(all, 4000) {
		last.Height, last.Tip = last.Height+1, must.Get(books.Build(last.Tip, now, some, rules.MaxBatch)).Header.Ref()
	}
	must.Pass(t, books.Close())

	proved := map[chain.Key]*tx.Worth{}
	must.Pass(t, ProveWorths(h, last, nil, func(w *tx.Worth) error { proved[w.Account] = w; return nil }))
	large := proved[payer.Signer.Public()]
	if _, sum, err := large.Verify(); len(proved) < wallets || len(large.Pages) == 0 || err != nil || sum != first.Balance-holds*fee {
		t.Errorf("%d of %d wallets have a proof, and the large one's shows %d: %v", len(proved), wallets, sum, err)
	}
}
