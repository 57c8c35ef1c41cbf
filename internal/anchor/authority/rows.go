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
	err = t.readRun(at, 1, func(_ uint64, found Row) { row = found })
	return row, err
}

func (t table[Row]) readRun(from, count uint64, visit func(at uint64, row Row)) error {
	data, err := t.file.Read(nil, from, int(count))
	if err != nil {
		return fmt.Errorf("%w; restart the anchor, and it works that file out again", err)
	}
	for at := from; at < from+count; at++ {
		var row Row
		data = data[must.Get(binary.Decode(data, binary.BigEndian, &row)):]
		visit(at, row)
	}
	return nil
}

func (t table[Row]) scan(rows uint64, visit func(at uint64, row Row)) error {
	const run = 4096
	for at := uint64(0); at < rows; at += run {
		if err := t.readRun(at, min(run, rows-at), visit); err != nil {
			return err
		}
	}
	return nil
}

func (t table[Row]) check(rows uint64) error { return t.scan(rows, func(uint64, Row) {}) }
