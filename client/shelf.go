package client

import (
	"context"
	"fmt"
)

// spareEntries is how many outdated entries a book may gather before it is written afresh.
const spareEntries = 1024

// A bookFile is a sharedlog.Log.
type bookFile interface {
	Lock(context.Context) (unlock func(), err error)
	Read() (pages []page, anew bool, err error)
	Append(...page) error
	Replace([]page) error
	Len() int
	Former() bool
}

// A shelf lends a book to one goroutine of one process at a time.
type shelf struct {
	// turn is a lock that a context can give up on.
	turn chan struct{}
	// open is nil if the book lasts only as long as the process.
	open func() bookFile
	// first fills a book that has no file yet.
	first func(*book) error
	// shutOut keeps programs from before the book away from one that has no file of this version yet.
	shutOut func(context.Context) error
	file    bookFile
	book    *book
}

func newShelf() *shelf { return &shelf{turn: make(chan struct{}, 1), book: newBook()} }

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
	if s.file == nil {
		s.file, s.book = s.open(), newBook()
	}
	unlock, err := s.file.Lock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	err = s.read(ctx)
	if err == nil {
		f(s.book)
		err = s.save()
	}
	if err != nil {
		s.file = nil // the book may now hold what its file doesn't
	}
	return err
}

func (s *shelf) read(ctx context.Context) error {
	pages, anew, err := s.file.Read()
	if err != nil {
		return fmt.Errorf("read the wallet's book; put a backup in its place, or move it away, and orders that it may have paid will be held: %w", err)
	}
	if s.file.Len() == 0 || s.file.Former() {
		if err := s.shutOut(ctx); err != nil {
			return fmt.Errorf("close the wallet's record to older programs: %w", err)
		}
	}
	if anew {
		s.book = newBook()
	}
	for i := range pages {
		s.book.apply(&pages[i])
	}
	if s.file.Former() {
		s.book.mend()
	}
	if s.file.Len() == 0 && s.book.Count == 0 {
		return s.first(s.book)
	}
	return nil
}

func (s *shelf) save() (err error) {
	if !s.book.changed {
		return nil
	}
	if p, whole := s.turnPage(); whole || s.file.Len() == 0 || s.file.Former() {
		err = s.file.Replace([]page{s.book.summary(true)})
	} else {
		err = s.file.Append(p)
	}
	if err != nil {
		return fmt.Errorf("save the wallet's book: %w", err)
	}
	return nil
}

// turnPage takes what is unsaved. If most of what was ever written is outdated, it starts the book afresh from its summary.
func (s *shelf) turnPage() (unsaved page, afresh bool) {
	b := s.book
	unsaved, afresh = b.unsaved, b.outdated > len(b.orders)+spareEntries
	b.unsaved, b.changed = page{}, false
	if afresh {
		s.book = newBook()
		s.book.apply(new(b.summary(s.open != nil)))
	}
	return unsaved, afresh
}
