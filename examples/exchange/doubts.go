package main

import (
	"context"
	"errors"
	"log"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client"
)

// An empty page has no proof that could fail, so a liar can claim any gap. It stays in doubt
// until a second node has given it, or the exchange has read its batches for itself.

const (
	witnesses = 2
	// doubtEvery gives a second node the time to spare the download.
	doubtEvery = time.Minute
	// longestScan keeps a node that stalls from putting off the next warning.
	longestScan = 10 * time.Minute
)

var errDoubtMoved = errors.New("another reader has closed or widened the doubt")

// doubts returns those that have an end, the latest first.
func (b *book) doubts() []gap {
	b.mu.Lock()
	defer b.mu.Unlock()
	sorted := slices.SortedFunc(slices.Values(b.Doubts), func(x, y gap) int { return compare(y.To, x.To) })
	return slices.DeleteFunc(sorted, func(g gap) bool { return g.To == "" })
}

// creditDoubt takes the last batch of a doubt. It serves the others that end in that batch too.
func (b *book) creditDoubt(g gap, page client.Page) error {
	moved := errDoubtMoved
	err := b.take(page, func() {
		for i, other := range b.Doubts {
			if before(page.Next, other.To) && !before(g.To, other.To) {
				b.Doubts[i].To, moved = page.Next, nil
			}
		}
	})
	return errors.Join(err, moved)
}

// checkDoubts warns of each, and reads its batches from any node that has them.
func checkDoubts(ctx context.Context, all *client.Client, book *book) {
	ctx, cancel := context.WithTimeout(ctx, longestScan)
	defer cancel()
	for _, g := range book.doubts() {
		log.Printf("%s pruned blocks before they were read, and no two nodes gave them, so deposits may be missing until their batches are read", api.Redact(g.Node))
		err := all.Scan(ctx, book.Account, g.From, g.To, func(page client.Page) error {
			err := book.creditDoubt(g, page)
			g.To = page.Next
			return err
		})
		if err != nil && ctx.Err() == nil && !errors.Is(err, errDoubtMoved) {
			log.Printf("can't read those batches; add an archive to -nodes: %q", err)
		}
	}
}
