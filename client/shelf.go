package client

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

const (
	// spareEntries is how many outdated entries a book may gather before it is written afresh.
	spareEntries = 1024
	// rowBytes is about what a row takes in the annex.
	rowBytes = 1000
	// lastWait is how long a call that has ended still waits for the book, to save what it has learned.
	lastWait = 3 * time.Second
)

// A bookFile is a sharedlog.Log.
type bookFile interface {
	Lock(context.Context) (unlock func(), err error)
	Read() (pages []page, anew bool, err error)
	Append(...page) error
	Replace([]page) error
	Len() int
}

// A shelf lends a book to one goroutine of one process at a time.
type shelf struct {
	// turn is a lock that a context can give up on.
	turn chan struct{}
	// open is nil if the book lasts only as long as the process. opened is called whenever its file has been read from the start.
	open   func() bookFile
	opened func(*book) error
	file   bookFile
	book   *book
}

// use gives f the book with all that others have saved. It returns once what f wrote would outlast a power cut.
// Entries are never changed in place, so f may keep those that it reads.
func (s *shelf) use(ctx context.Context, f func(*book)) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if s.open == nil {
		f(s.book)
		s.turnPage(false)
		return nil
	}
	first := s.file == nil
	if first {
		s.file = s.open()
	}
	unlock, err := s.file.Lock(ctx)
	if err == nil {
		defer unlock()
		err = s.read(first)
	}
	if err == nil {
		f(s.book)
		err = s.save()
	}
	if err != nil {
		s.file = nil // the book may now hold what its file doesn't
	}
	return err
}

// lastUse is use, for what is worth saving even if the call's context has ended.
func (s *shelf) lastUse(ctx context.Context, f func(*book)) error {
	late, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	stop := context.AfterFunc(ctx, func() {
		pause(late, lastWait)
		cancel()
	})
	defer stop()
	return s.use(late, f)
}

func (s *shelf) read(first bool) error {
	pages, anew, err := s.file.Read()
	if err != nil {
		return fmt.Errorf("read the wallet's book; put a backup in its place, or move it away, and the wallet will ask the chain what it has paid: %w", err)
	}
	known := s.book
	if first || anew {
		s.book = known.blank()
	}
	for i := range pages {
		s.book.apply(&pages[i])
	}
	if first || anew {
		// The file may be an older copy, and a call may still go by a sight that these records were part of.
		s.book.addRecords(known.all())
		return s.opened(s.book)
	}
	return nil
}

func (s *shelf) save() (err error) {
	if s.book.damage != nil || s.book.unsaved == nil {
		return s.book.damage
	}
	p, whole := s.turnPage(s.file.Len() == 0 || s.book.hasRowsToPack())
	if !whole {
		err = s.file.Append(p)
	} else if p, err = p.packed(); err == nil {
		err, s.book.outdated, s.book.loose = s.file.Replace([]page{p}), 0, 0
	}
	if err != nil {
		return fmt.Errorf("save the wallet's book: %w", err)
	}
	return nil
}

// hasRowsToPack reports that a large payroll has ended.
func (b *book) hasRowsToPack() bool { return b.loose >= spareEntries && len(b.open) < spareEntries }

// turnPage takes what is unsaved, or the summary if that is wanted. If most of what was ever written is outdated,
// it starts the book afresh from its summary, and returns that.
func (s *shelf) turnPage(wantsSummary bool) (p page, isSummary bool) {
	b := s.book
	unsaved := b.unsaved
	b.unsaved = nil
	switch {
	case b.outdated > 2*(len(b.orders)+len(b.sheets)/rowBytes)+spareEntries:
		s.book, p = b.blank(), b.summary()
		s.book.apply(&p)
		return p, true
	case wantsSummary:
		return b.summary(), true
	}
	return *cmp.Or(unsaved, &p), false
}
