package ledger

import (
	"iter"
	"math/bits"
)

// Marks are a set of accounts, by index. They take memory only for the pages that have one.
type Marks struct{ pages []*markPage }

type markPage [pageLen / 64]uint64

func (m *Marks) cover(accounts int) {
	if more := pagesFor(accounts) - len(m.pages); more > 0 {
		m.pages = append(m.pages, make([]*markPage, more)...)
	}
}

func (m *Marks) page(i int) *markPage {
	if m.pages[i] == nil {
		m.pages[i] = new(markPage)
	}
	return m.pages[i]
}

// set takes an index that is covered. Calls for different pages may run at once.
func (m *Marks) set(index int) { m.page(index >> pageBits)[index&(pageLen-1)>>6] |= 1 << (index & 63) }

// Add marks all that other has.
func (m *Marks) Add(other *Marks) {
	m.cover(len(other.pages) * pageLen)
	for i, theirs := range other.pages {
		if theirs == nil {
			continue
		}
		ours := m.page(i)
		for word := range ours {
			ours[word] |= theirs[word]
		}
	}
}

// within yields the marks from one index up to another, rising. They must lie in one page.
func (m *Marks) within(from, end int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if from>>pageBits >= len(m.pages) || m.pages[from>>pageBits] == nil {
			return
		}
		page := m.pages[from>>pageBits]
		for first := from &^ 63; first < end; first += 64 {
			for set := page[first&(pageLen-1)>>6]; set != 0; set &= set - 1 {
				if index := first + bits.TrailingZeros64(set); index >= from && index < end && !yield(index) {
					return
				}
			}
		}
	}
}

// TakeChanged returns the accounts that a trunk has changed since the last call, or since it was loaded. It may name some that are as they were.
func (s *State) TakeChanged() *Marks {
	changed := s.changed
	s.changed = &Marks{}
	s.changed.cover(s.Len())
	return changed
}

// resize gives the state n accounts.
func (s *State) resize(n int) {
	s.accounts.resize(n)
	if s.changed != nil {
		s.changed.cover(n)
	}
}

func (s *State) markChanged(index int) {
	if s.changed != nil {
		s.changed.set(index)
	}
}

// move makes or undoes those of the deltas whose accounts the state has.
func (s *State) move(deltas []delta, way direction) {
	s.accounts.move(deltas, way)
	if s.changed != nil {
		for _, d := range deltas[:firstFrom(deltas, s.Len())] {
			s.changed.set(int(d.index))
		}
	}
}
