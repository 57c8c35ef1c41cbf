package history

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// errAnswered keeps from the pool a payment that is known to be in a block or dropped, or that history can't look for.
var errAnswered = errors.New("history has answered for the payment")

// An Admission is history's part in taking clients' payments, whose signatures are good. Between its
// start and its End, the caller gives the pool those that have no refusal, and notes any that it refuses.
type Admission struct {
	Refusals []error

	h       *History
	began   chain.Time
	lot     ledger.Lot
	watches []Watch
	// answers are zero for the payments that history does not know.
	answers []Answer
}

// An Answer is a receipt or an error.
type Answer struct {
	Receipt chain.Receipt
	Err     error
}

func (a *Answer) isGiven() bool { return a.Receipt.Status != "" || a.Err != nil }

// A Sighted lot has been held against the head state and the index's filters, which reads nothing from the disk.
type Sighted struct {
	ledger.Lot
	// AtHead has each payment's standing, as of then.
	AtHead  []ledger.Standing
	watches []Watch
}

// Sight comes before a lot's admission, and before its signatures are checked.
func (h *History) Sight(lot ledger.Lot) Sighted {
	s := Sighted{lot, make([]ledger.Standing, 0, lot.Len()), make([]Watch, lot.Len())}
	for i, id := range lot.IDs {
		s.watches[i] = Watch{h: h, id: id}
	}
	for some := range slices.Chunk(lot.Payments, ledger.StandingsAtOnce) {
		s.AtHead = append(s.AtHead, h.watchNew(some, s.watches[len(s.AtHead):])...)
	}
	return s
}

// MayHaveEntered reports that a payment or its rival may be in a batch, so that its admission would read the disk.
func (s Sighted) MayHaveEntered(i int) bool { return !s.watches[i].absent }

// At returns the payments at some rising indexes.
func (s Sighted) At(indexes []int) Sighted {
	if len(indexes) == s.Len() {
		return s
	}
	some := Sighted{s.Lot.At(indexes), make([]ledger.Standing, len(indexes)), make([]Watch, len(indexes))}
	for n, i := range indexes {
		some.AtHead[n], some.watches[n] = s.AtHead[i], s.watches[i]
	}
	return some
}

// StartAdmission looks for the payments that this node knows already.
func (h *History) StartAdmission(now chain.Time, lot Sighted) *Admission {
	n := lot.Len()
	a := &Admission{Refusals: make([]error, n), h: h, began: now, lot: lot.Lot, watches: lot.watches, answers: make([]Answer, n)}
	var mayBeKnown []int
	h.pending.visit(lot.IDs, func(i int) {
		if !a.watches[i].absent || h.pending.byID.Get(lot.IDs[i]) != nil {
			mayBeKnown = append(mayBeKnown, i)
		}
	})
	h.readAllAhead(lot)
	for _, i := range mayBeKnown {
		known, err := a.watches[i].Receipt()
		if lacksHistory(err) {
			continue
		}
		a.answers[i] = Answer{known, err}
		if err != nil || known.Status.Decided() { // one that is only held goes to the pool again, which hurries it along
			a.Refusals[i] = errAnswered
		}
	}
	return a
}

// End answers for each payment, and holds the new ones while under room are pending.
// A refusal stands only if its payment is new, and anchored data doesn't rule that out.
func (a *Admission) End(room int) []Answer {
	fresh := make([]*held, a.lot.Len())
	for i := range fresh {
		if !a.answers[i].isGiven() && a.Refusals[i] != nil {
			// This may search history, and a whole post's searches under one hold would keep the next block, and every reader, waiting.
			a.h.mu.RLock()
			a.answers[i] = a.h.dropOrRefuse(&a.lot.Payments[i], a.lot.IDs[i], a.Refusals[i])
			a.h.mu.RUnlock()
		}
		if !a.answers[i].isGiven() {
			fresh[i] = hold(a.lot.IDs[i], &a.lot.Payments[i], false)
			fresh[i].taken = uint32(a.began)
		}
	}
	// A batch may have brought some meanwhile. None can while the lock is held.
	a.h.mu.RLock()
	defer a.h.mu.RUnlock()
	for i := range fresh {
		switch w := &a.watches[i]; {
		case a.answers[i].isGiven():
		case a.Refusals[i] != nil:
			a.answers[i] = a.h.dropOrRefuse(&a.lot.Payments[i], w.id, a.Refusals[i])
		case !w.isAbsent():
			if record, err := w.search(); !lacksHistory(err) {
				a.answers[i] = Answer{record.Receipt, err}
			}
		}
	}
	for _, i := range a.holdTheRest(fresh, room) {
		if record, err := a.watches[i].lookUp(); !lacksHistory(err) || a.isExpired(i) {
			a.answers[i] = Answer{record.Receipt, err}
		}
	}
	return a.answers
}

// holdTheRest calls pending the payments that have no answer yet. It returns those that may be dropped all the same.
func (a *Admission) holdTheRest(fresh []*held, room int) (doubtful []int) {
	t := &a.h.pending
	t.visit(a.lot.IDs, func(i int) {
		answer, id := &a.answers[i], a.lot.IDs[i]
		if answer.isGiven() {
			return
		}
		answer.Receipt = chain.Receipt{ID: id, Status: chain.StatusPending}
		switch {
		case t.byID.Get(id) != nil:
			doubtful = append(doubtful, i)
		case t.open() >= room:
			answer.Err = ErrFull
		default:
			t.put(fresh[i])
			if a.isExpired(i) {
				doubtful = append(doubtful, i)
			}
		}
	})
	return doubtful
}

// isExpired goes by the ledger's time, which can be ahead of this node's clock.
func (a *Admission) isExpired(i int) bool {
	return a.lot.Payments[i].ExpiredAt(a.h.line.block(a.h.line.final).time)
}

// dropOrRefuse settles a payment that this node has forgotten or never saw, or gives no answer if it is to be held. The
// payment itself is all that a drop needs besides the chain, so whoever kept it can always get the receipt again.
func (h *History) dropOrRefuse(p *chain.Payment, id chain.Hash, refusal error) Answer {
	if _, exists, at := h.store.Final(p.From); !exists {
		// Anyone can make up a sender, so the drop is not remembered.
		if final := h.line.block(h.line.final); at.Seq >= final.tip.Seq && p.ExpiredAt(final.time) {
			return Answer{Receipt: chain.Receipt{ID: id, Status: chain.StatusDropped, Reason: chain.ReasonExpired}}
		}
		return Answer{Err: refusal}
	}
	record, err := h.fate(Record{Receipt: chain.Receipt{ID: id}, Payment: *p})
	switch {
	case err != nil && !lacksHistory(err):
		return Answer{Err: err}
	case record.nonceTaken:
		return Answer{} // it is like a rival that came a moment sooner, and is dropped with the announcement
	case record.Receipt.Status != chain.StatusDropped:
		return Answer{Err: refusal}
	}
	h.pending.addClosed(id, p)
	return Answer{Receipt: record.Receipt}
}

// Admit is a whole Admission of one payment, which submit gives to the pool.
func (h *History) Admit(p *chain.Payment, id chain.Hash, submit func() error) (chain.Receipt, error) {
	a := h.StartAdmission(h.inbox.now(), h.Sight(ledger.LotOf(p, id)))
	if a.Refusals[0] == nil {
		a.Refusals[0] = submit()
	}
	answer := a.End(PendingRoom)[0]
	return answer.Receipt, answer.Err
}
