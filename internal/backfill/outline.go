package backfill

import (
	"context"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/peers"
)

// Outline implements archive.Source.
func (s *Source) Outline(ctx context.Context, after chain.Height) (o *archive.Outline, err error) {
	var entries []anchor.Entry
	if err := s.cfg.Call(ctx, func(r *replica.Replica) { entries = r.Anchor().Entries(0, int(r.Anchor().Len())) }); err != nil {
		return nil, err
	}
	// A log that starts at a summary does not vouch for the blocks before it.
	own, unvouched := proofsAfter(0, entries), len(entries) > 0 && entries[0].Index > 0
	unvouched = unvouched && len(own) > 0 && after < own[0].Proof.Height
	later := proofsAfter(after, own)
	err = s.tryEach(ctx, func(p *peers.Peer) (err error) {
		if o, err = s.archivedAt(ctx, p, after); !errors.Is(err, errNoPeerKeeps) {
			return err
		}
		if unvouched && p.Status.Oldest > 0 && p.Status.Oldest <= own[0].Proof.Tip.Seq {
			if o, err = s.outlineAt(ctx, p, after, s.oldProofs(ctx, p, after)); !errors.Is(err, errNoPeerKeeps) {
				return err
			}
		}
		o, err = s.outlineAt(ctx, p, after, later)
		return err
	})
	return o, err
}

func proofsAfter(height chain.Height, entries []anchor.Entry) (proofs []anchor.Entry) {
	for _, entry := range entries {
		if entry.Proof != nil && entry.Proof.Height > height {
			proofs = append(proofs, entry)
		}
	}
	return proofs
}

// oldProofs asks the anchor for those of a peer's oldest stretch after a height. With none, the gap waits for the next try.
func (s *Source) oldProofs(ctx context.Context, p *peers.Peer, after chain.Height) []anchor.Entry {
	first, err := s.cfg.Anchor.FirstProof(ctx, after+1, p.Status.Oldest-1)
	if err != nil || first.Proof == nil || s.cfg.Archive.GapEndsBy(after, max(first.Proof.Height, anchor.MaxProof)-anchor.MaxProof) {
		return nil
	}
	entries, _ := s.cfg.Anchor.PastEntries(ctx, first.Index, stretchBlocks) // as above
	return proofsAfter(after, entries)
}

// outlineAt returns the oldest stretch that a peer has after a height, if the archive has a use for it.
func (s *Source) outlineAt(ctx context.Context, p *peers.Peer, after chain.Height, later []anchor.Entry) (*archive.Outline, error) {
	start := after
	for ; len(later) > 0 && later[0].Proof.Tip.Seq+1 < p.Status.Oldest; later = later[1:] {
		start = later[0].Proof.Height
	}
	if len(later) == 0 || p.Status.Oldest == 0 || later[0].Proof.Tip.Seq > p.Status.Held {
		return nil, errNoPeerKeeps
	}
	start = max(start+anchor.MaxProof, later[0].Proof.Height) - anchor.MaxProof
	if s.cfg.Archive.GapEndsBy(after, start) {
		return nil, errNoPeerKeeps
	}
	if end := slices.IndexFunc(later, func(e anchor.Entry) bool {
		return e.Proof.Height > start+stretchBlocks || e.Proof.Tip.Seq > p.Status.Held
	}); end >= 0 {
		later = later[:end]
	}
	blocks, err := s.blocksAt(ctx, p, start, *later[len(later)-1].Proof)
	if err != nil {
		return nil, err
	}
	if len(blocks) < 2 || s.cfg.Archive.GapEndsBy(after, blocks[0].Height) {
		return nil, errNoPeerKeeps
	}
	for later[0].Proof.Height <= blocks[0].Height {
		later = later[1:]
	}
	return s.stretchAt(ctx, p, blocks, later)
}

// stretchAt outlines the first few of some blocks, given the anchor's entries for them.
func (s *Source) stretchAt(ctx context.Context, p *peers.Peer, blocks []chain.Header, later []anchor.Entry) (*archive.Outline, error) {
	switch long := slices.IndexFunc(later, func(e anchor.Entry) bool { return e.Proof.Tip.Seq >= blocks[0].Tip.Seq+archive.OutlineBatches }); {
	case long == 0: // a long carry, whose headers the archive asks for page by page
		return &archive.Outline{Blocks: blocks[:later[0].Proof.Height-blocks[0].Height+1], Anchored: later[:1]}, nil
	case long > 0:
		later = later[:long]
	}
	batches, err := s.batchesAt(ctx, p, blocks[0].Tip.Seq, later[len(later)-1].Proof.Tip)
	if err != nil {
		return nil, err
	}
	later = firstFew(later, blocks[0].Tip.Seq, batches)
	return archive.NewOutline(blocks, later, func(ref chain.BatchRef) (chain.BatchHeader, error) { return batches[ref.Seq], nil })
}

// firstFew returns the entries of one stretch, which starts after a seq.
func firstFew(entries []anchor.Entry, seq uint64, batches map[uint64]chain.BatchHeader) []anchor.Entry {
	payments := 0
	for i, entry := range entries {
		for ; seq < entry.Proof.Tip.Seq; seq++ {
			payments += int(batches[seq+1].Count)
		}
		if payments >= stretchPayments {
			return entries[:i+1]
		}
	}
	return entries
}

// archivedAt is outlineAt for a peer's archive, which brings the anchor's entries itself.
func (s *Source) archivedAt(ctx context.Context, p *peers.Peer, after chain.Height) (*archive.Outline, error) {
	if p.Status.Archived == 0 {
		return nil, errNoPeerKeeps
	}
	want := wire.Want{Kind: wire.WantOutline, From: uint64(after)}
	m, err := s.ask(ctx, p, want, func(m *wire.Message) bool { return m.Outline != nil && m.Outline.After == after }, func(m *wire.Message) bool {
		return len(m.Outline.Anchored) == 0 || s.cfg.Archive.Check(&archive.Outline{Blocks: m.Outline.Blocks, Anchored: m.Outline.Anchored}) == nil
	})
	if err != nil {
		return nil, err
	}
	blocks, anchored := m.Outline.Blocks, m.Outline.Anchored
	if len(anchored) == 0 || blocks[0].Height < after || s.cfg.Archive.GapEndsBy(after, blocks[0].Height) {
		return nil, errNoPeerKeeps
	}
	return s.stretchAt(ctx, p, blocks, anchored)
}
