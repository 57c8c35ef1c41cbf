package sheet

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// A delimiter in a cell that lacks quotes, as in Bob, Jr., shifts the rest of its row, so that another number stands under the amount.

// mostStrays is how many delimiters in one cell are looked for.
const mostStrays = 3

// shifts gathers the rows that are sound with some cells joined too, and what the other rows show of the columns.
type shifts struct {
	suspects []shift
	shapes   map[string]bool
	widths   map[int]bool
}

// A shift is another reading of a row. shape and width are the row's in that reading.
type shift struct {
	line, width int
	shape       string
	// joined are the cells that it takes for one.
	joined []string
	// spaced says that a space follows the delimiter there, as in prose, and not before the amount.
	spaced bool
}

func isWord(cell string) bool   { return strings.ContainsFunc(cell, unicode.IsLetter) }
func isFigure(cell string) bool { return !isWord(cell) && strings.ContainsFunc(cell, unicode.IsDigit) }

// shapeOf says which of a row's cells are figures.
func shapeOf(cells []string) string {
	shape := bytes.Repeat([]byte{' '}, len(cells))
	for i, cell := range cells {
		if isFigure(cell) {
			shape[i] = '9'
		}
	}
	return string(bytes.TrimRight(shape, " "))
}

func (t *Table) noteShifts(r record) {
	if t.shifts.shapes == nil {
		t.shifts = shifts{shapes: map[string]bool{}, widths: map[int]bool{}}
	}
	t.shifts.shapes[shapeOf(r.cells)], t.shifts.widths[len(r.cells)] = true, true
	for place := range slices.Max(t.places) {
		for strays := mostStrays; strays > 0; strays-- {
			if place+strays >= len(r.cells) || !t.readsShifted(r, place, strays) {
				continue
			}
			rest, delimiter := slices.Concat(r.cells[:place+1], r.cells[place+1+strays:]), string(t.delimiter)
			spaced := bytes.Contains(r.text, []byte(delimiter+r.cells[place]+delimiter+" "+r.cells[place+1])) &&
				bytes.Contains(r.text, []byte(delimiter+r.cell(t.amounts.place)))
			t.shifts.suspects = append(t.shifts.suspects, shift{r.line, len(rest), shapeOf(rest), r.cells[place : place+1+strays], spaced})
		}
	}
}

// readsShifted reports whether a row has another sound reading, in which the cell at a place takes in so many more.
func (t *Table) readsShifted(r record, place, strays int) (differs bool) {
	for _, read := range t.places {
		other := r.cell(read + strays)
		switch {
		case read < place:
		case read == place: // a cell that is read can only have a doubled delimiter after it
			if len(r.cells) <= len(t.header) || slices.ContainsFunc(r.cells[place+1:place+1+strays], isFilled) {
				return false
			}
		case hasAddress(r.cell(read)) || (!isFigure(other) && (other != "" || read == t.amounts.place)):
			return false
		default:
			differs = differs || other != r.cell(read)
		}
	}
	return differs
}

// shiftDoubts needs a sign of a shift, since most rows with two words and two figures have a second reading.
func (t *Table) shiftDoubts() (doubts []Note) {
	for _, s := range t.shifts.suspects {
		words := !slices.ContainsFunc(s.joined[1:], isFigure)
		groups := t.delimiter == ',' && isFigure(s.joined[0]) && (len(s.joined[1]) < 3 || laterGroup.MatchString(s.joined[1])) // or decimals
		tooLong := s.width+len(s.joined)-1 > len(t.header)
		usualShape, usualWidth := t.shifts.shapes[s.shape], t.shifts.widths[s.width]
		likely := (words && (tooLong || usualShape || s.spaced)) || (usualWidth && (tooLong || s.spaced || (groups && usualShape)))
		if likely && (doubts == nil || doubts[len(doubts)-1].Line != s.line) {
			text := "%.40q may be one cell, which would move the later ones to other columns; put quotes around it, or make the row like the header and the other rows"
			doubts = append(doubts, Note{s.line, fmt.Sprintf(text, strings.Join(s.joined, string(t.delimiter)))})
		}
	}
	return doubts
}
