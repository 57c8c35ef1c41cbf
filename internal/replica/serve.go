package replica

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/catchup"
)

// serve answers a peer's Want. Every node serves, in or out of the set, ready or not.
func (r *Replica) serve(p *peer, want wire.Want) {
	if !r.budget.Allows(p.Peer) {
		return
	}
	m := &wire.Message{}
	switch want.Kind {
	case wire.WantEntries:
		if r.cfg.Relay {
			r.relayAnchorLog(want.From, m)
		}
	case wire.WantRound:
		if chain.Height(want.From) <= r.chain.Head().Height {
			r.serveCommits(p, want)
			return
		}
		m.Valid = r.height.valid
		if prop := r.proposalAt(chain.Round(want.Count)); prop != nil {
			m.Proposal = prop.signed
		}
	case wire.WantHeaders:
		m.Headers = catchup.Headers(r.chain, want)
	case wire.WantBatchHeaders:
		m.BatchHeaders = catchup.BatchHeaders(r.chain, want)
	case wire.WantReport:
		m.Report = r.report()
	case wire.WantSurvey:
		m.Survey = r.surveyFor(p, want.ID)
	case wire.WantOrphan, wire.WantOrphanHeaders:
		r.serveParted(p, want)
		return
	case wire.WantCommits:
		r.serveCommits(p, want)
		return
	case wire.WantBatch:
		if !r.chain.Batch(want.ID).OnDisk() {
			r.waiting.Add(r.now, p.Key, want.ID)
			return
		}
		r.serveFromDisk(p, func(m *wire.Message) (err error) {
			if m.Batch, err = r.cfg.Store.Batch(want.ID); err == nil && want.Count > 0 {
				m.Batch = r.packed(m.Batch, want.Count)
			}
			return err
		})
		return
	case wire.WantPiece:
		if want.From == 0 {
			r.lend(p, want)
			return
		}
		r.serveFromDisk(p, func(m *wire.Message) (err error) {
			m.Piece, err = r.cfg.Store.Piece(want.From, want.Count)
			return err
		})
		return
	default:
		r.net.Complain(p, fmt.Errorf("unknown kind of request %d", want.Kind))
		return
	}
	m.Status = r.wireStatus()
	r.answer(p, m)
}

func (r *Replica) serveWaiting(whole *chain.Batch) {
	for _, key := range r.waiting.Take(r.now, whole.Header.ID()) {
		if p := r.net.Find(key); p != nil && r.budget.Allows(p.Peer) {
			r.answer(p, &wire.Message{Batch: whole})
		}
	}
}

func (r *Replica) answer(p *peer, m *wire.Message) {
	r.budget.Spend(p.Peer, m)
	r.net.Send(p.Key, m)
}

func (r *Replica) serveCommits(p *peer, want wire.Want) {
	if read, count := r.commitReader(chain.Height(want.From), catchup.CommitsPerAnswer(want, r.cfg.Genesis.MaxValidators)); count > 0 {
		r.serveFromDisk(p, func(m *wire.Message) (err error) {
			m.Commits, err = read()
			return err
		})
	}
}

func (r *Replica) serveFromDisk(p *peer, read func(*wire.Message) error) {
	end := r.budget.BeginRead(p.Peer)
	if end == nil {
		r.budget.Queue(p.Peer, func() { r.serveFromDisk(p, read) })
		return
	}
	r.jobs.Beside(func() func() {
		m := &wire.Message{}
		err := read(m)
		return func() {
			end()
			if err == nil {
				r.answer(p, m)
			} else if !errors.Is(err, store.ErrNotFound) {
				r.cfg.Log.Warn("could not read what a peer asked for", "peer", p.Key, "cause", err)
			}
		}
	})
}
