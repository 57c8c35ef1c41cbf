package startup

import (
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// readyWithin is how many blocks behind a node may be and still answer clients.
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
	// highest is no lower than any peer's height, and saves looking at them all.
	highest chain.Height
}

func (m *Machine) stepReadiness(v *View) {
	r := &m.readiness
	if v.Fresh && !r.knowsFinal {
		r.final, r.knowsFinal = v.Checkpoint, true
	}
	if m.survey.done && !r.caughtUp && v.Final >= r.final && v.Published >= min(m.survey.height, v.Head.Height) && v.LedgerLevel {
		r.caughtUp = true
		m.cfg.Log.Info("caught up", "fork", v.Fork, "height", v.Published)
	}
}

func (m *Machine) isReady(v *View) bool {
	// With a very short block interval, many blocks behind is no time at all.
	if m.cfg.BlockInterval < time.Second && v.Now.Sub(v.PublishedAt) < recentBatch {
		return m.readiness.caughtUp
	}
	limit := v.Published + readyWithin
	return m.readiness.caughtUp && v.Head.Height <= limit && !m.honestPeerAbove(v, limit)
}

// honestPeerAbove reports that too much stake claims a higher block for all of it to be lying.
func (m *Machine) honestPeerAbove(v *View, limit chain.Height) bool {
	set, highest := v.Set, &m.readiness.highest
	if *highest <= limit {
		return false
	}
	*highest = 0
	var ahead chain.Stake
	for key := range m.cfg.Linked {
		p := m.peers[key]
		if p == nil {
			continue
		}
		*highest = max(*highest, p.status.Height)
		if p.status.Fork == v.Fork && p.status.Height > limit {
			if i, ok := set.Index(key); ok {
				ahead += set.At(i).Stake
			}
		}
	}
	return set.MeetsEveryQuorum(ahead)
}

// Waiting says what keeps the node from being ready or voting, once the anchor's log is fresh.
func (m *Machine) Waiting(v *View) string {
	switch {
	case m.marks.Recovering && v.Set.Has(m.cfg.Self):
		return "a quorum of the other validators, or a new fork, since the signing record may be old"
	case !m.survey.done:
		return "a quorum of validators to show their newest block"
	case !m.state.Ready:
		return "the ledger to catch up"
	case m.state.Voting || !v.Set.Has(m.cfg.Self):
		return ""
	case m.cfg.Unstarted():
		return "the anchor to record this key's first start"
	case m.awaitsStart():
		return "the anchor to record this start, since the signing record may be old"
	case m.marks.SitsOut(v.Fork, v.Head.Height+1):
		return fmt.Sprintf("height %d, since the signing record may be old", m.marks.Floor+1)
	case m.confirmed(v.Fork, v.Head.Height+1):
		return fmt.Sprintf("height %d of fork %d, which its signing record has reached", v.Last.Height, v.Last.Fork)
	}
	return "a block or two to commit without it, in case its disk is an old copy"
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
