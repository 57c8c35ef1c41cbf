package authority

import (
	"cmp"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/reclog"
)

// DraftDrop gives up the log's entries from an index past its first on.
func (a *Authority) DraftDrop(now chain.Time, index uint64) *Change {
	return &Change{After: anchor.Prefix{Len: index, Hash: a.log.HashAt(index)}, Drops: true, Time: now}
}

// dropFrom cuts the files at an entry, and loads what is left. A crash leaves a log between the two.
// The Log and Shelf that were returned before are no longer this Authority's.
func (a *Authority) dropFrom(index uint64) error {
	if index >= a.log.Len() {
		return nil
	}
	near, err := a.shelf.index.read(index / indexEvery)
	for err == nil && a.LostBefore() >= index && a.LostBefore() > 0 {
		err = a.shelf.refill.save(&refillRecord{Gap: gap{From: a.shelf.refill.newest().From}})
	}
	if err == nil && a.summary != nil && a.summary.Len() > index {
		err = a.dir.Remove(startName)
	}
	if err := cmp.Or(err, a.Close()); err != nil {
		return err
	}
	if err := reclog.CutShelved(a.dir, a.shelf.name, near.Ref.Segment, func(record []byte) (bool, error) {
		e, _, err := anchor.DecodeRecord(record)
		return e.Index >= index, err
	}); err != nil {
		return err
	}
	left, err := LoadWith(a.genesis, a.ring, a.verifier, a.dir)
	if err != nil {
		return errors.Join(errors.New("load the log after its end was dropped"), err)
	}
	left.period, left.agreed = a.period, a.agreed
	*a = *left
	return nil
}
