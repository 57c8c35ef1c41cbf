package startup

import (
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// readyWithin is how many blocks behind a node may be and still answer clients, if its batch is not recent.
	readyWithin = 8
	// recentBatch is the age up to which a batch is new enough on a chain of very quick blocks.
	recentBatch = 10 * time.Second
)

// readiness holds answers back until the ledger is as new as a quorum's, and as the anchor's.
type readiness struct {
	// final is the checkpoint when the anchor's log became fresh, if knowsFinal.
	final      chain.Height
	knowsFinal bool
	caughtUp   bool
	rejoined   bool
	// highest and highestFork are no lower than any peer's, and save looking at them all.
	highest     chain.Height
	highestFork chain.Fork
	// reached is the highest that this node's head has been. A reset does not take it back.
	reached chain.Height
}

func (m *Machine) stepReadiness(v *View) {
	r := &m.readiness
	r.reached = max(r.reached, v.Head.Height)
	if v.Fresh && !r.knowsFinal {
		r.final, r.knowsFinal = v.Checkpoint, true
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
	// With a very short block interval, many blocks behind is no time at all, unless they are of a later fork.
	if m.cfg.BlockInterval() < time.Second && v.Now.Sub(v.PublishedAt) < recentBatch {
		return m.readiness.caughtUp && !m.honestPeerAhead(v, m.readiness.highest, readyWithin)
	}
	return m.readiness.caughtUp && v.Head.Height <= v.Published+readyWithin && !m.honestPeerAhead(v, v.Published, readyWithin)
}

// honestPeerAhead reports that too much stake for all of it to be lying has over slack blocks that this node lacks.
func (m *Machine) honestPeerAhead(v *View, own, slack chain.Height) bool {
	set, r := v.Set, &m.readiness
	if r.highest <= own+slack && r.highestFork <= v.Fork {
		return false
	}
	r.highest, r.highestFork = 0, 0
	var ahead chain.Stake
	for key := range m.cfg.Linked {
		p := m.peers[key]
		if p == nil {
			continue
		}
		r.hear(&p.status)
		if i, ok := set.Index(key); ok && p.status.Height > r.levelWith(&p.status, v.Fork, own)+slack {
			ahead += set.At(i).Stake
		}
	}
	return set.MeetsEveryQuorum(ahead)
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
	case m.cfg.Closed():
		return "nothing, since the chain has closed for good"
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
