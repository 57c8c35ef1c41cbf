package rowfile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"harbor.example/kestrel/internal/base/disk"
)

const relabelBuffer = 1 << 20

// Relabel rewrites a file that has no label for its folder's owner, whole or not at all.
// It changes only rows that are sound without a label, so it may be run again.
func Relabel(dir Folder, name string, rowBytes int) error {
	file, err := Open(dir, name, rowBytes)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		err = disk.Replace(dir, name, func(w io.Writer) error { return file.copyLabelled(w, size) })
	}
	return errors.Join(err, file.Close())
}

func (f File) copyLabelled(w io.Writer, size int64) error {
	in, out := bufio.NewReaderSize(io.NewSectionReader(f, 0, size), relabelBuffer), bufio.NewWriterSize(w, relabelBuffer)
	stored := make([]byte, f.stride())
	row, sum := stored[:f.rowBytes], stored[f.rowBytes:]
	for at := range uint64(size) / uint64(len(stored)) {
		if _, err := io.ReadFull(in, stored); err != nil {
			return err
		}
		if unlabelled := (File{}); binary.BigEndian.Uint32(sum) == unlabelled.checksum(at, row) {
			binary.BigEndian.PutUint32(sum, f.checksum(at, row))
		}
		if _, err := out.Write(stored); err != nil {
			return err
		}
	}
	return out.Flush()
}
