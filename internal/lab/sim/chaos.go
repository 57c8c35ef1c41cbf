package sim

import (
	"time"

	"harbor.example/kestrel/chain"
)

// sufferChaos injects the plan's faults for its time, and until there has been a reset.
func (w *world) sufferChaos() {
	raging, s := true, &w.scheduler
	var strikeWithin func(time.Duration)
	strikeWithin = func(gap time.Duration) {
		c, strikes := s.next(s.saved.Faults, s.made.Faults)
		w.after(w.chooseWait(c, "at", gap), func() {
			if raging && strikes {
				w.strike(c, &s.made.Faults)
				strikeWithin(2 * w.plan.faultGap)
			}
		})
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
	if len(w.plan.faults) > 0 || len(s.saved.Faults) > 0 {
		strikeWithin(5 * time.Second)
	}
	if s := w.adversary.stage; s != nil {
		w.untilHealed(s.Besiege(s))
	}
	w.runFor(w.chooseWait(s.reset, "provoked_at", w.plan.chaos/2))
	if w.model.fork() == 0 {
		w.forceReset()
	}
	// The switch is over in moments, so faults are aimed at it.
	aimed := w.dice.IntN(4)
	if s.replays || len(w.plan.faults) == 0 {
		aimed = len(s.saved.Aimed)
	}
	for range aimed {
		c, _ := s.next(s.saved.Aimed, s.made.Aimed)
		w.runFor(choose(c, "after", w.dice.span(0, w.plan.maxLag/2+4*w.plan.latency)))
		w.strike(c, &s.made.Aimed)
	}
	w.runFor(w.chooseWait(s.heal, "at", w.plan.chaos/2))
	raging = false
}

// chooseWait draws a wait, but saves the time at which it ends, so that an early or late stage moves no other.
func (w *world) chooseWait(c chooser, name string, longest time.Duration) time.Duration {
	age := w.now.Sub(dawn)
	return max(choose(c, name, age+w.dice.span(0, longest))-age, 0)
}

// strike injects one fault, and adds it to a list of the schedule.
func (w *world) strike(c chooser, list *[]choices) {
	*list = append(*list, c.made)
	var name string
	if len(w.plan.faults) > 0 {
		name = pick(w.dice, w.plan.faults...)
	}
	if name = choose(c, "fault", name); faultNamed(name) == nil {
		w.fail(checkSavedPlan, "there is no fault %q", name)
	}
	if faults[name] == nil && signerFaults[name] == nil && w.group == nil {
		w.fail(checkSavedPlan, "the fault %q needs the option group", name)
	}
	w.during(c, func() { w.inject(name) })
}

func (w *world) inject(name string) {
	w.withChosen("with_backup_of", (*node).running, func(n *node) {
		if n.backup == nil || choose(w.chooser, "with_backup_renewed", w.dice.chance(0.3)) {
			n.takeBackup()
		}
	})
	if w.group != nil {
		w.group.backUpSome()
	}
	w.tracef("inject %s", name)
	w.harm(name, w.now.Add(savedFaultPatience))
}

// savedFaultPatience is how long a saved fault waits for its chance, such as for the anchor's group to be whole.
const savedFaultPatience = 5 * time.Second

func (w *world) harm(name string, giveUp chain.Time) {
	c, undo := w.chooser, faultNamed(name)(w)
	switch {
	case undo == nil && c.struck() && w.now < giveUp:
		healed := false
		w.untilHealed(func() { healed = true })
		w.after(100*time.Millisecond, func() {
			if !healed {
				w.during(following(c.saved), func() { w.harm(name, giveUp) })
			}
		})
	case undo == nil:
		choose(c, "missed", true)
	default:
		w.counts["fault: "+name]++
		lasts := w.dice.span(0, pick(w.dice, time.Second, 5*time.Second, 15*time.Second))
		w.after(choose(w.chooser, "for", lasts), w.untilHealed(func() {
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
		w.during(w.scheduler.reset, w.provokeReset)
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
	c, giveUp := w.chooser, w.now.Add(3*w.plan.epoch)
	wait = func() {
		if w.model.fork() == fork && w.now < giveUp {
			w.after(100*time.Millisecond, wait)
		} else {
			w.after(choose(c, "proofs_held_after", pick(w.dice, 0, 0, w.dice.span(0, w.plan.epoch))), release)
		}
	}
	wait()
}
