package reclog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"harbor.example/kestrel/internal/base/disk"
)

// A copy has a segment's very bytes, so a record that is damaged in one is found at the same place in the other.
// No write waits for a copy or fails by it, since the next start makes up for whatever it lacks.
const copySuffix = disk.CopySuffix

// OpenWithCopies is Open for a log of small records that is kept twice. It mends each file from the other,
// passes over what both have lost, and returns the damage of both kinds.
func OpenWithCopies(dir disk.Dir, name Name, segmentBytes int64, visit Visitor) (l *Log, mended, passedOver []error, err error) {
	numbers, err := numbersWith(dir, name.Log, "", copySuffix)
	for i := 0; i < len(numbers) && err == nil; i++ {
		var damage error
		if damage, err = reconcile(dir, name, numbers[i]); damage != nil {
			mended = append(mended, damage)
		}
	}
	if err != nil {
		return nil, nil, nil, err
	}
	l, err = openLog(&Log{dir: dir, name: name, segmentBytes: segmentBytes, copied: true, salvage: &Salvage{
		LengthOf: func(start []byte) int { return len(start) },
		Lost:     func(_ uint32, damage error) { passedOver = append(passedOver, damage) },
	}}, skipNone, visit)
	return l, mended, passedOver, err
}

// reconcile gives a segment and its copy all that is sound in either. It returns the damage that the segment had.
func reconcile(dir disk.Dir, name Name, number uint32) (damage, err error) {
	s := newSegment(name, number, "")
	own, err := readPastBadSectors(dir, s.name)
	if err != nil {
		return nil, err
	}
	copied, err := readPastBadSectors(dir, s.name+copySuffix)
	if err != nil || bytes.Equal(own, copied) {
		return nil, disk.UnlessFull(err)
	}
	whole, synced, ours := s.merge(own, copied)
	if !ours {
		return nil, nil // the log's opening says what is wrong
	}
	if !bytes.Equal(own, whole) {
		// Only the header's mark, or records that were never synced, differ after a crash.
		if synced > headerBytes && (s.decodeHeader(own) != nil || !bytes.HasPrefix(own[headerBytes:], whole[headerBytes:synced])) {
			damage = s.damaged("it was mended from its copy")
		}
		if err := disk.Replace(dir, s.name, disk.Bytes(whole)); err != nil {
			return nil, err
		}
	}
	if !bytes.Equal(copied, whole) {
		_ = disk.Replace(dir, s.name+copySuffix, disk.Bytes(whole))
	}
	return damage, nil
}

// merge also returns how much of the result is known to have been synced. It fails if neither file has this segment's header.
func (s *segment) merge(own, copied []byte) (whole []byte, synced int64, ours bool) {
	whole = slices.Concat(own, copied[min(len(own), len(copied)):])
	for _, file := range [][]byte{own, copied} {
		found := *s
		switch err := found.decodeHeader(file); {
		case err != nil && !errors.Is(err, ErrDamaged):
			return nil, 0, false
		case err == nil && (!ours || found.mark > s.mark):
			*s, ours = found, true
			copy(whole, file[:headerBytes])
		}
	}
	for at := headerBytes; ours && at < len(whole); at++ {
		frame := s.soundFrame(own, at)
		if frame == nil {
			frame = s.soundFrame(copied, at)
		}
		at += max(copy(whole[at:], frame)-1, 0)
	}
	return whole, min(s.mark, int64(len(whole))), ours
}

// soundFrame returns the frame at a place in a whole file, or nil.
func (s *segment) soundFrame(file []byte, at int) []byte {
	if at+frameBytes > len(file) {
		return nil
	}
	ref := Ref{Offset: int64(at), Length: binary.BigEndian.Uint32(file[at:])}
	if ref.end() > int64(len(file)) || !s.holds(file[at:ref.end()], ref) {
		return nil
	}
	return file[at:ref.end()]
}

// readPastBadSectors returns a whole file, with zeros for what the disk can't read.
func readPastBadSectors(dir disk.Dir, name string) ([]byte, error) {
	s := &segment{name: name, salvage: &Salvage{}}
	if err := s.open(dir); disk.IsUnreadable(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer s.file.Close()
	s.mark = s.size
	data := make([]byte, s.size)
	if _, err := s.ReadAt(data, 0); err != nil && s.size > 0 {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return data, nil
}

// A copiedFile is the segment being written. Only the log's writer touches its copy.
type copiedFile struct {
	disk.File
	copy disk.File
}

// keepCopy has a segment's writes go to its copy too.
func (s *segment) keepCopy(dir disk.Dir) {
	if file, err := dir.Open(s.name + copySuffix); err == nil {
		s.file = &copiedFile{s.file, file}
	}
}

func (f *copiedFile) WriteAt(data []byte, at int64) (int, error) {
	n, err := f.File.WriteAt(data, at)
	if f.copy != nil && err == nil {
		_, _ = f.copy.WriteAt(data, at)
	}
	return n, err
}

// Truncate is synced, or a start could take records that were cut off for ones that the segment has lost.
func (f *copiedFile) Truncate(size int64) error {
	if f.copy != nil {
		_, _ = f.copy.Truncate(size), f.copy.Sync()
	}
	return f.File.Truncate(size)
}

func (f *copiedFile) Close() error {
	f.closeCopy()
	return f.File.Close()
}

func (f *copiedFile) closeCopy() {
	if f.copy != nil {
		_, f.copy = f.copy.Close(), nil
	}
}

// readCopy fills frame from a segment's copy, and reports whether it is sound.
func (l *Log) readCopy(s *segment, ref Ref, frame []byte) bool {
	file, err := l.dir.Open(s.name + copySuffix)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = file.ReadAt(frame, ref.Offset)
	return err == nil && s.holds(frame, ref)
}

// removeCopy comes before the segment goes, or a start would bring that back.
func (l *Log) removeCopy(s *segment) error {
	if !l.copied {
		return nil
	}
	if err := l.dir.Remove(FileName(l.name.Log, s.number) + copySuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
