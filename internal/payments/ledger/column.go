package ledger

import (
	"iter"
	"slices"

	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/hugepages"
)

const (
	pageBits = 14
	pageLen  = 1 << pageBits
)

// A column is an array in pages, so that growing it neither copies it nor needs
// room for it twice. Only the first page starts small, for tiny ledgers.
type column[T any] struct {
	pages [][]T
	len   int
	// The first fixed pages are never written, so clones share them.
	fixed int
}

func pagesFor(n int) int { return (n + pageLen - 1) / pageLen }

func (c *column[T]) at(i int) *T { return &c.pages[i>>pageBits][i&(pageLen-1)] }

// span returns the elements from i up to end, or to the end of i's page.
func (c *column[T]) span(i, end int) []T {
	if end = min(end, c.len); i >= end {
		return nil
	}
	page := c.pages[i>>pageBits][i&(pageLen-1):]
	return page[:min(len(page), end-i)]
}

// spans yields the elements from i up to end, a page at a time.
func (c *column[T]) spans(i, end int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for run := c.span(i, end); len(run) > 0 && yield(run); run = c.span(i, end) {
			i += len(run)
		}
	}
}

// adopt appends elements that never change. If they make a whole page, it keeps them in place of a copy.
func (c *column[T]) adopt(run []T) {
	if len(run) == pageLen && c.len%pageLen == 0 {
		c.pages, c.len = append(c.pages, run), c.len+pageLen
		return
	}
	for _, value := range run {
		c.push(value)
	}
}

// set copies elements in from i on, and grows the column to hold them.
func (c *column[T]) set(i int, values []T) {
	c.resize(max(c.len, i+len(values)))
	for run := range c.spans(i, i+len(values)) {
		values = values[copy(run, values):]
	}
}

func (c *column[T]) push(value T) {
	if c.len == len(c.pages)*pageLen {
		c.pages = append(c.pages, hugepages.Make[T](0, min(c.len, pageLen)))
	}
	last := &c.pages[len(c.pages)-1]
	*last = append(*last, value)
	c.len++
}

// resize cuts the column, or adds zero values.
func (c *column[T]) resize(n int) {
	if n < c.len {
		pages := pagesFor(n)
		c.pages, c.len = slices.Delete(c.pages, pages, len(c.pages)), n
		if n%pageLen != 0 {
			if pages <= c.fixed {
				c.pages[pages-1] = slices.Clone(c.pages[pages-1])
			}
			c.pages[pages-1] = c.pages[pages-1][:n%pageLen]
		}
		c.fixed = min(c.fixed, n/pageLen)
	}
	for c.len < n {
		if c.len%pageLen == 0 && n-c.len >= pageLen { // not touched here, so that whoever fills it takes the page faults
			c.pages, c.len = append(c.pages, hugepages.Make[T](pageLen, pageLen)), c.len+pageLen
			continue
		}
		c.push(*new(T))
		last := &c.pages[len(c.pages)-1]
		more := min(n-c.len, pageLen-len(*last))
		*last, c.len = append(*last, make([]T, more)...), c.len+more
	}
}

// sharingPages returns a column of the same elements, which can grow while c is being read.
func (c *column[T]) sharingPages() column[T] {
	return column[T]{pages: slices.Clone(c.pages), len: c.len}
}

// fix promises that no element of a page that is now full will be written.
func (c *column[T]) fix() { c.fixed = c.len / pageLen }

// fixedPart returns a column that anyone may read while c changes.
func (c *column[T]) fixedPart() column[T] {
	return column[T]{slices.Clone(c.pages[:c.fixed]), c.fixed * pageLen, c.fixed}
}

func (c *column[T]) clone() column[T] {
	pages := slices.Clone(c.pages)
	cores.Split(c.len, func(from, to int) {
		for i := max(pagesFor(from), c.fixed); i < pagesFor(to); i++ {
			pages[i] = append(hugepages.Make[T](0, cap(c.pages[i])), c.pages[i]...)
		}
	})
	return column[T]{pages, c.len, c.fixed}
}
