package reports

import (
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/view"
)

const (
	// MostOrphans is how many certificates a report may list.
	MostOrphans = 16
	// MostReads is how many runs of orphans it may list.
	MostReads = 64
	// claimGrace lets more claimants be heard, so that the first is not asked by everyone.
	claimGrace = 50 * time.Millisecond
)

// An Exchange takes in the reports for one fork.
type Exchange struct {
	view   *view.View
	roster *Roster
	wants  func(*Reporter, *chain.Certificate) bool
	// partial is as in this node's own report.
	partial bool
	// quorum is the most that the reports of a quorum of every old set are worth.
	quorum  Weight
	recount bool
	// checking has the peers whose certificates are being verified: one with stake, and one guest.
	checking [2]*Reporter
	checks   []Check
	// pulls are for the claimed certificates.
	pulls map[chain.Ballot]pull
}

// A pull is when to ask next for a thing, and how often it has been asked for.
type pull struct {
	at    chain.Time
	tries int
}

// A Check asks that a peer's certificates be verified.
type Check struct {
	From         chain.Key
	Certificates []chain.Certificate
}

// NewExchange takes a test of whether a reporter's certificate is worth checking.
func NewExchange(roster *Roster, wants func(*Reporter, *chain.Certificate) bool) *Exchange {
	return &Exchange{view: roster.view, roster: roster, wants: wants, recount: true}
}

// Open starts on a new fork.
func (e *Exchange) Open() { e.recount, e.checking, e.pulls = true, [2]*Reporter{}, nil }

// BookChanged says that a certificate has come, which may name another old set.
func (e *Exchange) BookChanged() { e.recount = true }

// Hear takes a peer's report. One for a later fork waits until this node gets there.
func (e *Exchange) Hear(from chain.Key, report *wire.Report, now chain.Time) (news News, err error) {
	if len(report.Orphans) > MostOrphans {
		return news, errors.New("its report lists too many certificates")
	}
	if slices.ContainsFunc(report.Orphans, func(c chain.Certificate) bool { return max(len(c.Signers), len(c.Signatures)) > chain.MaxSetSize }) {
		return news, errors.New("its report has a certificate with too many signatures")
	}
	if len(report.Read) > MostReads {
		return news, errors.New("its report lists too many runs of orphans")
	}
	if report.Fork < e.view.Fork {
		return news, nil
	}
	p := e.roster.add(from, now)
	p.heard, p.report = now, report
	if slices.ContainsFunc(report.Orphans, func(c chain.Certificate) bool { return len(c.Signatures) > 0 }) {
		p.whole, p.wholeFork = report.Orphans, report.Fork
	}
	if report.Fork == e.view.Fork {
		news = p.note(report)
	}
	return news, nil
}

// Step counts each report whose claims are known here, and pulls those that are news.
func (e *Exchange) Step(partial bool) []Check {
	e.recount, e.partial, e.checks = e.recount || partial != e.partial, partial, nil
	if e.view.Fork == 0 {
		return nil
	}
	var news []chain.Ballot
	claimants := map[chain.Ballot][]*Reporter{}
	for _, p := range e.roster.list {
		if p.whole != nil && p.wholeFork <= e.view.Fork {
			e.checkWhole(p)
		}
		if p.report == nil || p.report.Fork > e.view.Fork {
			continue
		}
		if p.report.Fork < e.view.Fork || p.lied {
			p.report = nil
			continue
		}
		known, counts := true, true
		for i := range p.report.Orphans {
			switch cert := &p.report.Orphans[i]; {
			case cert.Header.Cursor > e.view.Anchor.Registrations():
				known, counts = false, false // it can't be checked until the log has been read that far
			case e.wants(p, cert):
				known, counts = false, counts && !e.roster.book.Raises(cert)
				ballot := chain.Ballot{Position: cert.Position(), Value: cert.Header.Tip.ID}
				claimants[ballot] = append(claimants[ballot], p)
				if len(claimants[ballot]) == 1 {
					news = append(news, ballot)
				}
			}
		}
		if told := weightOf(p.report.Partial); counts && told > p.told {
			p.told, e.recount = told, true
		}
		if known || e.view.Now.Sub(p.heard) > forgetGuestAfter {
			p.report = nil
		}
	}
	e.pullClaims(news, claimants)
	return e.checks
}

// pullClaims asks claimants of each certificate for their whole reports. Each certificate has draws
// of its own, since a liar that was asked about another may claim this one too, and send neither.
func (e *Exchange) pullClaims(news []chain.Ballot, claimants map[chain.Ballot][]*Reporter) {
	before := e.pulls
	if len(news)+len(before) == 0 {
		return
	}
	e.pulls = map[chain.Ballot]pull{}
	asked := map[*Reporter]bool{}
	for _, ballot := range news {
		next, seen := before[ballot]
		if !seen {
			next.at = e.view.Now.Add(claimGrace)
		}
		if e.view.Reached(next.at) {
			for _, p := range e.roster.Choose(claimants[ballot], next.tries) {
				if !asked[p] {
					asked[p] = true
					p.Failures++
					e.roster.Ask(p, wire.Want{Kind: wire.WantReport})
				}
			}
			next = pull{e.view.Now.Add(peers.RetrySmall), next.tries + 1}
			e.view.Reached(next.at)
		}
		e.pulls[ballot] = next
	}
}

// checkWhole takes one report at a time, so that a certificate which many send is verified
// once. Guests have a turn of their own, so that they can't hold up those with stake.
func (e *Exchange) checkWhole(p *Reporter) {
	turn := &e.checking[0]
	if e.roster.Share(p) == 0 {
		turn = &e.checking[1]
	}
	if *turn != nil {
		return
	}
	check := Check{From: p.Key}
	for i := range p.whole {
		if !p.lied && len(p.whole[i].Signatures) > 0 && e.wants(p, &p.whole[i]) {
			check.Certificates = append(check.Certificates, p.whole[i])
		}
	}
	p.whole = nil
	if len(check.Certificates) > 0 {
		*turn = p
		e.checks = append(e.checks, check)
	}
}

// Checked ends a Check. The caller has kept the sound certificates.
func (e *Exchange) Checked(from chain.Key, allSound bool) {
	for i, p := range e.checking {
		if p != nil && p.Key == from {
			e.checking[i], p.lied = nil, !allSound
			if allSound {
				p.Failures = 0
			}
			e.roster.putLast(p) // or one that always has news would keep the turn
		}
	}
}

// QuorumTold returns the most that the reports of a quorum of each old set are worth. One that has told
// in full shares an honest validator with the quorum of any commit, and that one reports the block.
func (e *Exchange) QuorumTold() Weight {
	if e.recount {
		e.recount, e.quorum = false, InFull
		for _, cursor := range e.roster.book.OldCursors() {
			set := e.view.Anchor.SetAt(cursor)
			for e.quorum > Untold && !set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return e.toldBy(key) >= e.quorum })) {
				e.quorum--
			}
		}
	}
	return e.quorum
}

// HasTold reports that a peer's report for this fork has counted.
func (e *Exchange) HasTold(key chain.Key) bool { return e.toldBy(key) > Untold }

func (e *Exchange) toldBy(key chain.Key) Weight {
	if key == e.view.Self {
		return weightOf(e.partial)
	}
	if p := e.roster.byKey[key]; p != nil {
		return p.told
	}
	return Untold
}
