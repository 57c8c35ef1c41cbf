package client

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
)

// A holdRule decides on the orders of one call. A stranger stands for only one of them.
type holdRule struct {
	*book
	// unseen says that some of the key's payments are neither in the book nor to be had from a node.
	unseen bool
	// since is the time before which a stranger was for another debt.
	since chain.Time
	// earliest says that a skip takes the first match from since on. A later one may be the next payroll's, which would pay again.
	earliest bool
	// exact and loose have the strangers that were looked up for some terms, oldest first: see debts.
	exact, loose map[terms][]stranger
	taken        map[chain.Payment]bool
}

// holdRule judges by a view. Unseen payments are older than all that a node shows, so they may be too old to count.
func (b *book) holdRule(v *view, since chain.Time, ifHeld Choice) holdRule {
	r := holdRule{b, v.unseen > b.Compared, since, since != 0 && ifHeld == Skip, map[terms][]stranger{}, map[terms][]stranger{}, map[chain.Payment]bool{}}
	if !r.unseen || since == 0 {
		return r
	}
	older := func(s stranger) bool { return s.Payment.Nonce >= v.unseen && s.Time.Seconds() <= since.Seconds() }
	for _, equals := range b.strangers {
		r.unseen = r.unseen && !slices.ContainsFunc(equals, older)
	}
	return r
}

// lacksPaymentAfter reports whether a later nonce was used by a stranger, or by a payment that no node shows.
func (b *book) lacksPaymentAfter(nonce uint64, v *view) bool {
	for _, equals := range b.strangers {
		if equals[len(equals)-1].Payment.Nonce > nonce {
			return true
		}
	}
	return v.unseen > max(b.Compared, nonce+1)
}

// findExact returns a stranger on these terms that no order has taken, or nil. It is the newest, or else the earliest.
func (r *holdRule) findExact(t terms) *stranger {
	if _, known := r.exact[t]; !known {
		r.exact[t] = slices.Clone(r.strangers[t])
	}
	return r.next(r.exact, t)
}

// findLoose is like findExact, for the strangers that match because one side has no reference.
func (r *holdRule) findLoose(t terms) *stranger {
	if t != t.bare() {
		return r.findExact(t.bare())
	}
	if _, known := r.loose[t]; !known {
		r.loose[t] = r.alike(t)
	}
	return r.next(r.loose, t)
}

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

// firstTime returns the time of the oldest stranger that counts and may be the same debt, if that is before a limit.
func (r *holdRule) firstTime(t terms, limit chain.Time) chain.Time {
	lists := [][]stranger{r.strangers[t], r.strangers[t.bare()]} // alike is too slow for a payroll with many references
	if t == t.bare() {
		lists = [][]stranger{r.alike(t)}
	}
	for _, list := range lists {
		if i, _ := slices.BinarySearchFunc(list, r.since, func(s stranger, since chain.Time) int { return cmp.Compare(s.Time, since) }); i < len(list) {
			limit = min(limit, list[i].Time)
		}
	}
	return limit
}

func (r *holdRule) next(lists map[terms][]stranger, t terms) *stranger {
	for list := lists[t]; len(list) > 0; list = lists[t] {
		s, rest := &list[len(list)-1], list[:len(list)-1]
		if r.earliest {
			s, rest = &list[0], list[1:]
		}
		if s.Time >= r.since && !r.taken[s.Payment] {
			return s
		}
		lists[t] = rest
	}
	return nil
}

// findLatest returns the newer of the two, which is the one to show: the exact one may be last month's.
func (r *holdRule) findLatest(t terms) *stranger {
	exact, loose := r.findExact(t), r.findLoose(t)
	if exact != nil && loose != nil && loose.Payment.Nonce > exact.Payment.Nonce {
		return loose
	}
	return cmp.Or(exact, loose)
}

// take reports whether a stranger was still free for an order.
func (r *holdRule) take(s *stranger) bool {
	equal := func(other stranger) bool { return same(&other.Payment, &s.Payment) }
	free := !r.taken[s.Payment] && slices.ContainsFunc(r.strangers[termsOf(&s.Payment)], equal)
	r.taken[s.Payment] = true
	return free
}

// judge returns the move for an unsigned order, and the stranger that calls for it, if one does.
func (r *holdRule) judge(t terms, ifHeld Choice) (move, *stranger) {
	match := r.findLatest(t)
	switch {
	case ifHeld == PayAnyway || (match == nil && !r.unseen):
		return moveSign, nil
	case match == nil || ifHeld != Skip:
		return moveHold, match
	}
	// The answer was about the date of the latest.
	if exact := r.findExact(t); exact != nil && (r.since != 0 || match.Time.Sub(exact.Time) <= heldSpan) {
		match = exact
	}
	r.taken[match.Payment] = true
	return moveAdopt, match
}
