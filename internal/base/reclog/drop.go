package reclog

import (
	"errors"
	"slices"
)

// A segment that outlives a later one is renamed, so that a gap among the rest still shows a loss.
const asideSuffix = ".aside"

func (l *Log) sealed() []*segment {
	l.listing.RLock()
	defer l.listing.RUnlock()
	return slices.Clone(l.segments[:len(l.segments)-1])
}

// Sealed returns the numbers of all segments but the one being written, in order.
func (l *Log) Sealed() (numbers []uint32) {
	for _, s := range l.sealed() {
		numbers = append(numbers, s.number)
	}
	return numbers
}

// Drop deletes a sealed segment. Only one call may run at a time. Appends don't wait for it.
func (l *Log) Drop(number uint32) error {
	sealed := l.sealed()
	i, found := find(sealed, number)
	if !found {
		return nil
	}
	// Oldest first, so that a crash leaves no gap.
	for _, older := range sealed[:i] {
		if err := l.setAside(older); err != nil {
			return err
		}
	}
	l.listing.Lock()
	l.segments = slices.Delete(l.segments, i, i+1)
	l.listing.Unlock()
	return errors.Join(sealed[i].file.Close(), l.removeCopy(sealed[i]), l.dir.Remove(sealed[i].name))
}

func (l *Log) setAside(s *segment) error {
	name := FileName(l.name.Log, s.number) + asideSuffix
	if s.name == name {
		return nil
	}
	if err := l.dir.Rename(s.name, name); err != nil {
		return err
	}
	l.listing.Lock()
	defer l.listing.Unlock()
	s.name = name
	return nil
}

// DropBefore drops the sealed segments numbered below one.
func (l *Log) DropBefore(segment uint32) error {
	for _, number := range l.Sealed() {
		if number >= segment {
			break
		}
		if err := l.Drop(number); err != nil {
			return err
		}
	}
	return nil
}
