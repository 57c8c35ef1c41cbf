package sheet

import "fmt"

// titleDoubts are needed since a title, such as an account and a year, looks just like a row that sorting has put first.
func (t *Table) titleDoubts() (doubts []Note) {
	if t.above.text != nil {
		text := "it is read as a row, but stands above the header and may be a title; remove any title, and move the header from line %d to the top"
		doubts = append(doubts, Note{t.above.firstLine, fmt.Sprintf(text, t.HeaderLine)})
	}
	return append(doubts, t.laterTitles...)
}

// noteRepeatedHeader is for sheets that were joined. The later one's title can pass for rows, or
// for the end of a cell if the earlier lacked a last newline. Either is byte for byte a clean join.
func (t *Table) noteRepeatedHeader(r record) {
	if t.lastRow > 0 {
		text := "it is read as a row, but stands above a repeated header, so a title may be in it or just before it; check those lines, and remove line %d"
		t.laterTitles = append(t.laterTitles, Note{t.lastRow, fmt.Sprintf(text, r.line)})
	}
	t.lastRow = 0
}
