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
	// askAgainAfter spaces out the requests for a batch that no peer has supplied.
	askAgainAfter = time.Minute
)

var (
	errBatchLeftOut = errors.New("the node needs a batch that is damaged")
	errIndexDamaged = errors.New("the receipt index is damaged, and a start rebuilds it")
)

func (n *node) watchIndex(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-n.history.IndexDamaged():
		return errIndexDamaged
	}
}

// leaveOutDamage has the next start do without a damaged batch that has ended this one. The node then gets it as it would any that it lacks.
func (n *node) leaveOutDamage(failure error) error {
	if failure == nil || n.store == nil {
		return failure
	}
	if leftOut, err := n.store.LeaveOut(failure); !leftOut {
		return errors.Join(failure, err)
	}
	return fmt.Errorf("%w: %w", errBatchLeftOut, failure)
}

// mendBatches returns an error once an unanchored batch is damaged, and no peer has it.
// Start-up reads only the newest log file, so this slowly reads all the batches.
func (n *node) mendBatches(ctx context.Context) error {
	var unread []chain.BatchHeader
	askedInVain := map[chain.Hash]time.Time{}
	rest := scrubEvery
	for scrub := time.After(0); ; {
		var id chain.Hash
		select {
		case <-ctx.Done():
			return nil
		case id = <-n.store.Damage():
		case <-scrub:
			if len(unread) == 0 {
				unread, rest = n.store.Stored(), scrubEvery
			}
			id, scrub = unread[0].ID(), time.After(time.Duration(max(unread[0].Count, 64))*chain.EntrySize*time.Second/scrubBytesPerSecond)
			if unread = unread[1:]; len(unread) == 0 {
				unread, scrub = nil, time.After(rest)
			}
		}
		damage := n.damageIn(id)
		if damage == nil || time.Since(askedInVain[id]) < askAgainAfter {
			continue
		}
		n.log.Warn("a stored batch is damaged, so this node asks its peers for it", "cause", damage)
		header, _ := n.store.BatchHeader(id)
		n.loop.post(func() { n.loop.replica.Upkeep.NoteDamagedBatch(header.Seq) })
		failure := n.mendBatch(ctx, id)
		if damage = n.damageIn(id); damage == nil || ctx.Err() != nil {
			if rest = 0; len(unread) == 0 { // a bad sector spans several batches
				scrub = time.After(0)
			}
			continue
		}
		damage = fmt.Errorf("read a stored batch in %s: %w", n.dataPath(storeDir), errors.Join(damage, failure))
		if _, _, final := n.store.Final(chain.Key{}); header.Seq > final.Seq {
			return damage
		}
		// The ledger in memory has what the batch did, and may be the last that has.
		n.log.Error("a stored batch stays damaged, so this node can't show its payments", "cause", damage)
		askedInVain[id] = time.Now()
	}
}

func (n *node) damageIn(id chain.Hash) error {
	if _, err := n.store.Batch(id); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	return nil
}

func (n *node) mendBatch(ctx context.Context, id chain.Hash) error {
	if n.keeper != nil {
		if archived, err := n.keeper.Archive.Batch(id); err == nil {
			return n.store.MendBatch(id, archived.Content())
		}
	}
	ctx, cancel := context.WithTimeout(ctx, mendWithin)
	defer cancel()
	header, _ := n.store.BatchHeader(id)
	for {
		body, err := n.backfill.BodyFromAny(ctx, &header)
		if err == nil {
			return n.store.MendBatch(id, body)
		}
		if wait.For(ctx, time.Second) != nil {
			return errors.New("no peer has supplied it")
		}
	}
}
