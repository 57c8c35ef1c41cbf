package reclog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"harbor.example/kestrel/internal/base/disk"
)

// OpenShelved is Open for a log that is kept whole. It opens no segment before first, and
// its DropBefore closes segments without deleting them. Scan reads those.
func OpenShelved(dir disk.Dir, name Name, segmentBytes int64, first uint32, visit Visitor) (*Log, error) {
	return Open(shelf{dir, name.Log, first}, name, segmentBytes, visit)
}

type shelf struct {
	disk.Dir
	name  string
	first uint32
}

func (s shelf) List() ([]string, error) {
	names, err := s.Dir.List()
	if err != nil || s.first == 0 {
		return names, err
	}
	first := FileName(s.name, s.first)
	if !slices.Contains(names, first) {
		return nil, fmt.Errorf("log is %w: %s is missing", ErrDamaged, first)
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return strings.HasPrefix(name, s.name+"-") && len(name) == len(first) && name < first
	}), nil
}

func (shelf) Remove(string) error { return nil }

// Start returns the place of a segment's first record, for Scan.
func Start(segment uint32) Ref { return Ref{Segment: segment, Offset: headerBytes} }

// Scan shows visit the records from one on, with one file open at a time. It can run beside
// the log's writer, so visit must stop it at the last record that it knows to be there.
func Scan(dir disk.Dir, name Name, from Ref, visit func(record []byte) (more bool, err error)) error {
	for ; ; from = Start(from.Segment + 1) {
		s, err := openSegment(dir, name, from.Segment, "")
		if err != nil {
			return err
		}
		more, err := s.scanFrom(from.Offset, visit)
		if err = errors.Join(err, s.file.Close()); err != nil || !more {
			return err
		}
	}
}

// CheckShelved reads one whole segment that is there, and has a successor.
func CheckShelved(dir disk.Dir, name Name, number uint32, visit Visitor) error {
	s, err := openSegment(dir, name, number, "")
	if err != nil {
		return err
	}
	return errors.Join(s.loadSealed(func() bool { return false }, visit), s.file.Close())
}

func (s *segment) scanFrom(offset int64, visit func([]byte) (bool, error)) (more bool, err error) {
	// The writer may be moving the header's mark, so only the version is read. A wrong one fails every record.
	var found [4]byte
	if err := s.read(found[:], int64(len(magic))); err != nil {
		return false, err
	}
	if binary.BigEndian.Uint32(found[:]) == unlabelled {
		s.label = s.number
	}
	if offset >= s.size {
		return false, s.damaged("it ends before byte %d", offset)
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(s.file, offset, math.MaxInt64-offset), 64<<10)
	for more = true; more && err == nil && offset < s.size; {
		var frame [frameBytes]byte
		_, err = io.ReadFull(reader, frame[:])
		ref := Ref{Segment: s.number, Offset: offset, Length: binary.BigEndian.Uint32(frame[:])}
		if err != nil || ref.end() > s.size {
			return false, errors.Join(s.badRecord(offset), err)
		}
		record := make([]byte, ref.Length)
		if _, err := io.ReadFull(reader, record); err != nil || binary.BigEndian.Uint32(frame[4:]) != s.checksum(ref, record) {
			return false, errors.Join(s.badRecord(offset), err)
		}
		more, err = visit(record)
		offset = ref.end()
	}
	return more, err
}
