package txmodel

import (
	"slices"
	"strings"

	"harbor.example/kestrel/tx"
)

const restSuffix = "/rest"

// An exclusion is what a command has vouched for: no other rows than these pay under the names that it covers.
type exclusion struct {
	covers func(id string) bool
	rows   []row
}

func upTo(last string) func(string) bool {
	return func(id string) bool { return strings.HasPrefix(last+"/", id+"/") }
}

func from(first string) func(string) bool {
	return func(id string) bool { return strings.HasPrefix(id+"/", first+"/") }
}

func (w *world) exclude(ended string, covers func(string) bool, rows []row) {
	w.log, w.excluded = append(w.log, "a device says: "+ended), append(w.excluded, exclusion{covers, rows})
	w.seen[ended]++
	w.inspect()
}

func (v *view) hasBegun(id string) bool { return v.order(keyOf(id, 0)).Terms != tx.Terms{} }

func (v *view) paidUnder(covers func(string) bool) (rows []row) {
	for _, c := range v.credits {
		if covers(c.id) {
			rows = append(rows, c.row)
		}
	}
	return rows
}

// end cancels a name, whatever has begun under it.
func (w *world) end(wait func(), id string) *view {
	return w.settle(wait, order{id: id, sheet: true}, controller, true, w.weak == "the rest before the cancel is final")
}

// cancelLine ends each name that has begun, and the first that has not.
func (w *world) cancelLine(id string) job {
	return func(wait func()) {
		name, v := id, w.end(wait, id)
		for v.hasBegun(name) && w.weak != "a cancel of one name" {
			name += restSuffix
			v = w.end(wait, name)
		}
		w.exclude("the line is cancelled", from(id), v.paidUnder(from(id)))
	}
}

// rest corrects the payroll of an order's name with that order's rows.
func (w *world) rest(o order) job {
	return func(wait func()) {
		if v := w.view(false); !v.hasBegun(o.id) && w.weak != "a correction of what has not begun" {
			return
		}
		v, rest := w.end(wait, o.id), order{id: o.id + restSuffix, rows: slices.Clone(o.rows), sheet: true}
		for w.weak == "a correction that passes over cancelled names" && v.order(keyOf(rest.id, 0)).State == tx.Cancelled {
			rest.id += restSuffix
		}
		for _, paid := range v.paidUnder(upTo(strings.TrimSuffix(rest.id, restSuffix))) {
			at := slices.Index(rest.rows, paid)
			if at < 0 {
				return
			}
			rest.rows = slices.Delete(rest.rows, at, at+1)
		}
		switch {
		case len(rest.rows) > 0:
			if w.verdict(w.settle(wait, rest, controller, false, false), rest, false) == "paid" {
				w.exclude("corrected", upTo(rest.id), o.rows)
			}
		case w.weak == "a correction that leaves its name open" || !w.end(wait, rest.id).hasBegun(rest.id):
			w.exclude("nothing is left", from("wages"), o.rows)
		}
	}
}
