package sim

import (
	"encoding/json"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
)

const checkSuspension = "only the absent are suspended"

// outages last long enough for the anchor to suspend their victims, or to rescue the chain.
var outages = map[string]fault{
	"long outage":               outageBy(crash),
	"long outage, and no disks": outageBy(loseDisksIfAffordable),
	"long cut from the anchor":  outageBy(cutFromAnchor),
	"long partition":            outageBy(func(n *node) func() { return both(cutFromAnchor(n), n.w.cut([]*node{n}, false, true)) }),
}

// withOutages turns a plan with a group into one that suspends.
func withOutages(p plan) plan {
	d := newDice(p.seed, 11)
	p.protocol, p.leaversGo = release.Newest(), false
	p.validators = max(p.validators, pick(d, 4, 6, 7, 10))
	p.maxValidators = max(p.maxValidators, p.validators)
	p.chaos += d.span(time.Minute, 3*time.Minute)
	p.faultGap = max(p.faultGap, 4*time.Second)
	// A rescue needs 20 s with one leader and no other reset, so other faults are few.
	p.faults = slices.DeleteFunc(someOf(d, p.faults, 0.3), func(name string) bool { return name == "dead old set" })
	for range 2*len(p.faults) + 2 {
		p.faults = append(p.faults, pick(d, "long outage", "long outage", "long outage, and no disks", "long cut from the anchor", "long partition"))
	}
	return p
}

// outageBy outlasts the time that its fault is given. They seldom overlap, or no third of the stake would be left.
func outageBy(harm func(*node) func()) fault {
	return func(w *world) func() {
		if w.now < w.outageEnds {
			return nil
		}
		lasts := choose(w.chooser, "lasts", w.dice.span(18*time.Second, 60*time.Second))
		w.outageEnds = w.now.Add(lasts + w.dice.span(-10*time.Second, 20*time.Second))
		staked := shuffled(w.dice, w.nodesWhere(isMember))
		for _, n := range w.chooseNodes("on", staked[:len(staked)*pick(w.dice, 25, 50, 50, 60)/100]) {
			if n.running() && n.honest() {
				w.after(lasts, w.untilHealed(harm(n)))
			}
		}
		return func() {}
	}
}

func loseDisksIfAffordable(n *node) func() {
	if mayLoseDisk(n) {
		return wipe(n)
	}
	return crash(n)
}

func both(a, b func()) func() { return func() { a(); b() } }

func isList(e *anchor.Entry) bool { return e.Fact != nil && e.Fact.Kind == anchor.SuspendedKind }

func (m *model) keysOf(e *anchor.Entry) (keys []chain.Key) {
	var list []struct{ Key chain.Key }
	m.w.must(json.Unmarshal(e.Fact.Body, &list))
	for _, s := range list {
		keys = append(keys, s.Key)
	}
	return keys
}

// readSuspensions takes the list that the next registration brings. A key that it adds must have given some cause.
func (m *model) readSuspensions(e *anchor.Entry) {
	before := m.w.members.listed
	m.w.members.listed = m.keysOf(e)
	for _, key := range m.w.members.listed {
		if slices.Contains(before, key) {
			continue
		}
		m.w.note("suspended", m.w.byKey[key])
		for _, n := range m.w.byKey[key] {
			if n.honest() && n.presentFrom > 0 && m.w.now.Sub(n.presentFrom) > time.Minute && m.w.now.Sub(n.presentAt) < 5*time.Second {
				m.w.fail(checkSuspension, "%s has told the leader for %s that it can vote", n, m.w.now.Sub(n.presentFrom))
			}
		}
	}
	if slices.ContainsFunc(before, func(key chain.Key) bool { return !slices.Contains(m.w.members.listed, key) }) {
		m.w.note("suspension ended")
	}
}

// demandReturns wants every honest validator back in the set, once all is healed.
func (w *world) demandReturns() {
	w.await("a suspension ends by itself", func() string {
		for _, n := range w.nodesWhere((*node).honest) {
			if slices.Contains(w.members.listed, n.id) || w.isSuspendedAt(n, w.model.head().SetCursor) {
				return n.String() + " is suspended"
			}
		}
		return ""
	})
}

func (w *world) isSuspendedAt(n *node, cursor uint64) bool {
	set := w.members.sets[cursor]
	return !set.Has(n.id) && slices.ContainsFunc(set.Seated(), func(v chain.Validator) bool { return v.Key == n.id })
}

// notePoll follows a node's run of polls that a leader took, and in which it could vote.
func (n *node) notePoll(able bool) {
	switch now := n.w.now; {
	case !able:
		n.presentFrom = 0
	case n.presentFrom == 0 || now.Sub(n.presentAt) > 10*time.Second:
		n.presentFrom, n.presentAt = now, now
	default:
		n.presentAt = now
	}
}

// loseSuspensionsFrom takes back the lists and the rescue that a restore has lost.
func (m *model) loseSuspensionsFrom(kept uint64) {
	members := &m.w.members
	for _, e := range m.log[kept:] {
		switch {
		case e.IsRescue():
			m.forks = m.forks[:m.fork()]
		case e.Registration != nil && e.Registration.Key == chain.Key{}:
			m.postedIn, members.sets = m.postedIn[:len(m.postedIn)-1], members.sets[:len(members.sets)-1]
		}
	}
	members.listed = nil
	for _, e := range m.log[:kept] {
		if isList(&e) {
			members.listed = m.keysOf(&e)
		}
	}
}
