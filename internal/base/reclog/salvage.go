package reclog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"harbor.example/kestrel/internal/base/disk"
)

const sectorBytes = 4096

// A Salvage lets a log open past damaged records, damaged headers and missing files, for a caller that can get their content again.
// What is damaged stays in the folder.
type Salvage struct {
	// LengthOf returns the length that a record with this start would have, or 0 if none starts so.
	LengthOf func(start []byte) int
	// Lost is told of each stretch that is passed over.
	Lost func(segment uint32, damage error)
}

// passOver returns the damage, unless there is a salvage to tell of it.
func (v *Salvage) passOver(segment uint32, damage error) error {
	if v == nil {
		return damage
	}
	v.Lost(segment, damage)
	return nil
}

// scanWithoutHeader visits the sound records of a file whose header is of no use, since their checksums cover
// the chain and the file's name too. A sound header of another file is refused if no record gainsays it.
func (s *segment) scanWithoutHeader(cause error, visit Visitor) error {
	if s.salvage == nil || (!errors.Is(cause, ErrDamaged) && !disk.IsUnreadable(cause)) {
		return cause
	}
	s.headless, s.mark = true, s.size
	first, err := s.nextSound(headerBytes)
	switch {
	case err != nil:
		return err
	case first < s.size:
	case errors.Is(cause, errMisplaced):
		return cause
	default:
		s.label = s.number // it may be of the first version
	}
	s.salvage.Lost(s.number, cause)
	_, err = s.scanSynced(visit)
	return err
}

// scanSynced is scan from the start, for a file whose records must be sound up to its mark. It returns where they end.
func (s *segment) scanSynced(visit Visitor) (end int64, err error) {
	for end = headerBytes; ; {
		var short bool
		end, short, err = s.scan(end, visit)
		// A file that merely stops early is an older copy, and the rest is fetched again.
		if olderCopy := short && s.size < s.mark; err != nil || end >= s.mark || olderCopy {
			return end, err
		}
		if s.salvage == nil {
			return 0, s.badRecord(end)
		}
		s.salvage.Lost(s.number, s.badRecord(end))
		if end, err = s.nextSound(end + 1); err != nil {
			return 0, err
		}
	}
}

// ReadAt is the file's, except that a salvage reads a bad sector below the mark as zeros. That costs only the records in it.
func (s *segment) ReadAt(buf []byte, at int64) (n int, err error) {
	if n, err = s.file.ReadAt(buf, at); s.salvage == nil || !disk.IsUnreadable(err) {
		return n, err
	}
	for n = 0; n < len(buf) && at < s.mark; {
		piece := buf[n:][:min(int64(len(buf)-n), sectorBytes-at%sectorBytes, s.mark-at)]
		if _, err := s.file.ReadAt(piece, at); disk.IsUnreadable(err) {
			clear(piece)
		} else if err != nil {
			return n, err
		}
		n, at = n+len(piece), at+int64(len(piece))
	}
	if n == len(buf) {
		return n, nil
	}
	tail, err := s.file.ReadAt(buf[n:], at)
	return n + tail, err
}

// nextSound looks for a record at every byte, since the length of the one before may be what is damaged.
func (s *segment) nextSound(from int64) (int64, error) {
	synced := min(s.mark, s.size)
	rest := make([]byte, max(synced-from, 0))
	if _, err := s.ReadAt(rest, from); err != nil && len(rest) > 0 {
		return 0, fmt.Errorf("read %s: %w", s.name, err)
	}
	for ref := (Ref{Offset: from}); len(rest) > frameBytes; rest, ref.Offset = rest[1:], ref.Offset+1 {
		ref.Length = binary.BigEndian.Uint32(rest)
		if ref.Length == 0 || ref.end() > synced {
			continue
		}
		record := rest[frameBytes:][:ref.Length]
		if s.salvage.LengthOf(record) == len(record) && binary.BigEndian.Uint32(rest[4:]) == s.checksum(ref, record) {
			return ref.Offset, nil
		}
	}
	return synced, nil
}
