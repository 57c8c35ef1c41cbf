package sim

import (
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

// A fault does harm, and returns the call that ends it, or nil if the run allows no such harm now.
type fault func(w *world) (undo func())

var faults = map[string]fault{
	"crash":                   onNode((*node).running, crash),
	"crash between writes":    onNode((*node).running, func(n *node) func() { return lightFuse(n, errPowerCut) }),
	"crash loop":              onNode((*node).running, crashLoop),
	"crash many":              crashMany,
	"full disk":               onNode((*node).running, func(n *node) func() { return lightFuse(n, errDiskFull) }),
	"slow disk":               onNode((*node).running, slowDisk),
	"pause":                   onNode((*node).running, pause),
	"wipe data":               onNode(mayLoseDisk, func(n *node) func() { n.replaceDisks(disk.NewMemory(), nil); return n.start }),
	"wipe data and signer":    onNode(mayLoseDisk, wipe),
	"restore data":            onNode(mayRestore, func(n *node) func() { n.replaceDisks(n.backup.data.Clone(), nil); return n.start }),
	"restore data and signer": onNode(mayRestore, restore),
	"wipe signer":             onNode(mayLoseDisk, wipeSigner),
	"wipe in mid-height":      onNode(mayLoseDisk, wipeInMidHeight),
	"wipe and relay":          onNode(mayLoseDisk, wipeAndRelay),
	"damaged file":            onNode(mayLoseDisk, damageFile),
	"wild clock":              onNode(func(n *node) bool { return mayHarm(n, &n.wildClock) }, wildClock),

	"partition": func(w *world) func() {
		return w.cut(w.victims(), false, choose(w.chooser, "noticed", w.dice.chance(0.7)))
	},
	"one-way partition": func(w *world) func() {
		return w.cut(w.victims(), true, choose(w.chooser, "noticed", w.dice.chance(0.3)))
	},
	"loss":           func(w *world) func() { return set(&w.loss, chooseFrom(w, "share", 0.02, 0.2, 0.6)) },
	"repeats":        func(w *world) func() { return set(&w.repeats, 0.3) },
	"delay":          func(w *world) func() { return set(&w.jitter, chooseFrom(w, "up_to", time.Second/2, 3*time.Second)) },
	"selective loss": selectiveLoss,

	"anchor lag":                  onNode((*node).running, anchorLag),
	"anchor unreachable":          onNode((*node).running, cutFromAnchor),
	"anchor outage":               func(w *world) func() { w.stopAnchor(); return w.startAnchor },
	"anchor crash between writes": lightAnchorFuse,
	"held proofs":                 (*world).holdProofs,

	"join":          onNode(func(n *node) bool { return n.w.members.stakeOf(n.id) == 0 && !n.retired }, join),
	"leave":         onNode(isMember, func(n *node) func() { return posted(n.w.register(n.key, 0)) }),
	"stake change":  onNode(isMember, func(n *node) func() { return posted(n.w.register(n.key, n.w.chooseStake())) }),
	"payment burst": func(w *world) func() { w.payInBulk(w.chooseSize(5, 40)); return func() {} },
	"flood":         func(w *world) func() { w.flood(w.chooseSize(10, 60)); return func() {} },
	"new set":       func(w *world) func() { return posted(w.mayReplaceSet() && len(w.replaceSet()) > 0) },
	"dead old set":  killOldSet,
	"another reset": func(w *world) func() { w.provokeReset(); return func() {} },
}

var faultNames = slices.Sorted(maps.Keys(faults))

func onNode(eligible func(*node) bool, harm func(*node) func()) fault {
	return func(w *world) (undo func()) {
		if c := w.chooser; c.missed() && c.saved["on"] == nil { // no node was eligible
			return nil
		}
		w.withChosen("on", eligible, func(n *node) {
			w.tracef("  on %s", n)
			undo = harm(n)
		})
		return undo
	}
}

// set changes a setting until it is put back to zero.
func set[T any](setting *T, value T) (undo func()) {
	*setting = value
	return func() { *setting = *new(T) }
}

func posted(ok bool) (undo func()) {
	if ok {
		return func() {}
	}
	return nil
}

func (w *world) someNodes() []*node {
	return shuffled(w.dice, w.nodes)[:w.dice.between(1, max(1, len(w.nodes)-1))]
}

func (w *world) victims() []*node { return w.chooseNodes("on", w.someNodes()) }

func isMember(n *node) bool    { return n.w.members.stakeOf(n.id) > 0 }
func mayLoseDisk(n *node) bool { return mayHarm(n, &n.lostData) }
func mayRestore(n *node) bool {
	return n.backup != nil && n.exposure() != signersMemory && mayLoseDisk(n)
}

func mayHarm(n *node, mark *bool) bool { return n.running() && n.honest() && n.w.affords(mark) }

// selectiveLoss keeps one step of consensus, and the news of its outcome, from some nodes.
func selectiveLoss(w *world) func() {
	victims, step := w.victims(), chooseFrom(w, "step", chain.Propose, chain.Prevote, chain.Precommit)
	return w.drop(func(_, to *node, m *wire.Message) bool { return carries(m, step) && slices.Contains(victims, to) })
}

func carries(m *wire.Message, step chain.Step) bool {
	return (step == chain.Propose && m.Proposal != nil) || (step == chain.Prevote && m.Valid != nil) ||
		(step == chain.Precommit && len(m.Commits) > 0) ||
		slices.ContainsFunc(m.Votes, func(v chain.Vote) bool { return v.Step == step && !v.Value.IsZero() })
}

func lightAnchorFuse(w *world) func() {
	return set(&w.anchor.fuse, &fuse{changes: choose(w.chooser, "writes", w.dice.IntN(3)), err: errPowerCut})
}

func anchorLag(n *node) func() {
	c := n.w.chooser
	n.lag = choose(c, "lag", n.w.dice.span(0, 10*time.Second))
	return func() {
		n.lag = choose(c, "lag_after", n.w.dice.span(0, n.w.plan.maxLag))
		n.askAnchorAgain()
	}
}

func cutFromAnchor(n *node) func() {
	n.cutFromAnchor = true
	return func() {
		n.cutFromAnchor = false
		n.askAnchorAgain()
	}
}

func (n *node) askAnchorAgain() {
	if n.running() {
		n.process.hasHead = false
		n.w.readAnchor(n.process)
	}
}

func (w *world) chooseStake() chain.Stake { return choose(w.chooser, "stake", w.drawStake()) }

func (w *world) chooseSize(low, high int) int {
	return choose(w.chooser, "size", w.dice.between(low, high))
}

func join(n *node) func() {
	if !n.w.register(n.key, n.w.chooseStake()) {
		return nil
	}
	return n.start
}

func (w *world) mayReplaceSet() bool {
	return w.counts["fault: new set"]+w.counts["fault: dead old set"] < 2 &&
		slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.faulty() && !n.retired && !isMember(n) })
}

// killOldSet leaves the old validators off until the run's last stage.
func killOldSet(w *world) func() {
	if !w.mayReplaceSet() {
		return nil
	}
	left := w.replaceSet()
	for _, n := range left {
		n.retired = n.honest()
		if n.retired {
			n.cutPower()
		}
	}
	return posted(len(left) > 0)
}
