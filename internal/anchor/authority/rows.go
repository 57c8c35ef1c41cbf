package authority

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A table is a file of checksummed rows of one size, which can be worked out again from the log.
type table[Row any] struct {
	name string
	file disk.File
}

func openTable[Row any](dir disk.Dir, name string) (table[Row], error) {
	file, err := dir.Open(name)
	return table[Row]{name, file}, err
}

func (table[Row]) rowBytes() int64 { return int64(binary.Size(new(Row)) + crc32.Size) }

func (t table[Row]) write(at uint64, row Row) error {
	data := must.Get(binary.Append(nil, binary.BigEndian, &row))
	_, err := t.file.WriteAt(binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)), int64(at)*t.rowBytes())
	return err
}

func (t table[Row]) read(at uint64) (row Row, err error) {
	data := make([]byte, t.rowBytes())
	if _, err := t.file.ReadAt(data, int64(at)*t.rowBytes()); err != nil {
		return row, fmt.Errorf("read %s: %w", t.name, err)
	}
	end := must.Get(binary.Decode(data, binary.BigEndian, &row))
	if binary.BigEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) {
		return row, fmt.Errorf("%s is %w at row %d; delete it, and the anchor works it out again when it starts", t.name, reclog.ErrDamaged, at)
	}
	return row, nil
}
