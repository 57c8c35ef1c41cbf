package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/peers"
)

// run has the replica pull a thing, and checks the answer off the loop.
func (s *Source) run(ctx context.Context, e *peers.Errand, check func(*wire.Message) bool) (*wire.Message, error) {
	var source chain.Key
	answered := make(chan *wire.Message, 1)
	e.Done = func(from chain.Key, m *wire.Message) { source = from; answered <- m }
	s.cfg.Post(func(r *replica.Replica) { r.Peers.Run(e) })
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
			s.cfg.Post(func(r *replica.Replica) { r.Peers.Blame(source) })
			return nil, errWrongAnswer
		}
		return m, nil
	}
}

// ask is run for headers from one peer.
func (s *Source) ask(ctx context.Context, p *peers.Peer, want wire.Want, answers, check func(*wire.Message) bool) (*wire.Message, error) {
	from := peers.Sources{Claims: func(other *peers.Peer) bool { return other.Key == p.Key }, Retry: answerWithin}
	return s.run(ctx, &peers.Errand{Want: want, From: from, Tries: 1, Answers: answers}, check)
}

// tryEach returns nil once try does for one of the peers. try returns errNoPeerKeeps for a peer that is of no use.
func (s *Source) tryEach(ctx context.Context, try func(*peers.Peer) error) error {
	var order []peers.Peer
	if err := s.cfg.Call(ctx, func(r *replica.Replica) { order = r.Peers.InTurn() }); err != nil {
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

// blocksAt returns the blocks from a height up to one, or the newest of them that the peer still serves.
func (s *Source) blocksAt(ctx context.Context, p *peers.Peer, from chain.Height, top chain.Header) (blocks []chain.Header, err error) {
	want := wire.Want{Kind: wire.WantHeaders, From: uint64(top.Height), Count: uint64(top.Height - from + 1)}
	m, err := s.ask(ctx, p, want, func(m *wire.Message) bool { return len(m.Headers) > 0 && m.Headers[0] == top }, func(m *wire.Message) bool {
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
func (s *Source) batchesAt(ctx context.Context, p *peers.Peer, from uint64, tip chain.BatchRef) (map[uint64]chain.BatchHeader, error) {
	headers := map[uint64]chain.BatchHeader{}
	for {
		page, err := s.ancestorsAt(ctx, p, tip, tip.Seq-from+1)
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
func (s *Source) ancestorsAt(ctx context.Context, p *peers.Peer, of chain.BatchRef, count uint64) ([]chain.BatchHeader, error) {
	want := wire.Want{Kind: wire.WantBatchHeaders, ID: of.ID, From: of.Seq, Count: count}
	m, err := s.ask(ctx, p, want, func(m *wire.Message) bool { return len(m.BatchHeaders) > 0 && m.BatchHeaders[0].Ref() == of }, func(m *wire.Message) bool {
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
