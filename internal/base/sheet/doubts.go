package sheet

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
)

var (
	firstGroup   = regexp.MustCompile(`^\+?[1-9]\d{0,2}$`)
	laterGroup   = regexp.MustCompile(`^\d{3}(\.\d+)?$`)
	pairGroup    = regexp.MustCompile(`^\d{2}$`)
	oneComma     = regexp.MustCompile(`^\+?[1-9]\d{0,2},\d{3}$`)
	shortGroup   = regexp.MustCompile(`^\+?[1-9]\d{0,2},00?$`)
	commaGroups  = regexp.MustCompile(`,\d{3}[,.]|\.00?$`)
	decimalComma = regexp.MustCompile(`,00?$|\.\d{3}\.`)
)

// amounts gathers the cells that can be read two ways, and what the other rows show of how the file was written.
type amounts struct {
	place    int
	suspects []suspect
	// commaGroups and decimalCommas count the amounts that can only be written in that style.
	commaGroups, decimalCommas int
}

// A suspect has the next cells only if it may have run on into them.
type suspect struct {
	line         int
	amount, next string
}

func (a *amounts) see(r record, delimiter rune) {
	if a.place < 0 {
		return
	}
	amount, next := r.cell(a.place), r.groupsAfter(a.place)
	runsOn := delimiter == ',' && firstGroup.MatchString(amount) && next != "" &&
		(bytes.Contains(r.text, []byte(amount+","+r.cell(a.place+1))) || bytes.Contains(r.text, []byte(","+amount+", "+r.cell(a.place+1))))
	switch {
	case runsOn:
		a.suspects = append(a.suspects, suspect{r.line, amount, next})
	case oneComma.MatchString(amount) || shortGroup.MatchString(amount):
		a.suspects = append(a.suspects, suspect{line: r.line, amount: amount})
	}
	if commaGroups.MatchString(amount) {
		a.commaGroups++
	} else if decimalComma.MatchString(amount) {
		a.decimalCommas++
	}
}

// groupsAfter joins the cells that could be the rest of a number, as in 1,200,000 or in India's 12,00,000.
func (r record) groupsAfter(place int) string {
	pairs := place + 1
	for pairGroup.MatchString(r.cell(pairs)) {
		pairs++
	}
	end := pairs
	for laterGroup.MatchString(r.cell(end)) {
		end++
	}
	if end == pairs {
		return ""
	}
	return strings.Join(r.cells[place+1:end], ",")
}

// Doubts names a row that may be a title or be shifted, and each amount by which a person could mean something else than Number reads,
// unless the rest of the file settles it. Call it once Rows has ended.
func (t *Table) Doubts() (doubts []Note) {
	doubts = append(t.titleDoubts(), t.shiftDoubts()...)
	for _, s := range t.amounts.suspects {
		if text := t.amounts.doubt(s, t.delimiter); text != "" {
			doubts = append(doubts, Note{s.line, text})
		}
	}
	return doubts
}

func (a *amounts) doubt(s suspect, delimiter rune) string {
	// Spreadsheets save with semicolons where the comma marks decimals.
	decimalLocale := delimiter == ';' && a.commaGroups == 0
	before, after, _ := strings.Cut(s.amount, ",")
	switch {
	case s.next != "":
		return fmt.Sprintf(`the amount is read as %[1]s, but may be %[1]s,%[2]s; put quotes around the one that is meant: "%[1]s" or "%[1]s,%[2]s"`, s.amount, s.next)
	case len(after) == 3 && (decimalLocale || a.decimalCommas > 0):
		return fmt.Sprintf("%q is read as %s, but in this file a comma may mark decimals; write it with digits alone", s.amount, before+after)
	case shortGroup.MatchString(s.amount) && !decimalLocale && (a.decimalCommas == 1 || a.commaGroups > 0):
		return fmt.Sprintf("%q is read as %s, but may lack a digit; write it with digits alone", s.amount, before)
	}
	return ""
}
