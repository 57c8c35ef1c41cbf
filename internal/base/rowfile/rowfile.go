// Package rowfile owns files of checksummed rows of one size. A row is found by its
// number alone, so a reader needs nothing in memory however long the file is.
package rowfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A File is open. Each of its rows is followed by a checksum.
type File struct {
	disk.File
	name     string
	label    uint32
	rowBytes int
}

// A Folder holds files whose rows fit no other file, and no other owner's.
type Folder struct {
	disk.Dir
	// Owner is zero only for the files of a release that labelled none.
	Owner [32]byte
}

func (f Folder) label(name string) uint32 {
	if f.Owner == [32]byte{} {
		return 0
	}
	return disk.Label(f.Owner, name)
}

// Open opens a file of rows, and creates it if it is missing.
func Open(dir Folder, name string, rowBytes int) (File, error) {
	file, err := dir.Open(name)
	return File{file, name, dir.label(name), rowBytes}, err
}

// checksum starts from the file's label and the row's number, so that the right bytes from the wrong place fail.
func (f File) checksum(at uint64, row []byte) uint32 {
	return crc32.Update(f.label+uint32(at), castagnoli, row)
}

func (f File) stride() int { return f.rowBytes + crc32.Size }

// Write stores whole rows from a number on. They are durable after Sync.
func (f File) Write(at uint64, rows []byte) error {
	data, next := make([]byte, 0, len(rows)/f.rowBytes*f.stride()), at
	for row := range slices.Chunk(rows, f.rowBytes) {
		data = binary.BigEndian.AppendUint32(append(data, row...), f.checksum(next, row))
		next++
	}
	if _, err := f.WriteAt(data, int64(at)*int64(f.stride())); err != nil {
		return fmt.Errorf("write %s: %w", f.name, err)
	}
	return nil
}

// Read appends count rows to a buffer, after checking them.
func (f File) Read(to []byte, at uint64, count int) ([]byte, error) {
	to = slices.Grow(to, count*f.stride())
	data := to[len(to):][:count*f.stride()]
	if _, err := f.ReadAt(data, int64(at)*int64(f.stride())); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s is %w: it ends before row %d", f.name, reclog.ErrDamaged, at+uint64(count)-1)
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", f.name, err)
	}
	for stored := range slices.Chunk(data, f.stride()) {
		row := stored[:f.rowBytes]
		if binary.BigEndian.Uint32(stored[f.rowBytes:]) != f.checksum(at, row) {
			return nil, fmt.Errorf("%s is %w at row %d", f.name, reclog.ErrDamaged, at)
		}
		to, at = append(to, row...), at+1
	}
	return to, nil
}
