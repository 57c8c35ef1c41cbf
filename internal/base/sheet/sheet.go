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
	// maxHeaderBytes keeps a title's stray quote from costing a read of the whole file.
	maxHeaderBytes = 64 << 10
	// addressDigits is well under an address's 64, so that a damaged one still counts.
	addressDigits = 32
)

// A Column is known by the first of its Names that the header has. Names are in lower case.
// A row is refused if a column with another of them holds a different address or number.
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
	// SaysTotal is set if one of its cells is a word such as "Total", and MentionsTotal if one has that word among others.
	SaysTotal, MentionsTotal bool
	// IsTotal is set if it says so and has no address, so that it can only state what the rows add up to.
	IsTotal bool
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
	// OtherAddresses is the name of an ignored column that holds an address, if one does. It is known once Rows has ended.
	OtherAddresses string
	// Skipped are the titles and comments, with their text. It is whole once Rows has ended.
	Skipped []Note

	header    []string
	places    []int
	namesakes []namesake
	delimiter rune
	// above are the rows that sorting has put before the header.
	above, below part
	amounts      amounts
	shifts       shifts
	// lastRow is the line of the latest row since a header, or 0.
	lastRow     int
	laterTitles []Note
	// narrowest is the fewest cells in any of the rows so far.
	rows, narrowest int
	cutOff          []Note
}

// A part is some of a file's lines.
type part struct {
	text      []byte
	firstLine int
}

// Open finds the first record that names every column that is not optional.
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
		} else if t, header := withHeader(text, columns); t != nil {
			above.text = above.text[:max(0, len(above.text)-len(text))]
			t.Skipped, t.HeaderLine = titles, number
			t.above, t.below = above, part{text[len(header):], number + bytes.Count(header, []byte("\n"))}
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

// withHeader returns nil unless the text starts with a header, whose cells may be wrapped over several lines.
func withHeader(text []byte, columns []Column) (t *Table, header []byte) {
	for _, delimiter := range delimiters {
		t := &Table{delimiter: delimiter, amounts: amounts{styles: map[style]bool{}}}
		for r := range t.records(part{text: text[:min(len(text), maxHeaderBytes)]}) {
			if t.header = r.cells; r.err == nil && r.line == 0 && !hasAddress(r.text) && t.findColumns(columns) {
				return t, r.text
			}
			break
		}
	}
	return nil, nil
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

func unwrapped(heading string) string { return strings.Join(strings.Fields(heading), " ") }

func isNamed(name string) func(string) bool {
	return func(cell string) bool { return strings.EqualFold(unwrapped(cell), name) }
}

func (t *Table) findColumns(columns []Column) bool {
	t.amounts.place = -1
	for _, column := range columns {
		place := -1
		for _, name := range column.Names {
			if named := slices.IndexFunc(t.header, isNamed(name)); place < 0 {
				place = named
			} else if named >= 0 {
				t.namesakes = append(t.namesakes, namesake{read: place, ignored: named})
			}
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
		switch name := unwrapped(cell); {
		case slices.Contains(t.places, i) && slices.ContainsFunc(t.header[i+1:], isNamed(name)):
			return fmt.Errorf("line %d: two columns are named %q", t.HeaderLine, name)
		case !slices.Contains(t.places, i) && name != "":
			t.Ignored = append(t.Ignored, name)
		}
	}
	return nil
}
