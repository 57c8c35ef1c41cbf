package main

import (
	"cmp"
	"context"
	"errors"
	"log"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client"
)

// An empty page has no proof that could fail, so a liar can claim any span. Each block that may hold
// a deposit is in doubt until two nodes have given it, or the exchange has read its batches for itself.

const (
	witnesses = 2
	// mostNames keeps a liar from filling the book with them.
	mostNames = 1000
	// doubtAfter gives a second node the time to spare the download.
	doubtAfter = time.Minute
	// longestScan keeps a node that stalls from putting off the next warning.
	longestScan = 10 * time.Minute
)

var errDoubtMoved = errors.New("another reader has closed the doubt")

// audit doubts what two nodes don't give in time. Its only error is a book that can't be saved.
func audit(ctx context.Context, all *client.Client, book *book) error {
	final, _ := finalCursor(ctx, all) // with none, the old doubts are still worth a try
	if !pause(ctx, doubtAfter) {
		return nil
	}
	if err := book.doubtUpTo(final); err != nil {
		return err
	}
	checkDoubts(ctx, all, book)
	return nil
}

func finalCursor(ctx context.Context, c *client.Client) (string, error) {
	limited, cancel := context.WithTimeout(ctx, longestCall)
	defer cancel()
	final, err := c.FinalCursor(limited)
	if err != nil && ctx.Err() == nil {
		log.Printf("can't learn from the anchor what is final, so deposits may be missing: %q", err)
	}
	return final, err
}

func pause(ctx context.Context, span time.Duration) (whole bool) {
	select {
	case <-time.After(span):
		return true
	case <-ctx.Done():
		return false
	}
}

// checkDoubts warns of each, and reads its batches from any node that has them.
func checkDoubts(ctx context.Context, all *client.Client, book *book) {
	ctx, cancel := context.WithTimeout(ctx, longestScan)
	defer cancel()
	for _, g := range book.doubts() {
		log.Printf("no two nodes gave the blocks from %s to %s, so deposits may be missing until their batches are read", g.From, g.To)
		err := book.scan(ctx, all, g, func(page client.Page) error {
			err := book.creditDoubt(g, page)
			g.To = page.Next
			return err
		})
		if err != nil && ctx.Err() == nil && !errors.Is(err, errDoubtMoved) {
			log.Printf("can't read those batches; add an archive to -nodes: %q", err)
		}
	}
}

func (b *book) beginAt(final string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Judged = final
	if len(b.Cursors) > 0 {
		b.resumeEarlierRelease()
	}
	return b.save()
}

// resumeEarlierRelease is for a book that kept no first start, and left a doubt with no end for a node that had pruned.
func (b *book) resumeEarlierRelease() {
	b.Judged = cmp.Or(reachedBy(witnesses, slices.Collect(maps.Values(b.Cursors))), api.Cursor{}.String())
	for _, g := range b.Doubts {
		if g.To == "" && before(g.From, b.Judged) {
			b.Judged = cmp.Or(g.From, api.Cursor{}.String())
		}
	}
	b.Doubts = slices.DeleteFunc(b.Doubts, func(g gap) bool { return g.To == "" })
}

func (b *book) doubtUpTo(final string) error {
	return b.take(client.Page{}, func() {
		if !before(b.Judged, final) {
			return
		}
		if last := len(b.Doubts) - 1; last >= 0 && b.Doubts[last].To == b.Judged {
			b.Doubts[last].To = final
		} else {
			b.Doubts = append(b.Doubts, gap{From: b.Judged, To: final})
		}
		b.Judged = final
	})
}

// isWitness reports whether a URL's page counts as another node's word. Only the first URL to lead to a node does,
// until it leads elsewhere. What it gave before then stops counting, or the node could bear out its own word.
func (b *book) isWitness(url, name string) bool {
	b.leadsTo[url] = name
	if first := b.Named[name]; cmp.Or(b.leadsTo[first], name) != name {
		b.Named[name], b.Unbroken[first] = url, b.Cursors[first]
	}
	if b.Named[name] == "" && len(b.Named) < mostNames {
		b.Named[name] = url
	}
	return b.Named[name] == url
}

// narrowDoubts takes what two nodes have been read through off both ends of each.
func (b *book) narrowDoubts() {
	b.Judged = b.readThrough(b.Judged, witnesses)
	for i := range b.Doubts {
		g := &b.Doubts[i]
		g.From = b.readThrough(g.From, witnesses)
		for _, since := range b.Unbroken {
			if since != "" && before(since, g.To) && !before(b.readThrough(since, witnesses), g.To) {
				g.To = since
			}
		}
	}
	b.Doubts = slices.DeleteFunc(b.Doubts, gap.closed)
}

// doubts returns them with the latest first.
func (b *book) doubts() []gap {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.SortedFunc(slices.Values(b.Doubts), func(x, y gap) int { return compare(y.To, x.To) })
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
