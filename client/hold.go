package client

import (
	"slices"
	"time"
)

// heldSpan is how long a payment passes for a present debt's without anyone saying so.
const heldSpan = 24 * time.Hour

// alike returns every stranger that may be the same debt, oldest first.
func (b *book) alike(t terms) (all []stranger) {
	for reference := range b.references[t.bare()] {
		if t.reference == 0 || reference == 0 || reference == t.reference {
			all = append(all, b.strangers[terms{t.to, t.amount, reference}]...)
		}
	}
	slices.SortFunc(all, func(a, b stranger) int { return byNonce(&a.Payment, &b.Payment) })
	return all
}

// judge returns the move for a single order that is unsigned, and the stranger that calls for it, if one does.
func (b *book) judge(t terms, ifHeld Choice, v *view) (move, *stranger) {
	alike := b.alike(t)
	switch {
	case ifHeld == PayAnyway || (alike == nil && v.unseen <= b.Compared):
		return moveSign, nil
	case alike == nil:
		return moveHold, nil
	}
	newest := &alike[len(alike)-1]
	if ifHeld != Skip {
		return moveHold, newest
	}
	// The answer was about the date of the newest.
	if exact := b.strangers[t]; exact != nil && newest.Time.Sub(exact[len(exact)-1].Time) <= heldSpan {
		return moveAdopt, new(exact[len(exact)-1])
	}
	return moveAdopt, newest
}
