// Package calendar keeps values until a time, so that finding those which are due costs nothing for the rest.
package calendar

import (
	"cmp"
	"slices"
)

// A Calendar is empty when it is zero. It is made for many values on few dates, and is not safe for concurrent use.
type Calendar[Date cmp.Ordered, V any] struct {
	// days are sorted, and none is empty.
	days  []*day[Date, V]
	count int
}

type day[Date cmp.Ordered, V any] struct {
	date   Date
	values []V
}

// Len returns the number of values.
func (c *Calendar[Date, V]) Len() int { return c.count }

// Add keeps a value until a date.
func (c *Calendar[Date, V]) Add(date Date, value V) {
	at, found := slices.BinarySearchFunc(c.days, date, func(d *day[Date, V], date Date) int { return cmp.Compare(d.date, date) })
	if !found {
		c.days = slices.Insert(c.days, at, &day[Date, V]{date: date})
	}
	c.days[at].values = append(c.days[at].values, value)
	c.count++
}

// Take removes the values up to and including a date, earliest first, and no more than most.
func (c *Calendar[Date, V]) Take(through Date, most int) (due []V) {
	for len(c.days) > 0 && c.days[0].date <= through && len(due) < most {
		first := c.days[0]
		taken := first.values[:min(len(first.values), most-len(due))]
		due, first.values = append(due, taken...), first.values[len(taken):]
		clear(taken)
		if len(first.values) == 0 {
			c.days[0], c.days = nil, c.days[1:]
		}
	}
	c.count -= len(due)
	return due
}

// First returns the value that Take would give first. The calendar must not be empty.
func (c *Calendar[Date, V]) First() (Date, V) { return c.days[0].date, c.days[0].values[0] }

// DeleteFunc visits every value.
func (c *Calendar[Date, V]) DeleteFunc(unwanted func(V) bool) {
	c.count = 0
	c.days = slices.DeleteFunc(c.days, func(d *day[Date, V]) bool {
		d.values = slices.DeleteFunc(d.values, unwanted)
		c.count += len(d.values)
		return len(d.values) == 0
	})
}
