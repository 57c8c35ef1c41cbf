package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A file of old spans is named by the count of records before its first. Nothing in it is trusted, since the final state's trail checks it all.
//
//	for each span: a ledger.OldSpan (104) | its CRC-32C (4) | its body
const spanFileFormat = "spans-v1-%020d"

var spanHeaderBytes = int64(binary.Size(ledger.OldSpan{}) + crc32.Size)

type spanFile struct {
	disk.File
	name string
	// size is where its last whole span ends.
	size    int64
	written bool
}

type placedSpan struct {
	ledger.OldSpan
	file *spanFile
	at   int64
	// damaged says that its body has failed a check.
	damaged bool
}

func (s *placedSpan) end() uint64 { return s.Before.Records + s.Count }

func (s *placedSpan) read() ([]byte, error) {
	stored := make([]byte, spanHeaderBytes+s.BodyBytes())
	_, err := s.file.ReadAt(stored, s.at)
	return stored, err
}

// A storedSpan has the bytes that a file does.
type storedSpan struct {
	ledger.OldSpan
	bytes []byte
}

func encodeSpan(p *ledger.PassedSpan) storedSpan {
	buf := must.Get(binary.Append(make([]byte, 0, spanHeaderBytes+p.BodyBytes()), binary.BigEndian, &p.OldSpan))
	return storedSpan{p.OldSpan, p.AppendBody(binary.BigEndian.AppendUint32(buf, crc32.Checksum(buf, castagnoli)))}
}

// decodeSpan reports whether some bytes are those of the span that ends at a trail.
func decodeSpan(stored []byte, end chain.Trail) (s storedSpan, sound bool) {
	s.bytes = stored
	return s, decodeSpanHeader(stored, &s.OldSpan) && s.After() == end && s.HasBody(stored[spanHeaderBytes:])
}

func decodeSpanHeader(stored []byte, into *ledger.OldSpan) bool {
	if int64(len(stored)) < spanHeaderBytes {
		return false
	}
	end := must.Get(binary.Decode(stored, binary.BigEndian, into))
	return binary.BigEndian.Uint32(stored[end:]) == crc32.Checksum(stored[:end], castagnoli) && into.Count > 0
}

func (s *placedSpan) body() io.ReaderAt {
	return io.NewSectionReader(s.file, s.at+spanHeaderBytes, s.BodyBytes())
}

func isSpanFile(name string) bool {
	var records uint64
	_, err := fmt.Sscanf(name, "spans-v1-%d", &records)
	return err == nil && name == fmt.Sprintf(spanFileFormat, records)
}

func createSpanFile(dir disk.Dir, recordsBefore uint64) (*spanFile, error) {
	name := fmt.Sprintf(spanFileFormat, recordsBefore)
	file, err := dir.Open(name)
	return &spanFile{File: file, name: name}, err
}

// openSpanFile returns the spans up to the first that is cut short or has a damaged header.
func openSpanFile(dir disk.Dir, name string) (f *spanFile, spans []placedSpan) {
	f = &spanFile{name: name}
	file, err := dir.Open(name)
	if err != nil {
		return f, nil
	}
	f.File = file
	size, _ := file.Size() // 0 has no spans
	for header := make([]byte, spanHeaderBytes); ; {
		s := placedSpan{file: f, at: f.size}
		if _, err := file.ReadAt(header, s.at); err != nil {
			return f, spans
		}
		if !decodeSpanHeader(header, &s.OldSpan) || s.Count > uint64(size) || s.at+spanHeaderBytes+s.BodyBytes() > size {
			return f, spans
		}
		spans, f.size = append(spans, s), s.at+spanHeaderBytes+s.BodyBytes()
	}
}

func (f *spanFile) append(s storedSpan) (placedSpan, error) {
	placed := placedSpan{OldSpan: s.OldSpan, file: f, at: f.size}
	if _, err := f.WriteAt(s.bytes, f.size); err != nil {
		return placed, err
	}
	f.size, f.written = f.size+int64(len(s.bytes)), true
	return placed, nil
}

func (f *spanFile) remove(dir disk.Dir) {
	if f.File != nil {
		_ = f.Close() // nothing rests on it
	}
	_ = dir.Remove(f.name) // the next start tries again
}
