package groupmodel

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"iter"
	"slices"
	"strings"
)

type step struct {
	what string
	seat int
	with set
}

type trail struct {
	from       int32
	what, seat uint8
	with       set
}

// A search visits every state of a world, the nearest first. It knows states by a 64-bit hash.
type search struct {
	world
	forest
	seed     maphash.Seed
	seen     map[uint64]struct{}
	frontier []*state
	trails   []trail
	words    []string
	current  int32
	// broken names the first promise that was broken, by the last of trails.
	broken string
	halted bool
}

func each(s set) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range maxSeats {
			if s.has(i) && !yield(i) {
				return
			}
		}
	}
}

// subsets yields those that hold one seat.
func subsets(of set, seat int) iter.Seq[set] {
	return func(yield func(set) bool) {
		for s := of; s != 0; s = (s - 1) & of {
			if s.has(seat) && !yield(s) {
				return
			}
		}
	}
}

func explore(w world) *search {
	s := &search{world: w, forest: forest{make([]node, 1), map[link]ref{}, w.flaw}, seed: maphash.MakeSeed(), seen: map[uint64]struct{}{}, current: -1}
	first := s.first()
	s.reach(&first, step{})
	for len(s.frontier) > 0 && !s.halted {
		st := *s.frontier[0]
		s.frontier[0], s.frontier = nil, s.frontier[1:]
		s.current++
		s.expand(&st)
	}
	return s
}

func (s *search) expand(st *state) {
	s.move(st)
	for seat := range s.machines {
		s.elect(st, seat)
		s.spoil(st, seat)
		s.publish(st, seat)
		s.loseUnsynced(st, seat)
		if st.used.foundings < s.budget.foundings {
			for named := range subsets(1<<s.machines-1, seat) {
				s.found(st, seat, named)
			}
		}
		if st.members[seat].leads {
			s.lead(st, seat)
		}
	}
}

func (s *search) lead(st *state, leader int) {
	s.command(st, leader)
	s.commit(st, leader)
	s.followRoster(st, leader)
	for seat := range s.machines {
		s.replicate(st, leader, seat)
		s.admit(st, leader, seat)
		s.join(st, leader, seat)
		s.reseat(st, leader, seat)
	}
	if s.withReaders {
		s.count(st, leader)
		for v := range readers {
			s.read(st, leader, v)
			s.call(st, leader, v)
		}
	}
}

func (s *search) reach(st *state, by step) {
	slices.SortFunc(st.readers[:], func(a, b reader) int { // they are alike
		return cmp.Or(cmp.Compare(a.history, b.history), compareGroups(a.serves, b.serves), slices.Compare(a.answered[:], b.answered[:]))
	})
	key := maphash.Comparable(s.seed, *st)
	if _, known := s.seen[key]; s.halted || (known && s.broken == "") {
		return
	}
	if !slices.Contains(s.words, by.what) {
		s.words = append(s.words, by.what)
	}
	s.seen[key], s.halted = struct{}{}, s.broken != ""
	s.frontier = append(s.frontier, new(*st))
	s.trails = append(s.trails, trail{s.current, uint8(slices.Index(s.words, by.what)), uint8(by.seat), by.with})
}

func (s *search) breaks(promise string) {
	if s.broken == "" {
		s.broken = promise
	}
}

// judgeSigned checks a commit that adds new signatures to a member's published history.
func (s *search) judgeSigned(st *state, group groupID, after ref) {
	if s.withReaders {
		st.signedBy[group.nonce] = s.longer(st.signedBy[group.nonce], after)
	}
	if s.conflict(after, st.owed[group.nonce]) {
		s.breaks("a group signed against what it or an earlier one had called copied")
	}
	if s.staleMajorities {
		return
	}
	if s.conflict(after, st.signed) {
		s.breaks("two conflicting entries were signed, or a committed one was lost")
	}
	st.signed = s.longer(st.signed, after)
}

func (s *search) judgeCopied(st *state, group groupID, history ref) {
	for later := range group.nonce {
		if st.owed[later] = s.longer(st.owed[later], history); s.conflict(history, st.signedBy[later]) {
			s.breaks("a group called copied what a later one had signed against")
		}
	}
	if s.movesBack {
		st.owed[group.nonce] = s.longer(st.owed[group.nonce], history)
	}
	if s.conflict(history, st.copied) {
		s.breaks("two conflicting histories were each acknowledged by a quorum")
	}
	st.copied = s.longer(st.copied, history)
}

// story tells the steps that broke a promise.
func (s *search) story() string {
	var lines []string
	for t := s.trails[len(s.trails)-1]; t.from >= 0; t = s.trails[t.from] {
		lines = append(lines, fmt.Sprint("  ", t.seat, " ", s.words[t.what], " ", slices.Collect(each(t.with))))
	}
	slices.Reverse(lines)
	return s.broken + "\n" + strings.Join(lines, "\n")
}
