package authority

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/reclog"
)

// Check reads every finished file of the log, which a start does not, and returns an error that names the first to be
// missing, short or damaged. It calls pause after each file, and ends with pause's error.
func (s *Shelf) Check(pause func() error) error {
	numbers, err := reclog.Numbers(s.dir, logName)
	if err != nil {
		return err
	}
	for i, number := range numbers {
		if want := uint32(i + 1); number != want {
			return fmt.Errorf("log is %w: %s is missing", reclog.ErrDamaged, reclog.FileName(logName, want))
		}
	}
	// Files of version 1 have no label, so only the links between entries show that they belong.
	hash, next := chain.Hash(s.name.Chain), uint64(0)
	follow := func(_ reclog.Ref, record []byte) error {
		e, gap, err := anchor.DecodeRecord(record)
		if err != nil {
			return err
		}
		if gap == nil && e.Prev != hash {
			return fmt.Errorf("entry %d is %w or of another chain: it does not follow the one before", e.Index, reclog.ErrDamaged)
		}
		hash, next = e.Hash(s.name.Chain), e.Index+1
		return nil
	}
	for number := uint32(1); int(number) < len(numbers); number++ {
		if err := reclog.CheckShelved(s.dir, s.name, number, follow); err != nil {
			return err
		}
		// A copy that was made while the file was being written looks finished. Only its successor shows that it is not.
		if first := s.firstOf(number + 1); first > next {
			return fmt.Errorf("%s is %w: it lacks entries %d to %d, as a copy from before it was finished would",
				reclog.FileName(logName, number), reclog.ErrDamaged, next, first-1)
		}
		if err := pause(); err != nil {
			return err
		}
	}
	return s.refill.check()
}

// firstOf counts the entries that come before a file, or returns 0 if its first record does not say.
func (s *Shelf) firstOf(segment uint32) (index uint64) {
	_ = reclog.Scan(s.dir, s.name, reclog.Start(segment), func(record []byte) (bool, error) {
		index = anchor.RecordFollows(record)
		return false, nil
	})
	return index
}

// TableCheck returns a check of the tables as they are now. It may run beside the writer.
func (a *Authority) TableCheck() func() error {
	index, left := a.shelf.index, a.Stakes.admissions.departed.table
	indexRows, leftRows := a.shelf.rows, uint64(a.Stakes.admissions.departed.Rows)
	outcomes, outcomeRows := a.Escrow.deposits.table, a.Escrow.deposits.Rows
	moved := *a.Escrow.movements
	return func() error {
		return errors.Join(index.check(indexRows), left.check(leftRows), outcomes.check(outcomeRows), moved.check(moved.rows))
	}
}
