// Package serve answers peers' requests. It chooses where each answer comes from, and lends the head state to joiners.
package serve

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/duty/heartbeat"
	"harbor.example/kestrel/internal/replica/duty/orphans"
	"harbor.example/kestrel/internal/replica/duty/progress"
	"harbor.example/kestrel/internal/replica/duty/ready"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Store    *store.Store
	Archive  basis.Archive
	Feed     *anchorcopy.Feed
	BlockLog *blocklog.Log
	Peers    *peers.Table
	Net      *network.Network
	Tree     *follow.Tree
	Answers  *catchup.Server
	Lender   *catchup.Lender
	Ledger   *headstate.Machine
	Upkeep   *upkeep.Machine

	Height   *height.Current
	Orphans  *orphans.Orphans
	Progress *progress.Meter
	Ready    *ready.Watch
	Heart    *heartbeat.Heart

	// Relays says that the anchor's log passes between peers.
	Relays bool
}

// A Server leaves each peer's budget to catchup.Server.
type Server struct{ Config }

// Answer answers a peer's Want. Every node serves, in or out of the set, ready or not.
func (s *Server) Answer(p *network.Peer, want wire.Want) {
	if !s.Answers.Allows(p.Peer) {
		s.Answers.Refuse(p.Peer, want)
		return
	}
	answer := func(subject wire.Subject) { s.reply(p, want, wire.News{}, subject) }
	if s.onlyArchiveMayHave(want) {
		s.Answers.FromDisk(p.Peer, want, func() (wire.Subject, error) { return s.Archive.Read(want) })
		return
	}
	switch want.Kind {
	case wire.WantEntries:
		var news wire.News
		if s.Relays {
			news.Summary, news.Entries = s.Feed.Relay(want.From, catchup.MaxEntries)
		}
		s.reply(p, want, news, nil)
	case wire.WantRound:
		if chain.Height(want.From) <= s.Chain.Head().Height {
			s.serveCommits(p, want)
			return
		}
		m := wire.Round{Valid: s.Height.Evidence.Valid()}
		if prop := s.Height.ProposalAt(chain.Round(want.Count)); prop != nil && !prop.Presumed {
			m.Proposal = prop.Signed
		}
		answer(m)
	case wire.WantHeaders:
		answer(wire.Headers(catchup.Headers(s.Height.HeaderAt, want)))
	case wire.WantBatchHeaders:
		answer(wire.BatchHeaders(catchup.BatchHeaders(s.Chain, want)))
	case wire.WantReport:
		answer(s.Orphans.Report())
	case wire.WantSurvey:
		answer(s.Ready.SurveyFor(p, want.ID))
	case wire.WantOrphanHeaders:
		answer(wire.BatchHeaders(s.Orphans.Replay.Offer.Headers(want.ID)))
	case wire.WantOrphan:
		s.Tree.Supplying(p.Key, s.Orphans.Replay.Offer.Bytes(want.ID))
		s.Answers.Orphan(p.Peer, want, s.Orphans.Replay.Offer.Body(want.ID))
	case wire.WantCommits:
		s.serveCommits(p, want)
	case wire.WantBatch:
		s.Answers.Batch(p.Peer, want)
	case wire.WantPiece:
		if want.From == 0 {
			s.lend(p, want)
		} else {
			s.servePiece(p, want)
		}
	case wire.WantSpan:
		s.Answers.FromDisk(p.Peer, want, func() (wire.Subject, error) {
			stored, err := s.Store.ReadSpan(want.From, wire.MaxSpan)
			return &wire.OldSpan{End: want.From, Stored: stored}, err
		})
	case wire.WantOutline:
		s.Answers.Refuse(p.Peer, want)
	default:
		s.Answers.Refuse(p.Peer, want)
		s.Net.Complain(p, fmt.Errorf("unknown kind of request %d", want.Kind))
	}
}

// reply adds the status, and refuses if there is nothing else to send.
func (s *Server) reply(p *network.Peer, want wire.Want, news wire.News, subject wire.Subject) {
	news.Status = s.Heart.Status()
	m := news.With(subject)
	if !m.Answers() {
		m = news.With((*wire.Refused)(&want))
	}
	s.Answers.Answer(p.Peer, m)
}

func (s *Server) onlyArchiveMayHave(want wire.Want) bool {
	switch b := s.Chain.Batch(want.ID); {
	case want.Kind == wire.WantBatch && !b.OnDisk(), want.Kind == wire.WantBatchHeaders && !b.Known():
		return s.Archive.Serves() >= max(want.From, 1)
	case want.Kind == wire.WantOutline, want.Kind == wire.WantHeaders && chain.Height(want.From) <= s.Chain.Oldest().Height:
		return s.Archive.Serves() > 0
	}
	return false
}

func (s *Server) serveCommits(p *network.Peer, want wire.Want) {
	if read, count := s.BlockLog.Commits(chain.Height(want.From), catchup.CommitsPerAnswer(want, s.Anchor.Rulebook().MostSeats())); count > 0 {
		s.Answers.FromDisk(p.Peer, want, func() (wire.Subject, error) {
			certs, err := read()
			return wire.Commits(certs), err
		})
	} else {
		s.Answers.Refuse(p.Peer, want)
	}
}

// servePiece makes no edits for a guest, whose budget counts only the bytes that it is sent.
func (s *Server) servePiece(p *network.Peer, want wire.Want) {
	var lent *store.View
	if !p.Guest() {
		lent = s.Lender.Read(want.ID)
	}
	s.Upkeep.AskedForSnapshot(chain.Height(want.From))
	s.Answers.Piece(p.Peer, want, lent)
}
