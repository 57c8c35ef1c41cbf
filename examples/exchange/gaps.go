package main

import (
	"cmp"
	"context"
	"log"
	"maps"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client"
)

// A gap lies between two cursors of a node that pruned it before it was read. Another node must give it.
// To is empty until that node has been read again.
type gap struct {
	Node string `json:"node,omitempty"`
	From string `json:"from"`
	To   string `json:"to"`
}

// compare orders cursors. The empty one is the chain's start.
func compare(a, b string) int {
	first, _ := api.ParseCursor(a)
	second, _ := api.ParseCursor(b)
	return first.Compare(second)
}

func before(a, b string) bool { return compare(a, b) < 0 }

// skip starts a node again at the oldest block that it has, and remembers what that leaves out.
// The node keeps a cursor of its own, so no other can hide what it still has.
func (b *book) skip(node string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	// A node has one gap, or a liar could fill the book with them.
	if i := slices.IndexFunc(b.Gaps, func(g gap) bool { return g.Node == node }); i >= 0 {
		b.Gaps[i].To = ""
	} else {
		b.Gaps = append(b.Gaps, gap{Node: node, From: b.Cursors[node]})
	}
	b.Cursors[node] = ""
	return b.save()
}

// noteNewcomer is for a node that has pruned, since it may have replaced one that was read only up to some earlier block.
func (b *book) noteNewcomer(node string) {
	if furthest := reachedBy(1, slices.Collect(maps.Values(b.Cursors))); furthest != "" {
		b.Gaps = append(b.Gaps, gap{Node: node, From: furthest})
	}
}

// reachedBy returns the furthest place that so many of the cursors have reached.
func reachedBy(count int, cursors []string) string {
	if len(cursors) < count {
		return ""
	}
	slices.SortFunc(cursors, compare)
	return cursors[len(cursors)-count]
}

// inherit gives a node the gaps of those that are no longer listed. Those stop counting as witnesses,
// or a node whose URL has changed would confirm its own word.
func (b *book) inherit(node string, listed map[string]*client.Client) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.Gaps {
		if listed[b.Gaps[i].Node] == nil {
			b.Gaps[i].Node = node
		}
	}
	maps.DeleteFunc(b.Unbroken, func(url, _ string) bool { return listed[url] == nil })
	maps.DeleteFunc(b.Named, func(_, url string) bool { return listed[url] == nil })
}

// readThrough returns how far past a place so many nodes have been read with nothing left out.
func (b *book) readThrough(from string, nodes int) string {
	var reached []string
	for node, cursor := range b.Cursors {
		if since, known := b.Unbroken[node]; known && !before(from, since) {
			reached = append(reached, cursor)
		}
	}
	return slices.MaxFunc([]string{from, reachedBy(nodes, reached)}, compare)
}

// narrowGaps takes out of each what any node has been read through.
func (b *book) narrowGaps() {
	for i := range b.Gaps {
		g := &b.Gaps[i]
		g.From, g.To = b.readThrough(g.From, 1), cmp.Or(g.To, b.Cursors[g.Node])
	}
	b.Gaps = slices.DeleteFunc(b.Gaps, gap.closed)
}

func (g gap) closed() bool { return g.To != "" && !before(g.From, g.To) }

func (b *book) gapsOf(node string) []gap {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(b.Gaps), func(g gap) bool { return g.Node != node || g.To == "" })
}

// bridge reads a node's gaps from whichever node has them, such as an archive.
func bridge(ctx context.Context, url string, all *client.Client, book *book) error {
	for _, g := range book.gapsOf(url) {
		for more := true; more && before(g.From, g.To); {
			page, err := book.read(ctx, all, g.From, fullPage)
			if err != nil {
				if ctx.Err() == nil {
					log.Printf("%s pruned blocks before they were read, and no other node gave them, so deposits may be missing; add an archive to -nodes: %q", api.Redact(url), err)
				}
				break
			}
			if err := book.creditGap(g.From, page); err != nil {
				return err
			}
			g.From, more = page.Next, page.More
		}
	}
	return nil
}
