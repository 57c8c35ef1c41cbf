package backfill

import (
	"context"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/peers"
)

// Span is a store.SpanSource that reports whether a peer's span was taken.
func (s *Source) Span(ctx context.Context, end chain.Trail, take func(stored []byte) bool) bool {
	allowed := false
	if s.cfg.Call(ctx, func(r *replica.Replica) { allowed = r.Anchor().Allows(release.SharedSpans) }) != nil || !allowed {
		return false
	}
	return s.tryEach(ctx, func(p *peers.Peer) error {
		_, err := s.run(ctx, &peers.Errand{
			Want: wire.Want{Kind: wire.WantSpan, ID: end.Hash, From: end.Records}, Tries: 1,
			From:    peers.Sources{Claims: func(other *peers.Peer) bool { return other.Key == p.Key }, Bytes: usualSpanBytes, Retry: answerWithin},
			Answers: func(m *wire.Message) bool { return m.Span != nil && m.Span.End == end.Records },
		}, func(m *wire.Message) bool { return take(m.Span.Stored) })
		return err
	}) == nil
}

// usualSpanBytes is the size of a full span of the default table.
const usualSpanBytes = 1 << 20
