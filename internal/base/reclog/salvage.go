package reclog

import (
	"encoding/binary"
	"errors"

	"harbor.example/kestrel/internal/base/disk"
)

// A Salvage lets a log open past damaged records, for a caller that can get those again. They stay in the file.
type Salvage struct {
	// LengthOf returns the length that a record with this start would have, or 0 if none starts so.
	LengthOf func(start []byte) int
	// Lost is told of each stretch that is passed over.
	Lost func(segment uint32, damage error)
}

// OpenPastDamage is Open for records of any form. It also returns the damage that it has passed over.
func OpenPastDamage(dir disk.Dir, name Name, segmentBytes int64, visit Visitor) (l *Log, passedOver []error, err error) {
	l, err = OpenSkipping(dir, name, segmentBytes, skipNone, &Salvage{
		LengthOf: func(start []byte) int { return len(start) },
		Lost:     func(_ uint32, damage error) { passedOver = append(passedOver, damage) },
	}, visit)
	return l, passedOver, err
}

// scanSynced is scan from the start, for a file whose records must be sound up to its mark. It returns where they end.
func (s *segment) scanSynced(visit Visitor) (end int64, err error) {
	for end = headerBytes; ; {
		var short bool
		end, short, err = s.scan(end, visit)
		// A file that merely stops early is an older copy, and the rest is fetched again.
		if olderCopy := short && s.size < s.mark; end >= s.mark || olderCopy {
			return end, err
		}
		if err == nil {
			err = s.badRecord(end)
		}
		if s.salvage == nil || (!errors.Is(err, ErrDamaged) && !disk.IsUnreadable(err)) {
			return 0, err
		}
		s.salvage.Lost(s.number, err)
		end = s.nextSound(end + 1)
	}
}

// nextSound looks for a record at every byte, since the length of the one before may be what is damaged.
func (s *segment) nextSound(from int64) int64 {
	synced := min(s.mark, s.size)
	rest := make([]byte, max(synced-from, 0))
	if s.read(rest, from) != nil {
		return synced
	}
	for ref := (Ref{Offset: from}); len(rest) > frameBytes; rest, ref.Offset = rest[1:], ref.Offset+1 {
		ref.Length = binary.BigEndian.Uint32(rest)
		if ref.Length == 0 || ref.end() > synced {
			continue
		}
		record := rest[frameBytes:][:ref.Length]
		if s.salvage.LengthOf(record) == len(record) && binary.BigEndian.Uint32(rest[4:]) == s.checksum(ref, record) {
			return ref.Offset
		}
	}
	return synced
}
