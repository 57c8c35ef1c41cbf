package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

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
		end := must.Get(binary.Decode(header, binary.BigEndian, &s.OldSpan))
		if binary.BigEndian.Uint32(header[end:]) != crc32.Checksum(header[:end], castagnoli) || s.Count == 0 || s.Count > uint64(size) || s.at+spanHeaderBytes+s.BodyBytes() > size {
			return f, spans
		}
		spans, f.size = append(spans, s), s.at+spanHeaderBytes+s.BodyBytes()
	}
}

func (f *spanFile) append(p *ledger.PassedSpan) (placedSpan, error) {
	buf := must.Get(binary.Append(make([]byte, 0, spanHeaderBytes+p.BodyBytes()), binary.BigEndian, &p.OldSpan))
	buf = p.AppendBody(binary.BigEndian.AppendUint32(buf, crc32.Checksum(buf, castagnoli)))
	placed := placedSpan{p.OldSpan, f, f.size}
	if _, err := f.WriteAt(buf, f.size); err != nil {
		return placed, err
	}
	f.size, f.written = f.size+int64(len(buf)), true
	return placed, nil
}

func (f *spanFile) remove(dir disk.Dir) {
	if f.File != nil {
		_ = f.Close() // nothing rests on it
	}
	_ = dir.Remove(f.name) // the next start tries again
}
