package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
)

// An index lists a sealed segment's batches, so that start-up need not read the
// segment. It is only a cache: one that is missing or unreadable is rebuilt.
//
//	version (1) | for each batch: header, offset (8), length (4) | CRC-32C (4)
const (
	indexVersion    = 3
	indexEntryBytes = headerBytes + 8 + 4
)

func indexName(segment uint32) string { return fmt.Sprintf("%s-%06d.index", batchLog, segment) }

func (s *batchStore) indexSum(segment uint32, index []byte) uint32 {
	return crc32.Update(disk.Label(s.chainID, indexName(segment)), castagnoli, index)
}

func (s *batchStore) writeIndex(segment uint32) error {
	s.indexing.Lock()
	defer s.indexing.Unlock()
	if s.damagedFiles[segment] {
		return nil
	}
	s.mu.RLock()
	index := []byte{indexVersion}
	for _, id := range s.bySegment[segment] {
		batch := s.byID[id]
		index = binary.BigEndian.AppendUint64(appendHeader(index, &batch.header), uint64(batch.record.Offset))
		index = binary.BigEndian.AppendUint32(index, batch.record.Length)
	}
	s.mu.RUnlock()
	if len(index) == 1 {
		return nil // it has just been pruned
	}
	index = binary.BigEndian.AppendUint32(index, s.indexSum(segment, index))
	if err := disk.Replace(s.dir, indexName(segment), disk.Bytes(index)); !disk.IsUnreadable(err) {
		return disk.UnlessFull(err)
	}
	return nil
}

// readIndex reports whether the index was sound. If so, its batches are now known.
func (s *batchStore) readIndex(segment uint32) bool {
	index, err := disk.ReadAll(s.dir, indexName(segment))
	end := len(index) - 4
	if err != nil || end < 1 || (end-1)%indexEntryBytes != 0 || index[0] != indexVersion ||
		binary.BigEndian.Uint32(index[end:]) != s.indexSum(segment, index[:end]) {
		return false
	}
	for entry := range slices.Chunk(index[1:end], indexEntryBytes) {
		s.put(storedBatch{decodeHeader(entry), reclog.Ref{
			Segment: segment,
			Offset:  int64(binary.BigEndian.Uint64(entry[headerBytes:])),
			Length:  binary.BigEndian.Uint32(entry[headerBytes+8:]),
		}})
	}
	return true
}

// dropStrayIndexes deletes those of files that are missing or no longer whole, since another file may take that number.
func (s *batchStore) dropStrayIndexes(names []string) error {
	sealed := s.log.Sealed()
	for _, name := range names {
		var segment uint32
		if _, err := fmt.Sscanf(name, batchLog+"-%d", &segment); err != nil || name != indexName(segment) {
			continue
		}
		if _, found := slices.BinarySearch(sealed, segment); found && !s.damagedFiles[segment] {
			continue
		}
		if !s.damagedFiles[segment] {
			s.passedOver = append(s.passedOver, fmt.Errorf("%s or the next file is missing, so this node fetches what was there from its peers", reclog.FileName(batchLog, segment)))
		}
		if err := s.dir.Remove(name); err != nil && !disk.IsUnreadable(err) {
			return err
		}
	}
	return nil
}

// dropSegment deletes the index first, so that a crash can't strand it.
func (s *batchStore) dropSegment(segment uint32) error {
	s.indexing.Lock()
	err := s.dir.Remove(indexName(segment))
	s.indexing.Unlock()
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !disk.IsUnreadable(err) {
		return err
	}
	return s.log.Drop(segment)
}
