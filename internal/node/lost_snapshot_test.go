//go:build faults

package node

import (
	"os"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
)

func TestANodeWithNoSoundSnapshotFetchesOne(t *testing.T) {
	t.Parallel()
	const validator, follower = 0, 1
	c := newCluster(t, 1, 1)
	for _, h := range c.homes {
		h.Config.Storage.SnapshotEvery, h.Config.Storage.Retain = 4, 0
	}
	c.startAnchor()
	c.start(validator)
	stop := c.start(follower)
	await(c, validator, "/v1/status", voting)
	await(c, follower, "/v1/status", ready)
	await(c, validator, c.pay(validator, 0), final)
	c.awaitPruning(validator)
	stop()
	// A node that has fetched its snapshot lacks the batches that could rebuild it.
	must.Pass(t, os.RemoveAll(c.homes[follower].Path(home.DataDir)))
	stop = c.start(follower)
	c.awaitPruning(follower)
	stop()

	files := must.Get(filepath.Glob(filepath.Join(c.homes[follower].Path(home.DataDir), storeDir, "snapshot-*")))
	if len(files) == 0 {
		t.Fatal("it has no snapshot")
	}
	for _, file := range files {
		must.Pass(t, os.Truncate(file, 5))
	}
	c.start(follower)
	c.awaitPruning(follower)
	await(c, follower, "/v1/status", ready)
}
