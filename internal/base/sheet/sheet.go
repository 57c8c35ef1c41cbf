// Package sheet owns the reading of tables as spreadsheets save them: with any common
// delimiter and byte-order mark, a title above the header, and columns in any order and case.
package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"

	utf "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	delimiters = ",;\t|"
	// maxTitleLines is how far down the header may be.
	maxTitleLines = 50
)

// A Column is known by the first of its Names that the header has. Names are in lower case.
type Column struct {
	Names    []string
	Optional bool
}

// A Row has a cell for each column that was asked for, without the space around it.
type Row struct {
	Line  int
	Cells []string
}

// A Table is a file whose header has been found.
type Table struct {
	// Ignored are the header's other names.
	Ignored []string

	header    []string
	places    []int
	delimiter rune
	body      []byte
	titleRows int
}

// Open finds the first line that names every column that is not optional.
func Open(text []byte, columns ...Column) (*Table, error) {
	text, _, _ = transform.Bytes(utf.BOMOverride(transform.Nop), text) // these decoders replace what is invalid
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	for number := 1; number <= maxTitleLines && len(text) > 0; number++ {
		var line []byte
		line, text, _ = bytes.Cut(text, []byte("\n"))
		for _, delimiter := range delimiters {
			t := &Table{delimiter: delimiter, body: text, titleRows: number}
			t.header, _ = t.reader(line).Read() // a line that can't be read is no header
			if t.findColumns(columns) {
				return t, t.checkHeader()
			}
		}
	}
	var names []string
	for _, column := range columns {
		if !column.Optional {
			names = append(names, fmt.Sprintf("%q", column.Names[0]))
		}
	}
	return nil, fmt.Errorf("no line is a header that names the columns %s; save the table as CSV, with such a header", strings.Join(names, " and "))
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
	for _, column := range columns {
		place := -1
		for i := 0; i < len(column.Names) && place < 0; i++ {
			place = slices.IndexFunc(t.header, isNamed(column.Names[i]))
		}
		if t.places = append(t.places, place); place < 0 && !column.Optional {
			return false
		}
	}
	return true
}

func (t *Table) checkHeader() error {
	for i, cell := range t.header {
		switch name := trim(cell); {
		case slices.Contains(t.places, i) && slices.ContainsFunc(t.header[i+1:], isNamed(name)):
			return fmt.Errorf("line %d: two columns are named %q", t.titleRows, name)
		case !slices.Contains(t.places, i) && name != "":
			t.Ignored = append(t.Ignored, name)
		}
	}
	return nil
}

// Rows yields each row but those that are empty, are a # comment, or repeat the header. An error names its line.
func (t *Table) Rows() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for r := t.reader(t.body); ; {
			cells, err := r.Read()
			if broken, ok := errors.AsType[*csv.ParseError](err); ok {
				yield(Row{}, fmt.Errorf("line %d: %w", t.titleRows+broken.StartLine, broken.Err))
				return
			} else if errors.Is(err, io.EOF) {
				return
			}
			for i := range cells {
				cells[i] = trim(cells[i])
			}
			if t.isFiller(cells) {
				continue
			}
			line, _ := r.FieldPos(0)
			if !yield(t.row(t.titleRows+line, cells)) {
				return
			}
		}
	}
}

// isFiller takes a # for a comment only if it stands alone in its row, since it may also number one.
func (t *Table) isFiller(cells []string) bool {
	if strings.Join(cells[1:], "") == "" {
		return cells[0] == "" || strings.HasPrefix(cells[0], "#")
	}
	return slices.EqualFunc(cells, t.header, func(cell, name string) bool { return cell == trim(name) })
}

var unquotedGroups = regexp.MustCompile(`(^|\n)[1-9]\d{0,2}\n\d{3}($|\n)`)

func (t *Table) row(line int, cells []string) (Row, error) {
	row := Row{Line: line, Cells: make([]string, len(t.places))}
	named := len(t.header)
	for trim(t.header[named-1]) == "" {
		named--
	}
	// A number whose commas lack quotes runs on into the next cells, and would be read short.
	overflows := len(cells) > named && strings.Join(cells[named:], "") != ""
	if overflows || (len(cells) > len(t.header) && t.delimiter == ',' && unquotedGroups.MatchString(strings.Join(cells, "\n"))) {
		return row, fmt.Errorf(`line %d: it has more cells than the header has names; a number with commas needs quotes, as in "1,000"`, line)
	}
	for i, place := range t.places {
		if place >= 0 && place < len(cells) {
			row.Cells[i] = cells[place]
		}
	}
	return row, nil
}
