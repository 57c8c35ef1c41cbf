package book

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/base/sharedlog"
)

const (
	// SpareEntries is how many outdated entries a book may gather before it is written afresh.
	SpareEntries = 1024
	// rowBytes is about what a row takes in the annex.
	rowBytes = 1000
	// lastWait is how long a call that has ended still waits for the book, to save what it has learned.
	lastWait = 3 * time.Second
)

// A bookFile is a sharedlog.Log.
type bookFile interface {
	Lock(context.Context) (unlock func(), err error)
	Read() (pages []Page, anew bool, err error)
	Append(...Page) error
	Replace([]Page) error
	Len() int
}

// A Shelf lends a book to one goroutine of one process at a time.
type Shelf struct {
	// turn is a lock that a context can give up on.
	turn chan struct{}
	// open is nil if the book lasts only as long as the process. opened is called whenever its file has been read from the start.
	open   func() bookFile
	opened func(*Book) error
	file   bookFile
	book   *Book
}

// InMemory returns a shelf whose book lasts only as long as the process.
func InMemory(payer chain.Key, chainID chain.Hash) *Shelf {
	return &Shelf{turn: make(chan struct{}, 1), book: newBook(payer, chainID)}
}

// InFolder returns a shelf whose book is a file. It also reads what released wallets have left beside that.
func InFolder(payer chain.Key, chainID chain.Hash, dir string) *Shelf {
	s, stem := InMemory(payer, chainID), filepath.Join(dir, fmt.Sprintf("%.16s-%.16s.", payer.String(), chainID.String()))
	s.open = func() bookFile { return sharedlog.New[Page](stem + "orders") }
	s.opened = func(b *Book) error { return readReleased(b, stem) }
	return s
}

// Use gives f the book with all that others have saved. It returns once what f wrote would outlast a power cut.
// Entries are never changed in place, so f may keep those that it reads.
func (s *Shelf) Use(ctx context.Context, f func(*Book)) error {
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

// Try is Use for a function that may refuse. What it wrote is saved all the same.
func (s *Shelf) Try(ctx context.Context, f func(*Book) error) (refusal error) {
	err := s.Use(ctx, func(b *Book) { refusal = f(b) })
	return cmp.Or(err, refusal)
}

// LastUse is Use, for what is worth saving even if the call's context has ended.
func (s *Shelf) LastUse(ctx context.Context, f func(*Book)) error {
	late, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	stop := context.AfterFunc(ctx, func() {
		nodes.Pause(late, lastWait)
		cancel()
	})
	defer stop()
	return s.Use(late, f)
}

func (s *Shelf) read(first bool) error {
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
		s.book.AddRecords(known.all())
		return s.opened(s.book)
	}
	return nil
}

func (s *Shelf) save() (err error) {
	if s.book.damage != nil || s.book.unsaved == nil {
		return s.book.damage
	}
	p, whole := s.turnPage(s.file.Len() == 0 || s.book.hasRowsToPack())
	if !whole {
		err = s.file.Append(p)
	} else if p, err = p.packed(); err == nil {
		err, s.book.outdated, s.book.loose = s.file.Replace([]Page{p}), 0, 0
	}
	if err != nil {
		return fmt.Errorf("save the wallet's book: %w", err)
	}
	return nil
}

// hasRowsToPack reports that a large payroll has ended.
func (b *Book) hasRowsToPack() bool { return b.loose >= SpareEntries && len(b.open) < SpareEntries }

// turnPage takes what is unsaved, or the summary if that is wanted. If most of what was ever written is outdated,
// it starts the book afresh from its summary, and returns that.
func (s *Shelf) turnPage(wantsSummary bool) (p Page, isSummary bool) {
	b := s.book
	unsaved := b.unsaved
	b.unsaved = nil
	switch {
	case b.outdated > 2*(len(b.orders)+len(b.sheets)/rowBytes)+SpareEntries:
		s.book, p = b.blank(), b.summary()
		s.book.apply(&p)
		return p, true
	case wantsSummary:
		return b.summary(), true
	}
	return *cmp.Or(unsaved, &p), false
}
