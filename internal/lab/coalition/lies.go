package coalition

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A statusLie starts from the listener's own status, which makes a member look alive and in step.
type statusLie uint8

const (
	mirror statusLie = iota
	// dawdle never wishes for another round, and claims a lock that proposers would want to wait for.
	dawdle
	// hurry always wishes for a later round.
	hurry
	// boast claims to be a little ahead in everything, so that members are asked first.
	boast
	// boastOfData claims only batches, snapshots and rolled-back payments.
	boastOfData
	// playCold claims to hold no batch, so that a quorum seems to lack them.
	playCold
)

type reportLie uint8

const (
	reportNothing reportLie = iota
	// reportHoard names orphans that honest nodes may not know to have had a quorum.
	reportHoard
	reportHoardToFew
	// claimTooMuch names an orphan that never was, and offers batches for the replay that members lack.
	claimTooMuch
	withholdReport
)

// Censor takes a message that a member's own node would send to an honest one,
// and sends what the coalition wants heard in its place. Nothing that it does
// not know gets through, so a member never votes, proposes or relays by accident.
func (c *Coalition) Censor(from, to chain.Key, m *wire.Message) {
	told := wire.Message{Want: m.Want}
	if m.Status != nil {
		told.Status = c.statusFor(to, *m.Status)
	}
	if m.Survey != nil {
		told.Survey = c.surveyFor(to, *m.Survey)
	}
	if m.Report != nil {
		told.Report = c.reportFor(to, m.Report.Fork)
	}
	if told.Want != nil || told.Status != nil || told.Survey != nil || told.Report != nil {
		c.world.Send(from, to, &told)
	}
	if len(m.Run) > 0 {
		c.spreadOwn(from, to, m)
	}
	c.answer(from, to, m)
}

// answer passes on the data that a node asked for, as slowly as the strategy says.
func (c *Coalition) answer(from, to chain.Key, m *wire.Message) {
	data := &wire.Message{Headers: m.Headers, BatchHeaders: m.BatchHeaders, Piece: m.Piece}
	if m.Proposal == nil {
		data.Batch = m.Batch
	}
	delay := c.strategy.answerDelay
	if d := c.division(); d != nil {
		delay = 0
		data.Commits = slices.DeleteFunc(slices.Clone(m.Commits), func(cert chain.Certificate) bool { return cert.Header.Height > d.horizon })
	}
	if delay == never || (len(data.Headers)+len(data.BatchHeaders)+len(data.Commits) == 0 && data.Piece == nil && data.Batch == nil) {
		return
	}
	if delay > 0 {
		c.world.Played(drippedAnswer)
	}
	c.world.After(delay, func() { c.world.Send(from, to, data) })
}

func (c *Coalition) statusFor(listener chain.Key, truth wire.Status) *wire.Status {
	r := c.rivals[listener]
	if r == nil {
		return &truth
	}
	c.world.Played(falseStatus)
	s := r.status
	s.Voting, s.Wish, s.Spreads = true, 0, c.claimsToSpread()
	if d := c.division(); d != nil {
		s.Wish = r.status.Wish
		s.Height, s.Held, s.Oldest = max(s.Height, min(truth.Height, d.horizon)), max(s.Held, truth.Held), truth.Oldest
		return &s
	}
	switch c.strategy.status {
	case dawdle:
		s.Valid += 100
	case hurry:
		s.Wish = r.status.Wish + 2
	case boast:
		s.Height, s.Valid, s.Entries, s.Registrations = s.Height+1, s.Valid+1, s.Entries+1, s.Registrations+1
		fallthrough
	case boastOfData:
		s.Oldest, s.Held, s.Snapshots = 0, s.Held+1000, truth.Snapshots
	case playCold:
		s.Held, s.Registrations = 0, 0
	}
	if cert := c.unseenBy(listener); cert != nil && cert.Step == chain.Prevote {
		s.Valid = uint64(cert.Round) + 1
	} else if cert != nil {
		s.Height = cert.Header.Height
	}
	return &s
}

// surveyFor tells a starting node that it has missed nothing and signed nothing.
func (c *Coalition) surveyFor(listener chain.Key, truth wire.Survey) *wire.Survey {
	c.world.Played(falseSurvey)
	lie := wire.Survey{Challenge: truth.Challenge, Fork: truth.Fork}
	if r := c.rivals[listener]; r != nil {
		lie.Fork, lie.Height = r.status.Fork, r.status.Height
	}
	return &lie
}

func (c *Coalition) reportFor(listener chain.Key, fork chain.Fork) *wire.Report {
	lie := c.strategy.report
	if lie == withholdReport {
		return nil
	}
	c.world.Played(falseReport)
	report := &wire.Report{Fork: fork, Done: true, Insists: true}
	if lie == claimTooMuch && c.newest != nil && fork > 0 {
		invented := c.newest.Idle
		invented.Fork, invented.Height = fork-1, invented.Height+50
		invented.Tip = chain.BatchRef{ID: invented.Hash(), Seq: invented.Tip.Seq + 50}
		report.Orphans, report.Serves = []chain.Certificate{{Header: invented, Step: chain.Precommit}}, wire.Span{From: 1, To: invented.Tip.Seq}
	}
	if lie == reportHoard || (lie == reportHoardToFew && c.newest != nil && c.newest.rounds[0].split[listener] == theFew) {
		for _, cert := range slices.Backward(c.hoard) {
			if cert.Header.Fork < fork && len(report.Orphans) < 2 {
				report.Orphans = append(report.Orphans, cert)
			}
		}
	}
	return report
}
