package sheet

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
)

var (
	errOpenQuote = errors.New(`a quote (") opens a cell that does not end where it should; remove the quote`)
	errComment   = errors.New("it starts with # like a comment, but has an address; remove the # or the line")
	errTitle     = errors.New("it is above the header like a title, but has an address; remove the address, or make the line a whole row")
	errOverflow  = errors.New(`it has more cells than the header has names; a number with commas needs quotes, as in "1,000"`)

	// A # before a digit numbers a row.
	comment        = regexp.MustCompile(`^#($|\D)`)
	totalLabel     = regexp.MustCompile(`(?i)^((grand |sub-?)?totals?|sum):?$`)
	unquotedGroups = regexp.MustCompile(`(^|\n)[1-9]\d{0,2}\n\d{3}($|\n)`)
)

// A record is one line's cells, or several lines' if a cell is quoted across them.
type record struct {
	line  int
	text  []byte
	cells []string
	err   error
}

// Rows yields each row but those that are empty, are a # comment, or repeat the header.
// An error names its line. Range over it once.
func (t *Table) Rows() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for _, part := range []part{t.above, t.below} {
			t.lastRow = 0
			for r := range t.records(part) {
				if r.err == nil && t.isFiller(r) {
					t.noteSkipped(r)
				} else if !yield(t.row(r)) {
					return
				}
			}
		}
	}
}

func (t *Table) records(p part) iter.Seq[record] {
	return func(yield func(record) bool) {
		reader := t.reader(p.text)
		for nextLine := p.firstLine; ; {
			start := reader.InputOffset()
			cells, err := reader.Read()
			if errors.Is(err, io.EOF) {
				return
			}
			read := p.text[start:reader.InputOffset()]
			text := bytes.TrimLeft(read, "\n")
			r := record{line: nextLine + len(read) - len(text), text: text}
			nextLine += bytes.Count(read, []byte("\n"))
			if errors.Is(err, csv.ErrBareQuote) { // a quote inside a cell, as for inches, is only text
				lenient := t.reader(text)
				lenient.LazyQuotes = true
				cells, err = lenient.Read()
			}
			if err != nil || slices.ContainsFunc(cells, hidesRow) {
				r.err = errOpenQuote
			}
			for _, cell := range cells {
				r.cells = append(r.cells, trim(cell))
			}
			if !yield(r) {
				return
			}
		}
	}
}

func hidesRow(cell string) bool { return strings.Contains(cell, "\n") && hasAddress(cell) }

// isFiller takes a # for a comment only if it stands alone in its row, since it may also be a spreadsheet's error.
func (t *Table) isFiller(r record) bool {
	if !slices.ContainsFunc(r.cells[1:], isFilled) {
		return r.cells[0] == "" || (strings.HasPrefix(r.cells[0], "#") && !hasAddress(r.text))
	}
	return slices.Equal(r.cells, t.header)
}

func isFilled(cell string) bool { return trim(cell) != "" }

func (t *Table) noteSkipped(r record) {
	if strings.HasPrefix(r.cells[0], "#") {
		t.Skipped = append(t.Skipped, Note{r.line, r.cells[0]})
	} else if slices.Equal(r.cells, t.header) {
		t.noteRepeatedHeader(r)
	}
}

func (t *Table) row(r record) (Row, error) {
	row := Row{Line: r.line, Cells: make([]string, len(t.places))}
	if err := t.check(r); err != nil {
		return row, fmt.Errorf("line %d: %w", r.line, err)
	}
	for i, place := range t.places {
		row.Cells[i] = r.cell(place)
	}
	row.SaysTotal = slices.ContainsFunc(r.cells, totalLabel.MatchString)
	row.IsTotal = row.SaysTotal && !hasAddress(r.text)
	row.MentionsTotal = bytes.Contains(bytes.ToLower(r.text), []byte("total"))
	t.amounts.see(r, t.delimiter)
	t.noteShifts(r)
	t.noteCutOff(r)
	t.noteOtherAddresses(r)
	t.lastRow = r.line
	return row, nil
}

// noteCutOff doubts an amount at which the file ends with no newline, if all other rows go on after theirs.
func (t *Table) noteCutOff(r record) {
	if t.rows > 1 && len(r.cells) < t.narrowest && len(r.cells) == t.amounts.place+1 && !bytes.HasSuffix(r.text, []byte("\n")) {
		t.cutOff = []Note{{r.line, "the file may be cut off in this amount, since the other rows have more cells; if it is whole, end the line"}}
	}
	t.rows, t.narrowest = t.rows+1, min(cmp.Or(t.narrowest, len(r.cells)), len(r.cells))
}

func (r record) cell(place int) string {
	if place < 0 || place >= len(r.cells) {
		return ""
	}
	return r.cells[place]
}

func (t *Table) check(r record) error {
	switch {
	case r.err != nil:
		return r.err
	case comment.MatchString(r.cells[0]) && hasAddress(r.text):
		return errComment
	case r.line < t.HeaderLine && !slices.ContainsFunc(r.cells[1:], isFilled) && hasAddress(r.text):
		return errTitle
	case t.overflows(r.cells):
		return errOverflow
	}
	return t.checkNamesakes(r)
}

// overflows catches a number whose commas lack quotes: it runs on into the next cells, and would be read short.
func (t *Table) overflows(cells []string) bool {
	named := len(t.header)
	for !isFilled(t.header[named-1]) {
		named--
	}
	if len(cells) > named && slices.ContainsFunc(cells[named:], isFilled) {
		return true
	}
	return len(cells) > len(t.header) && t.delimiter == ',' && unquotedGroups.MatchString(strings.Join(cells, "\n"))
}
