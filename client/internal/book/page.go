package book

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
)

// Payrolls' paid rows and their records are most of a large book, and a single order needs none of them.
// So a book's file keeps them in an annex, which is parsed only when a call asks for one.

// sheetSize is how many rows or records one core encodes or parses at a time.
const sheetSize = 2048

// An annex is part of a book's summary.
type annex struct {
	// sheets are pages in JSON, each followed by a tab.
	sheets []byte
	// fresh are more sheets, which are on their way to the file.
	fresh [][]byte
	// Tallies count the sheets' records from the horizon on.
	Tallies []headcount `json:"annexed,omitempty"`
}

type headcount struct {
	moment
	Count uint64 `json:"count"`
}

// Annex makes a page a sharedlog.Annexed.
func (a *annex) Annex() *[]byte { return &a.sheets }

// packed returns a summary with all that belongs in its annex there.
func (p Page) packed() (Page, error) {
	var rows []*Entry
	var records []Record
	rows, p.Orders = part(p.Orders, (*Entry).annexed)
	records, p.Records = part(p.Records, func(r Record) bool { return r.Key.InSeries() })
	beyond := map[moment]uint64{}
	for _, r := range records {
		if r.Second >= p.Through {
			beyond[r.Moment()]++
		}
	}
	p.Tallies = slices.Clone(p.Tallies)
	for at, count := range beyond {
		p.Tallies = append(p.Tallies, headcount{at, count})
	}
	var sheets []Page
	for some := range slices.Chunk(rows, sheetSize) {
		sheets = append(sheets, Page{Orders: some})
	}
	for some := range slices.Chunk(records, sheetSize) {
		sheets = append(sheets, Page{Records: some})
	}
	p.fresh = make([][]byte, len(sheets))
	err := onAllCores(len(sheets), func(i int) error {
		text, err := json.Marshal(&sheets[i])
		p.fresh[i] = append(text, '\t')
		return err
	})
	return p, err
}

// Pieces makes a page a sharedlog.Pieced.
func (p Page) Pieces() ([][]byte, error) {
	orders, badOrder := listPieces("orders", p.Orders)
	records, badRecord := listPieces("records", p.Records)
	p.Orders, p.Records = nil, nil
	rest, err := json.Marshal(&p)
	if err := errors.Join(err, badOrder, badRecord); err != nil {
		return nil, err
	}
	pieces := slices.Concat([][]byte{rest[:len(rest)-1]}, orders, records, [][]byte{{'}'}})
	if string(rest) == "{}" {
		pieces[1] = bytes.TrimPrefix(pieces[1], []byte{','})
	}
	if len(p.fresh) > 0 || len(p.sheets) > 0 {
		pieces = slices.Concat(pieces, [][]byte{{'\t'}}, p.fresh, [][]byte{p.sheets})
	}
	return pieces, nil
}

// listPieces returns a comma and a member of a JSON object, or nothing if the list is empty.
func listPieces[T any](name string, list []T) ([][]byte, error) {
	if len(list) == 0 {
		return nil, nil
	}
	chunks := slices.Collect(slices.Chunk(list, sheetSize))
	texts := make([][]byte, len(chunks))
	err := onAllCores(len(chunks), func(i int) error {
		text, err := json.Marshal(chunks[i])
		if err != nil {
			return err
		} else if i > 0 {
			text[0] = ','
		}
		texts[i] = text[:len(text)-1]
		return nil
	})
	return slices.Concat([][]byte{fmt.Appendf(nil, ",%q:", name)}, texts, [][]byte{{']'}}), err
}

func part[T any](all []T, test func(T) bool) (passed, others []T) {
	for _, item := range all {
		if test(item) {
			passed = append(passed, item)
		} else {
			others = append(others, item)
		}
	}
	return passed, others
}

func onAllCores(jobs int, do func(job int) error) error {
	var running errgroup.Group
	running.SetLimit(runtime.GOMAXPROCS(0))
	for job := range jobs {
		running.Go(func() error { return do(job) })
	}
	return running.Wait()
}

// notes are a book's small facts. The last that were written hold.
type notes struct {
	// Count is the newest Number of an order.
	Count uint64 `json:"count,omitempty"`
	// Fork is the one that the anchor last required.
	Fork chain.Fork `json:"fork,omitempty"`
	// Dismissed says that the payer has called the key's nonce payments other debts, but for those that an order's salt shows.
	Dismissed bool `json:"dismissed,omitempty"`
	// Released says which state of a released wallet's files the book has read.
	Released string `json:"released,omitempty"`
}

type PayrollNote struct {
	Placed uint64 `json:"placed,omitempty"`
	// Source is the Payroll's, or nil if no run has recorded all of its rows.
	Source *string `json:"source,omitempty"`
	// Compared is the time of the newest like payment that a run has been compared with.
	Compared chain.Time `json:"compared,omitempty"`
	// Stop is that of a cancel which is under way.
	Stop *StopNote `json:"stop,omitempty"`
}

type StopNote struct {
	Round int    `json:"round"`
	Since uint64 `json:"since"`
}

// A Page is a change to a book.
type Page struct {
	Orders     []*Entry               `json:"orders,omitempty"`
	Withdrawn  []string               `json:"withdrawn,omitempty"`
	Payrolls   map[string]PayrollNote `json:"payrolls,omitempty"`
	Records    []Record               `json:"records,omitempty"`
	References []Reference            `json:"references,omitempty"`
	Horizon
	Nonces    *uint64    `json:"nonces,omitempty"`
	Compared  uint64     `json:"compared,omitempty"`
	Accounted []uint64   `json:"accounted,omitempty"`
	Strangers []Stranger `json:"strangers,omitempty"`
	notes
	annex
}

// join adds a later change to a page.
func (p *Page) join(later *Page) {
	p.Orders, p.Withdrawn = append(p.Orders, later.Orders...), append(p.Withdrawn, later.Withdrawn...)
	p.Records, p.Strangers = append(p.Records, later.Records...), append(p.Strangers, later.Strangers...)
	p.Accounted, p.Compared = append(p.Accounted, later.Accounted...), max(p.Compared, later.Compared)
	p.Horizon, p.Nonces, p.notes = cmp.Or(later.Horizon, p.Horizon), cmp.Or(p.Nonces, later.Nonces), later.notes
	p.References = append(p.References, later.References...)
	maps.Copy(p.Payrolls, later.Payrolls)
}
