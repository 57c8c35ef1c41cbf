package rowfile

import (
	"errors"
	"fmt"
)

// A Table spreads rows over numbered files, and keeps none open but those written since the
// last Sync. One goroutine may write while any read. Rows that were never written take no room.
type Table struct {
	Dir      Folder
	Name     string
	RowBytes int
	FileRows uint64

	unsynced []File
}

// FileOf returns the name of the file that holds a row.
func (t *Table) FileOf(at uint64) string { return fmt.Sprintf("%s-%06d", t.Name, at/t.FileRows) }

// each splits a stretch of rows by file.
func (t *Table) each(at uint64, count int, visit func(name string, row uint64, count int) error) error {
	for count > 0 {
		row := at % t.FileRows
		here := int(min(uint64(count), t.FileRows-row))
		if err := visit(t.FileOf(at), row, here); err != nil {
			return err
		}
		at, count = at+uint64(here), count-here
	}
	return nil
}

// Read returns count rows.
func (t *Table) Read(at uint64, count int) (rows []byte, err error) {
	err = t.each(at, count, func(name string, row uint64, count int) error {
		file, err := Open(t.Dir, name, t.RowBytes)
		if err != nil {
			return err
		}
		rows, err = file.Read(rows, row, count)
		return errors.Join(err, file.Close())
	})
	return rows, err
}

// Write stores whole rows from a number on. They are durable after Sync.
func (t *Table) Write(at uint64, rows []byte) error {
	return t.each(at, len(rows)/t.RowBytes, func(name string, row uint64, count int) error {
		if len(t.unsynced) == 0 || t.unsynced[len(t.unsynced)-1].name != name {
			file, err := Open(t.Dir, name, t.RowBytes)
			if err != nil {
				return err
			}
			t.unsynced = append(t.unsynced, file)
		}
		here := rows[:count*t.RowBytes]
		rows = rows[len(here):]
		return t.unsynced[len(t.unsynced)-1].Write(row, here)
	})
}

// Sync makes what was written durable, and closes its files.
func (t *Table) Sync() (err error) {
	for _, file := range t.unsynced {
		err = errors.Join(err, file.Sync(), file.Close())
	}
	t.unsynced = nil
	return err
}
