package sim

import (
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

func crash(n *node) func() {
	if chooseFrom(n.w, "power_cut", false, true) {
		n.cutPower()
	} else {
		n.kill()
	}
	return n.start
}

func crashMany(w *world) func() {
	victims := slices.DeleteFunc(w.chooseNodes("on", pick(w.dice, w.nodes, w.someNodes())), func(n *node) bool { return !n.running() })
	for _, n := range victims {
		n.cutPower()
	}
	return func() {
		for _, n := range victims {
			n.start()
		}
	}
}

func lightFuse(n *node, err error) func() {
	f := &fuse{changes: choose(n.w.chooser, "writes", n.w.dice.IntN(12)), err: err}
	n.fuse = f
	return func() {
		if n.fuse == f {
			n.fuse = nil
		}
	}
}

func crashLoop(n *node) func() {
	lightFuse(n, errPowerCut)
	n.crashLooping = true
	return func() { n.crashLooping, n.fuse = false, nil }
}

func slowDisk(n *node) func() {
	return set(&n.process.slowness, chooseFrom(n.w, "up_to", time.Second/5, time.Second))
}

func pause(n *node) func() {
	n.process.paused = true
	return n.process.resume
}

func wipe(n *node) func() {
	n.replaceDisks(disk.NewMemory(), disk.NewMemory())
	return n.start
}

// wipeAndRelay starts an empty node that only its peers can give the anchor's log.
func wipeAndRelay(n *node) func() {
	n.replaceDisks(disk.NewMemory(), nil)
	n.w.untilHealed(cutFromAnchor(n)) // it heeds its peers only after a wait, which outlasts most faults
	return n.start
}

func wipeSigner(n *node) func() {
	n.cutPower()
	n.signerDisk = disk.NewMemory()
	n.markLoss()
	return n.start
}

// wipeInMidHeight holds a height open, so that the node comes back to one that it has
// voted at. It then sees no proposal, and may not reach the peers that have its votes.
func wipeInMidHeight(n *node) func() {
	w, wiped, over := n.w, false, false
	c, hidden := w.chooser, w.chooseNodes("hidden", pick(w.dice, nil, w.someNodes()))
	heal := w.drop(func(from, to *node, m *wire.Message) bool {
		return carries(m, chain.Precommit) || (wiped && to == n && (m.Proposal != nil || slices.Contains(hidden, from)))
	})
	w.after(choose(c, "wipe_after", w.dice.span(0, 2*time.Second)), func() {
		if wiped = !over && mayLoseDisk(n); wiped {
			harm := wipe
			if choose(c, "signer_only", pick(w.dice, false, true)) {
				harm = wipeSigner
			}
			harm(n)()
		}
	})
	return func() {
		over = true
		heal()
	}
}

// damageFile flips a bit under a running node, which may find out then or at its next start.
func damageFile(n *node) func() {
	w, saved := n.w, n.fuse
	n.fuse = nil
	defer func() { n.fuse = saved }()
	names, err := n.data.List()
	w.must(err)
	name := pick(w.dice, names...)
	file, err := n.data.Open(name)
	w.must(err)
	size, err := file.Size()
	if w.must(err); size == 0 {
		return nil
	}
	at, b := w.dice.Int64N(size), []byte{0}
	w.tracef("  %s, byte %d of %d", name, at, size)
	_, err = file.ReadAt(b, at)
	w.must(err)
	b[0] ^= 1 << w.dice.IntN(8)
	_, err = file.WriteAt(b, at)
	w.must(errors.Join(err, file.Sync(), file.Close()))
	n.damaged = true
	n.markLoss()
	return pick(w.dice, func() {}, func() { crash(n)() })
}

// restore rolls both disks back to a snapshot. Every other time, that comes with a reboot.
func restore(n *node) func() {
	if (n.index+n.losses)%2 == 0 {
		n.cutPower()
	}
	n.w.note("restored from a snapshot", n)
	n.replaceDisks(n.backup.data.Clone(), n.backup.signerDisk.Clone())
	return n.start
}

// wildClock restarts the node at each change, because a running one keeps time by a monotonic clock.
func wildClock(n *node) func() {
	restartWith := func(skew time.Duration, wild bool) {
		n.kill()
		n.skew, n.wildClock = skew, wild
		n.start()
	}
	restartWith(choose(n.w.chooser, "skew", n.w.dice.span(-time.Minute, time.Minute)), true)
	return func() { restartWith(0, false) }
}
