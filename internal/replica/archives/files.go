package archives

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/wire"
)

// The marks are saved whole, and again in the rows of the release before, so that a node which goes back keeps them.
const wholeFile, plainFile = "archives-whole", "archives"

type plainRow struct {
	Key       chain.Key
	Taken     uint64
	Signature chain.Signature
}

func writeMarks(dir disk.Dir, marks []wire.ArchiveMark) error {
	var rows []plainRow
	for _, mark := range marks {
		rows = append(rows, plainRow{mark.Key, mark.Taken, mark.Signature})
	}
	write := func(name string, rows any) error {
		return disk.Replace(dir, name, disk.Bytes(must.Get(binary.Append(nil, binary.BigEndian, rows))))
	}
	return errors.Join(write(wholeFile, marks), write(plainFile, rows))
}

// readMarks returns them unchecked, the newest first, and a whole one before its row. Only the release before leaves a newer row.
func readMarks(dir disk.Dir) ([]wire.ArchiveMark, error) {
	marks, wholeErr := readRows[wire.ArchiveMark](dir, wholeFile)
	rows, plainErr := readRows[plainRow](dir, plainFile)
	for _, row := range rows {
		marks = append(marks, wire.ArchiveMark{Key: row.Key, Taken: row.Taken, Signature: row.Signature})
	}
	slices.SortStableFunc(marks, func(a, b wire.ArchiveMark) int { return cmp.Compare(b.Taken, a.Taken) })
	return marks, errors.Join(wholeErr, plainErr)
}

func readRows[Row any](dir disk.Dir, name string) (rows []Row, err error) {
	if names, err := dir.List(); !slices.Contains(names, name) {
		return nil, err
	}
	data, err := disk.ReadAll(dir, name)
	var row Row
	for file := bytes.NewReader(data); len(rows) < mostMarks && binary.Read(file, binary.BigEndian, &row) == nil; {
		rows = append(rows, row)
	}
	return rows, err
}
