package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"harbor.example/audit/recorder"
	"harbor.example/audit/spec"
)

// CloseChain kills every node until the anchor closes the chain, and then has the accounts claimed.
// After a crash of the whole anchor they are all claimed again, for another address. The recorder must have stopped.
func (c *Cluster) CloseChain(ctx context.Context, r *recorder.Recorder) error {
	r.Say("every node is killed, until the chain closes")
	for _, node := range c.nodes {
		node.kill()
	}
	err := r.AwaitClosing(ctx)
	for round := 0; round < 2 && err == nil; round++ {
		r.Say("the whole anchor restarts, and the accounts are claimed")
		c.killMembers()
		err = c.startMembers()
		for _, node := range c.nodes {
			node.kill()
			err = errors.Join(err, node.start())
		}
		err = errors.Join(err, r.ClaimAll(ctx, spec.Wallet("audit-heir", round).Key()))
	}
	return err
}

// forgetNotes deletes the anchors' notes, which would hold back or close every later log of this seed.
func (c *Cluster) forgetNotes() {
	cache, _ := os.UserCacheDir() // if there is none, it has no note
	for _, dir := range []string{sharedMemory(), filepath.Join(cache, "kestrel")} {
		notes, _ := filepath.Glob(filepath.Join(dir, fmt.Sprintf("reset-%v-*", c.Net.Genesis.ChainID())))
		for _, note := range notes {
			_ = os.Remove(note) // one that stays fails the next run
		}
	}
}
