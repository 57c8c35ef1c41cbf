//go:build faults

package node

import (
	"io/fs"
	"os"
	"slices"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
)

// Each file is harmed in the folder as the last harm has left it.
func TestANodeShowsAllItsHistoryAfterHarmToEachOfItsFiles(t *testing.T) {
	t.Parallel()
	flip := func(at func(size int) int) func(string) error {
		return func(path string) error {
			data, err := os.ReadFile(path)
			if len(data) == 0 {
				return err
			}
			data[at(len(data))] ^= 1
			return os.WriteFile(path, data, 0o600)
		}
	}
	for name, harm := range map[string]func(string) error{
		"first byte": flip(func(int) int { return 0 }), "last byte": flip(func(size int) int { return size - 1 }), "deleted": os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			c.homes[1].Config.Storage.SnapshotEvery = 2
			c.startAnchor()
			c.start(0)
			stop := c.start(1)
			await(c, 0, "/v1/status", voting)
			await(c, 1, "/v1/status", ready)
			var receipts []string
			for nonce := range uint64(8) {
				receipts = append(receipts, c.pay(0, nonce))
				await(c, 1, receipts[nonce], final)
			}
			stop()
			data := os.DirFS(c.homes[1].Path(home.DataDir))
			files := slices.Concat(must.Get(fs.Glob(data, "*/*")), []string{home.LockFile})
			for _, file := range files {
				if err := harm((&node{home: c.homes[1]}).dataPath(file)); err != nil && !os.IsNotExist(err) { // a snapshot may have been replaced
					t.Fatal(err)
				}
				t.Log(file)
				stop = c.start(1)
				await(c, 1, "/v1/blocks/1", func(api.Block) bool { return true })
				for _, receipt := range receipts {
					await(c, 1, receipt, final)
				}
				stop()
			}
		})
	}
}
