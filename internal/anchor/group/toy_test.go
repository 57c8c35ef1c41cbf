package group

import (
	"fmt"
	"hash/fnv"
	"slices"

	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/must"
)

// A line is an entry of a toy's log, and the command that adds it. One with no value ends the roll call.
type line struct {
	Index       int
	Prev, Value uint64
}

func (l line) hash() uint64 {
	h := fnv.New64a()
	fmt.Fprint(h, l)
	return h.Sum64()
}

type toyState struct {
	Len    int
	Hash   uint64
	Group  ID
	Owed   bool
	Unsure []line
}

func (s *toyState) fits(l line) bool { return l.Index == s.Len && l.Prev == s.Hash }

func (s *toyState) add(l line) { s.Len, s.Hash = s.Len+1, l.hash() }

// A toy is a Machine with a hash-chained log, like the anchor's. The world plays its validators.
type toy struct {
	toyState
	world *world
	host  *host
	port  Port
	// lines is on its disk.
	lines  []line
	roster Roster

	turn Turn
	// tip is the state once all that it has proposed is applied.
	tip toyState
	// reads holds how long the log was anywhere when each began.
	reads map[uint64]int
}

func decoded[T any](data []byte) (value T) {
	must.Do(codec.Decode(data, &value))
	return value
}

func (t *toy) hashAt(length int) uint64 {
	if length == 0 {
		return 0
	}
	return t.lines[length-1].hash()
}

func (t *toy) holds(s toyState) bool { return s.Len <= len(t.lines) && t.hashAt(s.Len) == s.Hash }

func (t *toy) State() []byte {
	if !t.holds(t.toyState) {
		t.toyState = toyState{Len: len(t.lines), Hash: t.hashAt(len(t.lines))}
	}
	return codec.Encode(t.toyState)
}

func (t *toy) Restore(state []byte) error {
	if t.toyState = decoded[toyState](state); !t.holds(t.toyState) || t.turn != 0 {
		return fmt.Errorf("restored to %+v with %d lines, in turn %d", t.toyState, len(t.lines), t.turn)
	}
	return nil
}

func (t *toy) put(l line) {
	if l.Index == len(t.lines) || t.lines[l.Index] != l {
		t.lines = append(slices.Clip(t.lines[:l.Index]), l)
	}
}

func (t *toy) Apply(command []byte) error {
	l := decoded[line](command)
	if l.Value == 0 {
		t.Owed, t.Unsure = false, nil
		return nil
	}
	if !t.fits(l) {
		return fmt.Errorf("%+v does not follow %+v", l, t.toyState)
	}
	t.put(l)
	t.add(l)
	return t.world.applied(t.Group, l)
}

func (t *toy) Begin(id ID, unsure [][]byte) error {
	t.Group, t.Owed = id, true
	for _, command := range unsure {
		if l := decoded[line](command); l.Value != 0 {
			t.Unsure = append(t.Unsure, l)
		}
	}
	return nil
}

func (t *toy) Seat(roster Roster) error {
	t.roster = roster
	return nil
}

func (t *toy) Lead(turn Turn) error {
	if t.turn != 0 {
		return fmt.Errorf("turn %d began within turn %d", turn, t.turn)
	}
	t.turn, t.tip, t.reads = turn, t.toyState, map[uint64]int{}
	t.world.seen["turn"]++
	return nil
}

func (t *toy) Follow() error {
	t.turn = 0
	return nil
}

func (t *toy) Confirm(read uint64) error {
	t.world.seen["read"]++
	if t.turn == 0 || (t.world.isTrusted(t.Group) && !t.Owed && t.Len < t.reads[read]) {
		return fmt.Errorf("a read in turn %d saw %d lines, but %d were applied before it began", t.turn, t.Len, t.reads[read])
	}
	delete(t.reads, read)
	return nil
}

func (t *toy) propose(l line) {
	t.port.Propose(t.turn, codec.Encode(l))
	if l.Value != 0 {
		t.tip.add(l)
	}
}

// work is what a leader does every little while.
func (t *toy) work() {
	w := t.world
	switch {
	case t.turn == 0:
	case t.tip.Owed && w.copied.Version > t.roster.Version:
		w.seen["stale roster"]++
		t.port.Learn(w.copied)
	case t.tip.Owed:
		for _, l := range t.Unsure {
			if t.tip.fits(l) {
				t.propose(l)
			}
		}
		t.propose(line{})
		t.tip.Owed = false
	case !t.Owed:
		if t.tip.Len < t.Len+4 {
			t.propose(line{t.tip.Len, t.tip.Hash, 1 + w.rng.Uint64N(1<<60)})
		}
		read := w.rng.Uint64()
		t.reads[read] = w.length
		t.port.Read(t.turn, read)
		if w.rng.IntN(4) == 0 && !w.copiesNothing {
			w.copied = newer(w.copied, t.roster)
			t.port.Copied(t.roster.Version)
		}
	}
}

func (t *toy) Length() uint64 { return uint64(len(t.lines)) }

// Want asks for the lines after its own, or after the first of them if it has enough and the wrong ones.
func (t *toy) Want(state []byte) []byte {
	s := decoded[toyState](state)
	if t.holds(s) {
		return nil
	}
	length := min(len(t.lines), s.Len)
	return codec.Encode(toyState{Len: length, Hash: t.hashAt(length)})
}

func (t *toy) WantGap() []byte      { return nil }
func (t *toy) FillGap([]byte) error { return nil }

func (t *toy) Supply(request []byte, _ bool) []byte {
	from := decoded[toyState](request)
	if from.Len > len(t.lines) {
		return nil
	}
	if !t.holds(from) {
		from.Len = 0
	}
	return codec.Encode(t.lines[from.Len:min(from.Len+100, len(t.lines))])
}

func (t *toy) Take(_, piece []byte) error {
	t.world.seen["piece"]++
	lines := decoded[[]line](piece)
	if len(lines) > 0 && lines[0].Index == 0 {
		t.lines = nil
	}
	for _, l := range lines {
		if t.holds(toyState{Len: l.Index, Hash: l.Prev}) {
			t.put(l)
		}
	}
	return nil
}
