package replica

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/chainstate"
)

// serve answers a peer's Want. Every node serves, in or out of the set, ready or not.
func (r *Replica) serve(p *peer, want wire.Want) {
	if !r.server.Allows(p.Peer) {
		r.server.Refuse(p.Peer, want)
		return
	}
	answer := func(m wire.Message) {
		m.Status = r.wireStatus()
		if !m.Answers() {
			m.Refused = &want
		}
		r.server.Answer(p.Peer, &m)
	}
	if r.onlyArchiveMayHave(want) {
		r.server.FromDisk(p.Peer, want, func(m *wire.Message) error { return r.cfg.ReadArchive(want, m) })
		return
	}
	switch want.Kind {
	case wire.WantEntries:
		var m wire.Message
		if r.cfg.Relay {
			m.Summary, m.Entries = r.feed.Relay(want.From, catchup.MaxEntries)
		}
		answer(m)
	case wire.WantRound:
		if chain.Height(want.From) <= r.chain.Head().Height {
			r.serveCommits(p, want)
			return
		}
		m := wire.Message{Valid: r.height.evidence.Valid()}
		if prop := r.proposalAt(chain.Round(want.Count)); prop != nil {
			m.Proposal = prop.Signed
		}
		answer(m)
	case wire.WantHeaders:
		answer(wire.Message{Headers: catchup.Headers(r.headerAt, want)})
	case wire.WantBatchHeaders:
		answer(wire.Message{BatchHeaders: catchup.BatchHeaders(r.chain, want)})
	case wire.WantReport:
		answer(wire.Message{Report: r.report()})
	case wire.WantSurvey:
		answer(wire.Message{Survey: r.surveyFor(p, want.ID)})
	case wire.WantOrphanHeaders:
		answer(wire.Message{BatchHeaders: r.orphans.Fallback.Offer.Headers(want.ID)})
	case wire.WantOrphan:
		r.server.Orphan(p.Peer, want, r.orphans.Fallback.Offer.Body(want.ID))
	case wire.WantCommits:
		r.serveCommits(p, want)
	case wire.WantBatch:
		r.server.Batch(p.Peer, want)
	case wire.WantPiece:
		if want.From == 0 {
			r.lend(p, want)
		} else {
			r.servePiece(p, want)
		}
	case wire.WantOutline:
		r.server.Refuse(p.Peer, want)
	default:
		r.server.Refuse(p.Peer, want)
		r.net.Complain(p, fmt.Errorf("unknown kind of request %d", want.Kind))
	}
}

func (r *Replica) onlyArchiveMayHave(want wire.Want) bool {
	switch b := r.chain.Batch(want.ID); {
	case want.Kind == wire.WantBatch && !b.OnDisk(), want.Kind == wire.WantBatchHeaders && !b.Known():
		return r.archived() >= max(want.From, 1)
	case want.Kind == wire.WantOutline, want.Kind == wire.WantHeaders && chain.Height(want.From) <= r.chain.Oldest().Height:
		return r.archived() > 0
	}
	return false
}

func (r *Replica) serveCommits(p *peer, want wire.Want) {
	if read, count := r.blockLog.Commits(chain.Height(want.From), catchup.CommitsPerAnswer(want, r.anchor.MostSeats())); count > 0 {
		r.server.FromDisk(p.Peer, want, func(m *wire.Message) (err error) {
			m.Commits, err = read()
			return err
		})
	} else {
		r.server.Refuse(p.Peer, want)
	}
}

// lendable returns the end of the carry if this node can vouch for it, and otherwise zero.
func (r *Replica) lendable() chain.BatchRef {
	if !r.carrying() || r.replaying() || r.chain.Bare() || r.chain.Batch(r.carryEnd().ID).Stage != chainstate.Stored {
		return chain.BatchRef{}
	}
	return r.carryEnd()
}

// expectJoiners readies the state for those that the carry needs.
func (r *Replica) expectJoiners() {
	if tip := r.lendable(); r.lender.Expects(tip, r.height.set, r.table, r.self) {
		r.beginLending(tip)
	}
}

func (r *Replica) beginLending(tip chain.BatchRef) {
	r.ledger.Freeze(tip, r.lender.Froze)
	r.upkeep.ExpectBorrowers()
}

// servePiece makes no edits for a guest, whose budget counts only the bytes that it is sent.
func (r *Replica) servePiece(p *peer, want wire.Want) {
	var lent *store.View
	if !p.Guest() {
		lent = r.lender.Read(want.ID)
	}
	r.upkeep.AskedForSnapshot()
	r.server.Piece(p.Peer, want, lent)
}

// lend serves a piece of the head state, to validators only, since no quorum waits for anyone else.
func (r *Replica) lend(p *peer, want wire.Want) {
	serve := func(view *store.View) {
		if view == nil {
			r.server.Refuse(p.Peer, want)
			return
		}
		r.server.FromDisk(p.Peer, want, func(m *wire.Message) (err error) {
			m.Piece, err = r.cfg.Store.Lend(view, want.Count)
			return err
		})
	}
	if tip := r.lendable(); p.Guest() {
		serve(nil)
	} else if r.lender.Request(p.Key, want.ID, tip, serve) {
		r.beginLending(tip)
	}
}
