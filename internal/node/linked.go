package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// linkedStretch blocks are outlined at once. Their headers fit one answer.
	linkedStretch = 2 * anchor.MaxProof
	// A stretch is taken whole or not at all, so it ends at the first proof by which it has linkedPayments.
	linkedPayments = 1 << 14
	// bodyBytesAtOnce, or one larger body, are asked for at a time, so that a slow link still carries the node's own traffic.
	bodyBytesAtOnce = 256 << 10
	// A peer has answerWithin for headers, which may come from its archive's disk. A body gets bodyTries.
	answerWithin = 3 * time.Second
	bodyTries    = 8
)

var (
	errNoPeerKeeps = fmt.Errorf("those blocks are %w and its peers", history.ErrUnknown)
	errNoAnswer    = errors.New("no answer came")
	errWrongAnswer = errors.New("an answer does not match its hash")
)

// linked is the archive's source in the node's peers. They keep blocks from before any snapshot that they
// offer, which the node itself can't replay. Some keep archives of their own. The anchor's entries vouch for it all.
type linked struct {
	archive  *archive.Archive
	loop     *loop
	anchor   *remote.Client
	inFlight *semaphore.Weighted
}

func newLinked(past *archive.Archive, on *loop, anchor *remote.Client) *linked {
	return &linked{archive: past, loop: on, anchor: anchor, inFlight: semaphore.NewWeighted(bodyBytesAtOnce)}
}

func (*linked) String() string { return "this node's peers" }

// run has the replica pull a thing, and checks the answer off the loop.
func (l *linked) run(ctx context.Context, e *peers.Errand, check func(*wire.Message) bool) (*wire.Message, error) {
	var source chain.Key
	answered := make(chan *wire.Message, 1)
	e.Done = func(from chain.Key, m *wire.Message) { source = from; answered <- m }
	l.loop.post(func() { l.loop.replica.Peers.Run(e) })
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case m := <-answered:
		if !e.Asked() {
			return nil, errNoPeerKeeps
		} else if m == nil {
			return nil, errNoAnswer
		}
		if !check(m) {
			l.loop.post(func() { l.loop.replica.Peers.Blame(source) })
			return nil, errWrongAnswer
		}
		return m, nil
	}
}

// ask is run for headers from one peer.
func (l *linked) ask(ctx context.Context, p *peers.Peer, want wire.Want, answers, check func(*wire.Message) bool) (*wire.Message, error) {
	from := peers.Sources{Claims: func(other *peers.Peer) bool { return other.Key == p.Key }, Retry: answerWithin}
	return l.run(ctx, &peers.Errand{Want: want, From: from, Tries: 1, Answers: answers}, check)
}

// tryEach returns nil once try does for one of the peers. try returns errNoPeerKeeps for a peer that is of no use.
func (l *linked) tryEach(ctx context.Context, try func(*peers.Peer) error) error {
	var order []peers.Peer
	if err := l.loop.call(ctx, func(r *replica.Replica) { order = r.Peers.InTurn() }); err != nil {
		return err
	}
	failure := errNoPeerKeeps
	for _, p := range order {
		if err := try(&p); err == nil || ctx.Err() != nil {
			return err
		} else if !errors.Is(err, errNoPeerKeeps) {
			failure = fmt.Errorf("peer %.12s: %w", p.Key, err)
		}
	}
	return failure
}

// Outline implements archive.Source.
func (l *linked) Outline(ctx context.Context, after chain.Height) (o *archive.Outline, err error) {
	var entries []anchor.Entry
	if err := l.loop.call(ctx, func(r *replica.Replica) { entries = r.Anchor().Entries(0, int(r.Anchor().Len())) }); err != nil {
		return nil, err
	}
	// A log that starts at a summary does not vouch for the blocks before it.
	own, unvouched := proofsAfter(0, entries), len(entries) > 0 && entries[0].Index > 0
	unvouched = unvouched && len(own) > 0 && after < own[0].Proof.Height
	later := proofsAfter(after, own)
	err = l.tryEach(ctx, func(p *peers.Peer) (err error) {
		if o, err = l.archivedAt(ctx, p, after); !errors.Is(err, errNoPeerKeeps) {
			return err
		}
		if unvouched && p.Status.Oldest > 0 && p.Status.Oldest <= own[0].Proof.Tip.Seq {
			if o, err = l.outlineAt(ctx, p, after, l.oldProofs(ctx, p, after)); !errors.Is(err, errNoPeerKeeps) {
				return err
			}
		}
		o, err = l.outlineAt(ctx, p, after, later)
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
func (l *linked) oldProofs(ctx context.Context, p *peers.Peer, after chain.Height) []anchor.Entry {
	first, err := l.anchor.FirstProof(ctx, after+1, p.Status.Oldest-1)
	if err != nil || first.Proof == nil || l.archive.GapEndsBy(after, max(first.Proof.Height, anchor.MaxProof)-anchor.MaxProof) {
		return nil
	}
	entries, _ := l.anchor.PastEntries(ctx, first.Index, linkedStretch) // as above
	return proofsAfter(after, entries)
}

// outlineAt returns the oldest stretch that a peer has after a height, if the archive has a use for it.
func (l *linked) outlineAt(ctx context.Context, p *peers.Peer, after chain.Height, later []anchor.Entry) (*archive.Outline, error) {
	start := after
	for ; len(later) > 0 && later[0].Proof.Tip.Seq+1 < p.Status.Oldest; later = later[1:] {
		start = later[0].Proof.Height
	}
	if len(later) == 0 || p.Status.Oldest == 0 || later[0].Proof.Tip.Seq > p.Status.Held {
		return nil, errNoPeerKeeps
	}
	start = max(start+anchor.MaxProof, later[0].Proof.Height) - anchor.MaxProof
	if l.archive.GapEndsBy(after, start) {
		return nil, errNoPeerKeeps
	}
	if end := slices.IndexFunc(later, func(e anchor.Entry) bool {
		return e.Proof.Height > start+linkedStretch || e.Proof.Tip.Seq > p.Status.Held
	}); end >= 0 {
		later = later[:end]
	}
	blocks, err := l.blocksAt(ctx, p, start, *later[len(later)-1].Proof)
	if err != nil {
		return nil, err
	}
	if len(blocks) < 2 || l.archive.GapEndsBy(after, blocks[0].Height) {
		return nil, errNoPeerKeeps
	}
	for later[0].Proof.Height <= blocks[0].Height {
		later = later[1:]
	}
	return l.stretchAt(ctx, p, blocks, later)
}

// stretchAt outlines the first few of some blocks, given the anchor's entries for them.
func (l *linked) stretchAt(ctx context.Context, p *peers.Peer, blocks []chain.Header, later []anchor.Entry) (*archive.Outline, error) {
	switch long := slices.IndexFunc(later, func(e anchor.Entry) bool { return e.Proof.Tip.Seq >= blocks[0].Tip.Seq+archive.OutlineBatches }); {
	case long == 0: // a long carry, whose headers the archive asks for page by page
		return &archive.Outline{Blocks: blocks[:later[0].Proof.Height-blocks[0].Height+1], Anchored: later[:1]}, nil
	case long > 0:
		later = later[:long]
	}
	batches, err := l.batchesAt(ctx, p, blocks[0].Tip.Seq, later[len(later)-1].Proof.Tip)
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
		if payments >= linkedPayments {
			return entries[:i+1]
		}
	}
	return entries
}

// blocksAt returns the blocks from a height up to one, or the newest of them that the peer still serves.
func (l *linked) blocksAt(ctx context.Context, p *peers.Peer, from chain.Height, top chain.Header) (blocks []chain.Header, err error) {
	want := wire.Want{Kind: wire.WantHeaders, From: uint64(top.Height), Count: uint64(top.Height - from + 1)}
	m, err := l.ask(ctx, p, want, func(m *wire.Message) bool { return len(m.Headers) > 0 && m.Headers[0] == top }, func(m *wire.Message) bool {
		return leadDown(m.Headers, func(child, parent *chain.Header) bool { return parent.Hash() == child.Parent })
	})
	if err != nil {
		return nil, err
	}
	for _, header := range m.Headers {
		if header.Height >= from && header.Tip.Seq+1 >= p.Status.Oldest {
			blocks = append(blocks, header)
		}
	}
	slices.Reverse(blocks)
	return blocks, nil
}

// batchesAt returns the headers from a seq up to a tip, by their seqs.
func (l *linked) batchesAt(ctx context.Context, p *peers.Peer, from uint64, tip chain.BatchRef) (map[uint64]chain.BatchHeader, error) {
	headers := map[uint64]chain.BatchHeader{}
	for {
		page, err := l.ancestorsAt(ctx, p, tip, tip.Seq-from+1)
		if err != nil {
			return nil, err
		}
		for _, header := range page {
			if headers[header.Seq], tip = header, header.ParentRef(); header.Seq == from {
				return headers, nil
			}
		}
	}
}

// ancestorsAt returns one answer's worth of headers, newest first.
func (l *linked) ancestorsAt(ctx context.Context, p *peers.Peer, of chain.BatchRef, count uint64) ([]chain.BatchHeader, error) {
	want := wire.Want{Kind: wire.WantBatchHeaders, ID: of.ID, From: of.Seq, Count: count}
	m, err := l.ask(ctx, p, want, func(m *wire.Message) bool { return len(m.BatchHeaders) > 0 && m.BatchHeaders[0].Ref() == of }, func(m *wire.Message) bool {
		return leadDown(m.BatchHeaders, func(child, parent *chain.BatchHeader) bool { return parent.Ref() == child.ParentRef() })
	})
	if err != nil {
		return nil, err
	}
	return m.BatchHeaders, nil
}

func leadDown[H any](headers []H, follows func(child, parent *H) bool) bool {
	for i := 1; i < len(headers); i++ {
		if !follows(&headers[i-1], &headers[i]) {
			return false
		}
	}
	return true
}

// Ancestors implements archive.Source.
func (l *linked) Ancestors(ctx context.Context, of chain.BatchRef) (page []chain.BatchHeader, err error) {
	err = l.tryEach(ctx, func(p *peers.Peer) (err error) {
		if p.Status.Archived < max(of.Seq, 1) && (p.Status.Oldest > of.Seq+1 || p.Status.Held < of.Seq) {
			return errNoPeerKeeps
		}
		page, err = l.ancestorsAt(ctx, p, of, linkedStretch)
		return err
	})
	return page, err
}

// Body implements archive.Source.
func (l *linked) Body(ctx context.Context, header *chain.BatchHeader) (body []byte, err error) {
	bytes := int64(header.Count) * chain.EntrySize
	if err := l.inFlight.Acquire(ctx, min(bytes, bodyBytesAtOnce)); err != nil {
		return nil, err
	}
	defer l.inFlight.Release(min(bytes, bodyBytesAtOnce))
	keeps := func(p *peers.Peer) bool {
		return header.Seq <= p.Status.Archived || (p.Status.Oldest <= header.Seq && header.Seq <= p.Status.Held)
	}
	for range bodyTries {
		var m *wire.Message
		m, err = l.run(ctx, &peers.Errand{
			Want: wire.Want{Kind: wire.WantBatch, ID: header.ID(), From: header.Seq}, From: peers.Sources{Claims: keeps, Bytes: int(bytes)}, Tries: bodyTries,
			Answers: func(m *wire.Message) bool { return m.Batch != nil && m.Batch.Header == *header },
		}, func(m *wire.Message) bool { return sha256.Sum256(m.Batch.Body) == header.BodyHash })
		if err == nil {
			return m.Batch.Body, nil
		} else if !errors.Is(err, errWrongAnswer) {
			break
		}
	}
	return nil, err
}
