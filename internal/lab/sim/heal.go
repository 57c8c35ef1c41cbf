package sim

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	commitLimit         = 10 * time.Second
	byzantineRoundLimit = 5 * time.Second
	anchoringLimit      = 2 * time.Minute
)

// A demand is the progress that a healed quorum owes.
type demand uint8

const (
	nothing demand = iota
	blocks
	// payments needs a quorum of every set so far, since only they are sure to hold the ledger.
	payments
)

// healQuorum ends every fault, and then takes away as many honest nodes as the
// sets can spare. Byzantine validators carry on. It returns what can now be demanded.
func (w *world) healQuorum() demand {
	w.endFaults()
	up := map[chain.Key]bool{}
	for _, n := range w.nodes {
		up[n.id] = !n.faulty() && !n.retired
	}
	quorumOfAll := func(sets []*chain.Set) bool {
		return !slices.ContainsFunc(sets, func(set *chain.Set) bool {
			return !set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return up[key] }))
		})
	}
	owed, sets := payments, w.members.distinct
	if !quorumOfAll(sets) || w.dice.chance(0.3) {
		owed, sets = blocks, slices.Compact(slices.Clone(w.members.sets[w.model.checkpoint().SetCursor:]))
	}
	oldSetDead := !quorumOfAll(sets)
	if oldSetDead {
		sets = sets[len(sets)-1:]
	}
	if !quorumOfAll(sets) {
		return nothing
	}
	var absent []*node
	spare := pick(w.dice, 0, 0.5, 1, 1)
	for _, n := range shuffled(w.dice, w.nodesWhere((*node).honest)) {
		was := up[n.id]
		if up[n.id] = false; quorumOfAll(sets) && w.dice.chance(spare) {
			absent = append(absent, n)
		} else {
			up[n.id] = was
			n.start()
		}
	}
	w.note("quorum healed", "without", absent)
	for _, n := range absent {
		if w.dice.chance(0.5) {
			w.untilHealed(crash(n))
		} else {
			w.untilHealed(w.cut([]*node{n}, false, true))
		}
	}
	if oldSetDead && !w.awaitResetToLatestSet() {
		return nothing
	}
	if fork := w.model.current(); owed == payments {
		fork.calmFrom = max(fork.reached, fork.base.Height) + 2
	}
	return owed
}

// awaitResetToLatestSet reports false if the old set anchored its own replacement
// before it died. Then no reset comes, and the new set may lack the data to go on.
func (w *world) awaitResetToLatestSet() bool {
	m, posted := w.model, uint64(len(w.model.postedIn))
	w.runUntil(3*w.plan.epoch, func() bool { return m.overdue() == posted })
	if m.current().cutoff == posted && m.checkpoint().Fork < m.fork() {
		w.note("dead old set removed")
		return true
	}
	return false
}

// demandProgress holds a healed quorum to the last promise. A further reset
// starts its clocks again. Later blocks are held to the same limit as the first,
// but for the rounds that Byzantine proposers waste: any number can come in a row.
func (w *world) demandProgress(owed demand) {
	if owed == nothing {
		w.note("no quorum to heal")
		w.runFor(w.plan.healedFor)
		return
	}
	m, healed := w.model, w.now
	for {
		fork := m.current()
		since := max(healed, fork.opened)
		// The fork block needs no proposer, so it is the blocks after it that count.
		from, fromTip := max(fork.reached, fork.base.Height+1), fork.head.Tip
		anchored := false
		for m.current() == fork {
			checkpoint, lastCommit, height := m.checkpoint(), since, fork.reached
			if height > from {
				lastCommit = max(since, fork.reachedAt)
			}
			if !anchored && checkpoint.Fork == m.fork() && checkpoint.Height > from {
				anchored = true
				w.result.SlowestAnchoring = max(w.result.SlowestAnchoring, w.now.Sub(since))
			}
			paying := owed != payments || (!checkpoint.Carrying && checkpoint.Tip.Seq > fromTip.Seq)
			if anchored && paying && checkpoint.Cursor == uint64(len(m.postedIn)) && w.now.Sub(healed) >= w.plan.healedFor {
				return
			}
			if w.now.Sub(since) > anchoringLimit {
				w.fail(checkAnchoring, "the checkpoint is %s\n%s", describeBlock(checkpoint), w.describeNodes())
			}
			moved := func() bool {
				return m.current() != fork || fork.reached != height || len(m.anchored) != int(checkpoint.Height)+1
			}
			for allowed := commitLimit; !w.runUntil(lastCommit.Add(allowed).Sub(w.now), moved); {
				longer := commitLimit + time.Duration(m.byzantineRounds(height))*byzantineRoundLimit
				if height <= from || longer == allowed {
					w.fail(checkCommits, "fork %d is at height %d\n%s", m.fork(), height, w.describeNodes())
				}
				w.note("later block over 10 s, behind Byzantine proposers")
				allowed = longer
			}
			w.result.SlowestCommit = max(w.result.SlowestCommit, w.now.Sub(lastCommit))
		}
	}
}

// byzantineRounds counts the rounds after a block that honest nodes have reached, and a Byzantine validator leads.
func (m *model) byzantineRounds(after chain.Height) (count int) {
	parent := m.decided[slot{m.fork(), after}]
	rota := m.w.members.sets[parent.Cursor].Rota(m.fork(), after+1)
	var reached chain.Round
	for _, n := range m.w.nodesWhere(func(n *node) bool { return n.honest() && n.running() }) {
		if s := n.process.replica.Status(); s.Fork == m.fork() && s.HeadHeight == after {
			reached = max(reached, s.Round)
		}
	}
	for round := range reached + 1 {
		if m.w.isByzantine(rota.Proposer(round)) {
			count++
		}
	}
	return count
}
