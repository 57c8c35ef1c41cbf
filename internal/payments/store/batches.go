package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
)

const (
	batchLog = "batches"
	// minBatchBytes is the least that a batch counts for in kept history. Each
	// takes memory too, and an idle chain's empty ones would otherwise stay for months.
	minBatchBytes = 4 << 10
)

// A storedBatch is a header and where its record is, if it has one.
type storedBatch struct {
	header chain.BatchHeader
	record reclog.Ref
}

// A batchStore is every checked batch, of any fork, in the order of arrival.
type batchStore struct {
	dir       disk.Dir
	chainID   chain.Hash
	log       *reclog.Log
	fileBytes int64
	// indexing keeps an index from being written for a segment that is being dropped.
	indexing sync.Mutex
	// damagedFiles get no index, so that each start reads them. That takes indexing.
	damagedFiles map[uint32]bool
	// passedOver is the damage that the start met.
	passedOver []error
	// filling is the segment of the last batch saved, or else the newest. It is the Ledger lane's.
	filling uint32
	// unlistedFrom is the first segment that may hold batches which are written and not yet published, or 0.
	unlistedFrom atomic.Uint32
	forgotten    atomic.Uint64

	mu   sync.RWMutex
	byID map[chain.Hash]storedBatch
	// bySegment lists each segment's batches. Those with no record are under 0.
	bySegment map[uint32][]chain.Hash

	groups   recentGroups
	descents descents
}

func openBatches(dir disk.Dir, chainID chain.Hash, names []string, segmentBytes int64) (*batchStore, error) {
	s := &batchStore{dir: dir, chainID: chainID, fileBytes: segmentBytes, byID: map[chain.Hash]storedBatch{}, bySegment: map[uint32][]chain.Hash{}}
	s.damagedFiles = map[uint32]bool{}
	salvage := &reclog.Salvage{LengthOf: recordLength, Lost: func(segment uint32, damage error) {
		s.damagedFiles[segment] = true
		s.passedOver = append(s.passedOver, fmt.Errorf("%w, so this node does without what was there, or fetches it from its peers", damage))
	}}
	var unindexed []uint32
	skip := func(segment uint32) bool {
		indexed := slices.Contains(names, indexName(segment)) && s.readIndex(segment)
		if !indexed {
			unindexed = append(unindexed, segment)
		}
		return indexed
	}
	var err error
	s.log, err = reclog.OpenSkipping(dir, reclog.Name{Chain: chainID, Log: batchLog}, segmentBytes, skip, salvage, func(ref reclog.Ref, record []byte) error {
		batch, err := decodeRecord(record)
		if err == nil {
			s.put(storedBatch{batch.Header, ref})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	_, s.filling = s.log.Segments()
	if err := s.dropStrayIndexes(names); err != nil {
		return nil, errors.Join(err, s.log.Close())
	}
	for _, segment := range unindexed {
		if err := s.writeIndex(segment); err != nil {
			return nil, errors.Join(err, s.log.Close())
		}
	}
	return s, nil
}

// put makes a batch known, unless it is already. One that was known by its header alone gets its record.
func (s *batchStore) put(batch storedBatch) {
	id := batch.header.ID()
	s.mu.Lock()
	defer s.mu.Unlock()
	if had, known := s.byID[id]; known && (had.record.Segment != 0 || batch.record.Segment == 0) {
		return
	} else if known {
		s.bySegment[0] = slices.DeleteFunc(s.bySegment[0], func(bare chain.Hash) bool { return bare == id })
	}
	s.byID[id] = batch
	s.bySegment[batch.record.Segment] = append(s.bySegment[batch.record.Segment], id)
}

func (s *batchStore) get(id chain.Hash) (storedBatch, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	batch, ok := s.byID[id]
	return batch, ok
}

func (s *batchStore) headers() []chain.BatchHeader {
	s.mu.RLock()
	defer s.mu.RUnlock()
	refs := make([]chain.BatchRef, 0, len(s.byID))
	for id, batch := range s.byID {
		refs = append(refs, chain.BatchRef{ID: id, Seq: batch.header.Seq})
	}
	slices.SortFunc(refs, func(a, b chain.BatchRef) int {
		return cmp.Or(cmp.Compare(a.Seq, b.Seq), bytes.Compare(a.ID[:], b.ID[:]))
	})
	headers := make([]chain.BatchHeader, len(refs))
	for i, ref := range refs {
		headers[i] = s.byID[ref.ID].header
	}
	return headers
}

// singlesAbove returns the batches past a Seq that have one entry, in no order.
func (s *batchStore) singlesAbove(seq uint64) (singles []chain.BatchHeader) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, batch := range s.byID {
		if batch.header.Count == 1 && batch.header.Seq > seq {
			singles = append(singles, batch.header)
		}
	}
	return singles
}

// newRecord begins a batch's record, whose body may then be written ahead.
func (s *batchStore) newRecord() *reclog.Ahead { return s.log.Ahead(bodyOffset) }

// isolateIfLarge gives a batch a file of its own. An orphan keeps its whole file, and the replay's batches are the largest.
func (s *batchStore) isolateIfLarge(body []byte) {
	if int64(len(body)) >= s.fileBytes {
		s.log.EndSegment(0)
	}
}

// write adds a batch to the log. Nobody sees it until it is published.
func (s *batchStore) write(batch *chain.Batch, record *reclog.Ahead) (storedBatch, error) {
	s.unlistedFrom.Store(s.filling)
	s.groups.put(batch)
	s.isolateIfLarge(batch.Body)
	ref, err := record.Append(encodeRecord(batch)...)
	return storedBatch{batch.Header, ref}, err
}

// publish makes written batches durable, and then known.
func (s *batchStore) publish(written ...storedBatch) error {
	if err := s.log.Sync(); err != nil {
		return err
	}
	for _, batch := range written {
		s.put(batch)
		if full := s.filling; batch.record.Segment != full {
			s.filling = batch.record.Segment
			if err := s.writeIndex(full); err != nil {
				return err
			}
		}
	}
	s.unlistedFrom.Store(0)
	return nil
}

// path returns the batches after from, up to and including to, if all have records.
func (s *batchStore) path(from, to chain.BatchRef) (path []chain.BatchRef, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for to.Seq > from.Seq {
		batch := s.byID[to.ID]
		if batch.record.Segment == 0 || batch.header.Seq != to.Seq {
			return nil, false
		}
		path, to = append(path, to), batch.header.ParentRef()
	}
	slices.Reverse(path)
	return path, to == from
}

func (s *batchStore) locate(id chain.Hash) (storedBatch, error) {
	batch, _ := s.get(id)
	if batch.record.Segment == 0 {
		return batch, fmt.Errorf("batch %s: %w", id, ErrNotFound)
	}
	return batch, nil
}

func (b *storedBatch) readFailed(err error) error {
	if errors.Is(err, reclog.ErrDropped) {
		err = ErrNotFound
	} else if isDamage(err) {
		err = damagedBatch{err, b.record.Segment}
	}
	return fmt.Errorf("batch %d: %w", b.header.Seq, err)
}

func (b *storedBatch) damaged(what string) error {
	return fmt.Errorf("%s is %w: %s", reclog.FileName(batchLog, b.record.Segment), reclog.ErrDamaged, what)
}

func (s *batchStore) read(id chain.Hash) (*chain.Batch, error) {
	stored, err := s.locate(id)
	if err != nil {
		return nil, err
	}
	record, err := s.log.Read(stored.record)
	if err != nil {
		return nil, stored.readFailed(err)
	}
	batch, err := decodeRecord(record)
	if err != nil || batch.Header != stored.header {
		return nil, stored.readFailed(stored.damaged("it holds something else where the batch should be"))
	}
	return batch, nil
}

func (s *batchStore) entry(id chain.Hash, index int) (payment chain.Payment, result chain.Result, err error) {
	body, err := s.entries(id, index, 1)
	if err != nil {
		return payment, chain.Failed, err
	}
	one := chain.Batch{Body: body}
	return one.Payment(0), one.Result(0), nil
}

// entries reads a part of a body, and checks the groups that hold it.
func (s *batchStore) entries(id chain.Hash, first, count int) ([]byte, error) {
	stored, err := s.locate(id)
	if err != nil {
		return nil, err
	}
	all, end := int(stored.header.Count), first+count
	if first < 0 || end > all {
		return nil, fmt.Errorf("payment %d of a batch of %d: %w", end-1, all, ErrNotFound)
	}
	from, to := first/groupEntries, (end+groupEntries-1)/groupEntries
	buf := make([]byte, 4*(to-from)+min(to*groupBytes, all*chain.EntrySize)-from*groupBytes)
	sums, body := buf[:4*(to-from)], buf[4*(to-from):]
	if err = s.log.ReadUnchecked(stored.record, bodyOffset+from*groupBytes, body); err == nil {
		err = s.log.ReadUnchecked(stored.record, bodyOffset+all*chain.EntrySize+4*from, sums)
	}
	for i := 0; i < to-from && err == nil; i++ {
		if binary.BigEndian.Uint32(sums[4*i:]) != groupSum(id, from+i, body[i*groupBytes:min((i+1)*groupBytes, len(body))]) {
			err = stored.damaged(fmt.Sprintf("payment %d fails its checksum", max(first, (from+i)*groupEntries)))
		}
	}
	if err != nil {
		return nil, stored.readFailed(err)
	}
	return body[first%groupEntries*chain.EntrySize:][:count*chain.EntrySize], nil
}

// expect begins the reads that entries will make.
func (s *batchStore) expect(id chain.Hash, first, count int) {
	if stored, err := s.locate(id); err == nil {
		from, to := first/groupEntries, (first+count+groupEntries-1)/groupEntries
		s.log.Expect(stored.record, bodyOffset+from*groupBytes, (to-from)*groupBytes)
		s.log.Expect(stored.record, bodyOffset+int(stored.header.Count)*chain.EntrySize+4*from, 4*(to-from))
	}
}

// beyond walks back from tip over retainBytes of batches, and returns the Seq
// that it reaches, or 0 if history runs out first.
func (s *batchStore) beyond(tip chain.BatchRef, retainBytes int64) uint64 {
	for retainBytes > 0 {
		batch, _ := s.get(tip.ID)
		if batch.record.Segment == 0 {
			return 0
		}
		retainBytes -= max(int64(batch.record.Length), minBatchBytes)
		tip = batch.header.ParentRef()
	}
	return tip.Seq
}

// A batchFile is a sealed segment.
type batchFile struct {
	segment uint32
	batches []chain.Hash
	bytes   int64
}

// filesBelow returns those whose batches are all listed and below seq, oldest first.
func (s *batchStore) filesBelow(seq uint64) (files []batchFile) {
	for _, segment := range s.log.Sealed() {
		if unlisted := s.unlistedFrom.Load(); unlisted != 0 && segment >= unlisted {
			continue
		}
		if file, below := s.fileBelow(segment, seq); below {
			files = append(files, file)
		}
	}
	return files
}

func (s *batchStore) fileBelow(segment uint32, seq uint64) (file batchFile, below bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	file = batchFile{segment: segment, batches: s.bySegment[segment]}
	for _, id := range file.batches {
		if s.byID[id].header.Seq >= seq {
			return file, false
		}
		file.bytes += int64(s.byID[id].record.Length)
	}
	return file, true
}

// dropBelow deletes the files whose batches are all below seq and not spared, and with them such bare headers.
func (s *batchStore) dropBelow(seq uint64, spared map[chain.Hash]bool) error {
	files := slices.DeleteFunc(s.filesBelow(seq), func(file batchFile) bool {
		return slices.ContainsFunc(file.batches, func(id chain.Hash) bool { return spared[id] })
	})
	if len(files) == 0 {
		return nil
	}
	s.forget(0, func(id chain.Hash) bool { return s.byID[id].header.Seq < seq && !spared[id] })
	return s.dropAll(files)
}

func (s *batchStore) dropAll(files []batchFile) error {
	for _, file := range files {
		s.forget(file.segment, func(chain.Hash) bool { return true })
		if err := s.dropSegment(file.segment); err != nil {
			return err
		}
	}
	return nil
}

// forget drops some of a segment's batches from memory.
func (s *batchStore) forget(segment uint32, drop func(chain.Hash) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.descents.forget()
	listed := s.bySegment[segment]
	delete(s.bySegment, segment)
	for _, id := range listed {
		if drop(id) {
			delete(s.byID, id)
			s.forgotten.Add(1)
		} else {
			s.bySegment[segment] = append(s.bySegment[segment], id)
		}
	}
}

// leadsOn reports whether the records lead from one batch to any with the given Seq.
func (s *batchStore) leadsOn(from chain.BatchRef, seq uint64) bool {
	s.mu.RLock()
	ids := slices.Collect(maps.Keys(s.byID))
	s.mu.RUnlock()
	return from.Seq == seq || slices.ContainsFunc(ids, func(id chain.Hash) bool {
		return s.descends(from, chain.BatchRef{ID: id, Seq: seq})
	})
}
