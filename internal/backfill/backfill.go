// Package backfill fills a node's archive from its peers, and answers theirs from it. Peers keep blocks from before any
// snapshot that they offer, which the node itself can't replay, and some keep archives. The anchor's entries vouch for it all.
package backfill

import (
	"context"
	"errors"
	"fmt"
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
	// stretchBlocks blocks are outlined at once. Their headers fit one answer.
	stretchBlocks = 2 * anchor.MaxProof
	// A stretch is taken whole or not at all, so it ends at the first proof by which it has stretchPayments.
	stretchPayments = 1 << 14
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

// Config is all that a Source may touch.
type Config struct {
	// Archive may be nil if only bodies are asked for.
	Archive *archive.Archive
	Anchor  *remote.Client
	// Call and Post run a function on the node's loop. Only Call waits for it.
	Call func(context.Context, func(*replica.Replica)) error
	Post func(func(*replica.Replica))
}

// A Source is an archive.Source that asks the node's peers.
type Source struct {
	cfg      Config
	inFlight *semaphore.Weighted
}

// New returns a Source that may be used from any goroutine.
func New(cfg Config) *Source {
	return &Source{cfg: cfg, inFlight: semaphore.NewWeighted(bodyBytesAtOnce)}
}

func (*Source) String() string { return "this node's peers" }

// Ancestors implements archive.Source.
func (s *Source) Ancestors(ctx context.Context, of chain.BatchRef) (page []chain.BatchHeader, err error) {
	err = s.tryEach(ctx, func(p *peers.Peer) (err error) {
		if p.Status.Archived < max(of.Seq, 1) && (p.Status.Oldest > of.Seq+1 || p.Status.Held < of.Seq) {
			return errNoPeerKeeps
		}
		page, err = s.ancestorsAt(ctx, p, of, stretchBlocks)
		return err
	})
	return page, err
}

// Body implements archive.Source.
func (s *Source) Body(ctx context.Context, header *chain.BatchHeader) ([]byte, error) {
	return s.body(ctx, header, header.Seq, func(p *peers.Peer) bool {
		return header.Seq <= p.Status.Archived || (p.Status.Oldest <= header.Seq && header.Seq <= p.Status.Held)
	})
}

// BodyFromAny is Body for a batch that may be an orphan, of which no status tells. It gives no number, so a peer that lacks the batch says so at once.
func (s *Source) BodyFromAny(ctx context.Context, header *chain.BatchHeader) ([]byte, error) {
	return s.body(ctx, header, 0, func(*peers.Peer) bool { return true })
}

func (s *Source) body(ctx context.Context, header *chain.BatchHeader, seq uint64, keeps func(*peers.Peer) bool) (body []byte, err error) {
	bytes := int64(header.Count) * chain.EntrySize
	if err := s.inFlight.Acquire(ctx, min(bytes, bodyBytesAtOnce)); err != nil {
		return nil, err
	}
	defer s.inFlight.Release(min(bytes, bodyBytesAtOnce))
	for range bodyTries {
		var m *wire.Message
		m, err = s.run(ctx, &peers.Errand{
			Want: wire.Want{Kind: wire.WantBatch, ID: header.ID(), From: seq}, From: peers.Sources{Claims: keeps, Bytes: int(bytes)}, Tries: bodyTries,
			Answers: func(m *wire.Message) bool { return m.Batch != nil && m.Batch.Header == *header },
		}, func(m *wire.Message) bool { return m.Batch.VerifyContent() == nil })
		if err == nil {
			return m.Batch.Content(), nil
		} else if !errors.Is(err, errWrongAnswer) {
			break
		}
	}
	return nil, err
}

// Blocks implements archive.Source.
func (s *Source) Blocks(ctx context.Context, top chain.Header) (blocks []chain.Header, err error) {
	err = s.tryEach(ctx, func(p *peers.Peer) (err error) {
		if p.Status.Archived >= max(top.Tip.Seq, 1) {
			p.Status.Oldest = 1 // in this copy only, so that its archive's blocks count
		} else if p.Status.Oldest == 0 || p.Status.Oldest > top.Tip.Seq+1 || p.Status.Held < top.Tip.Seq {
			return errNoPeerKeeps
		}
		blocks, err = s.blocksAt(ctx, p, max(top.Height, stretchBlocks)-stretchBlocks, top)
		if err == nil && len(blocks) < 2 {
			return errNoPeerKeeps
		}
		return err
	})
	return blocks, err
}
