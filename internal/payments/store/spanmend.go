package store

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
)

// ReadSpan returns the stored form of the old span that ends at so many records, unchecked. It gives ErrNotFound for one over most bytes too.
func (b *Store) ReadSpan(end uint64, most int64) ([]byte, error) {
	o := &b.oldSpans
	o.mu.Lock()
	defer o.mu.Unlock()
	if s := o.endingAt(end); s != nil && !s.damaged && spanHeaderBytes+s.BodyBytes() <= most {
		return s.read()
	}
	return nil, ErrNotFound
}

func (o *oldSpans) endingAt(end uint64) *placedSpan {
	if o.load() == nil {
		if at := o.find(end) - 1; at >= 0 && o.spans[at].end() == end {
			return &o.spans[at]
		}
	}
	return nil
}

// ScrubSpan checks the first old span after so many records, and returns where that ends and its size. Both are 0 if there is none.
func (b *Store) ScrubSpan(after uint64) (end uint64, size int64) {
	o := &b.oldSpans
	o.mu.Lock()
	if o.load() != nil || o.find(after) == len(o.spans) {
		o.mu.Unlock()
		return 0, 0
	}
	s := o.spans[o.find(after)]
	stored, _ := s.read() // what can't be read fails the check
	o.mu.Unlock()
	if _, sound := decodeSpan(stored, s.After()); !sound {
		o.noteDamage(s.end())
	}
	return s.end(), s.BodyBytes()
}

func (o *oldSpans) noteDamage(end uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if s := o.endingAt(end); s != nil {
		s.damaged = true
	}
}

// A SpanSource gives take the stored form of the span that ends at a trail, from one node after another, until it returns true.
type SpanSource func(end chain.Trail, take func(stored []byte) bool)

// A spanHole is some spans that are lacking or damaged: those after so many records, up to a trail.
type spanHole struct {
	after uint64
	end   chain.Trail
}

// MendSpans fetches the old spans that are damaged or lacking, and returns how many holes are left.
// Each is checked against the trail that the next begins with, so a hole is filled from its end.
func (b *Store) MendSpans(source SpanSource) (left int) {
	final := b.readableFinal()
	if final == nil {
		return 0
	}
	for _, hole := range b.oldSpans.holes(final.Orders().Forgotten()) {
		for hole.end.Records > hole.after {
			run := hole.fetch(source, b.oldSpans.fileBytes)
			if len(run) == 0 || !b.oldSpans.put(run) {
				left++
				break
			}
			hole.end = run[0].Before
		}
	}
	return left
}

// holes are newest first. Only an archive wants the spans from before its own, or those that a snapshot has skipped.
func (o *oldSpans) holes(forgotten chain.Trail) (holes []spanHole) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.Dir == nil || o.load() != nil {
		return nil
	}
	var after uint64
	for i, s := range o.spans {
		if s.Before.Records > after && (i > 0 || (o.Room != nil && len(o.spans) < mostOldSpans)) {
			holes = append(holes, spanHole{after, s.Before})
		}
		if after = s.end(); s.damaged {
			holes = append(holes, spanHole{s.Before.Records, s.After()})
		}
	}
	if forgotten.Records > after && o.Room != nil {
		holes = append(holes, spanHole{after, forgotten})
	}
	slices.Reverse(holes)
	return holes
}

// fetch returns about a file's worth of its last spans, oldest first.
func (h spanHole) fetch(source SpanSource, room int64) (run []storedSpan) {
	for found := true; found && room > 0 && h.end.Records > h.after; {
		found = false
		source(h.end, func(stored []byte) bool {
			s, sound := decodeSpan(stored, h.end)
			if sound {
				run, room, h.end, found = append(run, s), room-int64(len(stored)), s.Before, true
			}
			return sound
		})
	}
	slices.Reverse(run)
	return run
}

// put writes a span over its damaged copy, or some in a row to a file of their own. It reports that they are kept.
func (o *oldSpans) put(run []storedSpan) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	from, end := run[0].Before.Records, run[len(run)-1].After().Records
	if s := o.endingAt(end); s != nil && s.damaged {
		_, err := s.file.WriteAt(run[len(run)-1].bytes, s.at)
		s.damaged, s.file.written = err != nil, true
		return err == nil
	}
	at := o.find(from)
	if at != o.find(end) || (at == 0 && len(o.spans) >= mostOldSpans) || o.needRoom(o.fileBytes+run[0].BodyBytes()) != nil {
		return false // the floor has passed some meanwhile, or there is no room
	}
	file, err := createSpanFile(o.Dir, from)
	placed := make([]placedSpan, len(run))
	for i := 0; i < len(run) && err == nil; i++ {
		placed[i], err = file.append(run[i])
	}
	if err != nil {
		file.remove(o.Dir)
		return false
	}
	o.spans, o.files = slices.Insert(o.spans, at, placed...), append(o.files, file)
	slices.SortFunc(o.files, func(a, b *spanFile) int { return cmp.Compare(a.name, b.name) })
	return true
}
