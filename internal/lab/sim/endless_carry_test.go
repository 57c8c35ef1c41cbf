package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// deadEnds certifies tips that lead nowhere, at heights from the given one on.
func (o *oldSet) deadEnds(count int, from chain.Height) (certs []chain.Certificate) {
	for i := range chain.Height(count) {
		certs = append(certs, o.certifyAs(chain.Prevote, chain.BatchRef{ID: chain.Digest("dead end", nil, uint64(from+i))}, from+i))
	}
	return certs
}

// unmade certifies a batch that nobody can supply.
func (o *oldSet) unmade(heightsOn chain.Height) chain.Certificate {
	return o.certify(chain.BatchRef{ID: chain.Digest("unmade", nil, uint64(heightsOn)), Seq: o.tip.Seq + 1000}, heightsOn)
}

// script reports by the time since the first report. It calls prepare then, once the old fork has ended.
func (o *oldSet) script(prepare func(), reported func(to *node, since time.Duration) []chain.Certificate) {
	var began chain.Time
	o.reported = func(to *node) []chain.Certificate {
		if began == 0 {
			began, o.tip = o.w.now, o.w.model.forks[0].head.Tip
			prepare()
		}
		return reported(to, o.w.now.Sub(began))
	}
}

// needTheSmallest stops a third of a new set of five, so the quorum needs its first, which has under 1% of the turns.
func (o *oldSet) needTheSmallest() {
	for i, stake := range []chain.Stake{300, 7333, 7333, 7333, 11000} {
		o.w.expect(o.w.post(o.w.nodes[4+i].key, stake), "the anchor refused a stake")
	}
	o.w.nodes[8].kill()
}

// withControl plays an attack on a new set, and its control.
func withControl(t *testing.T, size int, attack func(o *oldSet, hostile bool)) {
	t.Parallel()
	for _, hostile := range []bool{false, true} {
		t.Run(fmt.Sprint("hostile=", hostile), func(t *testing.T) {
			once(t, 0, newSetOf(size), func(w *world) { w.sufferOldSet(t, func(o *oldSet) { attack(o, hostile) }, false) })
		})
	}
}

// Each new batch is certified below a dead end, and so never becomes the best. The control has no dead end.
func TestNewBatchesUnderADeadEndCannotKeepACarryOpen(t *testing.T) {
	needsFaultsTag(t)
	withControl(t, 4, func(o *oldSet, hostile bool) {
		var top, next []chain.Certificate
		var answered chain.Height
		o.script(func() {
			if hostile {
				top = o.deadEnds(1, 1<<20)
			}
		}, func(*node, time.Duration) []chain.Certificate { return top })
		z := o.nodes[0]
		// It answers each carry with a certificate for one batch more.
		o.w.drop(func(from, _ *node, m *wire.Message) bool {
			if p := m.Proposal; p != nil && !from.byzantine && p.Header.Fork == 1 && p.Header.Carrying && p.Header.Tip == o.tip && answered != p.Header.Height {
				o.tip, answered = o.extend(1), p.Header.Height
				next = append(slices.Clone(top), o.certify(o.tip, 100+chain.Height(o.tip.Seq)))
				o.w.after(0, func() {
					each(o.w.nodes[4:], func(to *node) { o.send(z, to, &wire.Message{Report: &wire.Report{Fork: 1, Orphans: next}}) })
				})
			}
			return false
		})
	})
}

// One of five is down. Each of the others is sent hidden batches when the one before has used up its waits,
// and has no room for them earlier. In the control all get theirs at once.
func TestVotersWaitsDoNotAddUp(t *testing.T) {
	needsFaultsTag(t)
	withControl(t, 5, func(o *oldSet, hostile bool) {
		o.w.nodes[8].kill()
		lists := map[*node][]chain.Certificate{}
		o.script(func() {
			for i, n := range o.w.nodes[4:8] {
				from := 1000 * chain.Height(i+1)
				lists[n] = append(o.deadEnds(8, from), o.unmade(from+10), o.unmade(from+11), o.unmade(from+12))
			}
		}, func(to *node, since time.Duration) []chain.Certificate {
			if i := slices.Index(o.w.nodes[4:8], to); hostile && since < time.Duration(i)*22*time.Second {
				return lists[to][:8]
			}
			return lists[to]
		})
	})
}

// The smallest validator holds a branch that the others have no room for. In the control they have.
func TestAVoterNeedsNoTurnToGetItsOrphansCarried(t *testing.T) {
	withControl(t, 5, func(o *oldSet, hostile bool) {
		o.needTheSmallest()
		var full []chain.Certificate
		if hostile {
			full = o.deadEnds(8, 60)
		}
		o.showABranchToOne(full)
	})
}

// showABranchToOne holds the carry open, and then gives the new set's first validator a branch, and the rest other certificates.
func (o *oldSet) showABranchToOne(others []chain.Certificate) {
	var opening, branch []chain.Certificate
	o.script(func() {
		opening, branch = []chain.Certificate{o.unmade(40)}, []chain.Certificate{o.certify(o.extend(5), 50)}
	}, func(to *node, since time.Duration) []chain.Certificate {
		switch {
		case since < 2*time.Second:
			return opening
		case to == o.w.nodes[4]:
			return branch
		}
		return others
	})
}

// The new set holds two branches. Whenever one is proposed, the other gets a higher certificate. The control stops after the first.
func TestRivalBranchesCannotOutbidEachOtherForEver(t *testing.T) {
	withControl(t, 4, func(o *oldSet, hostile bool) {
		var tips [2]chain.BatchRef
		var opening []chain.Certificate
		height, z := chain.Height(100), o.nodes[0]
		raise := func(branch int) {
			height++
			m := &wire.Message{Report: &wire.Report{Fork: 1, Orphans: []chain.Certificate{o.certify(tips[branch], height)}}}
			each(o.w.nodes[4:], func(to *node) { o.send(z, to, m) })
		}
		o.script(func() {
			tips = [2]chain.BatchRef{o.extend(1), o.build(o.tip, o.w.now).Header.Ref()}
			opening = []chain.Certificate{o.unmade(40), o.certify(tips[0], 50), o.certify(tips[1], 51)}
		}, func(*node, time.Duration) []chain.Certificate { return opening })
		// The proposal takes 50 ms, which stands in for the timing that the old set would choose.
		var seen chain.Position
		late := map[*wire.Message]bool{}
		o.w.drop(func(from, to *node, m *wire.Message) bool {
			p := m.Proposal
			if p == nil || from.byzantine || to.byzantine || late[m] || !slices.Contains(tips[:], p.Header.Tip) || (!hostile && height > 100) {
				return false
			}
			if at := p.Vote().Position; at != seen {
				seen = at
				o.w.after(0, func() { raise(1 - slices.Index(tips[:], p.Header.Tip)) })
			}
			o.w.after(50*time.Millisecond, func() { late[m] = true; o.w.transmit(from.process, to, m) })
			return true
		})
	})
}

// After the carry, each voter of a bare quorum is promised orphans of its own in turn. Those holds must not add up.
func TestEachVoterHoldsPaymentsBackOnlyBriefly(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	once(t, 0, newSetOf(22), func(w *world) {
		w.sufferOldSet(t, func(o *oldSet) {
			each(w.nodes[19:], (*node).kill)
			o.eachWait = 6 * time.Second // a hold, and two blocks
			o.promiseEachInTurn(w.nodes[4:19])
		}, true)
	})
}

// The same, but the absent third of the new set lies, and tells each voter that it has read every orphan.
func TestLiarsInBothSetsCannotMakeHoldsAddUp(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	once(t, 0, newSetOf(22), func(w *world) {
		w.sufferOldSet(t, func(o *oldSet) {
			voters, z := w.nodes[4:19], w.takeOver(w.nodes[19:], func() bool { return false })
			var lie func()
			lie = func() {
				w.after(time.Second, lie)
				m := &wire.Message{Report: o.claimToHaveRead()}
				o.allowed[m] = true
				each(z.nodes, func(from *node) { each(voters, func(to *node) { z.send(from, to, m) }) })
			}
			lie()
			o.promiseEachInTurn(voters)
		}, true)
	})
}

// promiseEachInTurn shows each voter, for 6 s after the last, an orphan that only it has room for.
func (o *oldSet) promiseEachInTurn(voters []*node) {
	lists := map[*node][]chain.Certificate{}
	o.script(func() {
		for i, n := range voters {
			from := 1000 * chain.Height(i+1)
			lists[n] = append(o.deadEnds(8, from), o.unmade(from+6))
		}
	}, func(to *node, since time.Duration) []chain.Certificate {
		if i := slices.Index(voters, to); i >= 0 && since < time.Duration(i+1)*6*time.Second {
			return lists[to][:8]
		}
		return lists[to]
	})
}
