// Package sheet owns the reading of tables as spreadsheets save them: with any common
// delimiter and byte-order mark, a title above the header, and columns in any order and case.
// A line with an address is read as a row or refused, and never skipped.
package sheet

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"unicode"

	utf "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	delimiters = ",;\t|"
	// maxTitleLines is how many lines without an address may be above the header.
	maxTitleLines = 1000
	// addressDigits is well under an address's 64, so that a damaged one still counts.
	addressDigits = 32
)

// A Column is known by the first of its Names that the header has. Names are in lower case.
type Column struct {
	Names    []string
	Optional bool
	// Amount marks the one column whose cells are checked for Doubts.
	Amount bool
}

// A Row has a cell for each column that was asked for, without the space around it.
type Row struct {
	Line  int
	Cells []string
}

// A Note says something about a line.
type Note struct {
	Line int
	Text string
}

func (n Note) String() string { return fmt.Sprintf("line %d: %s", n.Line, n.Text) }

// A Table is a file whose header has been found.
type Table struct {
	// Ignored are the header's other names.
	Ignored    []string
	HeaderLine int
	// Skipped are the titles and comments, with their text. It is whole once Rows has ended.
	Skipped []Note

	header    []string
	places    []int
	delimiter rune
	// above are the rows that sorting has put before the header.
	above, below part
	amounts      amounts
}

// A part is some of a file's lines.
type part struct {
	text      []byte
	firstLine int
}

// Open finds the first line that names every column that is not optional.
func Open(text []byte, columns ...Column) (*Table, error) {
	text, _, _ = transform.Bytes(utf.BOMOverride(transform.Nop), text) // these decoders replace what is invalid
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	var titles []Note
	var above part
	for number, others := 1, 0; others <= maxTitleLines && len(text) > 0; number++ {
		line, rest, _ := bytes.Cut(text, []byte("\n"))
		if hasAddress(line) {
			if above.text == nil {
				above = part{text, number}
			}
		} else if t := withHeader(line, columns); t != nil {
			above.text = above.text[:max(0, len(above.text)-len(text))]
			t.Skipped, t.HeaderLine = titles, number
			t.above, t.below = above, part{rest, number + 1}
			return t, t.checkHeader()
		} else {
			others++
			if above.text == nil && trim(strings.Trim(string(line), delimiters)) != "" {
				titles = append(titles, Note{number, trim(string(line))})
			}
		}
		text = rest
	}
	var names []string
	for _, column := range columns {
		if !column.Optional {
			names = append(names, fmt.Sprintf("%q", column.Names[0]))
		}
	}
	return nil, fmt.Errorf("no line is a header that names the columns %s; save the table as CSV, with such a header", strings.Join(names, " and "))
}

// withHeader returns nil if the line is no header.
func withHeader(line []byte, columns []Column) *Table {
	for _, delimiter := range delimiters {
		t := &Table{delimiter: delimiter}
		t.header, _ = t.reader(line).Read() // a line that can't be read is no header
		if t.findColumns(columns) {
			return t
		}
	}
	return nil
}

func hasAddress[Text string | []byte](text Text) bool {
	digits := 0
	for i := 0; i < len(text) && digits < addressDigits; i++ {
		if c := text[i]; '0' <= c && c <= '9' || 'a' <= c && c <= 'f' || 'A' <= c && c <= 'F' {
			digits++
		} else {
			digits = 0
		}
	}
	return digits == addressDigits
}

func (t *Table) reader(text []byte) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = t.delimiter, -1, t.delimiter != '\t'
	return r
}

func trim(cell string) string {
	return strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

func isNamed(name string) func(string) bool {
	return func(cell string) bool { return strings.EqualFold(trim(cell), name) }
}

func (t *Table) findColumns(columns []Column) bool {
	t.amounts.place = -1
	for _, column := range columns {
		place := -1
		for i := 0; i < len(column.Names) && place < 0; i++ {
			place = slices.IndexFunc(t.header, isNamed(column.Names[i]))
		}
		if place < 0 && !column.Optional {
			return false
		}
		t.places = append(t.places, place)
		if column.Amount {
			t.amounts.place = place
		}
	}
	return true
}

func (t *Table) checkHeader() error {
	for i, cell := range t.header {
		switch name := trim(cell); {
		case slices.Contains(t.places, i) && slices.ContainsFunc(t.header[i+1:], isNamed(name)):
			return fmt.Errorf("line %d: two columns are named %q", t.HeaderLine, name)
		case !slices.Contains(t.places, i) && name != "":
			t.Ignored = append(t.Ignored, name)
		}
	}
	return nil
}
