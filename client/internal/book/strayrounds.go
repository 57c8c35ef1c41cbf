package book

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// A book that has waived a payroll's stops counts its rounds from 0 again. Rows never outlast their seal's record, so either book sees the other's seal in time.

const (
	// sealsProbed is how many rounds a waiver is taken to hide at most.
	sealsProbed = 4096
	// seriesProbed is that for records other than seals. Each round adds a chance in a million for each other payroll to pass for this one.
	seriesProbed = 16
)

// Stray returns a round that may have rows on their way, though the book takes it for ended or for not begun.
func (r Rounds) Stray(s Sight) (round int, found bool) {
	open, gap := r.Open(), r.HaveWaivedGap(s)
	for round := range r.probed(s, sealsProbed) {
		if seal, sealed := r.LastSeal(round); sealed && (round < open || gap) {
			if stop, _ := r.LastStop(round); stop.Second < seal.Second {
				return round, true
			}
		}
	}
	return 0, false
}

func (r Rounds) probed(s Sight, hidden int) (rounds int) {
	if s.Waived <= r.placed {
		return r.Free()
	}
	return r.Free() + 1 + hidden
}

// HaveWaivedGap reports whether a round has records though the book has not seen it begin, as a waiver can cause.
func (r Rounds) HaveWaivedGap(s Sight) bool {
	if s.Waived <= r.placed {
		return false
	}
	for round, end := 1, r.probed(s, sealsProbed); round < end; round++ {
		if seal, sealed := r.Seal(round); sealed && seal.Second <= r.began(round-1) {
			return true
		}
	}
	for round, end := 1, r.probed(s, seriesProbed); round < end; round++ {
		_, sealed := r.Seal(round)
		stop, stopped := r.Stop(round - 1)
		for _, records := range r.b.InSeries(r.SealKey(round).Series) {
			if first := records[0]; !sealed && first.Meets(r.placed) && (!stopped || first.Second < stop.Second) {
				return true
			}
		}
	}
	return false
}

// StoppedAgain reports whether an ended round has been stopped anew since the open one was sealed. That may be a cancel which did not reach the open round.
func (r Rounds) StoppedAgain() bool {
	seal, sealed := r.Seal(r.Open())
	for round := range r.Open() {
		first, _ := r.Stop(round)
		if last, _ := r.LastStop(round); sealed && last.Second > max(first.Second, seal.Second) && !r.wasStray(round) {
			return true
		}
	}
	return false
}

// wasStray reports whether a round's last stop came after its revival, and after a later round's answer to that.
// No cancel can have succeeded by such a stop, since its book would have seen that answer.
func (r Rounds) wasStray(round int) bool {
	first, _ := r.Stop(round)
	last, _ := r.LastStop(round)
	revival, _ := r.LastSeal(round)
	return revival.Second > first.Second && slices.ContainsFunc(slices.Concat(r.b.of(r.SealKey(r.Open())), r.b.of(r.SealKey(r.Open()+1))),
		func(answer Record) bool { return revival.Second <= answer.Second && answer.Second < last.Second })
}

// SealedSince reports whether a round's last seal is no earlier than another's.
func (r Rounds) SealedSince(round, other int) bool {
	seal, _ := r.LastSeal(round)
	others, _ := r.LastSeal(other)
	return seal.Second >= others.Second
}

// HidesTry reports whether a row's first try is older than the renewed seal that it would be signed from.
// A book with a waiver could then see the seal and not that try, so the row needs a new round.
func (r Rounds) HidesTry(row *Entry, sealLasts bool) bool {
	if row.Try == 0 {
		return false
	}
	tried := *row
	tried.Try = 0
	try, _ := r.b.First(tried.Order(r.b.Payer).Key(), r.placed)
	first, _ := r.Seal(row.Round)
	last, _ := r.LastSeal(row.Round)
	return !sealLasts || (first != last && try.Second < last.Second)
}

// StrayVoid returns a row's void in an ended round, if that is later than all which the row was signed or reopened for.
func (b *Book) StrayVoid(row *Entry, s Sight) (void Record, found bool) {
	for round := range row.Round {
		rounds, earlier := b.Rounds(row.Payroll, row.Placed), *row
		earlier.Attempt = Attempt{Twin: row.Twin, Round: round}
		r, ended := rounds.last(earlier.Order(b.Payer).Key())
		if !ended || r.Outcome != chain.OrderVoided || r.Second <= row.Since {
			continue
		}
		stop, _ := rounds.Stop(round)
		if seal, _ := rounds.LastSeal(row.Round); r.Second > stop.Second && (r.Second <= seal.Second || s.Outlasts(seal.Second)) {
			void, found = r, true
		}
	}
	return void, found
}
