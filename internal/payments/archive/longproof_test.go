package archive

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

const longProofEnds = 3 + 2*MaxOutline

func chainWithALongProof() *madeChain {
	m := newMadeChain(5)
	for height := 1; height <= longProofEnds+2; height++ {
		m.block(1)
		if height <= 3 || height >= longProofEnds {
			m.prove()
		}
	}
	return m
}

func (m *madeChain) openWithAnchor() *Archive {
	a := m.open(disk.NewMemory())
	a.cfg.NextProof = m.nextProof
	return a
}

func takeWhatItGives(t *testing.T, a *Archive, source Source) {
	for took := true; took; {
		took = slices.ContainsFunc(append(a.gaps(), a.Top()), func(after chain.Height) bool {
			err := a.Writer.Take(t.Context(), source, after)
			if isAtFault(err) {
				t.Fatal(err)
			}
			return err == nil
		})
	}
}

func TestAProofOfAnyLengthIsTakenWhole(t *testing.T) {
	m := chainWithALongProof()
	first, second := m.openWithAnchor(), m.openWithAnchor()
	takeWhatItGives(t, first, m)
	takeWhatItGives(t, second, m.between(longProofEnds-300, longProofEnds+2))
	takeWhatItGives(t, second, first)
	for _, a := range []*Archive{first, second} {
		if a.Missing() > 0 || a.Size() != longProofEnds+2 {
			t.Errorf("it lacks %d blocks, and has %d payments", a.Missing(), a.Size())
		}
	}
}

type falseBlocks struct{ *madeChain }

func (s falseBlocks) Blocks(ctx context.Context, top chain.Header) ([]chain.Header, error) {
	page := slices.Clone(must.Get(s.madeChain.Blocks(ctx, top)))
	page[0].Fork++
	return page, nil
}

func TestAFalseBlockInALongProofIsRefused(t *testing.T) {
	m := chainWithALongProof()
	a := m.openWithAnchor()
	must.Pass(t, a.Writer.Take(t.Context(), m, 0))
	if err := a.Writer.Take(t.Context(), falseBlocks{m}, a.Top()); !isAtFault(err) {
		t.Errorf("got %v", err)
	}
}

func TestASourceCannotMakeAProofLongByLeavingEntriesOut(t *testing.T) {
	m := newMadeChain(5)
	for range 3 * anchor.MaxProof {
		m.block(1)
		m.prove()
	}
	a, sparse := m.openWithAnchor(), *m
	sparse.anchored = m.anchored[len(m.anchored)-1:]
	takeWhatItGives(t, a, &sparse)
	if a.Size() != anchor.MaxProof {
		t.Errorf("it took %d blocks under one entry", a.Size())
	}
}

func TestALongProofThatTheAnchorHasLostIsTakenFromASource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := chainWithALongProof()
		whole, late := m.openWithAnchor(), m.open(disk.NewMemory())
		takeWhatItGives(t, whole, m)
		must.Pass(t, takeAll(late, m.between(longProofEnds, longProofEnds+2)))
		keepFor(t, 3*restFor, late, m, whole)
		if late.Size() < whole.Size() {
			t.Errorf("it has %d of its source's %d payments", late.Size(), whole.Size())
		}
	})
}

func TestASourcesWordOnALongProofWaitsForEveryOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMadeChain(5)
		for range 3*anchor.MaxProof + 1 {
			m.block(1)
			m.prove()
		}
		a, node, sparse := m.open(disk.NewMemory()), m.between(3*anchor.MaxProof, 3*anchor.MaxProof+1), *m
		sparse.anchored = m.anchored[len(m.anchored)-2:]
		must.Pass(t, takeAll(a, node))
		keepFor(t, 10*patience, a, m, &sparse, &silent{m})
		keepFor(t, 10*patience, a, m, &sparse, m)
		if row := must.Get(readRow[blockRow](&a.blocks, 1)); a.Missing() > 0 || row.AnchoredAt != 1 {
			t.Errorf("it lacks %d blocks, and proves the first by block %d", a.Missing(), row.AnchoredAt)
		}
	})
}

func TestDamageUnderALongProofThatTheAnchorHasLostIsMendedFromASource(t *testing.T) {
	slow.NeedsFaultsTag(t)
	synctest.Test(t, func(t *testing.T) {
		m, dir := chainWithALongProof(), disk.NewMemory()
		whole, harmed := m.openWithAnchor(), m.open(dir)
		harmed.cfg.NextProof = m.nextProof
		takeWhatItGives(t, whole, m)
		takeWhatItGives(t, harmed, m)
		for _, name := range filesOfRows(dir) {
			disktest.Rewrite(t, dir, name, func(b []byte) []byte { b[len(b)/4] ^= 1; return b })
		}
		harmed = m.open(dir)
		keepFor(t, 10*restFor, harmed, m, whole)
		must.Pass(t, harmed.Writer.scrub(func() error { return nil }))
		if harmed.Damaged() || !slices.Equal(must.Get(readRows[blockRow](&harmed.blocks, 1, longProofEnds)), must.Get(readRows[blockRow](&whole.blocks, 1, longProofEnds))) {
			t.Errorf("it differs from its source, and damaged is %t", harmed.Damaged())
		}
		if !testing.Short() { // every proof, which takes minutes in the race detector's pass
			wantMended(t, harmed, m, whole.Size())
		}
	})
}
