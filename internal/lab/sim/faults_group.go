package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/disk"
)

// wholeLimit covers a restore that must listen for a set which its backup does not know, and then skip a gap.
const wholeLimit = 90 * time.Second

// memberFaults leave a majority of the disks whole. Those that harm only a minority must bring no roll call.
var memberFaults = map[string]fault{
	"member killed":               onMember(func(m *anchorMember) func() { m.kill(); return m.start }),
	"member rebooted":             onMember(func(m *anchorMember) func() { m.cutPower(); return m.start }),
	"member frozen":               onMember(func(m *anchorMember) func() { return set(&m.frozen, true) }),
	"member cut off":              onMember(func(m *anchorMember) func() { return set(&m.severed, true) }),
	"member slow":                 onMember(slowMember),
	"member wiped":                onMember(func(m *anchorMember) func() { m.putBack(emptyDisks()); return m.start }),
	"member put back":             onMember(func(m *anchorMember) func() { m.putBack(m.oldDisks()); return m.start }),
	"member crash between writes": onMember(lightMemberFuse),
	"members lose messages":       func(w *world) func() { return set(&w.group.loss, chooseFrom(w, "share", 0.02, 0.2)) },
	"all members killed":          onGroup((*anchorGroup).killAll),
	"member replaced":             replaceMember,
	"registrations in flight":     registerInFlight,
}

// disasters cut the power of a majority, or take its disks.
var disasters = map[string]fault{
	"power cut":                    onGroup((*anchorGroup).cutPower),
	"power cut with an old disk":   onGroup((*anchorGroup).cutPowerWithAnOldDisk),
	"power cut, and one stays off": cutPowerWithALatecomer,
	"every disk lost":              loseEveryDisk,
}

var (
	memberFaultNames = slices.Sorted(maps.Keys(memberFaults))
	disasterNames    = slices.Sorted(maps.Keys(disasters))
)

func faultNamed(name string) fault {
	for _, table := range []map[string]fault{memberFaults, disasters, signerFaults, outages} {
		if f := table[name]; f != nil {
			return f
		}
	}
	return faults[name]
}

// withGroup turns a plan into one whose anchor has members, and faults of them.
func withGroup(p plan) plan {
	d := newDice(p.seed, 7)
	p.anchors, p.anchorLatency = pick(d, 1, 3, 3, 3, 3, 5), pick[time.Duration](d, 2, 2, 10, 50)*time.Millisecond
	p.anchorSkew = pick(d, 0, 100*time.Millisecond, time.Second)
	// A poll pays the lag for each notice and for each entry.
	p.validators, p.maxLag, p.manyLostDisks = max(p.validators, 4), min(p.maxLag, time.Second), false
	p.maxValidators = max(p.maxValidators, p.validators)
	p.chaos += d.span(0, 30*time.Second)
	p.faults = slices.DeleteFunc(someOf(d, p.faults, 0.5), func(name string) bool {
		return name == "anchor outage" || name == "anchor crash between writes"
	})
	ours := someOf(d, memberFaultNames, pick(d, 0.4, 0.8))
	if p.anchors == 1 {
		ours = slices.DeleteFunc(ours, func(name string) bool { return strings.Contains(name, "member") })
	}
	hasDisasters := p.anchors == 1 || d.chance(0.5)
	if hasDisasters || slices.Contains(ours, "all members killed") {
		// A roll call waits for each set that may be signing, so none may be gone for good.
		p.faults, p.leaversGo = slices.DeleteFunc(p.faults, func(name string) bool { return name == "dead old set" }), false
	}
	if hasDisasters {
		// Nor may the members that a backup names.
		ours = slices.DeleteFunc(ours, func(name string) bool { return name == "member replaced" })
		ours = append(ours, someOf(d, disasterNames, 0.7)...)
	}
	p.faults = slices.Concat(p.faults, ours, ours)
	return p
}

func (g *anchorGroup) each(do func(*anchorMember)) {
	for _, m := range g.members {
		do(m)
	}
}

// unsound counts the members that a fault is harming, or that have yet to get their vote back.
func (g *anchorGroup) unsound() (count int) {
	for _, m := range g.members {
		if m.harmed || !m.votes() {
			count++
		}
	}
	return count
}

// isWhole also ends the leave for a roll call.
func (g *anchorGroup) isWhole() bool {
	whole := g.unsound() == 0 && !g.replacing && g.signs() && !slices.ContainsFunc(g.members, func(m *anchorMember) bool { return !m.life.View().Stage.Signs() })
	g.checks.mayCall = g.checks.mayCall && !whole
	return whole
}

func (g *anchorGroup) isSpared() bool { return g.spared || g.w.chooser.missed() }

func (g *anchorGroup) backUpSome() {
	g.each(func(m *anchorMember) {
		if m.backup == nil || g.w.dice.chance(0.2) {
			m.takeBackup()
		}
	})
}

func (m *anchorMember) oldDisks() memberDisks {
	if m.backup == nil {
		return emptyDisks()
	}
	return *m.backup
}

func (g *anchorGroup) chooseMember() *anchorMember {
	// The group has one more while a member is being replaced.
	return g.members[choose(g.w.chooser, "on", g.w.dice.IntN(len(g.members)))%len(g.members)]
}

// onMember aims at the leader half the time.
func onMember(harm func(*anchorMember) (undo func())) fault {
	return func(w *world) func() {
		g, m := w.group, w.group.chooseMember()
		if leader := g.leader(); leader != nil && choose(w.chooser, "on_leader", w.dice.chance(0.5)) {
			m = leader
		}
		if g.isWhole(); g.spared || m.harmed || !m.votes() || 2*(g.unsound()+1) >= w.plan.anchors {
			return nil
		}
		w.tracef("  on %s", m)
		m.harmed = true
		undo := harm(m)
		return func() { undo(); m.harmed = false }
	}
}

func slowMember(m *anchorMember) func() {
	return set(&m.slowness, choose(m.g.w.chooser, "slowness", m.g.w.dice.span(0, 2*time.Second)))
}

func lightMemberFuse(m *anchorMember) func() {
	m.fuse = &fuse{changes: choose(m.g.w.chooser, "writes", m.g.w.dice.IntN(8)), err: errPowerCut}
	return func() { m.fuse = nil; m.start() }
}

// onGroup stops every member of a whole group, and starts them within a second of each other.
func onGroup(stop func(*anchorGroup)) fault {
	return func(w *world) func() {
		g := w.group
		if !g.isWhole() || g.isSpared() {
			return nil
		}
		stop(g)
		return func() { g.each(func(m *anchorMember) { w.after(w.dice.span(0, time.Second), m.start) }) }
	}
}

func (g *anchorGroup) killAll() {
	g.checks.mayCall = true
	g.each((*anchorMember).kill)
}

func (g *anchorGroup) cutPower() {
	g.checks.mayCall = true
	g.each((*anchorMember).cutPower)
}

// cutPowerWithALatecomer has a bare majority go on without the leader, which alone may have signed the last change.
func cutPowerWithALatecomer(w *world) func() {
	g := w.group
	if !g.isWhole() || g.isSpared() || len(g.members) == 1 {
		return nil
	}
	late := g.leader()
	g.cutPower()
	g.each(func(m *anchorMember) {
		if m != late {
			m.start()
		}
	})
	return func() { w.after(w.dice.span(0, 10*time.Second), late.start) }
}

// replaceMember goes on by itself, under whatever other faults come.
func replaceMember(w *world) func() {
	g := w.group
	if !g.isWhole() || g.isSpared() {
		return nil
	}
	old, url := g.chooseMember(), memberURL(g.made)
	fresh := g.addMember(group.Roster{})
	fresh.start()
	g.replacing = true
	var goOn func()
	goOn = func() {
		if leader := g.leader(); leader != nil {
			leader.do(func(life *memberLife) { // a refused change is asked for again
				switch status := life.raft.Status(); {
				case !status.Roster.Seat(fresh.name).Votes:
					_ = life.raft.Add(fresh.name, url)
				case status.Roster.Has(old.name):
					_ = life.raft.Remove(old.name)
				default:
					g.replacing = status.Changing
				}
			})
		}
		if g.replacing {
			w.after(retryAnchor, goOn)
			return
		}
		old.kill()
		g.members = slices.DeleteFunc(g.members, func(m *anchorMember) bool { return m == old })
	}
	goOn()
	return func() {}
}

// cutPowerWithAnOldDisk spares a single anchor's, since that would be a restore.
func (g *anchorGroup) cutPowerWithAnOldDisk() {
	if g.cutPower(); len(g.members) > 1 {
		m := g.chooseMember()
		m.putBack(m.oldDisks())
	}
}

// loseEveryDisk strikes soon, if it can while some entry has yet to reach a quorum. Nodes that hold that entry may miss the roll call.
func loseEveryDisk(w *world) func() {
	g, ended, restart := w.group, false, func() {}
	if !g.isWhole() || g.isSpared() {
		return nil
	}
	patience := w.now.Add(chooseFrom(w, "patience", 0, 3*time.Second, 3*time.Second))
	awaitsHolder := choose(w.chooser, "waits_for_a_holder", w.dice.chance(0.6))
	c := w.chooser
	var strike func()
	strike = func() {
		safe, mayLose := w.copiedEntries()
		holders := w.nodesWhere(func(n *node) bool { return n.running() && n.process.replica.Poll.Copy.Saved() > safe })
		switch isEarly := safe == w.model.entries || (awaitsHolder && len(holders) == 0); {
		case ended || !g.isWhole():
		case !mayLose || (isEarly && w.now < patience):
			w.after(w.dice.span(time.Millisecond, 20*time.Millisecond), func() { w.during(c, strike) })
		default:
			w.note("restore", safe, "of", w.model.entries, "entries are copied")
			g.checks.mayLoseFrom = safe
			if restart = onGroup((*anchorGroup).restoreAll)(w); choose(c, "holders_crash", w.dice.chance(0.7)) {
				for _, n := range holders {
					w.after(choose(c, "holders_down_for", w.dice.span(15*time.Second, 25*time.Second)), w.untilHealed(crash(n)))
				}
			}
		}
	}
	strike()
	return func() { ended = true; restart() }
}

// copiedEntries counts those that a quorum has saved, and so any restore keeps. It also reports that the model could
// bear to lose the rest, which holds if those change no set, fork or signer. No final block may be lost with them.
func (w *world) copiedEntries() (safe uint64, mayLoseRest bool) {
	log := w.anchor.authority.Log()
	set := log.SetAt(log.Registrations())
	if log.Checkpoint().SetCursor < log.Registrations() {
		return 0, false
	}
	for safe = log.Len(); !set.IsQuorum(set.StakeOf(func(key chain.Key) bool {
		return slices.ContainsFunc(w.byKey[key], func(n *node) bool {
			return n.running() && !n.faulty() && n.process.replica.Poll.Copy.Saved() >= safe && !w.group.checks.lost[n.process.replica.Anchor().Hash()]
		})
	})); safe-- {
		if e := w.model.log[safe-1]; safe == 1 || e.ForkBlock != nil || (e.Proof == nil && e.Epoch == nil && !e.IsRuleStep() && !isEscrowStep(&e) && e.Handover() == nil) {
			return 0, false
		}
	}
	return safe, true
}

func (g *anchorGroup) restoreAll() {
	g.checks.mayCall = true
	g.each(func(m *anchorMember) {
		old := m.oldDisks()
		switch chooseFrom(g.w, "disks_of_"+m.String(), "old", "old", "old log", "empty") {
		case "old":
			m.putBack(old)
		case "old log":
			m.putBack(memberDisks{old.log, disk.NewMemory()})
		default:
			m.putBack(emptyDisks())
		}
	})
}

// registerInFlight has validators register their present stakes again for a while, so that a leader may fail with one
// in flight. Any other stake, however small, could tip a set's budget of faults.
func registerInFlight(w *world) func() {
	client, on := &anchorClient{w.group, w.dice.IntN(len(w.group.members))}, true
	var post func()
	post = func() {
		if !on {
			return
		}
		w.withAny(isMember, func(n *node) {
			r := chain.Registration{Stake: w.members.stakeOf(n.id), Address: peerAddress, Nonce: w.members.nonces[n.id]}
			r.Sign(w.chainID, n.key)
			client.register(r)
		})
		w.after(w.dice.span(0, 300*time.Millisecond), post)
	}
	post()
	return func() { on = false }
}

// demandWholeGroup ends every fault and starts every node. Then each member must vote, with no operator.
func (w *world) demandWholeGroup() {
	w.endFaults()
	for _, n := range w.nodes {
		if !n.unborn {
			n.start()
		}
	}
	if !w.runUntil(wholeLimit, w.group.isWhole) {
		w.fail("the group mends itself", "%s\n%s", w.group.describe(), w.describeNodes())
	}
}

func (g *anchorGroup) describe() string {
	var text strings.Builder
	g.each(func(m *anchorMember) {
		status := group.Status{Role: "down"}
		if m.life != nil {
			status = m.life.raft.Status()
			status.Waiting += "; " + m.life.View().Waiting
		}
		fmt.Fprintf(&text, "%s is %s (%s) ", m, status.Role, status.Waiting)
	})
	return text.String()
}
