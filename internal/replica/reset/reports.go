package reset

import (
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	orphansReported = 16
	// reportTurn is long enough for peers to hear a claim and pull its certificate, in the largest set too.
	reportTurn = 5 * time.Second
	// claimGrace lets more claimants be heard, so that the first is not asked by everyone.
	claimGrace = 50 * time.Millisecond
	retrySmall = 400 * time.Millisecond
	// A report is repeated while it matters, since links come and go. News goes out in half the time.
	repeatEvery   = 500 * time.Millisecond
	repeatPerPeer = 2500 * time.Microsecond
)

// reports is the exchange of what each node knows of the abandoned forks.
type reports struct {
	// quorum is the most that the reports of a quorum of every old set are worth.
	quorum  weight
	recount bool
	// checking has the peers whose certificates are being verified: one with stake, and one guest.
	checking [2]*peer
	// pulls are for the claimed certificates.
	pulls map[chain.Ballot]pull

	sentAt      chain.Time
	sentPartial bool
	sentOwes    bool
	sentHolds   bool
	sentServes  wire.Span
}

// A pull is when to ask next for a thing, and how often it has been asked for.
type pull struct {
	at    chain.Time
	tries int
}

// Report lists the target, and each abandoned fork's best certificate, its best commit, the best that this node can
// serve, and any that it is re-including. Unless it is whole, they go as claims, without their signatures.
func (m *Machine) Report(partial, whole bool) *wire.Report {
	p := m.Carry()
	report := &wire.Report{
		Fork: m.fork, Partial: partial, Done: p.Done, Insists: p.Held > 0, Latest: m.cfg.Latest(),
		Owes: m.Fallback().Guards, Holds: m.fallback.hold.heldLately(m.in.Now), Serves: m.serves(), Gaps: m.fallback.gaps,
	}
	list := func(cert chain.Certificate) {
		if !whole {
			cert.Signers, cert.Signatures = nil, nil
		}
		report.Orphans = append(report.Orphans, cert)
	}
	if p.Target != nil {
		list(*p.Target)
	}
	var mattering []*orphan
	for _, o := range m.orphans {
		fork := o.Header.Fork
		matters := o.parted || o == m.best(fork, nil) || o == m.bestOwn(fork) ||
			o == m.best(fork, func(o *orphan) bool { return o.Step == chain.Precommit })
		if matters && !o.done && o.Certificate != p.Target {
			mattering = append(mattering, o)
		}
	}
	room := orphansReported - len(report.Orphans)
	// A carry needs the highest. After it those that don't fit take turns, since this node may be the only one to know any of them.
	if len(mattering) > room && !m.carrying() {
		first := int(int64(m.in.Now) / reportTurn.Milliseconds() * int64(room) % int64(len(mattering)))
		mattering = slices.Concat(mattering[first:], mattering[:first])
	}
	for _, o := range mattering[:min(room, len(mattering))] {
		list(*o.Certificate)
	}
	return report
}

func (m *Machine) repeatReport() {
	r, serves, owes, holds := &m.reports, m.serves(), m.Fallback().Guards, m.fallback.hold.heldLately(m.in.Now)
	news := r.sentServes != serves || r.sentOwes != owes || r.sentHolds != holds
	if !m.carrying() && serves == (wire.Span{}) && !owes && !holds && !news {
		return
	}
	period := m.reportPeriod()
	if news || r.sentPartial != m.in.Partial {
		period /= 2
	}
	if m.reached(r.sentAt.Add(period)) {
		r.sentAt, r.sentPartial, r.sentServes, r.sentOwes, r.sentHolds = m.in.Now, m.in.Partial, serves, owes, holds
		m.out.Report = m.Report(m.in.Partial, false)
		m.reached(r.sentAt.Add(m.reportPeriod()))
	}
}

func (m *Machine) reportPeriod() time.Duration {
	return max(repeatEvery, time.Duration(m.in.Peers)*repeatPerPeer)
}

// Disputes reports that a report's sender would end a carry that goes on here. While reports are
// still awaited it may yet learn better by itself, so a liar's word costs the first blocks nothing.
func (m *Machine) Disputes(report *wire.Report) bool {
	return report.Done && report.Fork == m.fork && m.carry.waited >= reportWait && len(m.Carry().Path) > 0
}

// OnReport takes a peer's report. One for a later fork waits until this node gets there.
func (m *Machine) OnReport(from chain.Key, report *wire.Report, now chain.Time) error {
	if len(report.Orphans) > orphansReported {
		return errors.New("its report lists too many certificates")
	}
	if slices.ContainsFunc(report.Orphans, func(c chain.Certificate) bool { return max(len(c.Signers), len(c.Signatures)) > chain.MaxSetSize }) {
		return errors.New("its report has a certificate with too many signatures")
	}
	if len(report.Gaps) > gapsReported {
		return errors.New("its report lists too many gaps")
	}
	if report.Fork < m.fork {
		return nil
	}
	p := m.peer(from, now)
	p.heard, p.report = now, report
	if slices.ContainsFunc(report.Orphans, func(c chain.Certificate) bool { return len(c.Signatures) > 0 }) {
		p.whole, p.wholeFork = report.Orphans, report.Fork
	}
	if report.Fork == m.fork {
		m.noteDemand(p, report)
		p.noteOffers(report)
		p.owes, p.holds, p.latest, p.gaps.reported = report.Owes, report.Holds, report.Latest, report.Gaps
	}
	if report.Fork == m.fork && p.serves != report.Serves {
		p.serves, m.fallback.lookAt = report.Serves, 0
	}
	return nil
}

// readReports counts each report whose claims are known here, and pulls those that are news.
func (m *Machine) readReports() {
	var news []chain.Ballot
	claimants := map[chain.Ballot][]*peer{}
	for _, p := range m.peers.list {
		if p.whole != nil && p.wholeFork <= m.fork {
			m.checkWhole(p)
		}
		if p.report == nil || p.report.Fork > m.fork {
			continue
		}
		if p.report.Fork < m.fork || p.lied {
			p.report = nil
			continue
		}
		known, counts := true, true
		for i := range p.report.Orphans {
			switch cert := &p.report.Orphans[i]; {
			case cert.Header.Cursor > m.cfg.Anchor.Registrations():
				known, counts = false, false // it can't be checked until the log has been read that far
			case m.wantsFrom(p, cert):
				known, counts = false, counts && !m.raises(cert)
				ballot := chain.Ballot{Position: cert.Position(), Value: cert.Header.Tip.ID}
				claimants[ballot] = append(claimants[ballot], p)
				if len(claimants[ballot]) == 1 {
					news = append(news, ballot)
				}
			}
		}
		if told := weightOf(p.report.Partial); counts && told > p.told {
			p.told, m.reports.recount = told, true
		}
		if known || m.in.Now.Sub(p.heard) > forgetGuestAfter {
			p.report = nil
		}
	}
	m.pullClaims(news, claimants)
}

// Wants reports whether to check a peer's certificate. An expired fork's set may since have turned hostile.
func (m *Machine) Wants(cert *chain.Certificate) bool {
	return m.IsNew(cert) && !m.expiredAt(cert.Header.Fork, m.in.Now)
}

// pullClaims asks claimants of each certificate for their whole reports. Each certificate has draws
// of its own, since a liar that was asked about another may claim this one too, and send neither.
func (m *Machine) pullClaims(news []chain.Ballot, claimants map[chain.Ballot][]*peer) {
	before := m.reports.pulls
	if len(news)+len(before) == 0 {
		return
	}
	m.reports.pulls = map[chain.Ballot]pull{}
	asked := map[*peer]bool{}
	for _, ballot := range news {
		next, seen := before[ballot]
		if !seen {
			next.at = m.in.Now.Add(claimGrace)
		}
		if m.reached(next.at) {
			for _, p := range m.chooseMany(claimants[ballot], next.tries) {
				if !asked[p] {
					asked[p] = true
					p.failures++
					m.ask(p, wire.Want{Kind: wire.WantReport})
				}
			}
			next = pull{m.in.Now.Add(retrySmall), next.tries + 1}
			m.reached(next.at)
		}
		m.reports.pulls[ballot] = next
	}
}

// checkWhole takes one report at a time, so that a certificate which many send is verified
// once. Guests have a turn of their own, so that they can't hold up those with stake.
func (m *Machine) checkWhole(p *peer) {
	turn := &m.reports.checking[0]
	if m.share(p) == 0 {
		turn = &m.reports.checking[1]
	}
	if *turn != nil {
		return
	}
	check := Check{From: p.key}
	for i := range p.whole {
		if !p.lied && len(p.whole[i].Signatures) > 0 && m.wantsFrom(p, &p.whole[i]) {
			check.Certificates = append(check.Certificates, p.whole[i])
		}
	}
	p.whole = nil
	if len(check.Certificates) > 0 {
		*turn = p
		m.out.Checks = append(m.out.Checks, check)
	}
}

// Checked ends a Check. The caller has passed the sound certificates to Keep.
func (m *Machine) Checked(from chain.Key, allSound bool) {
	for i, p := range m.reports.checking {
		if p != nil && p.key == from {
			m.reports.checking[i], p.lied = nil, !allSound
			if allSound {
				p.failures = 0
			}
			m.peers.putLast(p) // or one that always has news would keep the turn
		}
	}
}

// oldCursors gives the sets that could have committed a block beyond the best known of each abandoned fork.
func (m *Machine) oldCursors() (cursors []uint64) {
	for fork := m.Origin().Fork; fork < m.fork; fork++ {
		best := m.best(fork, nil)
		if best == nil {
			cursors = append(cursors, m.firstCursor(fork))
			continue
		}
		if cursors = append(cursors, best.Header.Cursor); best.Step == chain.Prevote {
			cursors = append(cursors, best.Header.SetCursor)
		}
	}
	return cursors
}
