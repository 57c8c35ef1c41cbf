package node

import (
	"context"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
)

// readArchive answers a linked archive from this node's own.
func (n *node) readArchive(want wire.Want, m *wire.Message) (err error) {
	switch past := n.keeper.Archive; want.Kind {
	case wire.WantArchivedHeaders:
		m.BatchHeaders, err = past.Headers(want.ID, int(min(want.Count, archive.OutlineBatches)))
	case wire.WantArchivedBatch:
		m.Batch, err = past.Batch(want.ID)
	default:
		m.Outline = &wire.Outline{After: chain.Height(want.From)}
		m.Outline.Blocks, m.Outline.Anchored, err = past.BlocksAfter(m.Outline.After, linkedStretch)
	}
	if errors.Is(err, history.ErrUnknown) {
		return store.ErrNotFound
	}
	return err
}

// archivedAt is outlineAt for a peer's archive, which brings the anchor's entries itself.
func (l *linked) archivedAt(ctx context.Context, p linkedPeer, after chain.Height) (*archive.Outline, error) {
	if p.archived == 0 {
		return nil, errNoPeerKeeps
	}
	want := wire.Want{Kind: wire.WantOutline, From: uint64(after)}
	m, err := l.ask(ctx, p.key, want, answerWithin, func(m *wire.Message) bool { return m.Outline != nil && m.Outline.After == after })
	if err != nil {
		return nil, err
	}
	blocks, anchored := m.Outline.Blocks, m.Outline.Anchored
	if len(anchored) == 0 {
		return nil, errNoPeerKeeps
	}
	if err := l.archive.Check(&archive.Outline{Blocks: blocks, Anchored: anchored}); err != nil {
		return nil, err
	}
	if blocks[0].Height < after || l.archive.GapEndsBy(after, blocks[0].Height) {
		return nil, errNoPeerKeeps
	}
	return l.stretchAt(ctx, p, blocks, anchored)
}

// archives reports whether to ask the peer's archive for a batch, rather than its node.
func (p linkedPeer) archives(seq uint64) bool { return p.archived > 0 && seq <= p.archived }
