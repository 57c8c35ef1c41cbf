package catchup

import (
	"errors"
	"log/slog"
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/peers"
)

// Shelf is the part of store.Store that peers read.
type Shelf interface {
	Batch(id chain.Hash) (*chain.Batch, error)
	ShortestBody(batch *chain.Batch, known int) []byte
	Piece(height, index uint64) (*store.SnapshotPiece, error)
}

// ServerConfig is all that a Server may touch.
type ServerConfig struct {
	Clock *alarm.Alarm
	Jobs  *jobs.Runner
	Peers *peers.Table
	Chain chainstate.Reader
	Store Shelf
	Log   *slog.Logger
	Send  func(to chain.Key, m *wire.Message)
}

// A Server sends answers within a Budget, and reads those that are on disk.
type Server struct {
	cfg     ServerConfig
	budget  *Budget
	waiting Waiting
	orphans map[chain.Key]*orphanLine
}

// NewServer returns a Server with nothing spent.
func NewServer(cfg ServerConfig) *Server {
	return &Server{cfg: cfg, budget: NewBudget(cfg.Clock), orphans: map[chain.Key]*orphanLine{}}
}

// Allows reports whether to look at a peer's request at all.
func (s *Server) Allows(p *peers.Peer) bool { return s.budget.Allows(p) }

// Answer sends an answer, and counts it.
func (s *Server) Answer(p *peers.Peer, m *wire.Message) {
	s.budget.Spend(p, m)
	s.cfg.Send(p.Key, m)
}

// Offer is Answer if the budget allows it, and reports whether it did.
func (s *Server) Offer(p *peers.Peer, m *wire.Message) bool {
	allowed := s.Allows(p)
	if allowed {
		s.Answer(p, m)
	}
	return allowed
}

// Refuse tells a peer that no answer will come, so that it need not wait to ask another.
func (s *Server) Refuse(p *peers.Peer, want wire.Want) {
	s.Answer(p, wire.About((*wire.Refused)(&want)))
}

// Batch answers a WantBatch, now or when the batch is stored.
func (s *Server) Batch(p *peers.Peer, want wire.Want) {
	if !s.cfg.Chain.Batch(want.ID).OnDisk() {
		if want.From <= s.cfg.Chain.Published().Tip.Seq {
			s.Refuse(p, want)
		} else {
			s.waiting.Add(s.cfg.Clock.Now(), p.Key, want.ID)
		}
		return
	}
	s.FromDisk(p, want, func() (wire.Subject, error) {
		whole, err := s.cfg.Store.Batch(want.ID)
		if err == nil && want.Count > 0 {
			whole = &chain.Batch{Header: whole.Header, Body: s.cfg.Store.ShortestBody(whole, int(min(want.Count, math.MaxInt32))), Attached: whole.Attached}
		}
		return wire.Batch{Whole: whole}, err
	})
}

// Stored sends a batch to the peers that asked for it too soon.
func (s *Server) Stored(whole *chain.Batch) {
	for _, key := range s.waiting.Take(s.cfg.Clock.Now(), whole.Header.ID()) {
		if p := s.cfg.Peers.Get(key); p != nil {
			s.Offer(p, wire.About(wire.Batch{Whole: whole}))
		}
	}
}

// Piece answers a WantPiece for a snapshot. lent is the state that the peer has borrowed, or nil.
func (s *Server) Piece(p *peers.Peer, want wire.Want, lent *store.View) {
	s.FromDisk(p, want, func() (wire.Subject, error) {
		piece, err := s.cfg.Store.Piece(want.From, want.Count)
		if err == nil && lent != nil {
			piece.EditFrom(lent)
		}
		return wire.Piece{SnapshotPiece: piece}, err
	})
}

// FromDisk has a job read an answer, once the budget has room for a read.
func (s *Server) FromDisk(p *peers.Peer, want wire.Want, read func() (wire.Subject, error)) {
	end := s.budget.BeginRead(p)
	if end == nil {
		if !s.budget.Queue(p, func() { s.FromDisk(p, want, read) }) {
			s.Refuse(p, want)
		}
		return
	}
	s.cfg.Jobs.Beside(func() func() {
		answer, err := read()
		return func() {
			end()
			s.reply(p, want, answer, err)
		}
	})
}

func (s *Server) reply(p *peers.Peer, want wire.Want, answer wire.Subject, err error) {
	if err == nil {
		s.Answer(p, wire.About(answer))
		return
	}
	s.Refuse(p, want)
	if !errors.Is(err, store.ErrNotFound) {
		s.cfg.Log.Warn("could not read what a peer asked for", "peer", p.Key, "cause", err)
	}
}
