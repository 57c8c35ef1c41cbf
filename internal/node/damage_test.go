package node

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func TestADamagedBatchIsMendedFromAPeer(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.startAnchor()
	c.start(0)
	c.start(1)
	await(c, 1, "/v1/status", ready)
	receipt := c.pay(0, 0)
	await(c, 1, receipt, final)
	payee := c.plan.Genesis.FeeAccount[:]

	path := filepath.Join((&node{home: c.homes[0]}).dataPath(storeDir), "batches-000001.log")
	file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	must.Get(file.WriteAt(make([]byte, 8), int64(bytes.Index(must.Get(os.ReadFile(path)), payee))))
	await(c, 0, receipt, func(r chain.Receipt) bool { return final(r) && bytes.Contains(must.Get(os.ReadFile(path)), payee) })
	await(c, 0, c.pay(0, 1), final)
}
