package store

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

func snapshotFiles(dir disk.Dir) []string {
	return slices.DeleteFunc(must.Get(dir.List()), func(name string) bool { return !strings.HasPrefix(name, "snapshot-") })
}

// noAmpleRoom allows neither a new base nor a first copy.
var noAmpleRoom = Room{Free: AnyRoom.Free}

// advance anchors a batch, takes a snapshot there, of which every third is served, and prunes.
func advance(b *Store, m *made) error {
	purpose := ForRestarts
	if m.Header.Seq%3 == 0 {
		purpose = ForPeers
	}
	if err := b.Add(m.Batch); err != nil {
		return err
	}
	if err := b.Finalize(m.block()); err != nil {
		return err
	}
	if err := b.SaveSnapshot(b.StillFinal(), purpose, noAmpleRoom); err != nil {
		return err
	}
	return b.Prune(m.Header.Seq, nil)
}

// aged returns a store that has taken a snapshot at each of n batches.
func (w *world) aged(t must.Test, n int) (*Store, *disk.Memory, []*made) {
	t.Helper()
	w.changes = true
	dir, line := disk.NewMemory(), w.line(w.root, n)
	b := w.open(t, dir)
	for _, m := range line[1:] {
		must.Pass(t, advance(b, m))
	}
	return b, dir, line
}

func (w *world) wantSoundStart(t must.Test, dir *disk.Memory, at *made) *Store {
	t.Helper()
	b := w.open(t, dir.Crash(w.rng))
	must.Pass(t, b.Repairs()...)
	if b.Base() != at.block() {
		t.Fatalf("it starts at batch %d, want %d", b.Base().Tip.Seq, at.Header.Seq)
	}
	return b
}

func TestEverySnapshotOfChangesStartsAndIsServed(t *testing.T) {
	slow.Test(t)
	for seed, wallets := range []int{3, 40, 200, 700} {
		w := worlds[2-seed%3](t, wallets, uint64(seed))
		b, dir, line := w.aged(t, 1)
		for range 2*longestCycle + 5 {
			tip := w.child(line[len(line)-1])
			line = append(line, tip)
			must.Pass(t, advance(b, tip))
			started := w.wantSoundStart(t, dir, tip)
			for _, height := range started.Snapshots() {
				fetch(t, b, started, line[height/2].block())
			}
			if files := snapshotFiles(dir); len(files) > 1+longestCycle+5 {
				t.Fatalf("%d files are kept", len(files))
			}
		}
		w.wantState(t, w.open(t, dir).Final, line[len(line)-1])
	}
}

func TestASnapshotWritesInStepWithWhatChanged(t *testing.T) {
	const wallets = 8000
	b, _, _ := newWorld(t, wallets, 1).aged(t, longestCycle+8)
	for _, f := range b.snapshots.newest().files[1:] {
		// Each payment may open an account, and a cycle's worth of them is restated in each cycle.
		if most := int64(2 * maxBatch * 2 * accountBytes); f.bodyBytes > most {
			t.Errorf("%s has %d bytes of changes, want at most %d", f.name, f.bodyBytes, most)
		}
	}
}

func TestPowerLossAtEveryWriteOfChanges(t *testing.T) {
	slow.Test(t)
	w := orderWorld(t, 40, 1)
	_, start, line := w.aged(t, 2)
	line = w.line(line[2], 14)
	for writes, done := 0, false; !done; writes++ {
		dir, saved := start.Clone(), line[0]
		b := w.open(t, dir)
		dir.FailAfter(writes, syscall.EIO)
		for _, m := range line[1:] {
			if err := advance(b, m); err != nil {
				wantError(t, err, syscall.EIO)
				break
			}
			saved = m
		}
		done = saved == line[14]
		dir = dir.Crash(w.rng)
		b = w.open(t, dir)
		must.Pass(t, b.Repairs()...)
		at := slices.Index(line, w.byRef[b.Base().Tip])
		if at < slices.Index(line, saved) {
			t.Fatalf("after %d writes it starts at batch %d, want %d", writes, b.Base().Tip.Seq, saved.Header.Seq)
		}
		for _, m := range line[at+1:] {
			must.Pass(t, advance(b, m))
		}
		w.wantState(t, w.wantSoundStart(t, dir, line[14]).Final, line[14])
	}
}

func TestASnapshotForRestartsCanBeServedLater(t *testing.T) {
	w := orderWorld(t, 100, 2)
	b, dir, line := w.aged(t, 5)
	_, err := b.Piece(uint64(line[5].block().Height), 0)
	wantError(t, err, ErrNotFound)
	must.Pass(t, b.SaveSnapshot(b.StillFinal(), ForPeers, noAmpleRoom))
	fetch(t, b, b, line[5].block())
	fetch(t, b, w.wantSoundStart(t, dir, line[5]), line[5].block())
}

func TestAChangeThatWasMissedIsFoundBeforeHistoryGoes(t *testing.T) {
	w := newWorld(t, 700, 4)
	b, dir, line := w.aged(t, 3)
	line = w.line(line[3], 5)
	addAll(t, b, line)
	must.Pass(t, b.Finalize(line[5].block()))
	b.final.Load().TakeChanged()
	wantError(t, b.SaveSnapshot(b.StillFinal(), ForPeers, Room{Free: b.SnapshotBytes()}), ErrFlawed)
	w.wantSoundStart(t, dir, line[5])
}

func harms(size int) []func([]byte) []byte {
	all := []func([]byte) []byte{func(data []byte) []byte { return data[:len(data)/2] }, flip(size - 1)}
	for at := 0; at < size; at += 1 + size/8 {
		all = append(all, flip(at))
	}
	return all
}

func TestDamageToAnyFileOfASnapshotCostsOnlyTime(t *testing.T) {
	w := orderWorld(t, 60, 3)
	peer, whole, line := w.aged(t, 12)
	starts := map[bool]int{}
	for _, name := range snapshotFiles(whole) {
		for _, harm := range append(harms(len(must.Get(disk.ReadAll(whole, name)))), nil) {
			dir := whole.Clone()
			if harm == nil {
				must.Pass(t, dir.Remove(name))
			} else {
				disktest.Rewrite(t, dir, name, harm)
			}
			b := w.open(t, dir)
			w.wantState(t, b.Final, w.byRef[b.Base().Tip])
			lost := b.Base().Height == 0
			if starts[lost]++; lost {
				b = w.open(t, dir)
				must.Pass(t, b.Restore(fetch(t, b, peer, line[12].block()), Shortfall{}))
			}
			next := w.child(line[12])
			must.Pass(t, advance(b, next))
			w.wantState(t, w.open(t, dir).Final, next)
		}
	}
	if starts[true] == 0 || starts[false] == 0 {
		t.Fatalf("whether a start had lost its state: %v", starts)
	}
}

func TestDamageThatIsFoundWhileRunningIsMended(t *testing.T) {
	w := orderWorld(t, 60, 3)
	_, whole, line := w.aged(t, 12)
	next, found := w.child(line[12]), 0
	for _, name := range snapshotFiles(whole) {
		for _, harm := range harms(len(must.Get(disk.ReadAll(whole, name)))) {
			dir := whole.Clone()
			b := w.open(t, dir)
			disktest.Rewrite(t, dir, name, harm)
			must.Pass(t, b.Add(next.Batch), b.Finalize(next.block()))
			if err := b.SaveSnapshot(b.StillFinal(), ForPeers, Room{Free: b.SnapshotBytes()}); err != nil {
				wantError(t, err, ErrFlawed)
				wantMessage(t, err, name)
				found++
			}
			if started := w.open(t, dir); started.Base() != next.block() {
				t.Fatalf("damage to %s outlasted a snapshot: %v", name, started.Repairs())
			}
		}
	}
	if found == 0 {
		t.Fatal("no damage was found")
	}
}

func TestANodeSurvivesAnyOneDamagedSnapshotFileAlone(t *testing.T) {
	slow.Test(t)
	w := orderWorld(t, 300, 3)
	b, whole, line := w.aged(t, 8)
	tip := line[8]
	for range 2 {
		tip = w.child(tip)
		must.Pass(t, b.Add(tip.Batch), b.Finalize(tip.block()), b.Snapshot(), b.Prune(tip.Header.Seq, nil))
	}
	recovers := func(dir disk.Dir) {
		b := w.open(t, dir)
		must.Pass(t, b.Finalize(tip.block()))
		w.wantState(t, b.Final, tip)
	}
	for _, name := range must.Get(whole.List()) {
		if !strings.Contains(name, "snapshot-") {
			continue
		}
		for _, harm := range harms(len(must.Get(disk.ReadAll(whole, name)))) {
			dir := whole.Clone()
			disktest.Rewrite(t, dir, name, harm)
			recovers(dir)
			recovers(dir)
		}
		dir := whole.Clone()
		must.Pass(t, dir.Remove(name))
		recovers(dir)
	}
	disktest.Rewrite(t, whole, snapshotFiles(whole)[0], flip(0))
	for writes, err := 0, error(syscall.EIO); err != nil; writes++ {
		dir := whole.Clone()
		dir.FailAfter(writes, syscall.EIO)
		_, err = Open(dir, w.genesis, w.opening, small)
		recovers(dir.Crash(w.rng))
	}
}

func TestADamagedCopyIsMadeAgainAndCopiesGoForRoom(t *testing.T) {
	w := orderWorld(t, 300, 3)
	b, dir, line := w.aged(t, 8)
	must.Pass(t, b.Snapshot())
	base, next := snapshotFiles(dir)[0], w.child(line[8])
	disktest.Rewrite(t, dir, "copy-"+base, flip(0))
	must.Pass(t, b.Add(next.Batch), b.Finalize(next.block()))
	wantMessage(t, b.Snapshot(), "copy")
	damaged := dir.Clone()
	must.Pass(t, damaged.Remove(base))
	w.wantState(t, w.open(t, damaged).Final, next)

	must.Get(b.Shed(Room{Lacking: 1 << 30}))
	if slices.Contains(must.Get(dir.List()), "copy-"+base) {
		t.Error("a disk that is short of room keeps the copy")
	}
}
