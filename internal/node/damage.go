package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
)

const (
	// scrubBytesPerSecond reads the default 2 GiB of history in under ten minutes.
	scrubBytesPerSecond = 4 << 20
	scrubEvery          = 24 * time.Hour
)

// stopOnDamage returns an error once a stored batch is found damaged. A node that
// went on would claim to hold a batch that a reset's carry could not get from it.
// Start-up reads only the newest log file, so this slowly reads all the batches.
func (n *node) stopOnDamage(ctx context.Context) error {
	var unread []chain.BatchHeader
	for pause := time.Duration(0); ; {
		var err error
		select {
		case <-ctx.Done():
			return nil
		case err = <-n.store.Damage():
		case <-time.After(pause):
			if len(unread) == 0 {
				unread = n.store.Stored()
			}
			_, err = n.store.Batch(unread[0].ID())
			pause = time.Duration(max(unread[0].Count, 64)) * chain.EntrySize * time.Second / scrubBytesPerSecond
			if unread = unread[1:]; len(unread) == 0 {
				unread, pause = nil, scrubEvery
			}
		}
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			return fmt.Errorf("read a stored batch in %s: %w; empty the data folder, leave the signer's alone, and start again to sync from peers",
				n.dataPath(storeDir), err)
		}
	}
}
