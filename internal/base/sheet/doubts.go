package sheet

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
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
	// following counts the numbers up to 1,000 in the next column, and unnumbered says that some row has none there.
	following  [1001]int
	unnumbered bool
	// sizes counts the amounts under 1,000.
	sizes   [1000]int
	largest uint64
	// styles has those of the rows that can't have run on.
	styles map[style]bool
}

// A style is how a row is written from its amount on.
type style struct {
	// joint is what stands between the amount's digits and the next cell, if they are bare.
	joint string
	// endsEmpty says that its last cell is.
	endsEmpty bool
}

func (r record) styleAt(place int) style {
	s, amount := style{endsEmpty: r.cells[len(r.cells)-1] == ""}, r.cell(place)
	for _, joint := range []string{",", ", "} {
		if !strings.Contains(amount, ".") && bytes.Contains(r.text, []byte(amount+joint+r.cell(place+1))) {
			s.joint = joint
		}
	}
	return s
}

// isUsual reports whether other rows are written in a style. A filled last cell is no sign of one too many.
func (a *amounts) isUsual(s style) bool { return a.styles[s] || a.styles[style{s.joint, true}] }

// A suspect has the next cells only if it may have run on into them.
type suspect struct {
	line         int
	amount, next string
	style        style
}

func (a *amounts) see(r record, delimiter rune) {
	if a.place < 0 {
		return
	}
	amount, next := r.cell(a.place), r.groupsAfter(a.place)
	runsOn := delimiter == ',' && firstGroup.MatchString(amount) && next != "" &&
		(bytes.Contains(r.text, []byte(amount+","+r.cell(a.place+1))) || bytes.Contains(r.text, []byte(","+amount+", "+r.cell(a.place+1))))
	if n, err := strconv.Atoi(r.cell(a.place + 1)); err != nil || n < 0 {
		a.unnumbered = true
	} else if n < len(a.following) {
		a.following[n]++
	}
	if n, err := Number(amount); err == nil {
		if a.largest = max(a.largest, n); n < uint64(len(a.sizes)) {
			a.sizes[n]++
		}
	}
	if !runsOn {
		a.styles[r.styleAt(a.place)] = true
	}
	switch {
	case runsOn:
		a.suspects = append(a.suspects, suspect{r.line, amount, next, r.styleAt(a.place)})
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
	doubts = slices.Concat(t.titleDoubts(), t.shiftDoubts(), t.cutOff)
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
	case s.next != "" && (!a.isRunningNumber(s.next) || a.isOddAmount(s.amount) || !a.isUsual(s.style)):
		return fmt.Sprintf(`the amount is read as %[1]s, but may be %[1]s,%[2]s; put quotes around the one that is meant: "%[1]s" or "%[1]s,%[2]s"`, s.amount, s.next)
	case len(after) == 3 && (decimalLocale || a.decimalCommas > 0):
		return fmt.Sprintf("%q is read as %s, but in this file a comma may mark decimals; write it with digits alone", s.amount, before+after)
	case shortGroup.MatchString(s.amount) && !decimalLocale && (a.decimalCommas == 1 || a.commaGroups > 0):
		return fmt.Sprintf("%q is read as %s, but may lack a digit; write it with digits alone", s.amount, before)
	}
	return ""
}

// isRunningNumber reports whether a cell numbers its row, in a sheet whose rows all count up from 1.
// A few neighbours show nothing: beside a reference of 199, 1,200 is still a likely amount.
func (a *amounts) isRunningNumber(cell string) bool {
	n, err := strconv.Atoi(cell)
	return err == nil && cell[0] != '0' && !a.unnumbered && a.following[n] == 1 && !slices.Contains(a.following[1:n], 0)
}

// isOddAmount reports whether an amount looks like a count of thousands: it is under
// half of every other, or so many thousands are within five times the largest.
func (a *amounts) isOddAmount(cell string) bool {
	amount, _ := strconv.Atoi(cell) // it has been matched as digits
	upToDouble := 0
	for _, rows := range a.sizes[:min(2*amount+1, len(a.sizes))] {
		upToDouble += rows
	}
	return upToDouble == 1 || uint64(amount)*1000/5 < a.largest
}
