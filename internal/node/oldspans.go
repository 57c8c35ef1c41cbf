package node

import (
	"context"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/payments/archive"
)

const (
	// A node looks for holes among its old spans so often, and ever more seldom while no other node can fill one.
	mendSpansEvery, mendSpansAtLeastEvery = time.Second, time.Minute
	spanWithin                            = 5 * time.Minute
)

// scrubSpans rereads the old spans of orders, so that damage is found while other nodes still have them.
func (n *node) scrubSpans(ctx context.Context) error {
	for after, pause := uint64(0), time.Duration(0); wait.For(ctx, pause) == nil; {
		var size int64
		after, size = n.store.ScrubSpan(after)
		if pause = time.Duration(size) * time.Second / scrubBytesPerSecond; size == 0 {
			pause = scrubEvery
		}
	}
	return nil
}

// mendSpans fetches those that are damaged or lacking, from an archive's sources and from peers.
func (n *node) mendSpans(ctx context.Context) error {
	fetch := func(end chain.Trail, take func([]byte) bool) {
		ctx, cancel := context.WithTimeout(ctx, spanWithin)
		defer cancel()
		_ = n.backfill.Span(ctx, end, take) || slices.ContainsFunc(n.sources, func(source *archive.Remote) bool {
			stored, err := source.Span(ctx, end.Records)
			return err == nil && take(stored)
		})
	}
	for pause, told := mendSpansEvery, false; wait.For(ctx, pause) == nil; {
		holes := n.store.MendSpans(fetch)
		if pause = min(2*pause, mendSpansAtLeastEvery); holes == 0 {
			pause, told = mendSpansEvery, false
		} else if pause == mendSpansAtLeastEvery && !told {
			told = true
			n.log.Warn("no peer or source has the old spans of orders that this node lacks, so it can't prove orders from before those", "holes", holes)
		}
	}
	return nil
}
