package places

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/rowfile"
)

func TestFindsWhatAScanWould(t *testing.T) {
	dir, random := rowfile.Folder{Dir: disk.NewMemory(), Owner: [32]byte{1}}, rand.New(rand.NewPCG(1, 1))
	var runs []Run
	var next uint64
	byKey := map[uint64][]uint64{}
	// The sizes lie on each side of one page and of a full second level.
	for number, size := range []int{1, pageSlots, pageSlots + 1, pageSlots * streamPages, pageSlots * pageSlots, pageSlots*pageSlots + 1} {
		slots := make([]Slot, size)
		for i := range slots {
			next++
			slots[i] = Slot{random.Uint64N(1 + random.Uint64N(2000)), next}
			byKey[slots[i].Key] = append(byKey[slots[i].Key], next)
		}
		runs = append(runs, must.Get(Write(dir, uint64(number), Form(number%2), slots)))
	}
	plain, packed := must.Get(Merge(t.Context(), dir, 98, Plain, runs)), must.Get(Merge(t.Context(), dir, 99, Packed, runs))
	if packed.Bytes() > plain.Bytes()/2 {
		t.Errorf("packing leaves %d of %d bytes", packed.Bytes(), plain.Bytes())
	}
	for _, runs := range [][]Run{runs, {plain}, {packed}} {
		for range 2000 {
			s := Search{Key: random.Uint64N(1 + random.Uint64N(2100)), From: random.Uint64N(next) >> random.IntN(20), Limit: 1 + random.IntN(600), Backward: random.IntN(2) == 0}
			s.Until = s.From + random.Uint64N(2*next)
			want := slices.DeleteFunc(slices.Clone(byKey[s.Key]), func(place uint64) bool { return place < s.From || place >= s.Until })
			if s.Backward {
				slices.Reverse(want)
			}
			if got := must.Get(Find(dir, runs, s)); !slices.Equal(got, want[:min(len(want), s.Limit)]) {
				t.Fatalf("%+v found %d places of %d", s, len(got), len(want))
			}
		}
	}
}

func TestRunsStayFew(t *testing.T) {
	var runs []Run
	for number := range uint64(100_000) {
		runs = append(runs, Run{Number: number, Slots: 18_000})
		for due := Due(runs); due != nil; due = Due(runs) {
			merged := Run{Number: due[0].Number}
			for _, run := range due {
				merged.Slots += run.Slots
			}
			runs = append(slices.DeleteFunc(runs, func(r Run) bool { return slices.Contains(due, r) }), merged)
		}
		if len(runs) > 6*(fanIn-1) {
			t.Fatalf("%d runs after %d steps", len(runs), number)
		}
	}
}
