package archive

import (
	"errors"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/keys"
)

func TestAnArchiveNeverBeginsAnewOverItsFiles(t *testing.T) {
	m, whole, payments := mendable(t)
	must.Pass(t, whole.Remove(contentsFile), whole.Remove("blocks-000000"))
	if a := m.open(whole.Clone()); a.Size() != payments {
		t.Errorf("by its spare contents it counts %d of %d payments", a.Size(), payments)
	}
	must.Pass(t, whole.Remove(spareFile))
	if _, err := Open(t.Context(), Config{Log: quiet, Genesis: m.genesis, Dir: whole}); !errors.Is(err, reclog.ErrDamaged) {
		t.Errorf("with only its payments left it gave %v", err)
	}
}

func TestEitherCopyOfTheContentsMendsTheOther(t *testing.T) {
	m, dir := variedChain(14), disk.NewMemory()
	must.Pass(t, takeAll(m.open(dir), m.between(0, 2)))
	for i, name := range []string{contentsFile, spareFile, contentsFile, contentsFile, spareFile, contentsFile} {
		if i < 3 {
			disktest.Rewrite(t, dir, name, flipMiddle)
		} else {
			must.Pass(t, dir.Remove(name))
		}
		a, top := m.open(dir), chain.Height(2*i+2)
		if a.Top() != top {
			t.Fatalf("with %s harmed, it ends at block %d of %d", name, a.Top(), top)
		}
		must.Pass(t, takeAll(a, m.between(0, top+2)))
	}
	wantWhole(t, m.open(dir), m)

	disktest.Rewrite(t, dir, contentsFile, flipMiddle)
	must.Pass(t, dir.Remove(spareFile))
	if _, err := Open(t.Context(), Config{Log: quiet, Genesis: m.genesis, Verifier: keys.Verifier{}, Dir: dir}); !errors.Is(err, reclog.ErrDamaged) {
		t.Errorf("with neither copy it gave %v", err)
	}
}

func TestTheIndexKeepsItsOldFormUntilPackingIsAllowed(t *testing.T) {
	m, dir := variedChain(14), disk.NewMemory()
	a := must.Get(Open(t.Context(), Config{Log: quiet, Genesis: m.genesis, Verifier: keys.Verifier{}, Dir: dir}))
	must.Pass(t, takeAll(a, m.between(0, 8)))
	before := a.contents.Load().Version
	a.AllowPacking()
	must.Pass(t, takeAll(a, m.between(0, 14)))
	if after := a.contents.Load().Version; before != formatVersion || after != packedVersion {
		t.Errorf("its version went from %d to %d", before, after)
	}
	wantWhole(t, m.open(dir), m)
}
