// Package payrollmodel searches every interleaving of a few devices that pay or cancel one payroll. It models the design, and runs none of the wallets' code.
//
// A signed payment may enter at any later time, or never. A reset discards all that is not anchored. A proof is
// of any anchored state, however old. A device has no book, and may crash at any step and begin again.
//
// It leaves out rows that fail, corrections of rows that have paid, expiry, hashes that collide, and records of one second.
package payrollmodel

import (
	"fmt"
	"slices"
)

type kind uint8

const (
	seal kind = iota + 1
	stop
	pay
	void
)

type terms struct{ payee, amount uint8 }

// A sheet has its rows sorted. The second may be zero.
type sheet [2]terms

func (s sheet) rows() []terms {
	return slices.DeleteFunc(s[:], func(t terms) bool { return t == terms{} })
}

// An attempt is one of the orders that can pay a row.
type attempt struct {
	id               terms
	twin, round, try uint8
}

// A payment is its own record. A seal and a stop have only the round of an attempt.
type payment struct {
	kind kind
	attempt
	terms terms
	sheet sheet
}

func (p payment) String() string {
	return fmt.Sprint([]string{seal: "seal", stop: "stop", pay: "pay", void: "void"}[p.kind], p.attempt, p.sheet.rows())
}

func stopOf(round uint8) payment { return payment{kind: stop, attempt: attempt{round: round}} }

// A ledger has the payments that have entered, oldest first.
type ledger []payment

func (l ledger) stopped(round uint8) bool { return slices.Contains(l, stopOf(round)) }

// at returns the payment or void with a key. A seal has that of an attempt with no ID.
func (l ledger) at(a attempt) (payment, bool) {
	if i := slices.IndexFunc(l, func(p payment) bool { return p.kind != stop && p.attempt == a }); i >= 0 {
		return l[i], true
	}
	return payment{}, false
}

func (l ledger) sealed(round uint8) bool {
	_, found := l.at(attempt{round: round})
	return found
}

// takes is the ledger's whole rule: a key enters once, and nothing enters after its series' stop.
func (l ledger) takes(p payment) bool {
	_, taken := l.at(p.attempt)
	return !l.stopped(p.round) && (p.kind == stop || !taken)
}

// cancelled reports whether a round was stopped before the next one was sealed.
func (l ledger) cancelled(round uint8) bool {
	i := slices.Index(l, stopOf(round))
	return i >= 0 && !l[:i].sealed(round+1)
}

func (l ledger) openRound() (round uint8) {
	for l.stopped(round) {
		round++
	}
	return round
}

func (l ledger) freeRound() (round uint8) {
	for l.stopped(round) || l.sealed(round) {
		round++
	}
	return round
}

func (l ledger) paid() (all []terms) {
	for _, p := range l {
		if p.kind == pay {
			all = append(all, p.terms)
		}
	}
	return all
}

// within compares two multisets.
func within(part, whole []terms) bool {
	whole = slices.Clone(whole)
	for _, t := range part {
		i := slices.Index(whole, t)
		if i < 0 {
			return false
		}
		whole = slices.Delete(whole, i, i+1)
	}
	return true
}
