package serve

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/network"
)

// ExpectJoiners readies the state for those that the carry needs.
func (s *Server) ExpectJoiners() {
	if tip := s.Progress.Lendable(); s.Lender.Expects(tip, s.Height.Set, s.Peers, s.Self) {
		s.beginLending(tip)
	}
}

func (s *Server) beginLending(tip chain.BatchRef) {
	s.Ledger.Freeze(tip, s.Lender.Froze)
	s.Upkeep.ExpectBorrowers()
}

// lend serves a piece of the head state, to validators only, since no quorum waits for anyone else.
func (s *Server) lend(p *network.Peer, want wire.Want) {
	serve := func(view *store.View) {
		if view == nil {
			s.Answers.Refuse(p.Peer, want)
			return
		}
		s.Answers.FromDisk(p.Peer, want, func() (wire.Subject, error) {
			piece, err := s.Store.Lend(view, want.Count)
			return wire.Piece{SnapshotPiece: piece}, err
		})
	}
	if tip := s.Progress.Lendable(); p.Guest() {
		serve(nil)
	} else if s.Lender.Request(p.Key, want.ID, tip, serve) {
		s.beginLending(tip)
	}
}
