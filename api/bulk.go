package api

import (
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

const (
	// BulkType is the Content-Type of a POST /v1/payments whose body is payments in their binary form, end to end.
	BulkType = "application/vnd.kestrel.payments"
	// MaxBulkPayments is the most that such a body may hold.
	MaxBulkPayments = 4096
)

// A BulkAnswer answers a binary body. It names only the payments that are not pending, by their place in the body.
type BulkAnswer struct {
	Payments int           `json:"payments"`
	Known    []BulkReceipt `json:"known,omitempty"`
	Refused  []BulkRefusal `json:"refused,omitempty"`
}

// A BulkReceipt is the receipt of a payment that is past pending.
type BulkReceipt struct {
	Place   int           `json:"place"`
	Receipt chain.Receipt `json:"receipt"`
}

// A BulkRefusal lists the payments that were refused with one code, one Refusal and one SendFirst, which is a nonce of each
// payment's own sender. The rest of the error is the first one's.
type BulkRefusal struct {
	Error  *Error `json:"error"`
	Places []int  `json:"places"`
}

type refusalKind struct {
	code      Code
	refusal   tx.Refusal
	advises   bool
	sendFirst uint64
}

func kindOf(e *Error) refusalKind {
	if e.SendFirst == nil {
		return refusalKind{code: e.Code, refusal: e.Refusal}
	}
	return refusalKind{e.Code, e.Refusal, true, *e.SendFirst}
}

// NewBulkAnswer sums up the outcome of each payment in a body.
func NewBulkAnswer(outcomes []Outcome) *BulkAnswer {
	a := &BulkAnswer{Payments: len(outcomes)}
	groups := map[refusalKind]int{}
	for place := range outcomes {
		switch o := &outcomes[place]; {
		case o.Error != nil:
			kind := kindOf(o.Error)
			i, met := groups[kind]
			if !met {
				i = len(a.Refused)
				groups[kind] = i
				a.Refused = append(a.Refused, BulkRefusal{Error: o.Error})
			}
			a.Refused[i].Places = append(a.Refused[i].Places, place)
		case o.Status != chain.StatusPending:
			a.Known = append(a.Known, BulkReceipt{place, o.Receipt})
		}
	}
	return a
}

// Outcomes gives one for each of the payments that were sent. A pending one has no ID.
func (a *BulkAnswer) Outcomes(sent int) ([]Outcome, error) {
	if a.Payments != sent {
		return nil, fmt.Errorf("it gives %d answers to %d payments", a.Payments, sent)
	}
	outcomes := slices.Repeat([]Outcome{{Receipt: chain.Receipt{Status: chain.StatusPending}}}, sent)
	var err error
	set := func(place int, outcome Outcome) {
		if place < 0 || place >= sent || (outcome.Error == nil && outcome.Status == "") {
			err = fmt.Errorf("its answer for place %d of %d payments is malformed", place, sent)
			return
		}
		outcomes[place] = outcome
	}
	for _, known := range a.Known {
		set(known.Place, Outcome{Receipt: known.Receipt})
	}
	for _, refusal := range a.Refused {
		for _, place := range refusal.Places {
			set(place, Outcome{Error: refusal.Error})
		}
	}
	return outcomes, err
}
