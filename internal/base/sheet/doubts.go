package sheet

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var (
	firstGroup   = regexp.MustCompile(`^\+?[1-9]\d{0,2}$`)
	laterGroup   = regexp.MustCompile(`^\d{3}(\.\d+)?$`)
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
	// following counts the numbers up to 1,000 in the next column, and apart marks those that are surely no part of an amount.
	following [1001]int
	apart     [1001]bool
}

// A suspect has the next cell only if it may have run on into it.
type suspect struct {
	line         int
	amount, next string
}

func (a *amounts) see(r record, delimiter rune) {
	if a.place < 0 {
		return
	}
	amount, next := r.cell(a.place), r.cell(a.place+1)
	runsOn := delimiter == ',' && firstGroup.MatchString(amount) && laterGroup.MatchString(next) && bytes.Contains(r.text, []byte(amount+","+next))
	if n, err := strconv.Atoi(next); err == nil && n >= 0 && n < len(a.following) {
		a.following[n]++
		a.apart[n] = !runsOn
	}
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

// Doubts names each amount by which a person could mean something else than Number reads,
// unless the rest of the file settles it. Call it once Rows has ended.
func (t *Table) Doubts() (doubts []Note) {
	t.amounts.followSeries()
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
	case s.next != "" && !a.isRunningNumber(s.next):
		return fmt.Sprintf(`the amount is read as %[1]s, but may be %[1]s,%[2]s; put quotes around the one that is meant: "%[1]s" or "%[1]s,%[2]s"`, s.amount, s.next)
	case len(after) == 3 && (decimalLocale || a.decimalCommas > 0):
		return fmt.Sprintf("%q is read as %s, but in this file a comma may mark decimals; write it with digits alone", s.amount, before+after)
	case shortGroup.MatchString(s.amount) && !decimalLocale && (a.decimalCommas == 1 || a.commaGroups > 0):
		return fmt.Sprintf("%q is read as %s, but may lack a digit; write it with digits alone", s.amount, before)
	}
	return ""
}

// followSeries marks the numbers that run on from one that is apart, as in 99, 100, 101.
// A series of suspects alone shows nothing: 1,499 and 2,500 are likely amounts.
func (a *amounts) followSeries() {
	for n := 1; n < len(a.apart); n++ {
		a.apart[n] = a.apart[n] || (a.following[n] > 0 && a.apart[n-1])
	}
	for n := len(a.apart) - 2; n >= 0; n-- {
		a.apart[n] = a.apart[n] || (a.following[n] > 0 && a.apart[n+1])
	}
}

// isRunningNumber reports whether a cell is alone in its place in such a series.
func (a *amounts) isRunningNumber(cell string) bool {
	n, err := strconv.Atoi(cell)
	return err == nil && a.following[n] == 1 && a.apart[n]
}
