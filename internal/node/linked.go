package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/peer/mesh"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica"
)

const (
	// linkedStretch blocks are outlined at once. Their headers fit one answer.
	linkedStretch = 2 * anchor.MaxProof
	// A stretch is taken whole or not at all, so it ends at the first proof by which it has linkedPayments.
	linkedPayments = 1 << 14
	// bodyBytesAtOnce, or one larger body, are asked for at a time, so that a slow link still carries the node's own traffic.
	bodyBytesAtOnce = 256 << 10
	// A peer has answerWithin, and more for a body at slowestBytes a second, since many share its link.
	answerWithin = 3 * time.Second
	slowestBytes = 64 << 10
)

var (
	errNoPeerKeeps = fmt.Errorf("those blocks are %w and its peers", history.ErrUnknown)
	errWrongAnswer = errors.New("its answer does not match the hash")
)

// linked is the archive's source in the node's peers. They keep blocks from before any snapshot that they
// offer, which the node itself can't replay. Some keep archives of their own. The anchor's entries vouch for it all.
type linked struct {
	archive  *archive.Archive
	loop     *loop
	anchor   *remote.Client
	inFlight *semaphore.Weighted

	mu        sync.Mutex
	peers     map[chain.Key]*linkedPeer
	questions map[*question]bool
}

type linkedPeer struct {
	key chain.Key
	// oldest and held bound the batches that it says it serves, and archived is the newest in its archive.
	oldest, held, archived uint64
	// doubt orders the peers: validators first, and each failure puts one further back.
	doubt int
}

type question struct {
	to       chain.Key
	answers  func(*wire.Message) bool
	answered chan *wire.Message
}

func newLinked(past *archive.Archive, on *loop, anchor *remote.Client) *linked {
	return &linked{archive: past, loop: on, anchor: anchor, inFlight: semaphore.NewWeighted(bodyBytesAtOnce), peers: map[chain.Key]*linkedPeer{}, questions: map[*question]bool{}}
}

func (*linked) String() string { return "this node's peers" }

// hear runs on the loop, for every event of the mesh.
func (l *linked) hear(e mesh.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if e.Kind != mesh.Received {
		if e.Kind != mesh.Arriving {
			delete(l.peers, e.Peer)
		}
		return
	}
	if status := e.Message.Status; status != nil {
		if l.peers[e.Peer] == nil {
			l.peers[e.Peer] = &linkedPeer{key: e.Peer}
		}
		p := l.peers[e.Peer]
		p.oldest, p.held, p.archived = status.Oldest, status.Held, status.Archived
	}
	for q := range l.questions {
		if q.to == e.Peer && q.answers(e.Message) {
			q.answered <- e.Message
			delete(l.questions, q)
		}
	}
}

func (l *linked) ask(ctx context.Context, to chain.Key, want wire.Want, within time.Duration, answers func(*wire.Message) bool) (*wire.Message, error) {
	q := &question{to, answers, make(chan *wire.Message, 1)}
	l.mu.Lock()
	l.questions[q] = true
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.questions, q)
	}()
	l.loop.mesh.Send(to, &wire.Message{Want: &want})
	select {
	case m := <-q.answered:
		return m, nil
	case <-time.After(within):
		return nil, errors.New("it did not answer")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// tryEach returns nil once try does for one of the peers. try returns errNoPeerKeeps for a peer that is of no use.
func (l *linked) tryEach(ctx context.Context, try func(linkedPeer) error) error {
	var voters []replica.Voter
	if err := l.loop.call(ctx, func(r *replica.Replica) { voters = r.Validators() }); err != nil {
		return err
	}
	var order []linkedPeer
	l.mu.Lock()
	for _, p := range l.peers {
		order = append(order, *p)
	}
	l.mu.Unlock()
	for i := range order {
		if !slices.ContainsFunc(voters, func(v replica.Voter) bool { return v.Key == order[i].key }) {
			order[i].doubt += math.MaxInt16 // anyone can be many guests
		}
	}
	rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	slices.SortStableFunc(order, func(a, b linkedPeer) int { return cmp.Compare(a.doubt, b.doubt) })
	failure := errNoPeerKeeps
	for _, p := range order {
		err := try(p)
		if err == nil || ctx.Err() != nil {
			return err
		} else if !errors.Is(err, errNoPeerKeeps) {
			failure = fmt.Errorf("peer %.12s: %w", p.key, err)
			l.blame(p.key)
		}
	}
	return failure
}

func (l *linked) blame(key chain.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p := l.peers[key]; p != nil {
		p.doubt++
	}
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
	err = l.tryEach(ctx, func(p linkedPeer) (err error) {
		if o, err = l.archivedAt(ctx, p, after); !errors.Is(err, errNoPeerKeeps) {
			return err
		}
		if unvouched && p.oldest > 0 && p.oldest <= own[0].Proof.Tip.Seq {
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
func (l *linked) oldProofs(ctx context.Context, p linkedPeer, after chain.Height) []anchor.Entry {
	first, err := l.anchor.FirstProof(ctx, after+1, p.oldest-1)
	if err != nil || first.Proof == nil || l.archive.GapEndsBy(after, max(first.Proof.Height, anchor.MaxProof)-anchor.MaxProof) {
		return nil
	}
	entries, _ := l.anchor.PastEntries(ctx, first.Index, linkedStretch) // as above
	return proofsAfter(after, entries)
}

// outlineAt returns the oldest stretch that a peer has after a height, if the archive has a use for it.
func (l *linked) outlineAt(ctx context.Context, p linkedPeer, after chain.Height, later []anchor.Entry) (*archive.Outline, error) {
	start := after
	for ; len(later) > 0 && later[0].Proof.Tip.Seq+1 < p.oldest; later = later[1:] {
		start = later[0].Proof.Height
	}
	if len(later) == 0 || p.oldest == 0 || later[0].Proof.Tip.Seq > p.held {
		return nil, errNoPeerKeeps
	}
	start = max(start+anchor.MaxProof, later[0].Proof.Height) - anchor.MaxProof
	if l.archive.GapEndsBy(after, start) {
		return nil, errNoPeerKeeps
	}
	if end := slices.IndexFunc(later, func(e anchor.Entry) bool { return e.Proof.Height > start+linkedStretch || e.Proof.Tip.Seq > p.held }); end >= 0 {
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
func (l *linked) stretchAt(ctx context.Context, p linkedPeer, blocks []chain.Header, later []anchor.Entry) (*archive.Outline, error) {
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
func (l *linked) blocksAt(ctx context.Context, p linkedPeer, from chain.Height, top chain.Header) (blocks []chain.Header, err error) {
	want := wire.Want{Kind: wire.WantHeaders, From: uint64(top.Height), Count: uint64(top.Height - from + 1)}
	m, err := l.ask(ctx, p.key, want, answerWithin, func(m *wire.Message) bool { return len(m.Headers) > 0 && m.Headers[0] == top })
	if err != nil {
		return nil, err
	}
	for i, header := range m.Headers {
		if i > 0 && header.Hash() != m.Headers[i-1].Parent {
			return nil, errWrongAnswer
		}
		if header.Height >= from && header.Tip.Seq+1 >= p.oldest {
			blocks = append(blocks, header)
		}
	}
	slices.Reverse(blocks)
	return blocks, nil
}

// batchesAt returns the headers from a seq up to a tip, by their seqs.
func (l *linked) batchesAt(ctx context.Context, p linkedPeer, from uint64, tip chain.BatchRef) (map[uint64]chain.BatchHeader, error) {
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
func (l *linked) ancestorsAt(ctx context.Context, p linkedPeer, of chain.BatchRef, count uint64) ([]chain.BatchHeader, error) {
	want := wire.Want{Kind: wire.WantBatchHeaders, ID: of.ID, Count: count}
	if p.archives(of.Seq) {
		want.Kind = wire.WantArchivedHeaders
	}
	m, err := l.ask(ctx, p.key, want, answerWithin, func(m *wire.Message) bool { return len(m.BatchHeaders) > 0 && m.BatchHeaders[0].Ref() == of })
	if err != nil {
		return nil, err
	}
	for i := 1; i < len(m.BatchHeaders); i++ {
		if m.BatchHeaders[i].Ref() != m.BatchHeaders[i-1].ParentRef() {
			return nil, errWrongAnswer
		}
	}
	return m.BatchHeaders, nil
}

// Ancestors implements archive.Source.
func (l *linked) Ancestors(ctx context.Context, of chain.BatchRef) (page []chain.BatchHeader, err error) {
	err = l.tryEach(ctx, func(p linkedPeer) (err error) {
		if !p.archives(of.Seq) && (p.oldest > of.Seq+1 || p.held < of.Seq) {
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
	within := answerWithin + time.Duration(max(bytes, bodyBytesAtOnce))*time.Second/slowestBytes
	err = l.tryEach(ctx, func(p linkedPeer) error {
		want := wire.Want{Kind: wire.WantBatch, ID: header.ID(), From: header.Seq}
		if p.archives(header.Seq) {
			want.Kind = wire.WantArchivedBatch
		} else if p.oldest > header.Seq || p.held < header.Seq {
			return errNoPeerKeeps
		}
		m, err := l.ask(ctx, p.key, want, within, func(m *wire.Message) bool { return m.Batch != nil && m.Batch.Header == *header })
		if err != nil {
			return err
		}
		if body = m.Batch.Body; sha256.Sum256(body) != header.BodyHash {
			return errWrongAnswer
		}
		return nil
	})
	return body, err
}
