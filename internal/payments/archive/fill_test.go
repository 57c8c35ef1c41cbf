package archive

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/slow"
)

type silent struct{ *madeChain }

func (*silent) Outline(ctx context.Context, _ chain.Height) (*Outline, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// A shyMiser is like a node's peers, which keep only recent blocks and give them in short stretches.
type shyMiser struct {
	miser
	oldest chain.Height
}

func (s *shyMiser) Outline(ctx context.Context, after chain.Height) (*Outline, error) {
	if after < s.oldest {
		time.Sleep(time.Millisecond)
		return nil, errNothingLater
	}
	return s.miser.Outline(ctx, after)
}

func TestASilentSourceHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := variedChain(60)
		a := m.open(disk.NewMemory())
		must.Pass(t, takeAll(a, m.between(4, 8)), takeAll(a, m.between(58, 60)))
		keepFor(t, 3*patience, a, m, &silent{m}, &shyMiser{miser{madeChain: m, delay: time.Second}, 8})
		if a.Missing() != 4 {
			t.Errorf("it lacks %d blocks, and only 4 are gone", a.Missing())
		}
	})
}

// A narrow source takes 10 s for a body, one after another.
type narrow struct {
	*madeChain
	link chan struct{}
}

func (n *narrow) Body(ctx context.Context, header *chain.BatchHeader) ([]byte, error) {
	n.link <- struct{}{}
	defer func() { <-n.link }()
	if err := wait.For(ctx, 10*time.Second); err != nil {
		return nil, err
	}
	return n.madeChain.Body(ctx, header)
}

func TestASlowSourceCostsOnlyTimeAndHoldsUpNoNewBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := variedChain(14, []int{1})
		a := m.open(disk.NewMemory())
		must.Pass(t, takeAll(a, m.between(10, 12)))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		var keeping sync.WaitGroup
		k := &Keeper{Archive: a, Node: &gapShy{m.between(12, 14)}, Others: []Source{&narrow{m, make(chan struct{}, 1)}}, Log: quiet}
		keeping.Go(func() { must.Pass(t, k.Run(ctx)) })
		if time.Sleep(5 * time.Second); a.Top() != 14 {
			t.Error("its node's new blocks wait for the gap")
		}
		keeping.Wait()
		wantWhole(t, a, m)
	})
}

// A terse source lists no batches in an outline, and gives their headers at a tenth of the usual least rate.
type terse struct{ *madeChain }

func (s *terse) Outline(ctx context.Context, after chain.Height) (*Outline, error) {
	o, err := s.madeChain.Outline(ctx, after)
	if err == nil {
		o.Batches = nil
	}
	return o, err
}

func (s *terse) Ancestors(ctx context.Context, of chain.BatchRef) ([]chain.BatchHeader, error) {
	if err := wait.For(ctx, 2*10*time.Second/slowestHeaders); err != nil {
		return nil, err
	}
	return s.madeChain.Ancestors(ctx, of)
}

func TestALongCarrysHeadersGetThroughASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := variedChain(4, make([]int, 1000), nil, nil, nil)
		a := m.open(disk.NewMemory())
		must.Pass(t, takeAll(a, m.between(2, 4)))
		if keepFor(t, 5*time.Minute, a, m, &terse{m}); a.Missing() > 0 {
			t.Error("it never got through")
		}
	})
}

// A stalling source holds back the last body until it is told to go on.
type stalling struct {
	*madeChain
	last             uint64
	stalled, resumed chan struct{}
}

func (s *stalling) Body(ctx context.Context, header *chain.BatchHeader) ([]byte, error) {
	if header.Seq == s.last {
		close(s.stalled)
		<-s.resumed
	}
	return s.madeChain.Body(ctx, header)
}

func TestASourceThatStallsInALongStretchHoldsUpNoNewBlock(t *testing.T) {
	slow.Test(t)
	m, dir := variedChain(6, []int{paymentsAtOnce}, []int{2}, []int{1}, []int{1}, []int{1}, []int{1}), disk.NewMemory()
	a, source := m.open(dir), &stalling{m, 2, make(chan struct{}), make(chan struct{})}
	must.Pass(t, takeAll(a, m.between(2, 4)))
	filled, added := make(chan error), make(chan error)
	go func() { filled <- a.Writer.Take(t.Context(), source, 0) }()
	<-source.stalled
	go func() { added <- a.Writer.Take(t.Context(), m, 4) }()
	select {
	case err := <-added:
		must.Pass(t, err)
	case <-time.After(patience):
		t.Fatal("its node's new blocks wait for the gap")
	}
	close(source.resumed)
	must.Pass(t, <-filled, a.Writer.scrub(func() error { return nil }))
	if files := len(must.Get(dir.List())); a.Damaged() || a.Size() != paymentsAtOnce+6 || files != 6+len(a.contents.Load().Runs) {
		t.Errorf("damaged is %v, with %d payments in %d files", a.Damaged(), a.Size(), files)
	}
}

func TestARowThatNobodyKeepsHoldsUpNoLaterMending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, dir := variedChain(3*sectionBlocks, []int{1}), disk.NewMemory()
		a, peer := m.open(dir), &gapShy{m.between(2*sectionBlocks, 3*sectionBlocks)}
		must.Pass(t, takeAll(a, m.between(0, 4)), takeAll(a, peer.madeChain))
		disktest.Rewrite(t, dir, a.payments.FileOf(0), func(b []byte) []byte { b[0] ^= 1; b[len(b)-1] ^= 1; return b })
		keepFor(t, time.Minute, a, m, peer)
		if _, err := a.checkBlock(a.Top()); err != nil || !errors.Is(second(a.checkBlock(1)), reclog.ErrDamaged) {
			t.Errorf("the row that the peer keeps gave %v", err)
		}
	})
}
