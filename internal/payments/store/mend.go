package store

import (
	"errors"

	"harbor.example/kestrel/internal/base/reclog"
)

// Snapshots share their files, so damage is mended while the state is still in memory. Only a start would have to fetch it.
type snapshotDamage int

const (
	noDamage snapshotDamage = iota
	// damagedContents is mended by restating every run.
	damagedContents
	// damagedBase means that a start could not even open the base, so only a whole file mends it.
	damagedBase
)

func (s *snapshotStore) noteDamage(in *snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.damaged = max(s.damaged, in.Block.Height)
}

func (s *snapshotStore) noteMended(by *snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mended = by.Block.Height
}

func (s *snapshotStore) unmendedDamage() snapshotDamage {
	s.mu.Lock()
	unmended := s.damaged > 0 && s.damaged >= s.mended
	s.mu.Unlock()
	switch {
	case !unmended:
		return noDamage
	case s.newest().files[0].checkManifest() != nil:
		return damagedBase
	}
	return damagedContents
}

func (s *snapshotFile) checkManifest() error {
	return (&snapshotFile{name: s.name, file: s.file}).readManifest()
}

// CheckSnapshot reads every piece of the newest snapshot that is served, and goes on in a newer one if that comes.
// It calls pause with the bytes of each, and ends with pause's error or the first damage, which the next snapshot mends.
func (b *Store) CheckSnapshot(pause func(bytes int) error) error {
	for index := uint64(0); ; index++ {
		var newest *snapshot
		for _, k := range b.snapshots.list() {
			if k.served() {
				newest = k.snapshot
			}
		}
		piece, err := b.snapshots.piece(newest, index)
		if errors.Is(err, ErrNotFound) {
			return b.checkManifests()
		} else if err != nil {
			return err
		}
		if err := pause(len(piece.Accounts)); err != nil {
			return err
		}
	}
}

func (b *Store) checkManifests() error {
	newest := b.snapshots.newest()
	if newest == nil {
		return nil
	}
	for _, f := range newest.files {
		if err := f.checkManifest(); errors.Is(err, reclog.ErrDamaged) {
			b.snapshots.noteDamage(newest)
			return err
		}
	}
	return nil
}
