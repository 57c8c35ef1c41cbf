package sim

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// A demand is the progress that a healed quorum owes.
type demand uint8

const (
	nothing demand = iota
	blocks
	// payments needs a quorum of every set since the last that is sure to hold the ledger.
	payments
)

// A healedQuorum is the keys that healQuorum has left up.
type healedQuorum struct {
	up map[chain.Key]bool
	at chain.Time
	// undone says that a suspension has left them no quorum.
	undone bool
}

// noteSet allows for a suspension that the faults had earned. The anchor can't know at once who has just come back, and who has just gone.
func (h *healedQuorum) noteSet(now chain.Time, set *chain.Set) {
	isUp := func(key chain.Key) bool { return h.up[key] }
	suspendsOne := slices.ContainsFunc(set.Seated(), func(v chain.Validator) bool { return isUp(v.Key) && !set.Has(v.Key) })
	h.undone = h.undone || (suspendsOne && now.Sub(h.at) < commitLimit && !set.IsQuorum(set.StakeOf(isUp)))
}

// healAgain brings the absent back, and reports whether there is a quorum then.
func (w *world) healAgain() bool {
	w.endFaults()
	w.note("a suspension undid the healed quorum")
	w.healed = healedQuorum{up: w.soundKeys(), at: w.now}
	w.connect(func(n *node) bool { return w.healed.up[n.id] })
	w.healed.noteSet(w.now, w.members.sets[len(w.members.sets)-1])
	return !w.healed.undone
}

func (w *world) soundKeys() map[chain.Key]bool {
	sound := map[chain.Key]bool{}
	for _, n := range w.nodes {
		sound[n.id] = !n.faulty() && !n.retired
	}
	return sound
}

// healQuorum ends every fault, and then takes away as many honest nodes as the
// sets can spare. Byzantine validators carry on. It returns what can now be demanded.
func (w *world) healQuorum() demand {
	w.endFaults()
	w.demandRecovery()
	c, up := w.scheduler.heal, w.soundKeys()
	quorumOfAll := func(sets []*chain.Set) bool {
		return !slices.ContainsFunc(slices.Concat(sets, []*chain.Set{w.members.latest()}, w.members.resized(w.members.stakes)), func(set *chain.Set) bool {
			return !set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return up[key] }))
		})
	}
	// A restore may have lost the proof of a final block. The set before that block must then save its notice again.
	required := w.model.checkpoint().Cursor
	if w.group != nil {
		required = w.anchor.authority.Log().Required()
	}
	owed, sets := payments, slices.Compact(slices.Clone(w.members.sets[min(w.model.ledgerHolders(), required):]))
	if !quorumOfAll(sets) || choose(c, "blocks_only", w.dice.chance(0.3)) {
		owed, sets = blocks, slices.Compact(slices.Clone(w.members.sets[min(w.model.checkpoint().SetCursor, required):]))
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
		up[n.id] = false
		if needless := quorumOfAll(sets); c.includes("absent", n, needless && w.dice.chance(spare)) && needless {
			absent = append(absent, n)
		} else {
			up[n.id] = was
			n.start()
		}
	}
	w.connect(func(n *node) bool { return up[n.id] })
	w.note("quorum healed", "without", absent)
	w.healed = healedQuorum{up: up, at: w.now}
	for _, n := range absent {
		if c.includes("crashed", n, w.dice.chance(0.5)) {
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

// ledgerHolders returns the cursor of the set that signed for the newest anchored fresh batch.
func (m *model) ledgerHolders() uint64 {
	for height := len(m.anchored) - 1; height > 0; height-- {
		if block := m.anchored[height]; !block.Carrying && block.Tip != m.anchored[height-1].Tip {
			return block.SetCursor
		}
	}
	return 0
}

// demandRecovery covers the runs in which the quorum needs validators that have lost a disk. With
// every honest node up, fresh batches must anchor again, though that may take a renewal.
func (w *world) demandRecovery() {
	quorumOfAll := func(counts func(*node) bool) bool {
		return !slices.ContainsFunc(w.members.sets[w.model.ledgerHolders():], func(set *chain.Set) bool {
			return !set.IsQuorum(set.StakeOf(func(key chain.Key) bool {
				return len(w.byKey[key]) > 0 && !w.byKey[key][0].retired && counts(w.byKey[key][0])
			}))
		})
	}
	sound, willRecover := func(n *node) bool { return !n.faulty() }, func(n *node) bool { return !n.untrusted() }
	if quorumOfAll(sound) || !quorumOfAll(willRecover) || w.plan.signatureTime > 0 {
		return
	}
	w.note("quorum needs lost disks")
	for _, n := range w.nodesWhere((*node).honest) {
		n.start()
	}
	w.connect(func(n *node) bool { return willRecover(n) && !n.retired })
	m, from := w.model, w.model.checkpoint().Tip.Seq
	if !w.runUntil(anchoringLimit, func() bool { return !m.checkpoint().Carrying && m.checkpoint().Tip.Seq > from }) {
		w.fail(checkAnchoring, "with lost disks, the checkpoint is %s\n%s", describeBlock(m.checkpoint()), w.describeNodes())
	}
}

// releaseLeavers switches off each honest node that has left, as soon as its status lets it go.
func (w *world) releaseLeavers() {
	posted := uint64(len(w.model.postedIn))
	for _, n := range w.nodes {
		wasSeated := slices.ContainsFunc(w.members.distinct, func(set *chain.Set) bool { return set.Has(n.id) })
		if !wasSeated || isMember(n) || n.faulty() || !n.running() {
			continue
		}
		if s := n.process.replica.Status(); !s.MayStop || s.Registrations < posted {
			continue
		}
		if w.members.sets[w.model.ledgerHolders()].Has(n.id) {
			w.fail("a leaver stays while it is needed", "%s may stop at the checkpoint %s", n, describeBlock(w.model.checkpoint()))
		}
		w.note("leaver released", n)
		n.kill()
		n.retired = true
	}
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
