package authority

import (
	"encoding/binary"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/rowfile"
)

// A table is a file of rows, which can be worked out again from the log.
type table[Row any] struct{ file rowfile.File }

func openTable[Row any](dir disk.Dir, chainID chain.Hash, name string) (table[Row], error) {
	file, err := rowfile.Open(rowfile.Folder{Dir: dir, Owner: chainID}, name, binary.Size(new(Row)))
	return table[Row]{file}, err
}

func (t table[Row]) write(at uint64, row Row) error {
	return t.file.Write(at, must.Get(binary.Append(nil, binary.BigEndian, &row)))
}

func (t table[Row]) read(at uint64) (row Row, err error) {
	data, err := t.file.Read(nil, at, 1)
	if err != nil {
		return row, fmt.Errorf("%w; restart the anchor, and it works that file out again", err)
	}
	must.Get(binary.Decode(data, binary.BigEndian, &row))
	return row, nil
}

func (t table[Row]) check(rows uint64) error {
	for at := range rows {
		if _, err := t.read(at); err != nil {
			return err
		}
	}
	return nil
}
