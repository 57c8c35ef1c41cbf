package spread

import (
	"errors"

	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/pack"
)

// Unbegun reports that the present turn has made no part.
func (s *Streamer) Unbegun() bool { return s.present().offers == nil }

// NameOrphans returns the job that makes a batch's only part, of orphans that the voters have read for the fallback.
func (s *Streamer) NameOrphans(batch Batch, orphans []pool.Orphan, plans Planner) SendJob {
	t := s.present()
	t.closed = true
	step := &pack.Step{Parent: batch.Parent, Time: batch.Time, Last: true}
	for _, orphan := range orphans {
		step.Orphans = append(step.Orphans, orphan.ID)
	}
	announced := s.nextAnnouncement()
	return func() func() Outgoing {
		plan, err := s.announce(announced, step, plans)
		return func() Outgoing {
			if err != nil || s.present().at != announced.Position() {
				return Outgoing{}
			}
			t.layouts = append(t.layouts, plan.layout)
			s.Log.Debug("part sent", "at", t.at, "orphans", len(orphans))
			s.receiver.addOwnPart(announced, step, ledger.Lot{}, nil)
			return plan.shardsUnder(announced)
		}
	}
}

func (p *part) lacksOrphans() bool { return p.step != nil && len(p.orphans) < len(p.step.Orphans) }

// findOrphans looks for those that a part still waits for. The fallback fetches them by itself, but reads none while the node trails the head.
func (r *Receiver) findOrphans(s *stream, p *part) {
	for p.lacksOrphans() && !s.ended {
		lot, found := r.Pool.OwedOf(p.step.Orphans[len(p.orphans)])
		if !found {
			if s.at.Height <= r.Chain.Head().Height {
				r.breakStream(s, errors.New("they name an orphan that has not been read"))
			}
			return
		}
		p.orphans, p.found, s.named = append(p.orphans, lot), p.found+lot.Len(), s.named+lot.Len()
		r.limitNamed(s)
	}
}
