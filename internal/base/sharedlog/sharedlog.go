// Package sharedlog owns a file of JSON records that several processes append to in turn.
// It needs nothing of the platform but a file lock, since wallets run everywhere.
//
// The first line names the format, the file and this copy of it. Each other line is a checksum in hex, a space, and
// a record. The checksum covers the first line and the record's place too, so nothing from elsewhere passes.
// A record's annex follows it after a tab.
package sharedlog

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"harbor.example/kestrel/internal/base/wholefile"
)

const (
	format = "kestrel records v4 "
	// format3 differs only in what its writers knew, and they refuse a file that a later one has replaced.
	format3  = "kestrel records v3 "
	lockPoll = 2 * time.Millisecond
	sumWidth = len("00000000 ")
)

// In version 1 a checksum covers only its record. Such a file is rewritten at the first Append.
var headingOfVersion1 = regexp.MustCompile("^kestrel records v1 [A-Z2-7]+\n$")

// ErrDamaged means that a record which was once whole is no longer.
var ErrDamaged = errors.New("damaged")

// An Annexed record has text beside its JSON, which a Log checks but does not parse. It must hold no newline.
type Annexed interface {
	Pieced
	Annex() *[]byte
}

// A Pieced record gives its own text, with any annex, so that a large one can be encoded on all cores and is never copied.
type Pieced interface{ Pieces() ([][]byte, error) }

// A Log is one process's view of the file, for one goroutine at a time. Read, Append and Replace need the lock.
type Log[T any] struct {
	path string
	lock *flock.Flock
	// heading is the first line as last read, and end is how far the file was read.
	heading []byte
	end     int64
	records int
}

// New returns the log at a path. The file is made by the first write.
func New[T any](path string) *Log[T] { return &Log[T]{path: path, lock: flock.New(path + ".lock")} }

// Lock waits until no other Log of this file holds the lock. The lock ends with its process.
func (l *Log[T]) Lock(ctx context.Context) (unlock func(), err error) {
	if _, err := l.lock.TryLockContext(ctx, lockPoll); err != nil {
		return nil, fmt.Errorf("lock %s: %w", l.path, err)
	}
	return func() { _ = l.lock.Close() }, nil // closing frees the lock whatever it returns
}

// Len counts the records in the file, as last read or written.
func (l *Log[T]) Len() int { return l.records }

// Read returns the records that are new to this Log. If anew is set, they replace all that came before.
func (l *Log[T]) Read() (records []T, anew bool, err error) {
	file, err := os.Open(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		l.heading, l.end, l.records = nil, 0, 0
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	defer file.Close()
	heading, end, count := make([]byte, len(l.heading)), l.end, l.records
	_, err = file.ReadAt(heading, 0)
	if err == nil && end > 0 { // An older copy that was put back has the same heading, but ends sooner.
		_, err = file.ReadAt(make([]byte, 1), end-1)
	}
	if err != nil || l.heading == nil || !bytes.Equal(heading, l.heading) {
		anew, end, count = true, 0, 0
	}
	info, err := file.Stat()
	if err != nil {
		return nil, false, err
	}
	text := make([]byte, max(info.Size()-end, 0))
	if _, err := file.ReadAt(text, end); err != nil {
		return nil, false, err
	}
	for line := range bytes.Lines(text) {
		var record T
		switch whole := bytes.HasSuffix(line, []byte("\n")); {
		case end == 0 && ((l.hasTitle(line, format) || l.hasTitle(line, format3)) && whole || headingOfVersion1.Match(line)):
			heading, end = bytes.Clone(line), int64(len(line))
		case end > 0 && whole && decode(line, seed(heading, end), &record):
			records, end = append(records, record), end+int64(len(line))
		case end == 0 || whole || decode(line, seed(heading, end), &record):
			return nil, false, fmt.Errorf("%s is %w, renamed or of a later version, after %d records", l.path, ErrDamaged, count+len(records))
		default: // A crash cut this write short, so nothing was done on the strength of it.
		}
	}
	if end == 0 {
		return nil, false, fmt.Errorf("%s is %w: it is empty", l.path, ErrDamaged)
	}
	l.heading, l.end, l.records = heading, end, count+len(records)
	return records, anew, nil
}

// Former reports whether the file, as last read, is of an earlier version. Replace brings it up to date.
func (l *Log[T]) Former() bool { return l.heading != nil && !l.hasTitle(l.heading, format) }

func (l *Log[T]) title(format string) string { return format + filepath.Base(l.path) + " " }

func (l *Log[T]) hasTitle(line []byte, format string) bool {
	return bytes.HasPrefix(line, []byte(l.title(format)))
}

func seed(heading []byte, offset int64) uint32 {
	if bytes.HasPrefix(heading, []byte("kestrel records v1 ")) {
		return 0
	}
	return crc32.ChecksumIEEE(heading) + uint32(offset)
}

// decode ignores the line's last byte, which should end it.
func decode(line []byte, seed uint32, into any) bool {
	if len(line) <= sumWidth {
		return false
	}
	record := line[sumWidth : len(line)-1]
	if !bytes.Equal(line[:sumWidth], sum(seed, record)) {
		return false
	}
	if annexed, ok := into.(Annexed); ok {
		record, *annexed.Annex(), _ = bytes.Cut(record, []byte{'\t'})
	}
	return json.Unmarshal(record, into) == nil
}

func sum(seed uint32, pieces ...[]byte) []byte {
	for _, piece := range pieces {
		seed = crc32.Update(seed, crc32.IEEETable, piece)
	}
	return fmt.Appendf(nil, "%08x ", seed)
}

// encode returns the lines that go at an offset, and where they end.
func encode[T any](heading []byte, offset int64, records []T) (text net.Buffers, end int64, err error) {
	for i := range records {
		pieces, err := piecesOf(&records[i])
		if err != nil {
			return nil, 0, err
		}
		for _, piece := range slices.Concat([][]byte{sum(seed(heading, offset), pieces...)}, pieces, [][]byte{{'\n'}}) {
			text, offset = append(text, piece), offset+int64(len(piece))
		}
	}
	return text, offset, nil
}

func piecesOf(record any) ([][]byte, error) {
	if pieced, ok := record.(Pieced); ok {
		return pieced.Pieces()
	}
	text, err := json.Marshal(record)
	return [][]byte{text}, err
}

// Append makes records durable. Read must have been called since the lock was taken.
func (l *Log[T]) Append(records ...T) error {
	if l.heading == nil {
		return l.Replace(records)
	}
	if headingOfVersion1.Match(l.heading) {
		all, _, err := New[T](l.path).Read()
		if err != nil {
			return err
		}
		return l.Replace(append(all, records...))
	}
	text, end, err := encode(l.heading, l.end, records)
	if err == nil {
		err = writeAt(l.path, text, l.end)
	}
	if err == nil {
		l.end, l.records = end, l.records+len(records)
	}
	return err
}

// Replace makes these the only records, all at once.
func (l *Log[T]) Replace(records []T) error {
	heading := []byte(l.title(format) + rand.Text() + "\n")
	text, end, err := encode(heading, int64(len(heading)), records)
	if err != nil {
		return err
	}
	text = slices.Insert(text, 0, heading)
	if err := wholefile.Write(l.path, 0o600, func(w io.Writer) error { _, err := text.WriteTo(w); return err }); err != nil {
		return err
	}
	l.heading, l.end, l.records = heading, end, len(records)
	// The folder may be new too.
	return wholefile.SyncFolder(filepath.Dir(filepath.Dir(l.path)))
}

// writeAt makes text the end of a file.
func writeAt(path string, text net.Buffers, offset int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err = file.Truncate(offset); err == nil {
		_, err = text.WriteTo(io.NewOffsetWriter(file, offset))
	}
	return errors.Join(err, file.Sync(), file.Close())
}
