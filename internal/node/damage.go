package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/payments/store"
)

const (
	// scrubBytesPerSecond reads the default 2 GiB of history in under ten minutes.
	scrubBytesPerSecond = 4 << 20
	scrubEvery          = 24 * time.Hour
	// mendWithin is how long a node may claim to hold a batch that a reset's carry could not get from it.
	mendWithin = 15 * time.Second
)

// mendBatches returns an error once a stored batch is damaged, and no peer has it.
// Start-up reads only the newest log file, so this slowly reads all the batches.
func (n *node) mendBatches(ctx context.Context) error {
	var unread []chain.BatchHeader
	for scrub := time.After(0); ; {
		var id chain.Hash
		select {
		case <-ctx.Done():
			return nil
		case id = <-n.store.Damage():
		case <-scrub:
			if len(unread) == 0 {
				unread = n.store.Stored()
			}
			id, scrub = unread[0].ID(), time.After(time.Duration(max(unread[0].Count, 64))*chain.EntrySize*time.Second/scrubBytesPerSecond)
			if unread = unread[1:]; len(unread) == 0 {
				unread, scrub = nil, time.After(scrubEvery)
			}
		}
		damage := n.damageIn(id)
		if damage == nil {
			continue
		}
		n.log.Warn("a stored batch is damaged, so this node asks its peers for it", "cause", damage)
		failure := n.mendBatch(ctx, id)
		if damage := n.damageIn(id); damage != nil && ctx.Err() == nil {
			return fmt.Errorf("read a stored batch in %s: %w; empty the data folder, leave the signer's alone, and start again to sync from peers",
				n.dataPath(storeDir), errors.Join(damage, failure))
		}
	}
}

func (n *node) damageIn(id chain.Hash) error {
	if _, err := n.store.Batch(id); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	return nil
}

func (n *node) mendBatch(ctx context.Context, id chain.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, mendWithin)
	defer cancel()
	header, _ := n.store.BatchHeader(id)
	for {
		body, err := n.backfill.Body(ctx, &header)
		if err == nil {
			return n.store.MendBatch(id, body)
		}
		if wait.For(ctx, time.Second) != nil {
			return errors.New("no peer has supplied it")
		}
	}
}
