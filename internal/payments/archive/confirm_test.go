package archive

import (
	"context"
	"errors"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
)

type countingPages struct {
	*madeChain
	pages int
}

func (s *countingPages) Blocks(ctx context.Context, top chain.Header) ([]chain.Header, error) {
	s.pages++
	return s.madeChain.Blocks(ctx, top)
}

func TestBlocksInAGapOfTheAnchorsLogMustLeadToTheFirstAfterIt(t *testing.T) {
	const pages = 8
	m, stolen := newMadeChain(5), newMadeChain(6)
	for height := 1; height <= pages*PageBlocks; height++ {
		if m.block(); height%100 == 0 {
			m.prove()
		}
	}
	stolen.block(1)
	stolen.prove()
	a := m.open(disk.NewMemory())
	a.cfg.Confirm = func(context.Context, *anchor.Entry) (chain.Header, error) { return m.blocks[len(m.blocks)-1], nil }

	for _, thief := range []Source{stolen, withHeadersOf{stolen, m}} {
		if err := a.Writer.Take(t.Context(), thief, 0); !errors.Is(err, anchor.ErrRetired) {
			t.Errorf("a thief's block gave %v", err)
		}
	}
	source := &countingPages{madeChain: m}
	if takeWhatItGives(t, a, source); a.Top() != pages*PageBlocks || a.Missing() > 0 || source.pages > 3*pages {
		t.Errorf("it reached block %d without %d, and read %d pages", a.Top(), a.Missing(), source.pages)
	}
}

type withHeadersOf struct {
	*madeChain
	other *madeChain
}

func (s withHeadersOf) Blocks(ctx context.Context, top chain.Header) ([]chain.Header, error) {
	return s.other.Blocks(ctx, top)
}
