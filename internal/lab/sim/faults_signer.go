package sim

import (
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/replica/signer"
)

var signerFaults = map[string]fault{
	"signer crash":                 onSigner(anyNode, crashSigner),
	"signer crash between writes":  onSigner(anyNode, lightSignersFuse),
	"signer unreachable":           onSigner(anyNode, func(n *node) func() { return set(&n.signer.off, true) }),
	"signer's answers lost":        onSigner(anyNode, func(n *node) func() { return set(&n.signer.loss, chooseFrom(n.w, "share", 0.05, 0.5)) }),
	"power cut of node and signer": onSigner(anyNode, func(n *node) func() { n.cutPower(); n.signer.cutPower(); return n.start }),
	"signer wiped":                 onSigner(mayLoseDisk, func(n *node) func() { return n.replaceSigner(image{nil, disk.NewMemory(), disk.NewMemory()}) }),
	"signer restored":              onSigner(mayRestoreSigner, restoreSigner),
	"node restored with memory":    onSigner(mayRestoreNodesMemory, restoreWithMemory),
	"both restored":                onSigner(func(n *node) bool { return n.exposure() == disksOnly && mayRestoreSigner(n) }, restoreBoth),
	"fight for the lease":          onSigner(func(n *node) bool { return n.ownKey == nil && mayLoseDisk(n) }, fightForLease),
	"node cut from its signer":     onSigner(anyNode, func(n *node) func() { return set(&n.cutFromSigner, true) }),
	"handover":                     onSigner((*node).standsBy, func(n *node) func() { return set(&n.signer.handOver, true) }),
	"active node lost":             onSigner(func(n *node) bool { return n.ownKey != nil && !n.standsBy() }, crash),
}

var signerFaultNames = slices.Sorted(maps.Keys(signerFaults))

// withSigners gives each honest node a signer, and adds faults of those.
func withSigners(p plan) plan {
	d := newDice(p.seed, 13)
	p.signers, p.newHomes, p.neverRestored = true, true, d.chance(0.3)
	p.standbys = min(d.IntN(4), p.validators)
	p.spares += p.standbys
	p.faults = append(someOf(d, p.faults, 0.3), someOf(d, signerFaultNames, 0.7)...)
	return p
}

func anyNode(*node) bool { return true }

func onSigner(eligible func(*node) bool, harm func(*node) func()) fault {
	return onNode(func(n *node) bool { return n.signer != nil && n.running() && eligible(n) }, harm)
}

// An exposure is what may happen to a validator. No rule can save one whose two machines go back to one write
// with a memory, or whose standby takes over from a signer that has gone back with its own.
type exposure int

const (
	disksOnly exposure = iota
	nodesMemory
	signersMemory
)

func (n *node) exposure() exposure {
	if n.signer == nil || n.w.plan.neverRestored {
		return nodesMemory
	}
	if n.signer.standbys {
		return exposure(n.signer.index % 2)
	}
	return exposure(n.signer.index % 3)
}

func mayRestoreSigner(n *node) bool {
	return n.exposure() != nodesMemory && n.backup != nil && mayLoseDisk(n)
}

func mayRestoreNodesMemory(n *node) bool { return n.exposure() == nodesMemory && mayRestore(n) }

func crashSigner(n *node) func() {
	pick(n.w.dice, n.signer.kill, n.signer.cutPower)()
	return set(&n.signer.off, true)
}

func lightSignersFuse(n *node) func() {
	return set(&n.signer.fuse, &fuse{changes: choose(n.w.chooser, "writes", n.w.dice.IntN(6)), err: errPowerCut})
}

func (n *node) replaceSigner(i image) func() {
	n.signer.become(i)
	n.markLoss()
	return func() {}
}

func restoreSigner(n *node) func() {
	old := n.backup.signer.clone()
	if n.exposure() == signersMemory {
		n.w.note("signer restored with its memory", n)
	} else {
		old.memory = pick(n.w.dice, disk.NewMemory(), n.signer.memory)
	}
	return n.replaceSigner(old)
}

func (n *node) become(i image) {
	n.replaceDisks(i.data, i.signerDisk)
	n.memory = i.memory
}

func restoreWithMemory(n *node) func() {
	n.become(n.backup.whole.clone())
	return n.start
}

func restoreBoth(n *node) func() {
	restoreSigner(n)
	return restore(n)
}

// fightForLease has a second machine apply all the time, while the first is now and then out of the signer's reach.
// The two change places whenever it wins, so that the loser applies in turn, from its disks and memory as they are.
func fightForLease(n *node) func() {
	w, over := n.w, false
	rival := image{disk.NewMemory(), disk.NewMemory(), disk.NewMemory()}
	if n.exposure() != signersMemory && w.dice.chance(0.5) {
		rival.data, rival.signerDisk = n.data.Clone(), n.signerDisk.Clone()
	}
	var try func()
	try = func() {
		if over {
			return
		}
		if p := n.process; p != nil && !p.paused && w.dice.chance(0.1) {
			w.after(w.dice.span(0, time.Second), pause(n))
		}
		if mayLoseDisk(n) && n.wins(rival) {
			w.note("the lease changed hands", n)
			winner := rival
			rival = n.image()
			n.become(winner)
			n.start()
		}
		w.after(signer.RenewEvery, try)
	}
	try()
	return func() { over = true }
}

func (n *node) wins(rival image) bool {
	_, granted := n.apply(rival.signerDisk, rival.memory)
	return granted
}
