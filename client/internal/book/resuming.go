package book

import "harbor.example/kestrel/chain"

// No seal shows that a row's void is undone, nor what a later sheet does with cancelled rows. So a run first leaves a note in the ledger, or other devices would call the row cancelled while it is on its way.

func (r Rounds) noteKey() chain.OrderKey {
	o := Series(r.b.Payer, r.name, r.placed, 0)
	o.ID = "resumed"
	return o.Key()
}

// IsUndone reports whether a run has noted since a round's first seal that it undoes the cancels up to some second.
func (r Rounds) IsUndone(round int, cancelled uint64) bool {
	note, _ := r.last(r.noteKey())
	seal, _ := r.Seal(round)
	return cancelled != 0 && note.Second > max(cancelled, seal.Second)
}

// NewNote returns the unsigned payment that says so.
func (r Rounds) NewNote(cancelled, since uint64) chain.Payment {
	stop, _ := r.LastStop(0)
	return chain.Memo(r.b.Payer, r.noteKey(), 0, max(since, cancelled+1, stop.Second+1))
}

// LastCancel returns the second of a plain row's last cancel under any name, or 0.
func (b *Book) LastCancel(row *Entry, formers []string, s Sight) (second uint64) {
	for _, name := range append([]string{row.Payroll}, formers...) {
		if last, _ := b.LastOutcome(row.Under(name), s); closedBy[last.Outcome] == Cancelled {
			second = max(second, last.Second)
		}
	}
	return second
}

// IsVoided reports whether a row's own void has cancelled it.
func (b *Book) IsVoided(row *Entry, s Sight) bool {
	if row.State != Cancelled {
		return false
	}
	last, _ := b.LastOutcome(row, s)
	return last.Outcome == chain.OrderVoided
}
