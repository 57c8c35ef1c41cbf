package gather

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// twinGrace is how long after a commit the slower of two collectors may bring its quorum.
	twinGrace = 200 * time.Millisecond
	// mostQuorumsMissed allows for one lost message.
	mostQuorumsMissed = 2
	failedFor         = time.Minute
	// settling is how long a new collector may lack votes, because senders had yet to hear of it.
	settling = time.Second
	// auditsKept is many heights' worth. A collector that invents ballots can only spare others an audit.
	auditsKept = 64
)

// An audit finds out which collectors brought a ballot's quorum.
type audit struct {
	ballot chain.Ballot
	by     []*validator
	// missed says that the node had to get the quorum another way. To bring it after that is no use.
	missed bool
	// dueAt is set at the commit.
	dueAt chain.Time
}

func (g *Gatherer) auditOf(ballot chain.Ballot) *audit {
	if i := slices.IndexFunc(g.audits, func(a *audit) bool { return a.ballot == ballot }); i >= 0 {
		return g.audits[i]
	}
	a := &audit{ballot: ballot}
	g.audits = append(g.audits[max(len(g.audits)+1-auditsKept, 0):], a)
	return a
}

func (g *Gatherer) noteSheet(collector *validator, pair wire.Pair, sheet wire.Sheet) (isQuorum bool) {
	g.followStakes()
	stake, counted := chain.Stake(0), make([]bool, len(g.others)+1)
	for tag := range sheet.Votes {
		voter := g.byTag[tag]
		if tag == wire.TagOf(g.self.key) {
			voter = g.self
		}
		if voter != nil && !counted[voter.place] {
			counted[voter.place], stake = true, stake+voter.stake
		}
	}
	if !g.staked.IsQuorum(stake) {
		return false
	}
	switch a := g.auditOf(sheet.Ballot); {
	case pair != pairOf(sheet.Position):
		g.noteOtherWay(a)
	case !slices.Contains(a.by, collector):
		a.by = append(a.by, collector)
	}
	return true
}

// noteOtherWay counts against the collectors only if the node had waited long. A liar could always be a moment quicker.
func (g *Gatherer) noteOtherWay(a *audit) {
	a.missed = a.missed || (len(a.by) == 0 && g.posts.voted == a.ballot.Position && g.now().Sub(g.posts.votedAt) >= g.RepeatAfter()*3/4)
}

// Committed takes the precommit that decided the height which this node was voting in.
func (g *Gatherer) Committed(ballot chain.Ballot) {
	if !g.inUse {
		return
	}
	for _, ballot.Step = range []chain.Step{chain.Prevote, chain.Precommit} {
		a := g.auditOf(ballot)
		g.noteOtherWay(a)
		a.dueAt = g.now().Add(twinGrace)
	}
}

func (g *Gatherer) concludeAudits() {
	g.audits = slices.DeleteFunc(g.audits, func(a *audit) bool {
		if a.dueAt == 0 || g.now() < a.dueAt {
			return false
		}
		twins := g.tracks[2*pairOf(a.ballot.Position):][:2]
		// What comes straight is ahead of any collector.
		if twins[0].collector != nil && twins[1].collector != nil {
			for _, t := range twins {
				if a.dueAt.Sub(t.since) > settling {
					g.judge(t.collector, &t.collector.quorumsMissed, mostQuorumsMissed, !a.missed && slices.Contains(a.by, t.collector))
				}
			}
		}
		return true
	})
}

// judge bars a collector that has missed too many of one kind of thing in a row.
func (g *Gatherer) judge(collector *validator, missed *int, most int, served bool) {
	*missed++
	if served {
		*missed = 0
	} else if *missed >= most {
		*missed = 0
		g.failed.Add(g.now(), collector.key, failedFor)
	}
}
