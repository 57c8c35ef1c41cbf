package sheet

import (
	"cmp"
	"slices"
	"strings"
)

// A sorting finds out whether some column puts all the lines in order, the header too.
// Only that explains rows above the header. Otherwise the first may be a title, such as the payer's address and the year.
type sorting struct {
	// firstAbove is the line of the first row above the header, or 0.
	firstAbove   int
	above, below int
	columns      []sortedColumn
}

type sortedColumn struct {
	last         string
	rose, fallen bool
	// second is the second row's cell, and varies says that a later row has another.
	second string
	varies bool
}

func (t *Table) noteOrder(r record) {
	s := &t.sorting
	if r.line < t.HeaderLine {
		s.firstAbove, s.above = cmp.Or(s.firstAbove, r.line), s.above+1
	} else if s.below++; s.above == 0 {
		return
	} else if s.below == 1 {
		s.follow(record{cells: t.header})
	}
	if s.columns == nil {
		for place := range t.header {
			blank := r.cell(place) == ""
			s.columns = append(s.columns, sortedColumn{last: r.cell(place), rose: blank, fallen: blank})
		}
		return
	}
	s.follow(r)
	for place := range s.columns {
		if c, cell := &s.columns[place], r.cell(place); cell != "" {
			c.second = cmp.Or(c.second, cell)
			c.varies = c.varies || compareCells(c.second, cell) != 0
		}
	}
}

// follow passes over blank cells, which spreadsheets put last in either direction.
func (s *sorting) follow(r record) {
	for place := range s.columns {
		if c, cell := &s.columns[place], r.cell(place); cell != "" {
			order := compareCells(c.last, cell)
			c.last, c.rose, c.fallen = cell, c.rose || order < 0, c.fallen || order > 0
		}
	}
}

// compareCells orders as spreadsheets do: numbers first, and text whatever its case.
func compareCells(a, b string) int {
	x, aIsText := Number(a)
	y, bIsText := Number(b)
	switch {
	case aIsText == nil && bIsText == nil:
		return cmp.Compare(x, y)
	case aIsText == nil:
		return -1
	case bIsText == nil:
		return 1
	}
	return strings.Compare(strings.ToLower(a), strings.ToLower(b))
}

// titleDoubts always doubts a lone line over a header and its rows. That is a title's own place, and the rows may be in order anyway.
func (t *Table) titleDoubts() []Note {
	s := t.sorting
	if s.above == 0 {
		return nil
	}
	s.columns = slices.Clone(s.columns)
	if s.below == 0 {
		s.follow(record{cells: t.header})
	}
	// Equal cells are in any order, so they show nothing.
	sorted := func(c sortedColumn) bool { return (!c.rose || !c.fallen) && (c.varies || s.above+s.below <= 2) }
	if (s.above > 1 || s.below == 0) && slices.ContainsFunc(s.columns, sorted) {
		return nil
	}
	return []Note{{s.firstAbove, "it is read as a row, but stands above the header and may be a title; remove it, or move the header to the top"}}
}
