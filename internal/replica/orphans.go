package replica

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// A fork's best prevote quorum and best commit are usually all that matter;
	// the rest are there to fall back on if a hostile old set certified data that it hides.
	orphansKeptPerFork = 8
	orphansReported    = 16
)

// isNewOrphan reports whether a certificate, if sound, would add to the orphans known.
func (r *Replica) isNewOrphan(cert *chain.Certificate) bool {
	header := cert.Header
	if !r.abandoned(header) || header.Cursor > r.anchor.Registrations() || header.SetCursor > header.Cursor ||
		header.SetCursor < r.anchor.Base(header.Fork).Cursor {
		return false
	}
	return !slices.ContainsFunc(r.orphans, func(known *chain.Certificate) bool {
		return known.Header.Fork == header.Fork && known.Header.Tip == header.Tip && known.Position().Compare(cert.Position()) >= 0
	})
}

func (r *Replica) learnOrphan(cert *chain.Certificate) {
	if r.isNewOrphan(cert) {
		r.saveRecords([]blockRecord{*cert}, nil)
		r.keepOrphan(cert)
	}
}

// keepOrphan files an abandoned block's certificate, highest first.
func (r *Replica) keepOrphan(cert *chain.Certificate) {
	if cert.Step == 0 || !r.isNewOrphan(cert) {
		return
	}
	// One certificate a tip is enough, but a commit also says that receipts were given.
	r.orphans = slices.DeleteFunc(r.orphans, func(known *chain.Certificate) bool {
		return known.Header.Fork == cert.Header.Fork && known.Header.Tip == cert.Header.Tip && known.Step <= cert.Step
	})
	at, _ := slices.BinarySearchFunc(r.orphans, cert.Position(),
		func(known *chain.Certificate, p chain.Position) int { return p.Compare(known.Position()) })
	r.orphans = slices.Insert(r.orphans, at, cert)
	first := slices.IndexFunc(r.orphans, func(known *chain.Certificate) bool { return known.Header.Fork == cert.Header.Fork })
	if last := first + orphansKeptPerFork; last < len(r.orphans) && r.orphans[last].Header.Fork == cert.Header.Fork {
		r.evictOrphan(first, last)
	}
	r.carry.stale = true
}

// evictOrphan drops the lowest of one fork's certificates, but never the best
// commit whose batches this node holds: its receipts depend on that one.
func (r *Replica) evictOrphan(first, last int) {
	own := first + slices.IndexFunc(r.orphans[first:last+1], func(c *chain.Certificate) bool {
		return c.Step == chain.Precommit && r.holds(c.Header.Tip)
	})
	if own == last {
		last--
	}
	r.orphans = slices.Delete(r.orphans, last, last+1)
}

// dropSettledOrphans forgets forks whose carry has ended in an anchored block.
func (r *Replica) dropSettledOrphans() {
	if !r.final.Carrying && r.fallback.planned && !r.fallback.active {
		r.orphans = slices.DeleteFunc(r.orphans, func(c *chain.Certificate) bool { return c.Header.Fork < r.final.Fork })
	}
}

// orphanedBatches returns the stored batches that are not on the published
// chain but lead to an orphan's certificate of at least the given step, oldest first.
func (r *Replica) orphanedBatches(least chain.Step) []chain.BatchHeader {
	var all []chain.BatchHeader
	listed := map[*batch]bool{}
	for _, cert := range r.orphans {
		if cert.Step < least {
			continue
		}
		var run []chain.BatchHeader
		b := r.batches[cert.Header.Tip.ID]
		for ; b != nil && !b.published && !listed[b]; b = r.batches[b.header.Parent] {
			if b.state == stored {
				listed[b], run = true, append(run, b.header)
			}
		}
		// A run that meets no kept batch may be anchored history that a snapshot skipped.
		if b != nil {
			slices.Reverse(run)
			all = append(all, run...)
		} else {
			for i := range run {
				delete(listed, r.batches[run[i].ID()])
			}
		}
	}
	return all
}

// report lists each abandoned fork's best certificate, and its best commit.
func (r *Replica) report() *wire.Report {
	report := &wire.Report{Fork: r.fork, Partial: r.start.lostData || !r.start.cleared}
	committed := map[chain.Fork]bool{}
	for i, cert := range r.orphans {
		fork := cert.Header.Fork
		best := i == 0 || r.orphans[i-1].Header.Fork != fork
		if (best || (cert.Step == chain.Precommit && !committed[fork])) && len(report.Orphans) < orphansReported {
			report.Orphans = append(report.Orphans, *cert)
		}
		committed[fork] = committed[fork] || cert.Step == chain.Precommit
	}
	return report
}

func (r *Replica) onReport(p *peer, report *wire.Report) {
	if len(report.Orphans) > orphansReported {
		r.complain(p, errors.New("its report lists too many certificates"))
	} else if report.Fork >= r.fork {
		p.report = report
	}
}

// readReports takes one report at a time, so that a certificate which all report is verified once.
func (r *Replica) readReports() {
	c := &r.carry
	for _, p := range r.connected {
		report := p.report
		if c.reading || report == nil || report.Fork > r.fork {
			continue
		}
		p.report = nil
		if report.Fork < r.fork || c.reporters[p.key] || c.reportsRead[p.key] >= orphansReported {
			continue
		}
		var news []chain.Certificate
		var sets []*chain.Set
		for _, cert := range report.Orphans {
			if r.isNewOrphan(&cert) {
				news, sets = append(news, cert), append(sets, r.anchor.SetAt(cert.Header.SetCursor))
			}
		}
		if len(news) == 0 {
			r.countReport(p.key, report)
			continue
		}
		c.reading = true
		c.reportsRead[p.key]++
		r.verifyCertificates(p, news, sets, func(good []chain.Certificate) {
			for i := range good {
				r.learnOrphan(&good[i])
			}
			if report.Fork == r.fork {
				c.reading = false
				r.countReport(p.key, report)
			}
		})
	}
}

func (r *Replica) countReport(key chain.Key, report *wire.Report) {
	// A certificate that names registrations not yet read here could not be taken in.
	unread := slices.ContainsFunc(report.Orphans, func(c chain.Certificate) bool { return c.Header.Cursor > r.anchor.Registrations() })
	if !report.Partial && !unread {
		r.carry.reporters[key] = true
		r.carry.recount = true
	}
}
