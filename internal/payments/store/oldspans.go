package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// mostOldSpans keeps the proof of one order under about 64 MB.
	mostOldSpans = 1 << 14
	// Only one proof at a time may read more than fewOldSpans, so that long ones take one core at most.
	fewOldSpans = 64
	// mostUnsavedSpans wait in memory while the disk fails or is full.
	mostUnsavedSpans = 64
	// A span takes a tenth of what its batches do, so its files must be smaller to go as promptly.
	spanFilesPerSegment = 8
)

// OldSpans says where to keep them, and for how long.
type OldSpans struct {
	Dir disk.Dir
	// Room is nil if they go with the batches that made them. Otherwise they stay, and are written while it gives enough bytes.
	Room func() (int64, error)
}

// oldSpans are those that the final state's floor has passed. A proof needs every span from its date on, so MendSpans
// fills the holes. No failure here is an error: the node then proves less, and a wallet asks another (journal/old-spans.md).
type oldSpans struct {
	OldSpans
	fileBytes int64
	// unsaved is the Final lane's.
	unsaved []ledger.PassedSpan
	long    sync.Mutex

	mu     sync.Mutex
	loaded bool
	spans  []placedSpan
	// files has those of the spans, oldest first.
	files []*spanFile
}

// spansFrom returns the second from which spans are wanted.
func (b *Store) spansFrom() uint64 {
	if b.oldSpans.Room != nil {
		return 0
	}
	first, _ := b.batches.log.Segments()
	b.batches.mu.RLock()
	defer b.batches.mu.RUnlock()
	if ids := b.batches.bySegment[first]; len(ids) > 0 {
		return b.batches.byID[ids[0]].header.Time.Seconds()
	}
	return 0
}

// watchFloor returns a function to call after each move of the final state. On a quiet chain, one batch can take a span out of memory.
func (b *Store) watchFloor(final *ledger.State) func() {
	if b.oldSpans.Dir == nil {
		return func() {}
	}
	table, from := final.Orders(), b.spansFrom()
	return func() {
		b.oldSpans.unsaved, table = append(b.oldSpans.unsaved, final.Orders().Passed(table, from)...), final.Orders()
	}
}

func (o *oldSpans) save() {
	if len(o.unsaved) == 0 {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.unsaved) > 0 && o.append(&o.unsaved[0]) == nil {
		o.unsaved = o.unsaved[1:]
	}
	o.unsaved = slices.Clone(o.unsaved[max(len(o.unsaved)-mostUnsavedSpans, 0):])
	o.dropFirst(len(o.spans) - mostOldSpans)
}

func (o *oldSpans) append(p *ledger.PassedSpan) error {
	if err := o.load(); err != nil {
		return err
	}
	// After a start, the spans since the snapshot are passed again. What the files have of those may never have been synced.
	if err := o.cutAt(o.find(p.Before.Records)); err != nil {
		return err
	}
	skips := len(o.spans) > 0 && o.spans[len(o.spans)-1].After() != p.Before
	if skips && o.Room == nil {
		o.dropFirst(len(o.spans)) // the node has skipped those blocks too
	}
	if err := o.needRoom(p.BodyBytes()); err != nil {
		return err
	}
	if n := len(o.files); n == 0 || skips || o.files[n-1].size >= o.fileBytes {
		file, err := createSpanFile(o.Dir, p.Before.Records)
		if err != nil {
			return err
		}
		o.files = append(o.files, file)
	}
	placed, err := o.files[len(o.files)-1].append(encodeSpan(p))
	if err == nil {
		o.spans = append(o.spans, placed)
	}
	return err
}

func (o *oldSpans) needRoom(bytes int64) error {
	if o.Room != nil {
		if free, err := o.Room(); err != nil || free < bytes {
			return ErrNoRoom
		}
	}
	return nil
}

// find returns the place of the first span that has at least so many records before it.
func (o *oldSpans) find(records uint64) int {
	return sort.Search(len(o.spans), func(i int) bool { return o.spans[i].Before.Records >= records })
}

// load reads the files' headers when they are first needed. There may be gaps between the spans, which a proof then meets.
func (o *oldSpans) load() error {
	if o.loaded || o.Dir == nil {
		return nil
	}
	names, err := o.Dir.List()
	if err != nil {
		return err
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !isSpanFile(name) }) {
		file, spans := openSpanFile(o.Dir, name)
		if len(spans) == 0 || o.find(spans[0].Before.Records) < len(o.spans) {
			file.remove(o.Dir)
			continue
		}
		o.files, o.spans = append(o.files, file), append(o.spans, spans...)
	}
	o.loaded = true
	return nil
}

// cutAt deletes the spans from one on.
func (o *oldSpans) cutAt(at int) error {
	if at == len(o.spans) {
		return nil
	}
	first := o.spans[at]
	kept := slices.Index(o.files, first.file) + int(min(first.at, 1))
	for _, file := range o.files[kept:] {
		file.remove(o.Dir)
	}
	o.files, o.spans, first.file.size = o.files[:kept], o.spans[:at], first.at
	if first.at == 0 {
		return nil
	}
	return first.file.Truncate(first.at)
}

// dropFirst forgets so many of the oldest spans, and deletes the files that have no other.
func (o *oldSpans) dropFirst(count int) {
	if count <= 0 {
		return
	}
	o.spans = o.spans[count:]
	for len(o.files) > 0 && (len(o.spans) == 0 || o.files[0] != o.spans[0].file) {
		o.files[0].remove(o.Dir)
		o.files = o.files[1:]
	}
}

func (o *oldSpans) dropBefore(second uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.load() == nil {
		o.dropFirst(sort.Search(len(o.spans), func(i int) bool { return o.spans[i].Last >= second }))
	}
}

func (o *oldSpans) sync() {
	var written []*spanFile
	o.mu.Lock()
	for _, file := range o.files {
		if file.written {
			written, file.written = append(written, file), false
		}
	}
	o.mu.Unlock()
	for _, file := range written {
		_ = file.Sync() // a proof finds out if that lost anything
	}
}

func (o *oldSpans) close() (err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, file := range o.files {
		err = errors.Join(err, file.Close())
	}
	o.loaded, o.files, o.spans = true, nil, nil
	return err
}

// A spanReading gives one proof its spans, from the newest back.
type spanReading struct {
	of    *oldSpans
	since uint64
	// lastEnd is that of the span which it gave last.
	lastEnd     uint64
	begun, long bool
}

func (r *spanReading) next(after chain.Trail) (*ledger.OldSpan, io.ReaderAt, error) {
	o := r.of
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := o.load(); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ledger.ErrForgotten, err)
	}
	at := o.find(after.Records) - 1
	if at < 0 || o.spans[at].After() != after || o.spans[0].Before.Records > 0 && o.spans[0].Before.Last >= r.since {
		return nil, nil, ledger.ErrForgotten
	}
	if !r.begun && at >= fewOldSpans && o.spans[at-fewOldSpans].Last >= r.since {
		r.long = o.long.TryLock()
		if !r.long {
			return nil, nil, ErrBusy
		}
	}
	s := o.spans[at]
	r.begun, r.lastEnd = true, s.end()
	return &s.OldSpan, s.body(), nil
}

// end takes the proof's error. Damage deletes nothing, since a disk may fail only once, and other proofs may not touch it.
func (r *spanReading) end(err error) error {
	if r.long {
		r.of.long.Unlock()
	}
	if errors.Is(err, ledger.ErrOldSpan) {
		r.of.noteDamage(r.lastEnd)
		return fmt.Errorf("%w: %w", ledger.ErrForgotten, err)
	}
	return err
}
