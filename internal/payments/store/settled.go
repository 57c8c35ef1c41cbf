package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/payments/ledger"
)

// This file has the headers of the spared batches that were deleted as settled.
// A certificate's hashes lead through them to the orphans that are still owed.
//
//	version (1) | headers | CRC-32C (4)
const (
	settledName    = "settled"
	settledVersion = 4
)

// settledBatches change only under finalLane.
type settledBatches struct {
	headers atomic.Pointer[map[chain.Hash]chain.BatchHeader]
	// owed has the payment that last kept each file, so that it is not read again and again.
	owed map[uint32]chain.Payment
}

// An anchoredState is the ledger after a batch, with that batch's time.
type anchoredState struct {
	*ledger.State
	time chain.Time
}

func (s anchoredState) settles(p *chain.Payment) bool {
	return p.ExpiredAt(s.time) || s.Standings(1, func(int) *chain.Payment { return p })[0].Closed()
}

// Settled returns the spared batches of which only the headers are left. The map never changes.
func (b *Store) Settled() map[chain.Hash]chain.BatchHeader {
	if headers := b.settled.headers.Load(); headers != nil {
		return *headers
	}
	return nil
}

// PruneSettled deletes the files that Prune has left, if each payment in a spared batch
// is closed for good, or had expired by the time of some anchored batch. A file with a listed batch stays.
func (b *Store) PruneSettled(throughSeq uint64, spared, listed map[chain.Hash]bool, expiredBy chain.Time) error {
	b.finalLane.Lock()
	defer b.finalLane.Unlock()
	files, err := b.settledFiles(min(throughSeq, b.PruneLimit(0)), spared, anchoredState{b.final.Load(), expiredBy})
	if err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(file batchFile) bool {
		return slices.ContainsFunc(file.batches, func(id chain.Hash) bool { return listed[id] })
	})
	return disk.UnlessFull(b.dropSettled(files, spared))
}

func (b *Store) dropSettled(files []batchFile, spared map[chain.Hash]bool) error {
	if err := b.saveSettled(files, spared); err != nil {
		return err
	}
	return b.batches.dropAll(files)
}

// settledFiles lists the files below a batch in which a state leaves no spared payment open, oldest first.
func (b *Store) settledFiles(below uint64, spared map[chain.Hash]bool, state anchoredState) (files []batchFile, err error) {
	owed := map[uint32]chain.Payment{}
	for _, file := range b.batches.filesBelow(below) {
		payment, open := b.settled.owed[file.segment]
		if !open || state.settles(&payment) {
			if payment, open, err = b.lastOpen(file, spared, state); err != nil {
				return nil, err
			}
		}
		if open {
			owed[file.segment] = payment
		} else {
			files = append(files, file)
		}
	}
	b.settled.owed = owed
	return files, nil
}

func (b *Store) lastOpen(file batchFile, spared map[chain.Hash]bool, state anchoredState) (p chain.Payment, found bool, err error) {
	for _, id := range slices.Backward(file.batches) {
		if !spared[id] {
			continue
		}
		batch, err := b.Batch(id)
		if err != nil {
			return p, false, err
		}
		signed, _, err := ledger.Signed(b.chainID, batch)
		if err != nil {
			return p, false, err
		}
		for _, p = range slices.Backward(signed.Payments) {
			if !state.settles(&p) {
				return p, true, nil
			}
		}
	}
	return p, false, nil
}

// saveSettled comes before the files are deleted.
func (b *Store) saveSettled(files []batchFile, spared map[chain.Hash]bool) error {
	headers := map[chain.Hash]chain.BatchHeader{}
	for _, file := range files {
		for _, id := range file.batches {
			if spared[id] {
				headers[id], _ = b.BatchHeader(id)
			}
		}
	}
	if len(headers) == 0 {
		return nil
	}
	for id, header := range b.Settled() {
		if spared[id] {
			headers[id] = header
		}
	}
	list := []byte{settledVersion}
	for _, id := range slices.SortedFunc(maps.Keys(headers), func(a, b chain.Hash) int { return slices.Compare(a[:], b[:]) }) {
		list = appendHeader(list, new(headers[id]))
	}
	if err := disk.Replace(b.batches.dir, settledName, disk.Bytes(binary.BigEndian.AppendUint32(list, b.settledSum(list)))); err != nil {
		return err
	}
	b.settled.headers.Store(&headers)
	return nil
}

func (b *Store) settledSum(list []byte) uint32 {
	return crc32.Update(disk.Label(b.chainID, settledName), castagnoli, list)
}

// loadSettled goes on without a damaged list. The node is then no holder of the orphans behind it.
func (b *Store) loadSettled(names []string) error {
	if !slices.Contains(names, settledName) {
		return nil
	}
	list, err := disk.ReadAll(b.batches.dir, settledName)
	if err != nil {
		return err
	}
	end := len(list) - crc32.Size
	if end < 1 || binary.BigEndian.Uint32(list[end:]) != b.settledSum(list[:end]) {
		b.repairs = append(b.repairs, fmt.Errorf("%s is %w", settledName, reclog.ErrDamaged))
		return b.batches.dir.Remove(settledName)
	}
	if list[0] != settledVersion || (end-1)%headerBytes != 0 {
		return fmt.Errorf("%s: %w", settledName, unknownVersion(int(list[0]), settledVersion))
	}
	headers := map[chain.Hash]chain.BatchHeader{}
	for entry := range slices.Chunk(list[1:end], headerBytes) {
		header := decodeHeader(entry)
		headers[header.ID()] = header
	}
	b.settled.headers.Store(&headers)
	return nil
}

// forgetSettled follows a pruning that spared nothing.
func (b *Store) forgetSettled(below uint64) error {
	if b.Settled() == nil {
		return nil
	}
	for _, header := range b.Settled() {
		if header.Seq >= below {
			return nil
		}
	}
	b.settled.headers.Store(nil)
	return b.batches.dir.Remove(settledName)
}

// WithDescendants adds to some orphans the later ones, through which a certificate leads to them.
func (b *Store) WithDescendants(orphans map[chain.Hash]bool) map[chain.Hash]bool {
	anchored, all := map[chain.Hash]bool{}, maps.Clone(orphans)
	for header, kept := b.BatchHeader(b.finalAt().ID); kept; header, kept = b.BatchHeader(header.Parent) {
		anchored[header.ID()] = true
	}
	headers := slices.AppendSeq(b.Stored(), maps.Values(b.Settled()))
	slices.SortFunc(headers, func(a, b chain.BatchHeader) int { return cmp.Compare(a.Seq, b.Seq) })
	for i := range headers {
		if id := headers[i].ID(); all[headers[i].Parent] && !anchored[id] {
			all[id] = true
		}
	}
	return all
}
