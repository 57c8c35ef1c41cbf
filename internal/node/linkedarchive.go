package node

import (
	"context"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

// readArchive answers a peer from this node's archive.
func (n *node) readArchive(want wire.Want) (wire.Subject, error) {
	answer, err := lookUp(n.keeper.Archive, want)
	if errors.Is(err, history.ErrUnknown) {
		err = store.ErrNotFound
	}
	return answer, err
}

func lookUp(past *archive.Archive, want wire.Want) (wire.Subject, error) {
	switch want.Kind {
	case wire.WantBatchHeaders:
		headers, err := past.Headers(want.ID, int(min(want.Count, archive.OutlineBatches)))
		return wire.BatchHeaders(headers), err
	case wire.WantHeaders:
		blocks, err := past.Blocks(context.Background(), chain.Header{Height: chain.Height(want.From)})
		slices.Reverse(blocks)
		return wire.Headers(blocks[:min(uint64(len(blocks)), want.Count)]), err
	case wire.WantBatch:
		whole, err := past.Batch(want.ID)
		return wire.Batch{Whole: whole}, err
	}
	blocks, anchored, err := past.BlocksAfter(chain.Height(want.From), linkedStretch)
	return &wire.Outline{After: chain.Height(want.From), Blocks: blocks, Anchored: anchored}, err
}

// archivedAt is outlineAt for a peer's archive, which brings the anchor's entries itself.
func (l *linked) archivedAt(ctx context.Context, p *peers.Peer, after chain.Height) (*archive.Outline, error) {
	if p.Status.Archived == 0 {
		return nil, errNoPeerKeeps
	}
	want := wire.Want{Kind: wire.WantOutline, From: uint64(after)}
	m, err := l.ask(ctx, p, want, func(m *wire.Message) bool { return m.Outline != nil && m.Outline.After == after }, func(m *wire.Message) bool {
		return len(m.Outline.Anchored) == 0 || l.archive.Check(&archive.Outline{Blocks: m.Outline.Blocks, Anchored: m.Outline.Anchored}) == nil
	})
	if err != nil {
		return nil, err
	}
	blocks, anchored := m.Outline.Blocks, m.Outline.Anchored
	if len(anchored) == 0 || blocks[0].Height < after || l.archive.GapEndsBy(after, blocks[0].Height) {
		return nil, errNoPeerKeeps
	}
	return l.stretchAt(ctx, p, blocks, anchored)
}
