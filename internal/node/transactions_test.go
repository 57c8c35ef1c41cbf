package node

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// payPayroll posts the steps of one with so many rows.
func (c *cluster) payPayroll(i int, name string, rows int) []*tx.Signed {
	payer := txtest.Payer{Chain: c.plan.Genesis.ChainID(), Signer: keys.TestWallet(keys.DevnetFamily, 0)}
	row := tx.Transfer{To: keys.TestWallet(keys.DevnetFamily, 1).Public(), Amount: 1}
	steps := payer.Payroll(name, uint64(time.Now().Unix()), slices.Repeat([]tx.Transfer{row}, rows))
	for _, step := range steps {
		if status, body := c.call(i, http.MethodPost, "/v1/transactions", must.Get(json.Marshal(api.Transaction{Bytes: step.Bytes()}))); status != http.StatusOK {
			c.Fatalf("transaction refused: %d %s", status, body)
		}
	}
	return steps
}

func (c *cluster) awaitProof(i int, all ...*tx.Signed) {
	c.Helper()
	for _, t := range all {
		await(c, i, "/v1/transactions/"+t.ID().String()+"/proof", func(p receiptproof.Transaction) bool {
			verdict, err := receiptproof.NewChecker(c.plan.Genesis, keys.Verifier{}).Verify(&p.Proof, t.ID(), nil)
			return err == nil && verdict.Receipt.Status == chain.StatusFinal && bytes.Equal(p.Bytes, t.Bytes())
		})
	}
}

// A full step is ten times these batches' max_batch.
func TestAPayrollPostedToAFollowerIsProvenEverywhere(t *testing.T) {
	const absent, follower = 3, 4
	c := newCluster(t, 4, 1)
	c.homes[absent].Config.Archive.Keep = true
	c.protocol = release.Transactions
	c.startAnchor()
	var stops []func()
	for i := range c.homes {
		stops = append(stops, c.start(i))
	}
	for i := range c.homes {
		await(c, i, "/v1/status", ready)
	}
	stops[absent]()
	steps := c.payPayroll(follower, "june", tx.MaxOperations+1)
	c.awaitProof(follower, steps...)
	stops[0]()
	c.start(0)
	c.start(absent)
	for i := range c.homes {
		c.awaitProof(i, steps...)
	}
	await(c, absent, "/v1/overview", func(o httpapi.Overview) bool { return o.Archive.Payments == tx.MaxOperations+1+2*2 })
}

func TestATransactionsDamagedBytesAreMended(t *testing.T) {
	for name, followers := range map[string]int{"from a peer": 1, "from the node's archive": 0} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, followers)
			c.homes[0].Config.Archive.Keep = followers == 0
			c.protocol = release.Transactions
			c.startAnchor()
			for i := range c.homes {
				c.start(i)
				await(c, i, "/v1/status", ready)
			}
			paid := c.payPayroll(0, "june", 2)[0]
			if c.awaitProof(followers, paid); followers == 0 {
				await(c, 0, "/v1/overview", func(o httpapi.Overview) bool { return o.Archive.Payments > 0 })
			}
			path := filepath.Join(c.storePath(0), reclog.FileName("batches", 1))
			file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
			must.Get(file.WriteAt([]byte("spoilt"), int64(bytes.Index(must.Get(os.ReadFile(path)), paid.Bytes())+50)))
			must.Pass(t, file.Close())
			c.awaitProof(0, paid)
			if !bytes.Contains(must.Get(os.ReadFile(path)), paid.Bytes()) {
				t.Error("the batch's file still lacks the transaction")
			}
		})
	}
}
