package authority

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/internal/anchor"
)

// A Want asks another member for the next piece on the way to a log.
type Want struct {
	Goal anchor.Prefix `json:"goal"`
	// Asker is the asker's whole log, which may end in entries that the group has lost.
	Asker anchor.Prefix `json:"asker"`
	// Held are prefixes of it, longest first and ever further apart, among which the two find what they share.
	Held []anchor.Prefix `json:"held"`
	// Gap, if it is set, asks for the last entries of that in place of all the above.
	Gap *gap `json:"gap,omitempty"`
}

// A Supply answers a Want.
type Supply struct {
	Asker anchor.Prefix `json:"asker"`
	// Shared counts the entries that the piece follows.
	Shared uint64 `json:"shared"`
	Piece
}

// Want returns nil if the log holds the goal.
func (a *Authority) Want(goal anchor.Prefix) *Want {
	if a.IsKnownToHold(goal) {
		return nil
	}
	w := &Want{Goal: goal, Asker: a.log.Whole()}
	for count, step := min(goal.Len, a.log.Len()), uint64(1); count > 0; count, step = count-min(count, step), 2*step {
		if hash, err := a.shelf.HashAt(a.log, count); err == nil {
			w.Held = append(w.Held, anchor.Prefix{Len: count, Hash: hash})
		}
	}
	return w
}

// Supply returns nil if this log does not lead to the goal. Only a piece that need not be whole skips to a summary.
func (a *Authority) Supply(w *Want, whole bool) *Supply {
	if w.Gap != nil {
		return a.supplyGap(*w.Gap)
	}
	if !a.IsKnownToHold(w.Goal) {
		return nil
	}
	// A prefix that can't be read leads to a summary, which the asker checks against its own log.
	mayHold := func(prefix anchor.Prefix) bool { held, err := a.holds(prefix); return held || err != nil }
	var shared uint64
	if i := slices.IndexFunc(w.Held, mayHold); i >= 0 {
		shared = w.Held[i].Len
	}
	var piece *Piece
	if _, err := a.shelf.HashAt(a.log, shared); err == nil && shared < w.Goal.Len {
		piece = a.pieceFrom(shared, w.Goal.Len)
	} else if summary, err := a.shelf.summaryAfter(max(shared, 1) - 1); err == nil {
		piece = &Piece{Summary: summary}
	}
	if piece = cmp.Or(piece, a.summaryPiece()); piece == nil || (whole && piece.Summary != nil) {
		return nil
	}
	return &Supply{w.Asker, shared, *piece}
}

// Fetched saves the answer to a Want, unless the log has changed since. Restore must follow before any change does.
func (a *Authority) Fetched(s *Supply) error {
	if a.failure != nil || s.Asker != a.log.Whole() || s.last() == nil {
		return a.failure
	}
	var err error
	switch last := s.last(); {
	case a.IsKnownToHold(last.Ends(a.log.ChainID())): // the logs part after this piece
		err = a.dropFrom(last.Index + 1)
	case s.Summary != nil && a.log.CheckSkip(s.Summary) != nil && s.Shared == a.log.Len(): // they part within the supplier's gap
		err = a.dropFrom(s.Shared / 2)
	default:
		err = a.adopt(s.Shared, &s.Piece)
	}
	if err != nil {
		return cmp.Or(a.failure, a.fail(err))
	}
	if !a.IsKnownToHold(a.agreed.Log) {
		a.agreed, a.announced = Agreed{Log: a.log.Whole()}, nil
	}
	return nil
}
