package startup

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// fewBlocks may be on their way to a sound node, and so say nothing of its age by their number.
	fewBlocks = 8
	// offFork is how many blocks a node lacks if another fork has gone on without it.
	offFork = chain.Height(math.MaxUint64)
)

// readiness holds answers back until the ledger is as new as a quorum's, and as the anchor's.
type readiness struct {
	// final is the checkpoint when the anchor's log became fresh, which was at freshAt.
	final    chain.Height
	freshAt  chain.Time
	caughtUp bool
	rejoined bool
	// highest and highestFork are no lower than any peer's, and save looking at them all.
	highest     chain.Height
	highestFork chain.Fork
	// reached is the highest that this node's head has been. A reset does not take it back.
	reached chain.Height
}

func (m *Machine) stepReadiness(v *View) {
	r := &m.readiness
	r.reached = max(r.reached, v.Head.Height)
	if v.Fresh && r.freshAt == 0 {
		r.final, r.freshAt = v.Checkpoint, v.Now
	}
	level := m.survey.done && v.Published >= min(m.survey.height, v.Head.Height)
	if v.Follows {
		level = v.Fresh && v.Current
	}
	if level && !r.caughtUp && v.Final >= r.final && v.LedgerLevel {
		r.caughtUp = true
		m.cfg.Log.Info("caught up", "fork", v.Fork, "height", v.Published)
	}
}

func (m *Machine) isReady(v *View) bool {
	if v.Follows {
		return m.readiness.caughtUp && m.health.Behind < failingAfter
	}
	return m.readiness.caughtUp && m.health.Behind < levelWithin
}

// holdsAllThereIs needs no quorum's word, which nobody gives once the chain has closed.
func (m *Machine) holdsAllThereIs(v *View) bool {
	closing := m.cfg.Closing()
	return closing != nil && v.Fresh && v.Final >= closing.Block.Height && v.LedgerLevel
}

// blocksLacked returns how many the node has yet to announce, or 0 if no more than slack.
func (m *Machine) blocksLacked(v *View, slack chain.Height) chain.Height {
	lacked := m.honestLead(v, v.Published, slack)
	if v.Head.Height > v.Published+slack {
		return max(lacked, v.Head.Height-v.Published)
	}
	return lacked
}

func (m *Machine) honestPeerAhead(v *View, own, slack chain.Height) bool {
	return m.honestLead(v, own, slack) > 0
}

// honestLead returns how many blocks beyond own too much stake has for all of it to be lying, or 0 if no more than slack.
func (m *Machine) honestLead(v *View, own, slack chain.Height) chain.Height {
	set, r := v.Set, &m.readiness
	if r.highest <= own+slack && r.highestFork <= v.Fork {
		return 0
	}
	type lead struct {
		blocks chain.Height
		stake  chain.Stake
	}
	var leads []lead
	r.highest, r.highestFork = 0, 0
	for key := range m.cfg.Linked {
		p := m.peers[key]
		if p == nil {
			continue
		}
		r.hear(&p.status)
		level := r.levelWith(&p.status, v.Fork, own)
		if i, member := set.Index(key); member && p.status.Height > level+slack {
			l := lead{p.status.Height - level, set.At(i).Stake}
			if p.status.Fork != v.Fork {
				l.blocks = offFork
			}
			leads = append(leads, l)
		}
	}
	slices.SortFunc(leads, func(a, b lead) int { return cmp.Compare(b.blocks, a.blocks) })
	var stake chain.Stake
	for _, l := range leads {
		if stake += l.stake; set.MeetsEveryQuorum(stake) {
			return l.blocks
		}
	}
	return 0
}

func (r *readiness) hear(s *wire.Status) {
	r.highest, r.highestFork = max(r.highest, s.Height), max(r.highestFork, s.Fork)
}

// levelWith returns the height on a peer's fork up to which this node has missed nothing. Heights of two forks don't compare.
func (r *readiness) levelWith(s *wire.Status, fork chain.Fork, own chain.Height) chain.Height {
	switch {
	case s.Fork > fork:
		return max(s.ForkBlock, 1) - 1
	case s.Fork < fork: // the peer is late, or a restore of the anchor has lost this node's reset
		return r.reached
	}
	return own
}

// Waiting says what keeps the node from being ready or voting, once the anchor's log is fresh.
func (m *Machine) Waiting(v *View) string {
	switch {
	case m.cfg.Closing() != nil:
		return "nothing, since the chain has closed for good"
	case !m.health.Works():
		return "its disk or its ledger, which has not finished a job for seconds"
	case m.marks.Recovering && v.Set.Has(m.cfg.Self):
		return "a quorum of the other validators, or a new fork, since the signing record may be old"
	case v.Follows && !m.state.Ready && !v.Current && v.Published == v.Head.Height:
		return "an upstream to bring a quorum's word on the newest block"
	case !m.survey.done && !v.Follows:
		return "a quorum of validators to show their newest block"
	case !m.state.Ready && v.Set.MeetsEveryQuorum(v.Set.StakeOf(m.onAnotherFork(v))):
		return "the anchor's news, since its peers are going on with another fork"
	case !m.state.Ready:
		return "the ledger to catch up"
	case m.state.Voting || !v.Set.Has(m.cfg.Self):
		return ""
	case m.cfg.Unstarted():
		return "the anchor to record this key's first start"
	case m.awaitsStart():
		return "the anchor to record this start, since the signing record may be old"
	case m.awaitsSavers():
		return "a quorum to save the anchor's record of this start"
	case m.marks.SitsOut(v.Fork, v.Head.Height+1):
		return fmt.Sprintf("height %d, since the signing record may be old", m.marks.Floor+1)
	case m.confirmed(v.Fork, v.Head.Height+1):
		return fmt.Sprintf("height %d of fork %d, which its signing record has reached", v.Last.Height, v.Last.Fork)
	}
	return "a block or two to commit without it, in case its disk is an old copy"
}

func (m *Machine) onAnotherFork(v *View) func(chain.Key) bool {
	return func(key chain.Key) bool {
		p := m.peers[key]
		return p != nil && p.statusAt > 0 && p.status.Fork != v.Fork
	}
}

// RecordAhead returns an error if the signing record shows a signature that this chain can't have asked for.
// That is how a record gives itself away when it does not yet name its chain and key.
func (m *Machine) RecordAhead(v *View) error {
	if !m.survey.done || v.Last.Fork < v.Fork || (v.Last.Fork == v.Fork && v.Last.Height <= v.Head.Height+2) {
		return nil
	}
	return fmt.Errorf("the signing record is at height %d of fork %d, but the chain is at height %d of fork %d, so this node can't vote; "+
		"if the record is another chain's or key's, stop the node and move its signer folder away", v.Last.Height, v.Last.Fork, v.Head.Height, v.Fork)
}
