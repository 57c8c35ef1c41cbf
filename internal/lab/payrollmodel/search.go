package payrollmodel

import (
	"fmt"
	"slices"
)

// A device waits for ever, rather than sign beyond these.
const rounds, tries = 3, 2

// The promises.
const (
	twice   = "all that has paid is part of one sheet"
	untrue  = "a run succeeds only if each of its rows is paid and final"
	unbound = "nothing pays after its cancel has succeeded, unless a run that pays cancelled rows began after the cancel did"
	stuck   = "a lone run of one of the sheets can finish"
)

// A scene is some devices' jobs, and what is final as they begin.
type scene struct {
	jobs  []job
	first ledger
	// pruned lets a run find a seal's record, but not its hash.
	pruned bool
	// upgrade has the first device leave before the second begins, and expired lets its payments expire in between.
	upgrade, expired bool
}

// A world names payments by their places in its search's list.
type world struct {
	log     string
	final   int
	signed  uint64
	devices [3]device
	// resumed says that a run which pays cancelled rows has begun since the cancel did, and barred that the cancel has succeeded with no such run.
	upgraded, resumed, barred bool
}

type search struct {
	design
	scene
	payments []payment
	// before has the world from which each was first reached.
	before map[world]world
	queue  []world
	sound  map[string]bool
	// broken is the first promise that has failed, and story how.
	broken string
	story  []string
}

func explore(d design, sc scene) *search {
	s := &search{design: d, scene: sc, before: map[world]world{}, sound: map[string]bool{}}
	first := world{final: len(sc.first)}
	for _, p := range sc.first {
		first.log += string(rune(s.place(p)))
	}
	for s.reach(first, first); len(s.queue) > 0 && s.broken == ""; s.queue = s.queue[1:] {
		w := s.queue[0]
		l := s.ledgerOf(w)
		s.moveChain(w, l)
		for i := range sc.jobs {
			if !sc.upgrade || w.upgraded == (i == 1) {
				s.moveDevice(w, l, i)
			}
		}
	}
	return s
}

func (s *search) place(p payment) int {
	if !slices.Contains(s.payments, p) {
		if s.payments = append(s.payments, p); len(s.payments) > 64 {
			panic("the scene has more payments than a world can hold")
		}
	}
	return slices.Index(s.payments, p)
}

func (s *search) ledgerOf(w world) (l ledger) {
	for _, place := range w.log {
		l = append(l, s.payments[place])
	}
	return l
}

func (s *search) reach(from, to world) {
	if _, known := s.before[to]; !known {
		s.before[to], s.queue = from, append(s.queue, to)
	}
}

func (s *search) fail(promise string, w world, last any) {
	s.broken, s.story = promise, []string{fmt.Sprint(last)}
	for ; s.before[w] != w; w = s.before[w] {
		s.story = append(s.story, fmt.Sprint(s.ledgerOf(w), " with ", w.final, " final, and the devices ", w.devices[:len(s.jobs)]))
	}
	slices.Reverse(s.story)
}

func (s *search) moveChain(w world, l ledger) {
	anchored, reset, upgraded := w, w, w
	anchored.final, reset.log, upgraded.upgraded = min(w.final+1, len(l)), w.log[:w.final], s.upgrade
	for place, p := range s.payments {
		if w.signed&(1<<place) == 0 {
			continue
		} else if !l[:anchored.final].takes(p) {
			anchored.signed &^= 1 << place
		} else if l.takes(p) {
			entered := w
			entered.log += string(rune(place))
			s.reach(w, entered)
			s.judge(entered, p)
		}
	}
	if s.expired && !w.upgraded {
		upgraded.signed = 0
	}
	s.reach(w, anchored)
	s.reach(w, reset)
	s.reach(w, upgraded)
}

// judge checks a world in which a payment has just entered.
func (s *search) judge(w world, p payment) {
	if w.barred && p.kind == pay && slices.ContainsFunc(s.jobs, func(j job) bool { return !j.pays() && (j.row == terms{} || j.row == p.terms) }) {
		s.fail(unbound, w, p)
	} else if !s.sound[w.log] {
		l := s.ledgerOf(w)
		if !slices.ContainsFunc(s.jobs, func(j job) bool { return within(l.paid(), j.sheet.rows()) }) {
			s.fail(twice, w, p)
		} else if !slices.ContainsFunc(s.jobs, func(j job) bool { return j.pays() && s.finishes(j.sheet, l) }) {
			s.fail(stuck, w, p)
		}
		s.sound[w.log] = true
	}
}

func (s *search) finishes(sh sheet, l ledger) bool {
	var dev device
	for steps := 0; dev.phase < succeeded && steps < 4*rounds; steps++ {
		var signed []payment
		dev, signed = s.step(job{sheet: sh, resumes: true}, dev, l, true)
		l = slices.Concat(l, slices.DeleteFunc(signed, func(p payment) bool { return !l.takes(p) }))
	}
	return dev.phase == succeeded
}

func (s *search) moveDevice(w world, l ledger, i int) {
	j, d, dev, crashed := s.jobs[i], s.design, w.devices[i], w
	crashed.devices[i] = device{}
	s.reach(w, crashed)
	if j.old {
		d = design{unsealed: true}
	}
	oldest, newest := 0, w.final
	switch {
	case dev.phase == starting && !j.pays() && !d.staleCancel:
		oldest = w.final
	case d.readsHead && dev.phase == starting:
		oldest, newest = len(l), len(l)
	case d.trustsCommitted && dev.phase == sealing:
		newest = len(l)
	}
	for records := oldest; records <= newest; records++ {
		for _, readable := range slices.Compact([]bool{true, !s.pruned}) {
			next, signed := d.step(j, dev, l[:records], readable)
			if next.phase == succeeded && records > w.final { // every design waits for its rows to be final
				next.phase = working
			}
			if !slices.ContainsFunc(signed, func(p payment) bool { return p.round >= rounds || p.try >= tries }) {
				s.act(w, l, i, next, signed)
			}
		}
	}
}

func (s *search) act(w world, l ledger, i int, dev device, signed []payment) {
	j, next := s.jobs[i], w
	if w.devices[i].phase == starting {
		next.resumed = j.resumes || (w.resumed && j.pays())
	}
	next.barred = !next.resumed && (w.barred || (dev.phase == succeeded && !j.pays()))
	if dev.phase == succeeded && !within(j.sheet.rows(), l[:w.final].paid()) {
		s.fail(untrue, w, j)
	}
	if next.devices[i] = dev; dev.phase >= succeeded { // it may be run again
		next.devices[i] = device{}
	}
	for _, p := range signed {
		if l[:w.final].takes(p) {
			next.signed |= 1 << s.place(p)
		}
	}
	s.reach(w, next)
}
