package scenario

import (
	"context"
	"fmt"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/keys"
)

// An anchorView follows the anchor's log with no lag.
type anchorView struct {
	client *remote.Client

	mu    sync.Mutex
	log   *anchor.Log
	ended []time.Time // when each epoch ended, by number
}

func newAnchorView(url string, g *chain.Genesis) *anchorView {
	return &anchorView{client: remote.NewClient(url, chain.Key{}), log: anchor.NewLog(g)}
}

// follow reads the log until ctx ends, through outages. It fails if the log is ever rewritten.
func (v *anchorView) follow(ctx context.Context) error {
	defer v.client.Close()
	for from := uint64(0); ctx.Err() == nil; {
		entries, err := v.client.Entries(ctx, from)
		if err != nil {
			_ = wait.For(ctx, 20*time.Millisecond) // the loop sees ctx end
			continue
		}
		if err := v.extend(entries); err != nil {
			return fmt.Errorf("the anchor's log: %w", err)
		}
		from += uint64(len(entries))
	}
	return nil
}

func (v *anchorView) extend(entries []anchor.Entry) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	added, err := v.log.Extend(keys.Verifier{}, entries)
	for _, entry := range added {
		if entry.Epoch != nil && entry.Epoch.Number > 0 {
			v.ended = append(v.ended, time.UnixMilli(int64(entry.Time)))
		}
	}
	return err
}

// ask runs a query on the log.
func ask[T any](v *anchorView, query func(*anchor.Log) T) T {
	v.mu.Lock()
	defer v.mu.Unlock()
	return query(v.log)
}

func (v *anchorView) epoch() uint64 { return ask(v, (*anchor.Log).Epoch).Number }

// endOf returns when an epoch ends. It waits until the log shows the end, or
// with a negative offset until the expected end is that near.
func (v *anchorView) endOf(ctx context.Context, number uint64, offset time.Duration) (end time.Time, err error) {
	err = until(ctx, func() bool {
		return ask(v, func(log *anchor.Log) bool {
			now := log.Epoch()
			if now.Number > number {
				end = v.ended[number]
				return true
			}
			end = time.UnixMilli(int64(now.Ends)).Add(time.Duration(number-now.Number) * log.NextEpochLength())
			return offset < 0 && time.Until(end) <= -offset
		})
	})
	return end, err
}

func (v *anchorView) awaitAnchored(ctx context.Context) error {
	return until(ctx, func() bool {
		return ask(v, func(log *anchor.Log) bool { return log.Checkpoint().Fork == log.Fork() })
	})
}

// signingSet returns the set that must be up for the anchor's next proof.
func signingSet(log *anchor.Log) *chain.Set {
	if block, ok := log.ForkBlock(log.Fork()); ok && log.Checkpoint().Fork < log.Fork() {
		return log.SetAt(block.Cursor)
	}
	return log.SetAt(log.Checkpoint().Cursor)
}
