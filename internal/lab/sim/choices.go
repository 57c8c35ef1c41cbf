package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// choices are values that a run drew, by name, as a file shows them.
type choices map[string]any

// A chooser notes the choices of one moment of a run, such as a fault, and puts saved ones in their place.
// The dice are rolled all the same, so on unchanged code a saved plan does exactly what its seed did.
// The zero chooser, which directed tests have, does nothing.
type chooser struct{ saved, made choices }

func following(saved choices) chooser { return chooser{saved, choices{}} }

// choose returns the saved value with a name, or else the drawn one. Only a name's first use counts.
func choose[T any](c chooser, name string, drawn T) T {
	if _, used := c.made[name]; c.made != nil && !used {
		c.mustLoad(name, &drawn)
		c.made[name] = shown(drawn)
	}
	return drawn
}

// includes is choose for one node's place in a list of nodes.
func (c chooser) includes(name string, n *node, drawn bool) bool {
	if c.made == nil {
		return drawn
	}
	if _, ok := c.saved[name]; ok {
		var saved []int
		c.mustLoad(name, &saved)
		drawn = slices.Contains(saved, n.index)
	}
	made, _ := c.made[name].([]int)
	if drawn {
		made = append(made, n.index)
	}
	c.made[name] = made
	return drawn
}

// struck and missed say what a fault did in the saved run. One that missed must not take the chance of one that struck.
func (c chooser) struck() bool { return c.saved["for"] != nil }
func (c chooser) missed() bool { return c.saved["missed"] == true }

func shown(value any) any {
	if d, ok := value.(time.Duration); ok {
		if d.Abs() > 10*time.Millisecond {
			d = d.Truncate(time.Millisecond)
		}
		return d.String()
	}
	return value
}

func (c chooser) mustLoad(name string, into any) {
	if saved, ok := c.saved[name]; ok {
		if err := load(saved, into); err != nil {
			panic(&Violation{Check: checkSavedPlan, Detail: fmt.Sprintf("%s = %v: %v", name, saved, err)})
		}
	}
}

func load(saved, into any) (err error) {
	if d, ok := into.(*time.Duration); ok {
		if text := fmt.Sprint(saved); text != shown(*d) { // else the drawn one has the digits that the file leaves out
			*d, err = time.ParseDuration(text)
		}
		return err
	}
	text, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// during has faults make their choices with c.
func (w *world) during(c chooser, do func()) {
	outer := w.chooser
	w.chooser = c
	do()
	w.chooser = outer
}

func chooseFrom[T any](w *world, name string, from ...T) T {
	return choose(w.chooser, name, pick(w.dice, from...))
}

// withChosen is withAny for a choice that is saved. A saved node that no longer matches gives way to the drawn one,
// so no saved plan exceeds the budget of faults.
func (w *world) withChosen(name string, match func(*node) bool, do func(*node)) {
	w.withAny(match, func(n *node) {
		if saved := w.savedNode(choose(w.chooser, name, n.index)); saved == n || match(saved) {
			n = saved
		} else {
			w.note("saved node replaced", saved, "by", n)
		}
		do(n)
	})
}

func (w *world) chooseNodes(name string, drawn []*node) (chosen []*node) {
	var indexes []int
	for _, n := range drawn {
		indexes = append(indexes, n.index)
	}
	for _, index := range choose(w.chooser, name, indexes) {
		chosen = append(chosen, w.savedNode(index))
	}
	w.tracef("  %s %v", name, chosen)
	return chosen
}

func (w *world) savedNode(index int) *node {
	if index < 0 || index >= len(w.nodes) {
		w.fail(checkSavedPlan, "it names node %d, but there are %d nodes", index, len(w.nodes))
	}
	return w.nodes[index]
}
