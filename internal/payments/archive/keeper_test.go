package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

// A miser gives two true blocks at a time, after skipping some.
type miser struct {
	*madeChain
	skip  chain.Height
	delay time.Duration
	asked int
}

func (m *miser) Outline(ctx context.Context, after chain.Height) (*Outline, error) {
	m.asked++
	time.Sleep(m.delay)
	top := chain.Height(len(m.blocks) - 1)
	return m.between(min(top, after+m.skip), min(top, after+m.skip+2)).Outline(ctx, after)
}

func TestASlowSourceGivesWayToAFastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := variedChain(40)
		slow, fast := &miser{madeChain: m, delay: 20 * time.Second}, &miser{madeChain: m, delay: time.Second}
		k := &Keeper{Archive: m.open(disk.NewMemory()), Node: m.between(38, 40), Others: []Source{slow, fast}, Log: quiet}
		for must.Get(k.take(t.Context())); k.Archive.Missing() > 0; {
			must.Get(k.fill(t.Context()))
		}
		if wantWhole(t, k.Archive, m); slow.asked != 1 {
			t.Errorf("the slow source was asked %d times, and the fast one %d", slow.asked, fast.asked)
		}
	})
}

func TestASourceCannotSplitAGapWithoutEnd(t *testing.T) {
	slow.Test(t)
	m := variedChain(400, []int{1})
	k := &Keeper{Archive: m.open(disk.NewMemory()), Node: m.between(398, 400), Others: []Source{&miser{madeChain: m, skip: 2}}, Log: quiet}
	must.Get(k.take(t.Context()))
	for range 2 * maxSpans {
		must.Get(k.fill(t.Context()))
	}
	if spans := len(k.Archive.Spans()); spans != maxSpans {
		t.Fatalf("it holds %d spans", spans)
	}
	// Peers that have pruned a gap's start must still fill the rest.
	k.Others, k.records = []Source{m.between(300, 400)}, nil
	must.Get(k.fill(t.Context()))
	if _, held := k.Archive.holds(301); !held {
		t.Error("it takes nothing from another source")
	}
	must.Pass(t, takeAll(k.Archive, m))
	wantWhole(t, k.Archive, m)
}
