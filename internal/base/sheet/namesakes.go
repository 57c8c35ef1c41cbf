package sheet

import (
	"fmt"
	"slices"
	"strings"
)

// A namesake is a pair of places in the header that both have a name of one Column.
type namesake struct{ read, ignored int }

// checkNamesakes refuses a row that would mean something else if the other column were read.
// It lets through a person's name under "payee" beside an address under "to".
func (t *Table) checkNamesakes(r record) error {
	for _, n := range t.namesakes {
		if other := meaning(r.cell(n.ignored)); other != "" && other != meaning(r.cell(n.read)) && hasAddress(r.cell(n.ignored)) == hasAddress(r.cell(n.read)) {
			return fmt.Errorf("the columns %q and %q differ, and either could be meant; rename the one that is not",
				unwrapped(t.header[n.read]), unwrapped(t.header[n.ignored]))
		}
	}
	return nil
}

// meaning spells an address or a number in one way, and is empty for any other text.
func meaning(cell string) string {
	if hasAddress(cell) {
		return strings.TrimPrefix(strings.ToLower(cell), "0x")
	}
	if n, err := Number(cell); err == nil {
		return fmt.Sprint(n)
	}
	return ""
}

// Name returns the heading under which one of the columns that were asked for is read, in lower case.
func (t *Table) Name(column int) string {
	return strings.ToLower(unwrapped(record{cells: t.header}.cell(t.places[column])))
}

func (t *Table) noteOtherAddresses(r record) {
	for place, cell := range r.cells[:min(len(r.cells), len(t.header))] {
		if t.OtherAddresses == "" && !slices.Contains(t.places, place) && hasAddress(cell) &&
			!slices.ContainsFunc(t.places, func(read int) bool { return meaning(r.cell(read)) == meaning(cell) }) {
			t.OtherAddresses = unwrapped(t.header[place])
		}
	}
}
