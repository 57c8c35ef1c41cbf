package authority_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

// histories returns a log of half an hour, and a way to load one that holds its first entries and then some of its own.
func histories() (c *anchortest.Chain, entries []anchor.Entry, load func(dir disk.Dir, shared, own int) *authority.Authority) {
	c = anchortest.New(4, 4, time.Minute)
	life := anchortest.NewLife(c, 1)
	life.Token = &chain.Hash{1}
	entries = life.Run(30 * time.Minute)
	return c, entries, func(dir disk.Dir, shared, own int) *authority.Authority {
		a := must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, dir))
		a.SetPeriod(anchor.Period{Batches: 200})
		must.Get(a.Direct().TakeBack(entries[:shared]))
		for i := range own {
			must.Do(a.Apply(a.Draft(2, anchor.Entry{Token: &chain.Hash{1}, Record: &chain.Hash{byte(i)}})))
		}
		return a
	}
}

func fetch(into, from *authority.Authority) error {
	for range 100 {
		want := into.Want(from.Log().Whole())
		if want == nil {
			break
		}
		supply := from.Supply(want, false)
		for range 2 { // a piece may come twice
			if err := into.Fetched(supply); err != nil {
				return err
			}
		}
	}
	return nil
}

func wantServes(t *testing.T, a *authority.Authority, entries []anchor.Entry, from int) {
	t.Helper()
	if got, err := a.Shelf().Entries(uint64(from), math.MaxInt, a.Log().Len()); err != nil || !reflect.DeepEqual(got, entries[from:]) {
		t.Fatalf("it serves %d entries of %d: %v", len(got), len(entries)-from, err)
	}
}

func TestAMemberFetchesTheGroupsLogWhateverItHolds(t *testing.T) {
	c, entries, load := histories()
	whole := load(disk.NewMemory(), len(entries), 0)
	for name, held := range map[string][2]int{
		"nothing": {0, 0}, "a prefix": {300, 0}, "a lost end": {900, 3}, "a lost end before the summaries": {20, 70}, "a longer lost end": {len(entries) - 1, 9},
	} {
		t.Run(name, func(t *testing.T) {
			dir := disk.NewMemory()
			a := load(dir, held[0], held[1])
			must.Pass(t, fetch(a, whole))
			wantServes(t, a, entries, 0)
			wantServes(t, load(dir.Clone(), 0, 0), entries, 0)
			for i := range 8 {
				if key := c.Key(i).Public(); must.Get(a.Stakes.Standing(key)) != must.Get(whole.Stakes.Standing(key)) {
					t.Errorf("validator %d stands otherwise", i)
				}
			}
		})
	}
}

func TestAMemberCrossesTheSuppliersGap(t *testing.T) {
	_, entries, load := histories()
	summary := load(disk.NewMemory(), 600, 0).Summary()
	restored := load(disk.NewMemory(), 20, 0)
	must.Pass(t, restored.Direct().SkipTo(summary))
	must.Get(restored.Direct().TakeBack(entries[summary.Len():]))
	for name, held := range map[string][2]int{"nothing": {0, 0}, "a part of the gap": {100, 0}, "a lost end in the gap": {100, 5}} {
		t.Run(name, func(t *testing.T) {
			a := load(disk.NewMemory(), held[0], held[1])
			must.Pass(t, fetch(a, restored))
			wantServes(t, a, entries, int(summary.Len()))
		})
	}
}

func TestPowerMayFailWhileALostEndIsDropped(t *testing.T) {
	slow.Test(t)
	_, entries, load := histories()
	whole, parted := load(disk.NewMemory(), 620, 0), disk.NewMemory()
	load(parted, 600, 3)
	for writes := 0; ; writes++ {
		dir := parted.Clone()
		a := load(dir, 0, 0)
		dir.FailAfter(writes, syscall.EIO)
		failure := fetch(a, whole)
		a = load(dir.Crash(rand.New(rand.NewPCG(uint64(writes), 0))), 0, 0)
		if a.Log().Len() < 600 {
			t.Fatalf("after %d writes it holds only %d entries", writes, a.Log().Len())
		}
		must.Pass(t, fetch(a, whole))
		if wantServes(t, a, entries[:620], 0); failure == nil {
			return
		}
	}
}

// The unsure change was drafted on the log as it is, so only the inherited notice speaks against it.
func TestAnUnsureResetGivesWayToABlockThatMayBeFinal(t *testing.T) {
	c := anchortest.New(4, 4, time.Minute)
	a := must.Get(authority.Open(c.Genesis, c.Anchor, keys.Verifier{}, disk.NewMemory(), 1))
	reset, token := a.Draft(2, anchor.Entry{Renewal: true}), a.Draft(2, anchor.Entry{Token: &chain.Hash{1}})
	if a.Redraft(3, reset) == nil {
		t.Fatal("it gave the reset up with no cause")
	}
	notice := a.Log().SignNotice(c.Anchor, c.Run(a.Log(), a.Log().Checkpoint(), 0, 1)[0].Header, 2)
	must.Pass(t, a.Apply(must.Get(a.Proofs.DraftInherited(3, &notice))))
	if a.Redraft(3, reset) != nil {
		t.Error("the reset rolls the block back")
	}
	if must.Pass(t, a.Apply(a.Redraft(3, token))); a.Log().Time() != 2 || a.Redraft(3, token) != nil {
		t.Error("an unsure entry lost its date, or came twice")
	}
}
