package replica

import (
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
)

// The most that one answer holds, and the most disk reads that one peer may have waiting.
const (
	maxEntries = 2048
	maxCommits = 32
	maxHeaders = 1024
	maxServing = fetchWindow
	// maxSignatures take about 2.3 MB, which fits a message however small max_batch is.
	maxSignatures = 1 << 15
	// guestBytesPerMs is 50 MB a second.
	guestBytesPerMs = 50_000
)

// serve answers a peer's Want. Every node serves, in or out of the set, ready or not.
func (r *Replica) serve(p *peer, want wire.Want) {
	if !r.mayServe(p) {
		return
	}
	m := &wire.Message{}
	switch want.Kind {
	case wire.WantEntries:
		if r.cfg.Relay && want.From < r.anchor.Len() {
			m.Entries = r.anchor.Entries(want.From, maxEntries)
		}
	case wire.WantRound:
		if chain.Height(want.From) <= r.head.Height {
			r.serveCommits(p, chain.Height(want.From))
			return
		}
		m.Valid = r.height.valid
		if o := r.offerAt(chain.Round(want.Count)); o != nil {
			m.Proposal = o.proposal
		}
	case wire.WantHeaders:
		for h := chain.Height(want.From); r.blocks[h] != nil && uint64(len(m.Headers)) < min(want.Count, maxHeaders); h-- {
			m.Headers = append(m.Headers, r.blocks[h].header)
		}
	case wire.WantBatchHeaders:
		for b := r.batches[want.ID]; b != nil && uint64(len(m.BatchHeaders)) < min(want.Count, maxHeaders); b = r.batches[b.header.Parent] {
			m.BatchHeaders = append(m.BatchHeaders, b.header)
		}
	case wire.WantReport:
		m.Report = r.report()
	case wire.WantSurvey:
		m.Survey = r.surveyFor(p, want.ID)
	case wire.WantOrphan, wire.WantOrphanHeaders:
		r.serveParted(p, want)
		return
	case wire.WantCommits:
		r.serveCommits(p, chain.Height(want.From))
		return
	case wire.WantBatch:
		r.serveFromDisk(p, func(m *wire.Message) (err error) {
			m.Batch, err = r.cfg.Books.Batch(want.ID)
			return err
		})
		return
	case wire.WantPiece:
		r.serveFromDisk(p, func(m *wire.Message) (err error) {
			m.Piece, err = r.cfg.Books.Piece(want.From, want.Count)
			return err
		})
		return
	default:
		r.complain(p, fmt.Errorf("unknown kind of request %d", want.Kind))
		return
	}
	m.Status = r.wireStatus()
	r.answer(p, m)
}

// guestBudget is what all guests together may cost, since anyone can be one.
type guestBudget struct {
	reading int
	// paidUntil is when what has been sent would have been, at guestBytesPerMs.
	paidUntil chain.Time
}

func (r *Replica) mayServe(p *peer) bool {
	return r.links.wanted[p.key] || (r.guests.reading < maxServing && r.guests.paidUntil.Sub(r.now) < time.Second)
}

func (r *Replica) answer(p *peer, m *wire.Message) {
	if !r.links.wanted[p.key] {
		r.guests.paidUntil = max(r.guests.paidUntil, r.now) + chain.Time(m.Weight()/guestBytesPerMs)
	}
	r.cfg.Env.Send(p.key, m)
}

func (r *Replica) serveCommits(p *peer, from chain.Height) {
	if read, count := r.commitReader(from, commitsPerAnswer(r.cfg.Genesis.MaxValidators)); count > 0 {
		r.serveFromDisk(p, func(m *wire.Message) (err error) {
			m.Commits, err = read()
			return err
		})
	}
}

func commitsPerAnswer(maxValidators int) int { return min(maxCommits, maxSignatures/maxValidators) }

func (r *Replica) serveFromDisk(p *peer, read func(*wire.Message) error) {
	if p.serving >= maxServing {
		return
	}
	guests := 0
	if !r.links.wanted[p.key] {
		guests = 1
	}
	p.serving++
	r.guests.reading += guests
	r.cfg.Env.Run(Parallel, func() func() {
		m := &wire.Message{}
		err := read(m)
		return func() {
			p.serving--
			r.guests.reading -= guests
			if err == nil {
				r.answer(p, m)
			} else if !errors.Is(err, store.ErrNotFound) {
				r.cfg.Log.Warn("could not read what a peer asked for", "peer", p.key, "cause", err)
			}
		}
	})
}
