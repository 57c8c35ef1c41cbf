package store

import (
	"bytes"
	"errors"
	"fmt"
)

// readBackBytes is how much of a snapshot is compared with the state before history is pruned for it. Of a larger one, the next goes on from there.
const readBackBytes = 512 << 20

// ErrFlawed comes from a SaveSnapshot that succeeded, with a flaw that it found in the files, for the operator's log.
var ErrFlawed = errors.New("a snapshot is not as it should be")

// checkAndMend reads back the snapshot of changes that was just written. Snapshots share their
// files, so a flaw must be mended while the state is in memory. A start would have to fetch it.
func (b *Store) checkAndMend(s *Still, purpose Purpose) (flaw, err error) {
	written := b.snapshots.newest()
	if flaw = b.snapshots.readBack(written, s); flaw == nil {
		return nil, nil
	}
	write := s.writeWhole
	if purpose != ForBase {
		if written.files[0].checkManifest() != nil {
			return fmt.Errorf("%w, and there is no room to write it whole: %w", ErrFlawed, flaw), nil
		}
		write = s.writeChanges(written, 1, b.unsaved.all(), purpose)
	}
	return fmt.Errorf("%w, so it was written again: %w", ErrFlawed, flaw), b.snapshots.write(s.block, s.batch, written.runs(), write)
}

func (s *snapshotStore) readBack(written *snapshot, still *Still) (err error) {
	for _, f := range written.files {
		if err := f.checkManifest(); err != nil {
			return err
		}
	}
	runs := written.runs()
	count, first := runs.Count(), s.readBackFrom.Load()
	var onDisk, inMemory []byte
	i := first
	for left := readBackBytes; i < first+count && left > 0; i, left = i+1, left-len(onDisk) {
		if onDisk, err = written.readRun(onDisk, i%count); err != nil {
			return err
		}
		if inMemory = still.state.AppendRun(inMemory[:0], runs, i%count); !bytes.Equal(onDisk, inMemory) {
			return written.unsound(fmt.Sprintf("piece %d is not that of the state", i%count))
		}
	}
	s.readBackFrom.CompareAndSwap(first, i%count)
	return nil
}

func (s *snapshotFile) checkManifest() error {
	return (&snapshotFile{name: s.name, file: s.file}).readManifest()
}
