package main

import (
	"context"
	"log"
	"math"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

// An address may have been paid before the book first watches it. Unless two nodes
// deny that, the whole chain is read for it, and is in doubt like any later block.

var chainStart = api.Cursor{Index: math.MaxUint32}.String()

// denialWait is how long a start waits for those nodes. Reading the past costs only time.
const denialWait = 10 * time.Second

// begin settles from where a book must be read for the addresses that are new to it.
func begin(ctx context.Context, c *client.Client, book *book, added []chain.Key, retryEvery time.Duration) error {
	if book.Judged == "" && len(book.Cursors) == 0 {
		added = book.addresses()
	}
	for (book.Judged == "" || added != nil) && ctx.Err() == nil {
		final, err := finalCursor(ctx, c) // by the anchor's word, since a node could name a later block, or be behind
		switch {
		case err != nil && book.Judged == "":
			pause(ctx, retryEvery)
		case added != nil && (err != nil || !neverPaid(ctx, c, added)):
			return book.readAgain()
		case book.Judged == "":
			return book.beginAt(final)
		default:
			return nil
		}
	}
	return nil
}

// neverPaid reports that two nodes know no account for any of the addresses.
func neverPaid(ctx context.Context, c *client.Client, addresses []chain.Key) bool {
	ctx, cancel := context.WithTimeout(ctx, denialWait)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	deniers, paid := map[string]bool{}, false
	for url, node := range c.Each() {
		asking.Go(func() {
			unopened, err := node.Unopened(ctx, addresses)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			deniers[c.NodeName(url)], paid = true, paid || len(unopened) < len(addresses)
			if paid || len(deniers) == witnesses {
				cancel()
			}
		})
	}
	asking.Wait()
	return !paid && len(deniers) >= witnesses
}

// readAgain starts every node anew. What is credited stays so, by its ID.
func (b *book) readAgain() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	log.Print("a new address may have been paid already, so the chain is read from its start")
	clear(b.Cursors)
	clear(b.Unbroken)
	b.Doubts, b.Judged = nil, chainStart
	return b.save()
}
