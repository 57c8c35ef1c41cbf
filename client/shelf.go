package client

import (
	"context"
	"fmt"
	"time"
)

const (
	// spareEntries is how many outdated entries a book may gather before it is written afresh.
	spareEntries = 1024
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
		s.turnPage()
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
		s.book = newBook(s.book.payer, s.book.chainID)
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
	if s.book.unsaved == nil {
		return nil
	}
	if changes, whole := s.turnPage(); whole || s.file.Len() == 0 {
		err = s.file.Replace([]page{s.book.summary()})
	} else {
		err = s.file.Append(joined(changes))
	}
	if err != nil {
		return fmt.Errorf("save the wallet's book: %w", err)
	}
	return nil
}

// turnPage takes what is unsaved. If most of what was ever written is outdated, it starts the book afresh from its summary.
func (s *shelf) turnPage() (unsaved []page, afresh bool) {
	b := s.book
	unsaved, afresh = b.unsaved, b.outdated > 2*len(b.orders)+spareEntries
	b.unsaved = nil
	if afresh {
		s.book = newBook(b.payer, b.chainID)
		s.book.apply(new(b.summary()))
	}
	return unsaved, afresh
}
