package store

import (
	"errors"
	"math/bits"
	"strings"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A partial file is a whole snapshot file that a download is filling, in any order. Nothing in it is
// trusted: each piece is kept with its path, and after a crash is verified as if a peer had sent it.
//
//	accounts | records | lasting records | for each piece: 1 + the length of its path, or 0 | the path, padded
const (
	// partialSuffix has the release before delete the file.
	partialSuffix = ".fetched" + disk.TempSuffix
	// leastPartialPieces are 100 MB. Fewer are soon fetched again.
	leastPartialPieces = 128
	// piecesPerSync keeps unwritten pages from holding up the syncs of others.
	piecesPerSync = 32
)

func parsePartialName(text string) (snapshotName, bool) {
	text, found := strings.CutSuffix(text, partialSuffix)
	name, ok := parseSnapshotName(text)
	return name, found && ok
}

// A partial is the store's one partial file. It is only a shortcut, so any failure just deletes it.
type partial struct {
	dir    disk.Dir
	height atomic.Uint64

	mu   sync.RWMutex
	name snapshotName
	// lease is that of the download which may use the file.
	lease *partialLease
}

type partialLease struct {
	of     *partial
	file   disk.File
	runs   ledger.Runs
	writes atomic.Uint64
}

// PartialSnapshot returns the block whose snapshot is partly on disk, or 0.
func (b *Store) PartialSnapshot() chain.Height { return chain.Height(b.partial.height.Load()) }

// DropPartialSnapshot deletes it. A download that was filling it goes on in memory.
func (b *Store) DropPartialSnapshot() error {
	b.partial.mu.Lock()
	defer b.partial.mu.Unlock()
	return b.partial.become(snapshotName{})
}

// become ends the lease, and deletes the file unless it has that name. It needs mu.
func (p *partial) become(name snapshotName) (err error) {
	if p.lease != nil {
		_ = p.lease.file.Close() // nothing rests on what was written
	}
	if p.name != name && p.name.height != 0 {
		err = p.dir.Remove(p.name.String() + partialSuffix)
	}
	p.name, p.lease = name, nil
	p.height.Store(uint64(name.height))
	return err
}

// take returns a lease on a snapshot's file, or nil. It makes a new file only if there is room.
func (p *partial) take(name snapshotName, runs ledger.Runs, hasRoom bool) *partialLease {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !hasRoom && name != p.name {
		return nil
	}
	file, err := p.dir.Open(name.String() + partialSuffix)
	if err != nil {
		return nil
	}
	_ = p.become(name) // the next start deletes what this could not
	p.lease = &partialLease{of: p, file: file, runs: runs}
	return p.lease
}

// use reports whether the lease, which may be nil, still holds and work has succeeded.
func (l *partialLease) use(work func() error) bool {
	if l == nil {
		return false
	}
	p := l.of
	p.mu.RLock()
	done := p.lease == l && work() == nil
	p.mu.RUnlock()
	if !done {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.lease == l {
			_ = p.become(snapshotName{}) // the next start deletes what this could not
		}
	}
	return done
}

const hashBytes = len(chain.Hash{})

func (l *partialLease) slotBytes() int { return 1 + hashBytes*(bits.Len64(l.runs.Count())+1) }

func (l *partialLease) slotsAt() int64 { return l.runs.Offset(l.runs.Count()) }

// write takes a piece that has been verified.
func (l *partialLease) write(piece *SnapshotPiece) {
	l.use(func() error {
		slot := append(make([]byte, 0, l.slotBytes()), byte(1+len(piece.Path)))
		for _, hash := range piece.Path {
			slot = append(slot, hash[:]...)
		}
		_, err := l.file.WriteAt(piece.Accounts, l.runs.Offset(piece.Index))
		if err == nil {
			_, err = l.file.WriteAt(slot[:l.slotBytes()], l.slotsAt()+int64(piece.Index)*int64(l.slotBytes()))
		}
		if err == nil && l.writes.Add(1)%piecesPerSync == 0 {
			err = l.file.Sync()
		}
		return err
	})
}

// paths returns those of the pieces that the file seems to hold.
func (l *partialLease) paths() map[uint64][]chain.Hash {
	paths := map[uint64][]chain.Hash{}
	l.use(func() error {
		slots := make([]byte, int(l.runs.Count())*l.slotBytes())
		_, _ = l.file.ReadAt(slots, l.slotsAt()) // what can't be read stays empty
		for i := range l.runs.Count() {
			slot := slots[int(i)*l.slotBytes():][:l.slotBytes()]
			if length := int(slot[0]) - 1; length >= 0 && length <= len(slot)/hashBytes {
				paths[i] = make([]chain.Hash, length)
				for k := range length {
					paths[i][k] = chain.Hash(slot[1+k*hashBytes:])
				}
			}
		}
		return nil
	})
	return paths
}

// read returns what the file has in a piece's place, or nil.
func (l *partialLease) read(index uint64) (run []byte) {
	l.use(func() error {
		run = make([]byte, l.runs.Bytes(index))
		_, _ = l.file.ReadAt(run, l.runs.Offset(index)) // the caller verifies it
		return nil
	})
	return run
}

// finish makes a file that has every piece a snapshot file, and reports whether it could.
func (l *partialLease) finish(trailer []byte) bool {
	written := l.use(func() error {
		_, err := l.file.WriteAt(trailer, l.slotsAt())
		return errors.Join(err, l.file.Truncate(l.slotsAt()+int64(len(trailer))), l.file.Sync())
	})
	if !written {
		return false
	}
	p := l.of
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lease != l || p.dir.Rename(p.name.String()+partialSuffix, p.name.String()) != nil {
		return false
	}
	p.name = snapshotName{}
	return p.become(p.name) == nil
}
