package authority

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/reclog"
)

// Check reads every finished file of the log, which a start does not, and returns an error that names the first to be
// missing or damaged. It calls pause after each file, and ends with pause's error.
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
	hash := chain.Hash(s.name.Chain)
	follow := func(_ reclog.Ref, record []byte) error {
		e, gap, err := anchor.DecodeRecord(record)
		if err != nil {
			return err
		}
		if gap == nil && e.Prev != hash {
			return fmt.Errorf("entry %d is %w or of another chain: it does not follow the one before", e.Index, reclog.ErrDamaged)
		}
		hash = e.Hash(s.name.Chain)
		return nil
	}
	for number := 1; number < len(numbers); number++ {
		if err := reclog.CheckShelved(s.dir, s.name, uint32(number), follow); err != nil {
			return err
		}
		if err := pause(); err != nil {
			return err
		}
	}
	return nil
}
