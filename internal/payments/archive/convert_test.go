package archive

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/base/rowfile"
)

// version1 returns an archive as the release wrote it, with blocks 1 to 4 and 7 to 10 of a chain.
func version1() (*madeChain, *disk.Memory) {
	files, dir := os.DirFS("testdata/v1"), disk.NewMemory()
	for _, name := range must.Get(fs.Glob(files, "*")) {
		must.Do(disk.Replace(dir, name, disk.Bytes(must.Get(fs.ReadFile(files, name)))))
	}
	return variedChain(10, []int{3}, []int{}, []int{0}, []int{257}, []int{2, 0, 5}), dir
}

func copyOver(t *testing.T, from disk.Dir, name string, to disk.Dir, over string) {
	disktest.Rewrite(t, to, over, func([]byte) []byte { return must.Get(disk.ReadAll(from, name)) })
}

func TestVersion1IsConvertedThroughPowerCuts(t *testing.T) {
	m, dir := version1()
	copyOver(t, dir, "places-0000000001", dir, "places-0000000002") // the old index is not believed
	cuts, random := []*disk.Memory{dir}, rand.New(rand.NewPCG(1, 1))
	dir.SetHook(func(disk.Op, string) error { cuts = append(cuts, dir.Crash(random)); return nil })
	m.open(dir)
	dir.SetHook(nil)
	for _, left := range cuts {
		a := m.open(left)
		if c := a.contents.Load(); c.Version != formatVersion || c.Converting || a.Top() != 10 || a.Missing() != 2 {
			t.Fatalf("it holds %+v", c)
		}
		must.Pass(t, takeAll(a, m))
		if left == dir {
			wantWhole(t, a, m)
		}
		for id, batch := range m.batches {
			if batch.Len() > 0 {
				must.Get(a.Batch(id))
				must.Get(a.Prove(batch.IDs(m.chainID)[0], 1<<20))
			}
		}
	}
}

func TestMisplacedRowsOfVersion1AreNotConverted(t *testing.T) {
	m, dir := version1()
	for _, table := range m.open(disk.NewMemory()).tables() {
		spoiled, name := dir.Clone(), table.FileOf(0)
		file := must.Get(rowfile.Open(rowfile.Folder{Dir: spoiled}, name, table.RowBytes))
		must.Pass(t, file.Write(1, must.Get(file.Read(nil, 2, 1))))
		spoiled.SetHook(func(op disk.Op, name string) error { t.Errorf("it did %s to %s", op, name); return nil })
		if _, err := Open(t.Context(), Config{Log: quiet, Genesis: m.genesis, Dir: spoiled}); !errors.Is(err, reclog.ErrDamaged) || !strings.Contains(err.Error(), name) {
			t.Errorf("another row in %s gave %v", name, err)
		}
	}
}

func TestAFileFromElsewhereIsNeverBelieved(t *testing.T) {
	m, ours, theirs := variedChain(4, []int{300}), disk.NewMemory(), disk.NewMemory()
	must.Pass(t, takeAll(m.open(ours), m.between(0, 2)), takeAll(m.open(ours), m))
	must.Pass(t, takeAll(m.open(theirs), m.between(2, 4)), takeAll(m.open(theirs), m))
	wantRefusal := func(from disk.Dir, name, over string) {
		dir := ours.Clone()
		copyOver(t, from, name, dir, over)
		if _, err := m.open(dir).Prove(m.batches[m.blocks[1].Tip.ID].IDs(m.chainID)[0], 1<<20); !errors.Is(err, reclog.ErrDamaged) {
			t.Errorf("%s in place of %s gave %v", name, over, err)
		}
	}
	wantRefusal(ours, "places-0000000002", "places-0000000001")
	for _, name := range append(filesOfRows(theirs), contentsFile) {
		wantRefusal(theirs, name, name)
	}
}
