package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/archive/places"
)

// keepFor runs a keeper, whose node has pruned everything, on a bubble's clock.
func keepFor(t *testing.T, span time.Duration, a *Archive, m *madeChain, others ...Source) {
	t.Helper()
	top := m.blocks[len(m.blocks)-1].Height
	ctx, cancel := context.WithTimeout(t.Context(), span)
	defer cancel()
	must.Pass(t, (&Keeper{Archive: a, Node: m.between(top, top), Others: others, Log: quiet}).Run(ctx))
}

func flipMiddle(b []byte) []byte { b[len(b)/2] ^= 1; return b }

func wantMended(t *testing.T, a *Archive, m *madeChain, payments uint64) {
	t.Helper()
	must.Pass(t, a.Writer.scrub(func() error { return nil }))
	if a.Damaged() || a.Size() != payments {
		t.Fatalf("damaged is %v, and it counts %d of %d payments", a.Damaged(), a.Size(), payments)
	}
	wantWhole(t, a, m)
}

// mendable has tops, and rows out of the chain's order.
func mendable(t *testing.T) (*madeChain, *disk.Memory, uint64) {
	m, dir := variedChain(8, []int{2}, []int{}, []int{1, 0, 3}, []int{257}, []int{1}, []int{4}), disk.NewMemory()
	a := m.open(dir)
	must.Pass(t, takeAll(a, m.between(4, 8)), takeAll(a, m))
	return m, dir, a.Size()
}

func TestFindsAndMendsDamageToAnyFileUnasked(t *testing.T) {
	slow.Test(t)
	m, whole, payments := mendable(t)
	for _, name := range filesOfRows(whole) {
		for _, deleted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				dir := whole.Clone()
				a := m.open(dir)
				if deleted {
					must.Pass(t, dir.Remove(name))
				} else {
					disktest.Rewrite(t, dir, name, flipMiddle)
				}
				// The index needs no source.
				if keepFor(t, time.Minute, a, m); a.Damaged() == strings.HasPrefix(name, places.FilePrefix) {
					t.Fatalf("with %s harmed and no source, damaged is %v", name, a.Damaged())
				}
				keepFor(t, time.Minute, a, m, m.between(0, 4), m.between(4, 8))
				wantMended(t, m.open(dir), m, payments)
				if files := len(must.Get(dir.List())); a.Damaged() || files != 6+len(a.contents.Load().Runs) {
					t.Errorf("after harm to %s, damaged is %v, with %d files", name, a.Damaged(), files)
				}
			})
		}
	}
}

func TestMendsThroughPowerCutsWithOnlyItsContentsLeft(t *testing.T) {
	m, dir, payments := mendable(t)
	for _, name := range must.Get(dir.List()) {
		if name != contentsFile {
			must.Pass(t, dir.Remove(name))
		}
	}
	mend := func(a *Archive) {
		must.Pass(t, a.Writer.scrub(func() error { return nil }))
		must.Get((&Keeper{Archive: a, Node: m, Log: quiet}).mend(t.Context()))
	}
	a, cuts, random := m.open(dir), []*disk.Memory{dir}, rand.New(rand.NewPCG(1, 1))
	dir.SetHook(func(disk.Op, string) error { cuts = append(cuts, dir.Crash(random)); return nil })
	mend(a)
	dir.SetHook(nil)
	for _, left := range cuts {
		a := m.open(left)
		mend(a)
		if must.Pass(t, a.Writer.scrub(func() error { return nil })); a.Damaged() || a.Size() != payments {
			t.Fatalf("damaged is %v, and it counts %d of %d payments", a.Damaged(), a.Size(), payments)
		}
	}
	wantWhole(t, m.open(dir), m)
}

type forger struct{ *madeChain }

func (f *forger) Body(ctx context.Context, header *chain.BatchHeader) ([]byte, error) {
	return flipMiddle(slices.Clone(must.Get(f.madeChain.Body(ctx, header)))), nil
}

func TestIsNotMendedByALiar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, dir, payments := mendable(t)
		a := m.open(dir)
		disktest.Rewrite(t, dir, a.payments.FileOf(0), flipMiddle)
		disktest.Rewrite(t, dir, a.blocks.FileOf(0), flipMiddle)
		liar, secondHistory := &forger{m}, variedChain(8, []int{1})
		if keepFor(t, time.Minute, a, m, secondHistory); !errors.Is(second(a.Block(4)), reclog.ErrDamaged) {
			t.Fatal("it took a block of another history")
		}
		if keepFor(t, time.Minute, a, m, liar); !a.Damaged() {
			t.Fatal("it took a forged body")
		}
		keepFor(t, time.Minute, a, m, secondHistory, liar, m)
		wantMended(t, a, m, payments)
	})
}

func second[T any](_ T, err error) error { return err }

func TestAMergeThatMeetsDamageStopsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, dir := variedChain(40), disk.NewMemory()
		a := m.open(dir)
		for after := chain.Height(0); after < 20; after += 2 {
			must.Pass(t, a.Writer.Take(t.Context(), m.between(after, after+2), after))
		}
		disktest.Rewrite(t, dir, a.contents.Load().Runs[0].Name(), flipMiddle)
		if must.Get(a.Writer.Merge(t.Context())); !a.Damaged() {
			t.Fatal("the merge did not report the damage")
		}
		must.Pass(t, takeAll(a, m)) // these blocks are newer than the condemned index
		payments := a.Size()
		keepFor(t, time.Minute, a, m)
		wantMended(t, a, m, payments)
	})
}

// Two processes on one folder could leave this, before it had a lock.
func TestMendsAnIndexWhoseChecksumsPassOnOtherRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, dir, payments := mendable(t)
		a := m.open(dir)
		run := a.contents.Load().Runs[0]
		must.Get(places.Write(a.folder, run.Number, places.Packed, make([]places.Slot, run.Slots)))
		keepFor(t, time.Minute, a, m)
		wantMended(t, a, m, payments)
	})
}

func TestAFailedReadBringsTheScrubForward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, dir, payments := mendable(t)
		a := m.open(dir)
		time.AfterFunc(10*time.Second, func() {
			disktest.Rewrite(t, dir, a.payments.FileOf(0), flipMiddle)
			a.Suspect()
		})
		keepFor(t, time.Minute, a, m, m)
		wantMended(t, a, m, payments)
	})
}

// A gapShy source, like a node's peers, has nothing to say about a gap that it can't fill.
type gapShy struct{ *madeChain }

func (g *gapShy) Outline(ctx context.Context, after chain.Height) (*Outline, error) {
	if after < g.blocks[0].Height {
		return nil, errNothingLater
	}
	return g.madeChain.Outline(ctx, after)
}

func TestMendsDamageJustAfterAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, dir := variedChain(8), disk.NewMemory()
		a := m.open(dir)
		must.Pass(t, takeAll(a, m.between(4, 8)))
		disktest.Rewrite(t, dir, a.payments.FileOf(0), flipMiddle)
		if keepFor(t, time.Minute, a, m, &gapShy{m.between(4, 8)}); a.Damaged() {
			t.Fatal("it is still damaged")
		}
		wantTrue(t, a, m)
	})
}
