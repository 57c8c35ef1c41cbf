package node

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	archivepkg "harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// A start leaves only the spans above the floor in memory.
func TestANodeAndAnArchiveProveOldOrdersAfterARestart(t *testing.T) {
	t.Parallel()
	const archive, orders = 1, 3
	c := newClusterOf(t, 1, 1, time.Minute, func(r *testnet.Rules) { r.OrderTable = 1 })
	for _, h := range c.homes {
		h.Config.Storage.SnapshotEvery = 2
	}
	c.homes[archive].Config.Archive.Keep, c.protocol = true, release.SharedSpans
	c.startAnchor()
	stops, payer := []func(){c.start(0), c.start(archive)}, keys.TestWallet(keys.DevnetFamily, 0)
	await(c, 0, "/v1/status", voting)
	await(c, archive, "/v1/status", ready)
	pay := func(id string) {
		since := uint64(time.Now().Unix()) + 1 // above the floor, which follows the last order
		p := chain.Order{Payer: payer.Public(), ID: id}.Pay(payer.Public(), 1, 0, since)
		receipt := fmt.Sprint("/v1/payments/", p.Sign(c.plan.Genesis.ChainID(), payer))
		time.Sleep(time.Until(time.Unix(int64(since), 0)))
		c.call(0, http.MethodPost, "/v1/payments", p.AppendJSON(nil))
		await(c, archive, receipt, final)
	}
	for i := range orders {
		pay(fmt.Sprint(i))
	}
	path := fmt.Sprint("/v1/accounts/", payer.Public(), "/orders")
	for i, folder := range []string{filepath.Join(home.DataDir, storeDir), filepath.Join(home.ArchiveDir, "orders")} {
		for status, starts := 0, 0; status != http.StatusGone; status, _ = c.call(i, http.MethodGet, path, nil) {
			if starts++; starts > 20 {
				t.Fatalf("node %d never starts from a snapshot that lacks a span", i)
			}
			if pay(fmt.Sprint("more ", time.Now())); len(must.Get(filepath.Glob(filepath.Join(c.homes[i].Path(folder), "spans-*")))) == 0 {
				t.Fatalf("node %d has no spans in %s", i, folder)
			}
			stops[i]()
			stops[i] = c.start(i)
			await(c, i, "/v1/status", ready)
		}
		await(c, i, path+"?old=true", func(list receiptproof.OrderList) bool {
			view, _, err := receiptproof.NewChecker(c.plan.Genesis, keys.Verifier{}).VerifyOrders(list.Table, payer.Public())
			return err == nil && uint64(len(must.Get(view.Records(chain.AllOrders, 0)))) == view.Account.Sent()
		})
	}

	// The archive loses its spans, and has them again from its peer.
	stops[archive]()
	must.Do(os.RemoveAll(filepath.Join(c.homes[archive].Path(home.ArchiveDir), "orders")))
	c.start(archive)
	await(c, archive, path+"?old=true", func(list receiptproof.OrderList) bool { return list.Table != nil })
	stored, err := archivepkg.NewRemote("http://"+c.homes[archive].Config.API.Listen, c.plan.Genesis.ChainID()).Span(t.Context(), 1)
	if err != nil || len(stored) == 0 {
		t.Errorf("as a source it gives %d bytes: %v", len(stored), err)
	}
}
