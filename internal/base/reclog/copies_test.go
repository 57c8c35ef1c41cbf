package reclog

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
)

// A copiedLog is one that has just been opened.
type copiedLog struct {
	*Log
	found              []string
	refs               []Ref
	mended, passedOver []error
}

func openCopied(dir disk.Dir) (c copiedLog, err error) {
	c.Log, c.mended, c.passedOver, err = OpenWithCopies(dir, Name{Log: "x"}, segmentBytes, func(ref Ref, record []byte) error {
		c.found, c.refs = append(c.found, string(record)), append(c.refs, ref)
		return nil
	})
	return c, err
}

const copiedRecords = 20

func filledWithCopies(t *testing.T) *disk.Memory {
	dir := disk.NewMemory()
	l := must.Get(openCopied(dir))
	for i := range copiedRecords {
		must.Get(l.Append([]byte(record(i))))
	}
	must.Pass(t, l.Sync(), l.Close())
	return dir
}

func flipAt(at int) func([]byte) []byte {
	return func(data []byte) []byte { data[at] ^= 1; return data }
}

func TestAnyHarmToOneFileIsMendedFromItsCopy(t *testing.T) {
	whole := filledWithCopies(t)
	for _, name := range must.Get(whole.List()) {
		sound := must.Get(disk.ReadAll(whole, name))
		check := func(dir disk.Dir) {
			t.Helper()
			l := must.Get(openCopied(dir))
			if !slices.Equal(l.found, records(copiedRecords)) || len(l.passedOver) > 0 || !slices.Equal(must.Get(disk.ReadAll(dir, name)), sound) {
				t.Fatalf("after harm to %s it found %q, and passed over %v", name, l.found, l.passedOver)
			}
			if reported := len(l.mended) > 0; reported == strings.HasSuffix(name, copySuffix) {
				t.Fatalf("after harm to %s it reports %v", name, l.mended)
			}
		}
		for at := range sound {
			for _, harm := range []func([]byte) []byte{flipAt(at), func(data []byte) []byte { return data[:at] }} {
				dir := whole.Clone()
				disktest.Rewrite(t, dir, name, harm)
				check(dir)
			}
		}
		dir := whole.Clone()
		must.Pass(t, dir.Remove(name))
		check(dir)
	}
}

func TestBothCopiesMayBeDamagedInDifferentRecords(t *testing.T) {
	dir, name := filledWithCopies(t), FileName("x", 1)
	refs := must.Get(openCopied(dir)).refs
	disktest.Rewrite(t, dir, name, flipAt(int(refs[1].Offset)))
	disktest.Rewrite(t, dir, name+copySuffix, flipAt(int(refs[2].Offset)))
	if found := must.Get(openCopied(dir)).found; !slices.Equal(found, records(copiedRecords)) {
		t.Errorf("it found %q", found)
	}
}

func TestAReadTurnsToTheCopy(t *testing.T) {
	dir := filledWithCopies(t)
	l := must.Get(openCopied(dir))
	disktest.Rewrite(t, dir, FileName("x", 1), flipAt(int(l.refs[1].Offset)+frameBytes))
	if got, err := l.Read(l.refs[1]); err != nil || string(got) != record(1) {
		t.Errorf("it read %q, %v", got, err)
	}
}

func TestWhatBothCopiesHaveLostCostsOnlyThatFilesRecords(t *testing.T) {
	whole := filledWithCopies(t)
	refs := must.Get(openCopied(whole)).refs
	for _, number := range must.Get(Numbers(whole, "x")) {
		headless, missing, name := whole.Clone(), whole.Clone(), FileName("x", number)
		for _, file := range []string{name, name + copySuffix} {
			disktest.Rewrite(t, headless, file, flipAt(0))
			must.Pass(t, missing.Remove(file))
		}
		var others []string
		for i, ref := range refs {
			if ref.Segment != number {
				others = append(others, record(i))
			}
		}
		for dir, want := range map[*disk.Memory][]string{headless: records(copiedRecords), missing: others} {
			l := must.Get(openCopied(dir))
			must.Get(l.Append([]byte("next")))
			must.Pass(t, l.Sync())
			if again := must.Get(openCopied(dir)); !slices.Equal(l.found, want) || !slices.Equal(again.found, append(want, "next")) {
				t.Errorf("after harm to %s it found %q, and then %q", name, l.found, again.found)
			}
		}
	}
}

func TestAPowerLossLeavesALogWithCopiesWhole(t *testing.T) {
	for changes := range 200 {
		dir, synced := disk.NewMemory(), 0
		dir.FailAfter(changes, errors.New("power cut"))
		l, err := openCopied(dir)
		for i := 0; i < copiedRecords && err == nil; i++ {
			if _, err = l.Append([]byte(record(i))); i%3 == 2 && l.Sync() == nil {
				synced = i + 1
			}
		}
		for seed := range uint64(8) {
			after := must.Get(openCopied(dir.Crash(rand.New(rand.NewPCG(seed, uint64(changes))))))
			if len(after.found) < synced || !slices.Equal(after.found, records(len(after.found))) || len(after.mended)+len(after.passedOver) > 0 {
				t.Fatalf("after %d changes and %d synced records: %+v", changes, synced, after)
			}
		}
	}
}

func TestADroppedSegmentTakesItsCopyAlong(t *testing.T) {
	dir := filledWithCopies(t)
	must.Pass(t, must.Get(openCopied(dir)).DropBefore(2))
	if first, _ := must.Get(openCopied(dir)).Segments(); first != 2 {
		t.Errorf("it starts at file %d", first)
	}
}

func TestAnotherChainsLogIsLeftAsItIs(t *testing.T) {
	dir := filledWithCopies(t)
	if _, _, _, err := OpenWithCopies(dir, Name{Chain: [32]byte{1}, Log: "x"}, segmentBytes, nil); !errors.Is(err, errMisplaced) {
		t.Errorf("got %v", err)
	}
	if found := must.Get(openCopied(dir)).found; !slices.Equal(found, records(copiedRecords)) {
		t.Errorf("its own chain then finds %q", found)
	}
}
