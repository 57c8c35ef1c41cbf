package client

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
)

// heldSpan is how long a payment passes for a present debt's without anyone saying so.
const heldSpan = 24 * time.Hour

// Of an order's suspects, the newest of the highest rank comes first.
const shownRank, ownRank = 2, 3

// A HeldError is ErrHeld for an order that is like some payments.
type HeldError struct {
	// Like has those payments, oldest first. Give one's Name as Order.Accept to skip the order for it.
	Like []Candidate
	text string
}

func (e *HeldError) Error() string { return ErrHeld.Error() + ": " + e.text }
func (e *HeldError) Unwrap() error { return ErrHeld }

// A suspect is a payment that may have been an order's.
type suspect struct {
	stranger
	// takenBy is the order that has been skipped for it, if one has.
	takenBy *Entry
}

// suspects returns them oldest first. A skip may have been a mistake, so what it took still counts, unless its salt shows another key.
func (b *book) suspects(e *Entry) (all []suspect) {
	t := e.debt()
	for reference := range b.references[t.bare()] {
		if t.like(reference) {
			for _, s := range b.strangers[terms{t.to, t.amount, reference}] {
				all = append(all, suspect{stranger: s})
			}
		}
	}
	for key := range b.adopters[t.bare()] {
		taker := b.orders[key]
		if p := taker.Payment; t.like(p.Reference) && (p.Expires == p.Expiry() || signedFor(p, e.Key)) {
			s := stranger{Payment: *p, Time: chain.Time(1000 * p.Expiry())}
			if taker.paid() {
				s.Time = taker.Receipt.Time
			}
			if taker.State == Paid {
				s.Receipt = taker.Receipt
			}
			all = append(all, suspect{s, taker})
		}
	}
	slices.SortFunc(all, func(a, b suspect) int { return byNonce(&a.Payment, &b.Payment) })
	return all
}

// judge returns the move for a single order that is unsigned, and the payment that calls for it, if one does. A skip never guesses.
// It takes the payment that the caller names, or else one that no order has, and that was signed for this key or shown to the caller.
func (b *book) judge(e *Entry, o *Order, v *view, chainID chain.Hash) (move, *suspect) {
	suspects := b.suspects(e)
	if o.IfHeld == PayAnyway || (suspects == nil && o.Accept == "" && v.unseen <= b.Compared && v.unheard == nil) {
		return moveSign, nil
	} else if suspects == nil {
		return moveHold, nil
	}
	rank := func(s suspect) int {
		switch {
		case signedFor(&s.Payment, e.Key):
			return ownRank
		case s.takenBy != nil:
			return 0
		case o.IfHeld == Skip && s.Payment.ID(chainID) == e.Shown:
			return shownRank
		}
		return 1
	}
	slices.Reverse(suspects)
	best := slices.MaxFunc(suspects, func(a, b suspect) int { return rank(a) - rank(b) })
	if i := slices.IndexFunc(suspects, func(s suspect) bool {
		return strings.TrimPrefix(strings.ToLower(o.Accept), "0x") == s.Payment.ID(chainID).String()
	}); i >= 0 {
		return moveAdopt, &suspects[i]
	} else if o.IfHeld == Skip && o.Accept == "" && best.takenBy == nil && rank(best) >= shownRank {
		return moveAdopt, &best
	}
	return moveHold, &best
}

// hold notes the payment that a caller with no answer yet is shown. One who always says skip has looked at none.
func (b *book) hold(e *Entry, o *Order, shown *suspect, chainID chain.Hash) *Entry {
	if shown != nil && o.IfHeld == "" && e.Shown != shown.Payment.ID(chainID) {
		noted := *e
		noted.Shown, e = shown.Payment.ID(chainID), &noted
		b.write(page{Orders: []*Entry{e}})
	}
	return b.move(e, moveHold, nil, nil)
}

// held says why judge has held an order. It names older payments too, since the newest's date alone would make an older order seem unpaid.
func (b *book) held(e *Entry, o *Order, shown *suspect, v *view, chainID chain.Hash) error {
	switch {
	case shown != nil:
	case o.Accept != "":
		return fmt.Errorf("%w: %.64q names no payment that is like it and that the book lacks", ErrHeld, o.Accept)
	case v.unseen > b.Compared:
		return fmt.Errorf("%w: the book lacks the payment with nonce %d, and %s", ErrHeld, v.unseen-1, v.unshown())
	default:
		return v.errUnheard()
	}
	p, err := &shown.Payment, new(HeldError)
	err.text = fmt.Sprintf("the book lacks payment %s of %s, which has the same payee and amount, and the reference %d", p.ID(chainID), dated(shown.Time), p.Reference)
	if shown.takenBy != nil {
		err.text = fmt.Sprintf("payment %s of %s is like it, and the order %q was skipped for that, which is still unpaid if it was another debt",
			p.ID(chainID), dated(shown.Time), shown.takenBy.Key)
	}
	var others []string
	for _, s := range b.suspects(e) {
		c := s.candidate(chainID)
		if err.Like = append(err.Like, *c); !same(&s.Payment, p) {
			others = append(others, fmt.Sprintf("%s of %s", c.Name, dated(c.Time)))
		}
	}
	if signedFor(p, e.Key) {
		err.text += "; it was signed for this very ID"
	} else if others != nil {
		err.text += fmt.Sprintf("; others are like it too (%d): %s", len(others), strings.Join(abridged(others), ", "))
	}
	if v.unseen > b.Compared {
		err.text += "; it also lacks older payments that no node shows, and an archive would"
	}
	return err
}
