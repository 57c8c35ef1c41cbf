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

// A lastRow is the latest since a header. Its line is 0 if there is none.
type lastRow struct {
	line int
	// apart says that some line parts it from the row or header before.
	apart bool
	// due is where the next row starts if nothing comes between.
	due int
}

func (l *lastRow) see(r record) { *l = lastRow{r.line, r.line > l.due, r.nextLine()} }

func (r record) nextLine() int { return r.line + bytes.Count(r.text, []byte("\n")) }

// noteRepeatedHeader is for sheets that were joined, each with its title. If the first may have one, so may each.
func (t *Table) noteRepeatedHeader(r record) {
	if t.lastRow.apart {
		text := "it is read as a row, but stands alone above a repeated header and may be a title; remove it, or that header"
		t.laterTitles = append(t.laterTitles, Note{t.lastRow.line, text})
	} else if t.lastRow.line > 0 && t.above.text != nil {
		text := "it is read as a row, but may be a title like line %d; remove it, or the header below it"
		t.laterTitles = append(t.laterTitles, Note{t.lastRow.line, fmt.Sprintf(text, t.above.firstLine)})
	}
	t.lastRow = lastRow{due: r.nextLine()}
}
