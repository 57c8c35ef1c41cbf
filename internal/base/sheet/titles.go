package sheet

import (
	"bytes"
	"fmt"
)

// titleDoubts are needed since a title, such as an account and a year, looks just like a row that sorting has put first.
func (t *Table) titleDoubts() (doubts []Note) {
	if t.above.text != nil {
		text := "it is read as a row, but stands above the header and may be a title; remove any title, and move the header from line %d to the top"
		doubts = append(doubts, Note{t.above.firstLine, fmt.Sprintf(text, t.HeaderLine)})
	}
	return append(doubts, t.laterTitles...)
}

// A loner is the latest row, if some line parts it from the row or header before. Otherwise its line is 0.
type loner struct {
	line int
	// due is where the next row starts if nothing comes between.
	due int
}

func (l *loner) see(r record) {
	l.line = 0
	if r.line > l.due {
		l.line = r.line
	}
	l.due = r.nextLine()
}

func (r record) nextLine() int { return r.line + bytes.Count(r.text, []byte("\n")) }

// noteRepeatedHeader is for sheets that were joined, each with its title.
func (t *Table) noteRepeatedHeader(r record) {
	if t.loner.line > 0 {
		text := "it is read as a row, but stands alone above a repeated header and may be a title; remove it, or that header"
		t.laterTitles = append(t.laterTitles, Note{t.loner.line, text})
	}
	t.loner = loner{due: r.nextLine()}
}
