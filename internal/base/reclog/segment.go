package reclog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"harbor.example/kestrel/internal/base/disk"
)

// A segment is a header and then frames. Numbers are big-endian.
//
//	header: magic (8) | version (4) | label (4) | mark (8) | CRC-32C (4)
//	frame:  record length (4) | CRC-32C of the frame's place and the record (4) | record
//
// The mark is a length that the file is known to have been synced to. It is what
// tells a torn tail, which lies past it, from damage, which lies before it.
// The label stands for the chain and the file's name. In version 1 it is only the segment's number.
const (
	magic   = "KSTRLLOG"
	version = 4
	// previous has the same layout. The number keeps its programs from records that they would misread.
	previous    = 3
	unlabelled  = 1
	headerBytes = 28
	frameBytes  = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type segment struct {
	name           string
	number         uint32
	version, label uint32
	file           disk.File
	size           int64
	mark           int64
	salvage        *Salvage
	// headless says that the header is damaged, so the version is a guess.
	headless bool
}

func newSegment(log Name, number uint32, suffix string) *segment {
	name := FileName(log.Log, number)
	return &segment{name: name + suffix, number: number, version: version, label: disk.Label(log.Chain, name)}
}

// openSegment creates the file if it is missing, and reads nothing.
func openSegment(dir disk.Dir, log Name, number uint32, suffix string) (*segment, error) {
	s := newSegment(log, number, suffix)
	return s, s.open(dir)
}

func (s *segment) open(dir disk.Dir) (err error) {
	if s.file, err = dir.Open(s.name); err != nil {
		return err
	}
	if s.size, err = s.file.Size(); err != nil {
		return errors.Join(err, s.file.Close())
	}
	return nil
}

func (s *segment) damaged(format string, args ...any) error {
	return fmt.Errorf("%s is %w: %s", s.name, ErrDamaged, fmt.Sprintf(format, args...))
}

// checksum covers the record's place too, so that neither a run of zeros nor a
// record from elsewhere passes.
func (s *segment) checksum(ref Ref, parts ...[]byte) uint32 {
	place := (s.label*0x9e3779b1 + uint32(ref.Offset)) ^ ref.Length<<8
	sum := place | 1<<31
	for _, part := range parts {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return sum
}

// holds reports that a frame is the sound one of a place.
func (s *segment) holds(frame []byte, ref Ref) bool {
	return binary.BigEndian.Uint32(frame) == ref.Length && binary.BigEndian.Uint32(frame[4:]) == s.checksum(ref, frame[frameBytes:])
}

// appendFrame adds the length and checksum that go before a record.
func (s *segment) appendFrame(buf []byte, ref Ref, parts ...[]byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buf, ref.Length), s.checksum(ref, parts...))
}

func (s *segment) writeHeader(mark int64) error {
	header := binary.BigEndian.AppendUint32(append(make([]byte, 0, headerBytes), magic...), s.version)
	header = binary.BigEndian.AppendUint32(header, s.label)
	header = binary.BigEndian.AppendUint64(header, uint64(mark))
	header = binary.BigEndian.AppendUint32(header, crc32.Checksum(header, castagnoli))
	s.mark = mark
	_, err := s.file.WriteAt(header, 0)
	return err
}

func (s *segment) readHeader() error {
	header := make([]byte, min(s.size, headerBytes))
	if _, err := s.file.ReadAt(header, 0); err != nil && s.size > 0 {
		return fmt.Errorf("read %s: %w", s.name, err)
	}
	return s.decodeHeader(header)
}

var errMisplaced = errors.New("it is a file of another chain, or was written under another name")

func (s *segment) decodeHeader(header []byte) error {
	if len(header) < headerBytes {
		return s.damaged("it has only %d bytes", len(header))
	}
	if string(header[:8]) != magic || binary.BigEndian.Uint32(header[24:]) != crc32.Checksum(header[:24], castagnoli) {
		return s.damaged("its header fails its checksum")
	}
	switch found, label := binary.BigEndian.Uint32(header[8:]), binary.BigEndian.Uint32(header[12:]); {
	case found != version && found != previous && found != unlabelled:
		return fmt.Errorf("%s has format version %d, and this program reads versions %d, %d and %d", s.name, found, unlabelled, previous, version)
	case found == unlabelled && label == s.number:
		s.version, s.label = found, label
	case label != s.label:
		return fmt.Errorf("%s is %w: %w", s.name, ErrDamaged, errMisplaced)
	case found == previous:
		s.version = found
	}
	s.mark = int64(binary.BigEndian.Uint64(header[16:]))
	return nil
}

// begin makes the segment empty. The header is synced before any record is
// written, so a last segment that is no longer than its header can begin again.
func (s *segment) begin() error {
	s.size = headerBytes
	if err := s.writeHeader(s.size); err != nil {
		return err
	}
	return s.file.Sync()
}

// sync moves the mark only afterwards, so the mark is true whenever it reaches the disk.
func (s *segment) sync() error {
	if err := s.file.Sync(); err != nil {
		return err
	}
	return s.writeHeader(s.size)
}

// seal syncs the mark as well.
func (s *segment) seal() error {
	if err := s.sync(); err != nil {
		return err
	}
	return s.file.Sync()
}

// scan visits records up to the first that is not sound, and returns where that
// starts. It reports whether the file ends before that record does.
func (s *segment) scan(from int64, visit Visitor) (end int64, short bool, err error) {
	reader := bufio.NewReaderSize(io.NewSectionReader(s, from, s.size-from), int(min(s.size, 64<<10)))
	var frame [frameBytes]byte
	for end = from; end+frameBytes <= s.size; {
		if _, err := io.ReadFull(reader, frame[:]); err != nil {
			return 0, false, fmt.Errorf("read %s: %w", s.name, err)
		}
		ref := Ref{Segment: s.number, Offset: end, Length: binary.BigEndian.Uint32(frame[:])}
		if ref.end() > s.size {
			return end, true, nil
		}
		record := make([]byte, ref.Length)
		if _, err := io.ReadFull(reader, record); err != nil {
			return 0, false, fmt.Errorf("read %s: %w", s.name, err)
		}
		if binary.BigEndian.Uint32(frame[4:]) != s.checksum(ref, record) {
			return end, false, nil
		}
		if err := visit(ref, record); err != nil {
			return 0, false, fmt.Errorf("%s, record at byte %d: %w", s.name, end, err)
		}
		end = ref.end()
	}
	return end, true, nil
}

// loadSealed checks a segment that has a successor, and so must be whole.
func (s *segment) loadSealed(skip func() bool, visit Visitor) error {
	if err := s.readHeader(); err != nil {
		return s.scanWithoutHeader(err, visit)
	}
	if s.size != s.mark {
		if err := s.salvage.passOver(s.number, s.damaged("it has %d bytes but was sealed with %d", s.size, s.mark)); err != nil {
			return err
		}
		s.mark = s.size
	} else if skip() {
		return nil
	}
	_, err := s.scanSynced(visit)
	return err
}

// loadLast follows readHeader. It cuts the segment back to its last sound record, and makes what is left durable.
func (s *segment) loadLast(visit Visitor) error {
	end, err := s.scanSynced(func(ref Ref, record []byte) error {
		// After a failed fsync the system may keep bytes in its cache that it will
		// never write, and no later fsync says so. Writing them again makes it try.
		if ref.end() > s.mark {
			if _, err := s.file.WriteAt(append(s.appendFrame(nil, ref, record), record...), ref.Offset); err != nil {
				return err
			}
		}
		return visit(ref, record)
	})
	if err != nil {
		return err
	}
	if end < s.size {
		if err := s.file.Truncate(end); err != nil {
			return err
		}
	}
	s.size = end
	return s.seal()
}

func (s *segment) badRecord(offset int64) error {
	return s.damaged("the record at byte %d fails its checksum", offset)
}

func (s *segment) read(buf []byte, offset int64) error {
	if _, err := s.file.ReadAt(buf, offset); errors.Is(err, io.EOF) {
		return s.damaged("it ends before byte %d", offset+int64(len(buf)))
	} else if err != nil {
		return fmt.Errorf("read %s: %w", s.name, err)
	}
	return nil
}
