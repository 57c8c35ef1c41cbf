// Package reclog owns append-only logs of checksummed records, kept as numbered
// segment files so that old ones can be dropped.
package reclog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"harbor.example/kestrel/internal/base/disk"
)

// MaxRecord is the length of the longest record.
const MaxRecord = 1 << 30

var (
	// ErrDamaged means that bytes which were synced have changed or gone.
	ErrDamaged = errors.New("damaged")
	// ErrDropped means that the log no longer has a record's segment.
	ErrDropped = errors.New("the record's segment was dropped")
)

// A Ref is a record's place. Segments count from 1, so the zero Ref is no record.
type Ref struct {
	Segment uint32
	Length  uint32
	Offset  int64
}

func (r Ref) end() int64 { return r.Offset + frameBytes + int64(r.Length) }

// A Name says whose log this is, and which. Its files fit under no other.
type Name struct {
	Chain [32]byte
	Log   string
}

// A Visitor is shown each record in order, and may keep it.
type Visitor = func(ref Ref, record []byte) error

// A Log is safe for concurrent use, and reads never wait for a write or a sync.
type Log struct {
	dir          disk.Dir
	name         Name
	segmentBytes int64
	salvage      *Salvage
	// copied says that each segment is kept twice.
	copied bool

	writing sync.Mutex
	last    *segment
	frame   []byte
	failure error
	// ahead is what has written past the last record, if anything has.
	ahead *Ahead
	// ending means that the last segment takes no further record.
	ending bool

	listing  sync.RWMutex
	segments []*segment
}

// Open visits every record, cuts off a torn tail and syncs the rest. A segment
// is closed once it has reached segmentBytes.
func Open(dir disk.Dir, name Name, segmentBytes int64, visit Visitor) (*Log, error) {
	return OpenSkipping(dir, name, segmentBytes, skipNone, nil, visit)
}

// OpenSkipping is Open for a caller that already knows what some segments hold.
// It asks skip about each whole segment but the last. With no salvage, it refuses damage.
func OpenSkipping(dir disk.Dir, name Name, segmentBytes int64, skip func(segment uint32) bool, salvage *Salvage, visit Visitor) (*Log, error) {
	return openLog(&Log{dir: dir, name: name, segmentBytes: segmentBytes, salvage: salvage}, skip, visit)
}

func openLog(l *Log, skip func(uint32) bool, visit Visitor) (*Log, error) {
	if err := l.load(skip, visit); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func skipNone(uint32) bool { return false }

// FileName returns the name of a log's segment.
func FileName(log string, segment uint32) string { return fmt.Sprintf("%s-%06d.log", log, segment) }

// write runs one change. After a failure nothing is known of the file's end, and
// a second fsync may succeed without saving what the first lost, so all later ones fail.
func (l *Log) write(change func() error) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.failure == nil {
		if err := change(); err != nil {
			l.failure = fmt.Errorf("write to the %s log: %w", l.name.Log, err)
		}
	}
	return l.failure
}

// Append adds one record, made of the parts in order. It is durable after Sync.
func (l *Log) Append(parts ...[]byte) (Ref, error) { return l.append(nil, parts) }

func (l *Log) append(a *Ahead, parts [][]byte) (ref Ref, err error) {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if length > MaxRecord {
		return Ref{}, fmt.Errorf("a record of %d bytes is over the limit of %d", length, MaxRecord)
	}
	err = l.write(func() error {
		if err := l.makeWayFor(a); err != nil {
			return err
		}
		ref = Ref{Segment: l.last.number, Length: uint32(length), Offset: l.last.size}
		l.last.size = ref.end()
		l.frame = l.last.appendFrame(l.frame[:0], ref, parts...)
		if length >= aheadBytes {
			return l.writeInPlace(ref, parts)
		}
		for _, part := range parts {
			l.frame = append(l.frame, part...)
		}
		_, err := l.last.file.WriteAt(l.frame, ref.Offset)
		return err
	})
	return ref, err
}

// writeInPlace writes a large record's parts from where they are, since copying them costs more than further writes.
func (l *Log) writeInPlace(ref Ref, parts [][]byte) error {
	const middle = 2
	at := ref.Offset
	for i, part := range append([][]byte{l.frame}, parts...) {
		done := 0
		if l.ahead != nil && i == middle {
			done, l.ahead.written, l.ahead = l.ahead.written, 0, nil
		}
		if _, err := l.last.file.WriteAt(part[done:], at+int64(done)); err != nil {
			return err
		}
		at += int64(len(part))
	}
	return nil
}

// Rewrite durably puts back a record that was damaged. The parts must be those that were appended.
// A bad sector refuses a write to a part of it. That leaves the file's end as it was, so the log goes on.
func (l *Log) Rewrite(ref Ref, parts ...[]byte) error {
	var refused error
	failure := l.write(func() error {
		err := l.withSegment(ref, func(s *segment) error {
			_, refused = s.file.WriteAt(append(s.appendFrame(nil, ref, parts...), slices.Concat(parts...)...), ref.Offset)
			return s.file.Sync()
		})
		if errors.Is(err, ErrDropped) {
			return nil
		}
		return err
	})
	return cmp.Or(failure, refused)
}

// EndSegment has the next record begin a new segment if the last has leastBytes, so that it can be dropped sooner.
func (l *Log) EndSegment(leastBytes int64) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.ending = l.ending || l.last.size >= leastBytes
}

func (l *Log) roll() error {
	l.ending = false
	if err := l.last.seal(); err != nil {
		return err
	}
	if file, ok := l.last.file.(*copiedFile); ok {
		file.closeCopy()
	}
	if err := l.openLast(l.last.number + 1); err != nil {
		return err
	}
	return l.last.begin()
}

// Sync makes all records so far durable. It costs nothing if they already are.
func (l *Log) Sync() error {
	return l.write(func() error {
		if l.last.mark == l.last.size {
			return nil
		}
		return l.last.sync()
	})
}

// Read returns a record after checking it.
func (l *Log) Read(ref Ref) ([]byte, error) {
	frame := make([]byte, frameBytes+int(ref.Length))
	err := l.withSegment(ref, func(s *segment) error {
		err := s.read(frame, ref.Offset)
		if err == nil && !s.holds(frame, ref) {
			err = s.badRecord(ref.Offset)
		}
		if err != nil && l.copied && l.readCopy(s, ref, frame) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return frame[frameBytes:], nil
}

// ReadUnchecked fills buf from the given offset within a record, for a caller
// whose records carry finer checksums of their own.
func (l *Log) ReadUnchecked(ref Ref, offset int, buf []byte) error {
	return l.withSegment(ref, func(s *segment) error { return s.read(buf, ref.Offset+frameBytes+int64(offset)) })
}

// Expect is as disk.File's, for some bytes of a record.
func (l *Log) Expect(ref Ref, offset, size int) {
	_ = l.withSegment(ref, func(s *segment) error { // the read will find that it was dropped
		s.file.Expect(ref.Offset+frameBytes+int64(offset), int64(size))
		return nil
	})
}

func (l *Log) withSegment(ref Ref, use func(*segment) error) error {
	l.listing.RLock()
	defer l.listing.RUnlock()
	i, found := find(l.segments, ref.Segment)
	if !found {
		return fmt.Errorf("%s: %w", FileName(l.name.Log, ref.Segment), ErrDropped)
	}
	return use(l.segments[i])
}

func find(segments []*segment, number uint32) (int, bool) {
	return slices.BinarySearchFunc(segments, number, func(s *segment, number uint32) int { return cmp.Compare(s.number, number) })
}

// Segments returns the numbers of the oldest segment and of the one being written.
func (l *Log) Segments() (first, last uint32) {
	l.listing.RLock()
	defer l.listing.RUnlock()
	return l.segments[0].number, l.last.number
}

// Close releases the files without syncing them.
func (l *Log) Close() error {
	l.listing.Lock()
	defer l.listing.Unlock()
	var errs []error
	for _, s := range l.segments {
		errs = append(errs, s.file.Close())
	}
	return errors.Join(errs...)
}
