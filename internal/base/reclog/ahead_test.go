package reclog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func reopened(t *testing.T, dir disk.Dir, segmentBytes int64) (l *Log, records [][]byte) {
	t.Helper()
	l, err := Open(dir, Name{Log: "log"}, segmentBytes, func(_ Ref, record []byte) error {
		records = append(records, record)
		return nil
	})
	must.Pass(t, err)
	return l, records
}

func TestRecordsWrittenAheadSurviveAPowerLossAtEveryWrite(t *testing.T) {
	rng, data := rand.New(rand.NewPCG(1, 2)), make([]byte, 2*aheadBytes+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	const segmentBytes = aheadBytes
	want := [][]byte{[]byte("between"), slices.Concat([]byte("ab"), data[1:], []byte("z")), slices.Concat([]byte("c"), data[:aheadBytes+9])}
	for writes, synced := 0, 0; synced < len(want); writes++ {
		dir := disk.NewMemory()
		l, _ := reopened(t, dir, segmentBytes)
		dir.FailAfter(writes, syscall.ENOSPC)
		synced = 0
		sync := func(_ Ref, err error) {
			if err == nil && l.Sync() == nil {
				synced++
			}
		}
		first, second := l.Ahead(2), l.Ahead(1)
		first.Grow(data[1 : 1+aheadBytes])
		sync(l.Append(want[0]))
		second.Grow(data[:aheadBytes])
		first.Grow(data[1 : 2+aheadBytes])
		sync(first.Append([]byte("ab"), data[1:], []byte("z")))
		second.Grow(data[:aheadBytes+1])
		sync(second.Append([]byte("c"), data[:aheadBytes+9], nil))

		_, got := reopened(t, dir.Crash(rng), segmentBytes)
		if len(got) < synced || len(got) > len(want) || !slices.EqualFunc(got, want[:len(got)], bytes.Equal) {
			t.Fatalf("after %d writes, %d records were synced and %d came back, or they differ", writes, synced, len(got))
		}
	}
}

func TestBytesWrittenAheadNeverPassForARecord(t *testing.T) {
	short, forged, rng := []byte("short"), []byte("forged"), rand.New(rand.NewPCG(1, 2))
	place := Ref{Segment: 1, Length: uint32(len(forged)), Offset: headerBytes + frameBytes + int64(len(short))}
	middle := slices.Concat(make([]byte, len(short)), (&segment{label: disk.Label([32]byte{}, FileName("log", 1))}).appendFrame(nil, place, forged), forged, make([]byte, aheadBytes))
	dir := disk.NewMemory()
	l, _ := reopened(t, dir, 1<<30)
	l.Ahead(0).Grow(middle)
	must.Get(l.Append(short))
	for range 30 {
		if _, got := reopened(t, dir.Crash(rng), 1<<30); len(got) > 1 {
			t.Fatalf("%q came back", got[1])
		}
	}
}

func TestWhatWasWrittenAheadIsNotWrittenAgain(t *testing.T) {
	dir, middle := disk.NewMemory(), bytes.Repeat([]byte{1}, aheadBytes)
	l, _ := reopened(t, dir, 1<<30)
	a := l.Ahead(0)
	a.Grow(middle)
	// Only a second write of the middle could show this change in the file.
	ref, got := must.Get(a.Append(nil, make([]byte, aheadBytes), nil)), make([]byte, aheadBytes)
	if must.Pass(t, l.ReadUnchecked(ref, 0, got)); !bytes.Equal(got, middle) {
		t.Fatal("the middle was written twice")
	}
}

func TestEndingASegmentWaitsForARecordThatIsPartlyWritten(t *testing.T) {
	dir, middle := disk.NewMemory(), bytes.Repeat([]byte{1}, 2*aheadBytes)
	l, _ := reopened(t, dir, 1<<30)
	must.Get(l.Append([]byte("first")))
	a := l.Ahead(0)
	a.Grow(middle[:aheadBytes])
	l.EndSegment(1)
	a.Grow(middle)
	large, next := must.Get(a.Append(nil, middle, nil)), must.Get(l.Append([]byte("next")))
	must.Pass(t, l.Sync())
	if _, got := reopened(t, dir, 1<<30); large.Segment != 1 || next.Segment != 2 || len(got) != 3 || !bytes.Equal(got[1], middle) {
		t.Fatalf("the records went to segments %d and %d, and %d came back, or they differ", large.Segment, next.Segment, len(got))
	}
}
