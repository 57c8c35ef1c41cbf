package sim

import "time"

// sufferChaos injects the plan's faults for its time, and until there has been a reset.
func (w *world) sufferChaos() {
	raging := true
	var inject func()
	inject = func() {
		if raging {
			w.inject(pick(w.dice, w.plan.faults...))
			w.after(w.dice.span(0, 2*w.plan.faultGap), inject)
		}
	}
	var release func()
	release = func() {
		if raging {
			w.releaseLeavers()
			w.after(250*time.Millisecond, release)
		}
	}
	if w.plan.leaversGo {
		release()
	}
	if len(w.plan.faults) > 0 {
		w.after(w.dice.span(0, 5*time.Second), inject)
	}
	if s := w.adversary.stage; s != nil {
		w.untilHealed(s.Besiege(s))
	}
	w.runFor(w.dice.span(0, w.plan.chaos/2))
	if w.model.fork() == 0 {
		w.forceReset()
	}
	// The switch is over in moments, so faults are aimed at it.
	for i := w.dice.IntN(4); i > 0 && len(w.plan.faults) > 0; i-- {
		w.runFor(w.dice.span(0, w.plan.maxLag/2+4*w.plan.latency))
		w.inject(pick(w.dice, w.plan.faults...))
	}
	w.runFor(w.dice.span(0, w.plan.chaos/2))
	raging = false
}

func (w *world) inject(name string) {
	w.withAny((*node).running, func(n *node) {
		if n.backup == nil || w.dice.chance(0.3) {
			n.takeBackup()
		}
	})
	if w.group != nil {
		w.group.backUpSome()
	}
	w.tracef("inject %s", name)
	if undo := faultNamed(name)(w); undo != nil {
		w.counts["fault: "+name]++
		w.after(w.dice.span(0, pick(w.dice, time.Second, 5*time.Second, 15*time.Second)), w.untilHealed(func() {
			w.tracef("end %s", name)
			undo()
		}))
	}
}

// untilHealed has endFaults call undo, unless the function that it returns was called first.
func (w *world) untilHealed(undo func()) func() {
	done := false
	once := func() {
		if !done {
			done = true
			undo()
		}
	}
	w.undos = append(w.undos, once)
	return once
}

func (w *world) endFaults() {
	for _, undo := range w.undos {
		undo()
	}
	w.undos = nil
}

// forceReset returns at the moment that the anchor requires a new fork.
func (w *world) forceReset() {
	for attempts, fork := 1, w.model.fork(); w.model.fork() == fork; attempts++ {
		if attempts > 3 { // the anchor's own faults never let an epoch end
			w.endFaults()
			if w.group != nil {
				w.group.spared = true
			}
		}
		if attempts > 100 {
			w.fail(checkOverdue, "no held proof leads to a reset")
		}
		w.provokeReset()
		w.runUntil(3*w.plan.epoch, func() bool { return w.model.fork() > fork })
	}
}

// provokeReset posts a registration and holds the proofs until about its deadline.
func (w *world) provokeReset() {
	release, fork := w.untilHealed(w.holdProofs()), w.model.fork()
	w.nudgeStake()
	if s := w.adversary.stage; s != nil {
		s.recruit()
	}
	var wait func()
	giveUp := w.now.Add(3 * w.plan.epoch)
	wait = func() {
		if w.model.fork() == fork && w.now < giveUp {
			w.after(100*time.Millisecond, wait)
		} else {
			w.after(pick(w.dice, 0, 0, w.dice.span(0, w.plan.epoch)), release)
		}
	}
	wait()
}
