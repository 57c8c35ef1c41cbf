package sheet

import (
	"bytes"
	"cmp"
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
	// sizes marks the amounts that may have run on.
	sizes [1000]bool
	// zeros says that one of them stands before 000, which is nobody's reference.
	zeros bool
	// least is the smallest of the other amounts, or 0, and styles has those of their rows.
	least  uint64
	styles map[style]bool
}

// A style is what stands between an amount's digits and the next cell, if they are bare.
type style string

func (r record) styleAt(place int) (s style) {
	amount := r.cell(place)
	for _, joint := range []string{",", ", "} {
		if !strings.Contains(amount, ".") && bytes.Contains(r.text, []byte(amount+joint+r.cell(place+1))) {
			s = style(joint)
		}
	}
	return s
}

// A suspect has the next cells only if it may have run on into them.
type suspect struct {
	line, width  int
	amount, next string
	style        style
	endsEmpty    bool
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
	n, _ := Number(amount) // one that is no number is refused by itself
	if !runsOn && n > 0 {
		a.least = min(cmp.Or(a.least, n), n)
	}
	if !runsOn && !strings.Contains(amount, ",") { // or else it had to have quotes
		a.styles[r.styleAt(a.place)] = true
	}
	switch {
	case runsOn:
		a.sizes[n] = true
		a.zeros = a.zeros || strings.HasPrefix(next, "000")
		a.suspects = append(a.suspects, suspect{r.line, len(r.cells), amount, next, r.styleAt(a.place), r.cells[len(r.cells)-1] == ""})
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

// Doubts returns both kinds. Call it once Rows has ended.
func (t *Table) Doubts() []Note { return slices.Concat(t.LayoutDoubts(), t.AmountDoubts()) }

// LayoutDoubts names each row that may be a title or be shifted.
func (t *Table) LayoutDoubts() []Note { return slices.Concat(t.titleDoubts(), t.shiftDoubts()) }

// AmountDoubts names each amount by which a person could mean something else than Number reads, unless the rest of the file settles it.
// A total that matches settles them all, unless it is among them.
func (t *Table) AmountDoubts() []Note {
	doubts := slices.Clone(t.cutOff)
	odd := t.amounts.largestOdd()
	for _, s := range t.amounts.suspects {
		if text := t.amounts.doubt(s, t.delimiter, s.next != "" && t.mayRunOn(s, odd)); text != "" {
			doubts = append(doubts, Note{s.line, text})
		}
	}
	return doubts
}

// mayRunOn doubts 250,101 under the headings amount and reference, unless 101 is the row's number and the row is like the others.
func (t *Table) mayRunOn(s suspect, largestOdd uint64) bool {
	a := &t.amounts
	amount, _ := Number(s.amount) // it has been matched as digits
	if !a.isRunningNumber(s.next) || a.zeros || amount <= largestOdd || (len(a.styles) > 0 && !a.styles[s.style]) {
		return true
	}
	return t.narrowest < len(t.header) && (amount < a.least || (s.endsEmpty && s.width > t.narrowest))
}

func (a *amounts) doubt(s suspect, delimiter rune, runsOn bool) string {
	// Spreadsheets save with semicolons where the comma marks decimals.
	decimalLocale := delimiter == ';' && a.commaGroups == 0
	before, after, _ := strings.Cut(s.amount, ",")
	switch {
	case runsOn:
		return fmt.Sprintf(`the amount is read as %[1]s, but may be %[1]s,%[2]s; put quotes around the one that is meant: "%[1]s" or "%[1]s,%[2]s", or add a row "Total"`, s.amount, s.next)
	case len(after) == 3 && (decimalLocale || a.decimalCommas > 0):
		return fmt.Sprintf("%q is read as %s, but in this file a comma may mark decimals; write it with digits alone", s.amount, before+after)
	case shortGroup.MatchString(s.amount) && !decimalLocale && (a.decimalCommas == 1 || a.commaGroups > 0):
		return fmt.Sprintf("%q is read as %s, but may lack a digit; write it with digits alone", s.amount, before)
	}
	return ""
}

// isRunningNumber reports whether a cell numbers its row, in a sheet whose rows count from 1 to 1,000 or more.
// The other reading would leave a hole in that count. A shorter count may end in rows that have no number.
func (a *amounts) isRunningNumber(cell string) bool {
	n, err := strconv.Atoi(cell)
	return err == nil && cell[0] != '0' && !a.unnumbered && a.following[n] == 1 && !slices.Contains(a.following[1:], 0)
}

// largestOdd returns the amount up to which all may have run on, and would be nearer to the rest as thousands. It is 0 if there is none.
func (a *amounts) largestOdd() uint64 {
	const rootOfThousand = 32
	above := a.least
	for n := uint64(len(a.sizes)) - 1; n > 0; n-- {
		if !a.sizes[n] || (above != 0 && n >= above) {
			continue
		}
		if n*rootOfThousand < above {
			return n
		}
		above = n
	}
	return 0
}
