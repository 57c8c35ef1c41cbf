package anchor_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/slow"
)

const (
	logFile     = "anchor-000001.log"
	headerBytes = 28
)

func diskWith(t testing.TB, data []byte) *disk.Memory {
	dir := disk.NewMemory()
	file, err := dir.Open(logFile)
	if err == nil {
		_, err = file.WriteAt(data, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func (w *world) saved() []byte {
	data, err := disk.ReadAll(w.disk, logFile)
	w.must(err)
	return data
}

func TestPowerLossInTheMiddleOfAReset(t *testing.T) {
	w := missedDeadline(t)
	before := w.log
	w.restart(w.disk.Crash(rand.New(rand.NewPCG(1, 1))))
	wantSameFold(t, w.log, before)
	w.accepts(w.Commit(w.log, w.forkBlock()))
}

func TestAnOutageEndsOnlyOneEpoch(t *testing.T) {
	w := newWorld(t, 4, 8)
	w.register(4, 100)
	published := w.log.Deadline(0)
	w.now = w.now.Add(24 * time.Hour)
	w.restart(w.disk.Clone())
	if want := (anchor.Epoch{Number: 1, Ends: w.now.Add(epoch)}); w.log.Epoch() != want || w.log.Deadline(0) != want.Ends || want.Ends < published {
		t.Fatalf("epoch is %+v with deadline %d, want %+v", w.log.Epoch(), w.log.Deadline(0), want)
	}
	w.accepts(w.next(1)...)
	w.endEpochs(2)
	w.wantFork(0)
}

func TestAnEpochBegunOnAClockThatRanAheadKeepsItsLength(t *testing.T) {
	w := newWorld(t, 4, 8)
	w.now = w.now.Add(-time.Hour)
	w.restart(w.disk.Clone())
	for _, step := range []struct {
		after time.Duration
		epoch uint64
	}{{epoch - time.Millisecond, 0}, {epoch, 1}} {
		_, err := w.authority.Direct().Tick(w.now.Add(step.after))
		if w.must(err); w.log.Epoch().Number != step.epoch {
			t.Fatalf("%+v: in epoch %d", step, w.log.Epoch().Number)
		}
	}
	if last := w.entries()[1]; last.Time != w.now.Add(epoch) || last.Epoch.Ends != w.now.Add(2*epoch) {
		t.Errorf("got %+v, want it dated by the mended clock", last)
	}
}

func TestWrongKeyOrChainIsRefusedAtStart(t *testing.T) {
	w := storiedWorld(t)
	_, err := authority.Open(w.Genesis, w.Key(0), verifier, w.disk.Clone(), w.now)
	wantError(t, err, "genesis names the anchor")
	_, err = authority.Open(newWorld(t, 2, 4).Genesis, w.Anchor, verifier, w.disk.Clone(), w.now)
	wantError(t, err, "of another chain")
}

// At each failed write nothing unsaved shows, and all that showed survives a power loss.
func TestEntriesAreSavedBeforeTheyAreSeen(t *testing.T) {
	for writes := 0; ; writes++ {
		w := newWorld(t, 3, 4)
		w.disk.FailAfter(writes, syscall.ENOSPC)
		_, err1 := w.authority.Direct().RegisterAll(w.now, []chain.Registration{w.Registration(3, 9, 0), w.Registration(4, 9, 0)})
		err2 := w.authority.Direct().Prove(w.now, w.Run(w.log, w.log.Checkpoint(), 0, 1))
		_, err3 := w.authority.Direct().Tick(w.log.Epoch().Ends)
		if errors.Join(err1, err2, err3) == nil {
			return
		}
		if !errors.Is(err3, authority.ErrStorage) || !errors.Is(err3, syscall.ENOSPC) {
			t.Fatalf("after %d writes: got %v, want a lasting ErrStorage", writes, err3)
		}
		seen, failed := w.entries(), w.disk
		for seed := range uint64(20) {
			w.restart(failed.Crash(rand.New(rand.NewPCG(seed, 0))))
			if !reflect.DeepEqual(w.log.Entries(0, len(seen)), seen) {
				t.Fatalf("after %d writes, seed %d: entries that were seen are lost", writes, seed)
			}
			w.register(3, 11)
		}
	}
}

// A torn write leaves the header of the last sync, which here is that of the first entry.
func TestLogTornAtEveryByte(t *testing.T) {
	slow.Test(t)
	whole, synced := storiedWorld(t), newWorld(t, 3, 4).saved()
	data, kept := whole.saved(), 0
	copy(data, synced[:headerBytes])
	for cut := len(synced); cut <= len(data); cut++ {
		w := &world{TB: t, Chain: whole.Chain, now: start}
		w.restart(diskWith(t, data[:cut]))
		entries := w.entries()
		if len(entries) < kept || !reflect.DeepEqual(entries, whole.entries()[:len(entries)]) {
			t.Fatalf("cut at %d: kept %d entries after %d, or not a prefix", cut, len(entries), kept)
		}
		kept = len(entries)
		w.register(9, 1)
		before := w.log
		w.restart(w.disk.Clone())
		wantSameFold(t, w.log, before)
	}
	if kept != len(whole.entries()) {
		t.Fatalf("the whole file gave %d entries", kept)
	}
}

// A tool that takes a file's size and reads it later makes such a copy. The roll call brings the rest back.
func TestALogThatStopsShortIsAnOlderCopy(t *testing.T) {
	w := storiedWorld(t)
	data, kept := w.saved(), uint64(0)
	for cut := headerBytes; cut < len(data); cut++ {
		a, err := authority.Load(w.Genesis, w.Anchor, verifier, diskWith(t, data[:cut]))
		w.must(err)
		if a.Log().Len() < kept || a.Log().Hash() != w.log.HashAt(a.Log().Len()) {
			t.Fatalf("cut at %d: kept %d entries after %d, or not a prefix", cut, a.Log().Len(), kept)
		}
		kept = a.Log().Len()
		if _, err := a.Direct().TakeBack(w.entries()[kept:]); err != nil || a.Log().Hash() != w.log.Hash() {
			t.Fatalf("cut at %d: the rest gave %v", cut, err)
		}
	}
	if kept != w.log.Len()-1 {
		t.Errorf("a file that lacks one byte gave %d entries of %d", kept, w.log.Len())
	}
}

func TestDamageIsRefusedNotRewritten(t *testing.T) {
	w := storiedWorld(t)
	data := w.saved()
	data[len(data)/2] ^= 1
	_, err := authority.Open(w.Genesis, w.Anchor, verifier, diskWith(t, data), w.now)
	wantError(t, err, logFile)
}

func TestOpensVersion1(t *testing.T) {
	want := storiedWorld(t)
	golden, err := os.ReadFile("testdata/anchor-v1.log")
	want.must(err)
	w := &world{TB: t, Chain: want.Chain, now: want.now}
	w.restart(diskWith(t, golden))
	// That version marked no key as new.
	entries, unmarked := slices.Clone(want.entries()), anchor.NewLog(want.Genesis)
	for i := range entries {
		entries[i].New = false
		entries[i].ForkBlock = nil
		unmarked.Seal(want.Anchor, entries[i].Time, entries[i:i+1])
		unmarked.Append(entries[i : i+1])
	}
	wantSameFold(t, w.log, unmarked)
	w.wantUnstarted(w.log, ".....")
	w.register(5, 10)
	w.register(4, 10)
	w.wantUnstarted(w.log, ".....x")
}

func FuzzOpenAuthority(f *testing.F) {
	w := storiedWorld(f)
	f.Add(w.saved())
	f.Add(bytes.Repeat([]byte{0xff}, 64))
	f.Fuzz(func(t *testing.T, data []byte) {
		a, err := authority.Open(w.Genesis, w.Anchor, verifier, diskWith(t, data), start)
		if err != nil {
			return
		}
		if got := a.Log().Entries(0, 100); !reflect.DeepEqual(got, w.log.Entries(0, len(got))) {
			t.Fatalf("opened %+v", got)
		}
	})
}
