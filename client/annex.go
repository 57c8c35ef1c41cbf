package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/internal/base/cores"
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

func isRow(key string) bool { return strings.HasPrefix(key, rowPrefix) }

// annexed reports whether an entry belongs in the annex. Such a one never changes again.
func (e *Entry) annexed() bool { return e.State == Paid && isRow(e.Key) }

// packed returns a summary with all that belongs in its annex there.
func (p page) packed() (page, error) {
	var rows []*Entry
	var records []record
	rows, p.Orders = part(p.Orders, (*Entry).annexed)
	records, p.Records = part(p.Records, func(r record) bool { return r.Key.InSeries() })
	beyond := map[moment]uint64{}
	for _, r := range records {
		if r.Second >= p.Through {
			beyond[r.moment()]++
		}
	}
	p.Tallies = slices.Clone(p.Tallies)
	for at, count := range beyond {
		p.Tallies = append(p.Tallies, headcount{at, count})
	}
	var sheets []page
	for some := range slices.Chunk(rows, sheetSize) {
		sheets = append(sheets, page{Orders: some})
	}
	for some := range slices.Chunk(records, sheetSize) {
		sheets = append(sheets, page{Records: some})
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
func (p page) Pieces() ([][]byte, error) {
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

// unpack moves the annex into the book. What the book already has is newer.
func (b *book) unpack() {
	if len(b.sheets) == 0 {
		return
	}
	texts := bytes.Split(b.sheets, []byte{'\t'})
	sheets := make([]page, len(texts)-1)
	if err := onAllCores(len(sheets), func(i int) error { return json.Unmarshal(texts[i], &sheets[i]) }); err != nil {
		b.damage, sheets = fmt.Errorf("read the payrolls in the wallet's book: %w", err), nil
	}
	b.annex = annex{}
	for i := range sheets {
		for _, e := range sheets[i].Orders {
			if b.orders[e.Key] == nil {
				b.orders[e.Key] = e
			}
		}
		for _, r := range sheets[i].Records {
			b.insert(r) // the tallies have counted it
		}
	}
}

// readRows calls read for so many rows, on all cores. Once the annex is unpacked, reading changes nothing in the book.
func (b *book) readRows(rows int, read func(row int)) {
	b.unpack()
	cores.Split(rows, func(from, to int) {
		for row := from; row < to; row++ {
			read(row)
		}
	})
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
