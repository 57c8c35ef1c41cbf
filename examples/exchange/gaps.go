package main

import (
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
	Node string `json:"node"`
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
	b.Gaps, b.Doubts = widen(b.Gaps, node, b.Cursors[node]), widen(b.Doubts, node, b.Cursors[node])
	b.Cursors[node] = ""
	return b.save()
}

// widen keeps one gap for each node, or a liar could fill the book with them.
func widen(gaps []gap, node, from string) []gap {
	if i := slices.IndexFunc(gaps, func(g gap) bool { return g.Node == node }); i >= 0 {
		gaps[i].To = ""
		return gaps
	}
	return append(gaps, gap{Node: node, From: from})
}

// noteNewcomer is for a node that has pruned, since it may have replaced one that was read only up to some earlier block.
func (b *book) noteNewcomer(node string) {
	cursors := slices.DeleteFunc(slices.SortedFunc(maps.Values(b.Cursors), compare), func(cursor string) bool { return cursor == "" })
	if n := len(cursors); n > 0 {
		b.Gaps = append(b.Gaps, gap{Node: node, From: cursors[n-1]})
		b.Doubts = append(b.Doubts, gap{Node: node, From: cursors[max(0, n-witnesses)]})
	}
}

// inherit gives a node the gaps of those that are no longer listed.
func (b *book) inherit(node string, listed map[string]*client.Client) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.Gaps {
		if listed[b.Gaps[i].Node] == nil {
			b.Gaps[i].Node = node
		}
	}
	// Such a doubt would never get its end. Each listed node has its own for what it has not given.
	b.Doubts = slices.DeleteFunc(b.Doubts, func(g gap) bool { return listed[g.Node] == nil && g.To == "" })
}

// narrow takes out of each gap what so many nodes have been read through.
func (b *book) narrow(gaps []gap, nodes int) []gap {
	for i := range gaps {
		g := &gaps[i]
		if g.To == "" {
			g.To = b.Cursors[g.Node]
		}
		var past []string
		for node, cursor := range b.Cursors {
			if since, known := b.Unbroken[node]; known && !before(g.From, since) && before(g.From, cursor) {
				past = append(past, cursor)
			}
		}
		if slices.SortFunc(past, compare); len(past) >= nodes {
			g.From = past[len(past)-nodes]
		}
	}
	return slices.DeleteFunc(gaps, func(g gap) bool { return g.To != "" && !before(g.From, g.To) })
}

func (b *book) gapsOf(node string) []gap {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(b.Gaps), func(g gap) bool { return g.Node != node || g.To == "" })
}

// bridge reads a node's gaps from whichever node has them, such as an archive.
func bridge(ctx context.Context, url string, all *client.Client, book *book) error {
	for _, g := range book.gapsOf(url) {
		for more := true; more && before(g.From, g.To); {
			page, err := read(ctx, all, book.Account, g.From)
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
