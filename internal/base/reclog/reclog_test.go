package reclog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
)

const segmentBytes = 100

func record(i int) string { return strings.Repeat(string(rune('a'+i%26)), i*7%23) }

func records(n int) []string {
	var all []string
	for i := range n {
		all = append(all, record(i))
	}
	return all
}

func open(dir disk.Dir) (l *Log, found []string, err error) {
	l, err = Open(dir, Name{Log: "x"}, segmentBytes, func(_ Ref, record []byte) error {
		found = append(found, string(record))
		return nil
	})
	return l, found, err
}

func filled(t testing.TB, n int) (*disk.Memory, *Log, []Ref) {
	dir := disk.NewMemory()
	l, _, err := open(dir)
	must.Pass(t, err)
	refs := make([]Ref, n)
	for i := range refs {
		refs[i], err = l.Append([]byte(record(i)))
		must.Pass(t, err)
	}
	must.Pass(t, l.Sync())
	return dir, l, refs
}

// goesOn checks that a log which has just opened takes a record, and keeps it.
func goesOn(t *testing.T, dir *disk.Memory, l *Log, found []string) {
	t.Helper()
	_, err := l.Append([]byte("ne"), []byte("xt"))
	must.Pass(t, errors.Join(err, l.Sync()))
	_, after, err := open(dir.Crash(rand.New(rand.NewPCG(1, 1))))
	if err != nil || !slices.Equal(after, append(found, "next")) {
		t.Fatalf("had %q, and after one more %q: %v", found, after, err)
	}
}

func TestPowerLossAtEveryWrite(t *testing.T) {
	all := records(16)
	for writes, done := 0, false; !done; writes++ {
		dir, synced := disk.NewMemory(), 0
		dir.FailAfter(writes, syscall.ENOSPC)
		l, _, err := open(dir)
		for i := 0; i < len(all) && err == nil; i++ {
			if _, err = l.Append([]byte(all[i])); err == nil && i%3 == 2 {
				if err = l.Sync(); err == nil {
					synced = i + 1
				}
			}
		}
		if done = err == nil; !done && l != nil {
			dir.SetHook(nil)
			if _, err := l.Append(nil); !errors.Is(err, syscall.ENOSPC) || !errors.Is(l.Sync(), syscall.ENOSPC) {
				t.Fatalf("the log went on after a failure: %v", err)
			}
		}
		for seed := range uint64(40) {
			rng := rand.New(rand.NewPCG(seed, 0))
			survivor := dir.Crash(rng)
			// The power goes again during recovery.
			survivor.FailAfter(rng.IntN(5), syscall.EIO)
			_, _, _ = open(survivor)
			survivor = survivor.Crash(rng)
			l, found, err := open(survivor)
			if err != nil || len(found) < synced || !slices.Equal(found, all[:len(found)]) {
				t.Fatalf("%d writes, seed %d: %d were synced, found %q: %v", writes, seed, synced, found, err)
			}
			goesOn(t, survivor, l, found)
		}
	}
}

func TestWhatOpenShowsIsDurable(t *testing.T) {
	dir, l, _ := filled(t, 1)
	_, err := l.Append([]byte("unsynced"))
	must.Pass(t, err)
	dir = dir.Clone()
	_, shown, err := open(dir)
	must.Pass(t, err)
	for seed := range uint64(20) {
		if _, found, err := open(dir.Crash(rand.New(rand.NewPCG(seed, 0)))); len(shown) != 2 || !slices.Equal(found, shown) {
			t.Fatalf("showed %q, then %q: %v", shown, found, err)
		}
	}
}

func TestCutAtEveryByte(t *testing.T) {
	whole, _, refs := filled(t, 12)
	last := refs[len(refs)-1].Segment
	for segment := uint32(1); segment <= last; segment++ {
		name := FileName("x", segment)
		data, _ := disk.ReadAll(whole, name)
		for size := range data {
			dir := whole.Clone()
			disktest.Rewrite(t, dir, name, func(data []byte) []byte { return data[:size] })
			l, found, err := open(dir)
			if segment < last {
				wantDamage(t, err, name)
				continue
			}
			kept := slices.IndexFunc(refs, func(r Ref) bool { return r.Segment == last && r.end() > int64(size) })
			if err != nil || !slices.Equal(found, records(kept)) {
				t.Fatalf("cut to %d bytes: %q, %v", size, found, err)
			}
			goesOn(t, dir, l, found)
		}
	}
}

func wantDamage(t *testing.T, err error, name string) {
	t.Helper()
	if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), name) {
		t.Fatalf("got %v, want damage to %s", err, name)
	}
}

func TestEveryFlippedByteIsNamed(t *testing.T) {
	dir, l, refs := filled(t, 12)
	names, _ := dir.List()
	for segment, name := range names {
		data, _ := disk.ReadAll(dir, name)
		for at := range int64(len(data)) {
			flip := func(data []byte) []byte { data[at] ^= 0x41; return data }
			disktest.Rewrite(t, dir, name, flip)
			_, _, err := open(dir.Clone())
			wantDamage(t, err, name)
			for i, ref := range refs {
				got, err := l.Read(ref)
				if int(ref.Segment) == segment+1 && ref.Offset <= at && at < ref.end() {
					wantDamage(t, err, name)
				} else if err != nil || string(got) != record(i) {
					t.Fatalf("record %d: %q, %v", i, got, err)
				}
			}
			disktest.Rewrite(t, dir, name, flip)
		}
	}
}

func TestMissingOrMisplacedSegment(t *testing.T) {
	dir, _, _ := filled(t, 16)
	gap := dir.Clone()
	must.Pass(t, gap.Remove("x-000002.log"))
	_, _, err := open(gap)
	wantDamage(t, err, "x-000002.log")
	must.Pass(t, dir.Rename("x-000001.log", "x-000002.log"))
	_, _, err = open(dir)
	wantDamage(t, err, "x-000002.log")
}

func TestDropBefore(t *testing.T) {
	dir, l, refs := filled(t, 16)
	must.Pass(t, l.DropBefore(2))
	if _, err := l.Read(refs[0]); !errors.Is(err, ErrDropped) {
		t.Fatal(err)
	}
	must.Pass(t, l.DropBefore(99))
	first := slices.IndexFunc(refs, func(r Ref) bool { return r.Segment == refs[15].Segment })
	goesOn(t, dir, l, records(16)[first:])
}

func TestReadsBesideAppendsAndDrops(t *testing.T) {
	_, l, _ := filled(t, 0)
	written := make(chan Ref, 1000)
	var wg sync.WaitGroup
	for range 3 {
		wg.Go(func() {
			for ref := range written {
				if got, err := l.Read(ref); !errors.Is(err, ErrDropped) && string(got) != "record" {
					t.Errorf("%q, %v", got, err)
				}
			}
		})
	}
	for range 1000 {
		ref, err := l.Append([]byte("record"))
		must.Pass(t, errors.Join(err, l.DropBefore(ref.Segment-1)))
		written <- ref
	}
	close(written)
	wg.Wait()
}

const version1 = "KSTRLLOG\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00I\x1c9\x92\xff" +
	"\x00\x00\x00\x00\x9e7y\xcd" + "\x00\x00\x00\a\x84&\xd6\xfabbbbbbb" + "\x00\x00\x00\x0e\x87\x84\x18.cccccccccccccc"

func TestVersion1Opens(t *testing.T) {
	dir := disk.NewMemory()
	disktest.Rewrite(t, dir, "x-000001.log", func([]byte) []byte { return []byte(version1) })
	l, found, err := open(dir)
	if err != nil || !slices.Equal(found, records(3)) {
		t.Fatalf("%q, %v", found, err)
	}
	goesOn(t, dir, l, found)
	if got := must.Get(disk.ReadAll(dir, "x-000001.log")); string(got) != version1 {
		t.Error("a file with no label took another record")
	}
}

func TestASegmentOfAnotherChainOrLogIsRefused(t *testing.T) {
	for _, other := range []Name{{Log: "y"}, {Log: "x", Chain: [32]byte{1}}} {
		theirs := disk.NewMemory()
		l := must.Get(Open(theirs, other, segmentBytes, nil))
		for i := range 16 {
			must.Get(l.Append([]byte(record(i))))
		}
		must.Pass(t, l.Sync())
		foreign := must.Get(disk.ReadAll(theirs, FileName(other.Log, 2)))
		for _, from := range []int{0, headerBytes} {
			dir, _, _ := filled(t, 16)
			disktest.Rewrite(t, dir, "x-000002.log", func(own []byte) []byte { return append(own[:from], foreign[from:]...) })
			_, _, err := open(dir)
			wantDamage(t, err, "x-000002.log")
		}
	}
}

func TestALaterVersionIsRefused(t *testing.T) {
	dir := disk.NewMemory()
	header := []byte(version1[:24])
	header[11] = 5
	disktest.Rewrite(t, dir, "x-000001.log", func([]byte) []byte {
		return binary.BigEndian.AppendUint32(header, crc32.Checksum(header, castagnoli))
	})
	if _, _, err := open(dir); err == nil || !strings.Contains(err.Error(), "format version 5") {
		t.Fatal(err)
	}
}

func TestAFileOfVersion3IsReadAndLeftAsItIs(t *testing.T) {
	dir := disk.NewMemory()
	log := must.Get(Open(dir, Name{Log: "x"}, 1<<20, nil))
	log.last.version = previous
	must.Get(log.Append([]byte("old")))
	must.Pass(t, log.Sync())
	before, seen := must.Get(disk.ReadAll(dir, "x-000001.log")), ""
	for range 2 {
		log = must.Get(Open(dir, Name{Log: "x"}, 1<<20, func(_ Ref, record []byte) error { seen += string(record); return nil }))
		if ref := must.Get(log.Append([]byte("new"))); ref.Segment != 2 {
			t.Errorf("a new record went to segment %d", ref.Segment)
		}
		must.Pass(t, log.Sync())
	}
	if seen != "oldoldnew" || string(before) != string(must.Get(disk.ReadAll(dir, "x-000001.log"))) {
		t.Errorf("read %q, or the old file changed", seen)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add([]byte(version1))
	f.Fuzz(func(t *testing.T, segment []byte) {
		dir := disk.NewMemory()
		disktest.Rewrite(t, dir, "x-000001.log", func([]byte) []byte { return segment })
		if l, found, err := open(dir); err == nil {
			goesOn(t, dir, l, found)
		}
	})
}
