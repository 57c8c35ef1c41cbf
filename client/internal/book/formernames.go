package book

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// A payroll is sealed and signed only under its plain name. Earlier releases signed it as it was given, so each
// other spelling is a former name, which is read, and stopped after the seal as an earlier round is.

// Of reports whether the order is a row of a payroll, under any spelling.
func (e *Entry) Of(plain string, placed uint64) bool {
	return e.In(plain) || (e.Payroll != "" && e.Placed == placed && Plain(e.Payroll) == plain)
}

// Under returns a new entry for a row, under some spelling of its payroll's name.
func (e *Entry) Under(name string) *Entry { return NewRow(name, e.Placed, e.Terms(), e.Twin) }

// PlainKey is the same for a row under every spelling.
func (e *Entry) PlainKey() string {
	if plain := Plain(e.Payroll); plain != e.Payroll && e.HasTerms() {
		return e.Under(plain).Key
	}
	return e.Key
}

// Names returns the book's spellings of a payroll's name.
func (b *Book) Names(given string) (names []string) {
	plain := Plain(given)
	for name := range b.Payrolls {
		if Plain(name) == plain {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// NotePlainName gives the plain name what the book has noted under a former one.
func (b *Book) NotePlainName(given string) {
	if names, plain := b.Names(given), Plain(given); len(names) > 0 && !slices.Contains(names, plain) {
		note := b.Payrolls[names[0]]
		note.Stop = nil
		b.Write(Page{Payrolls: map[string]PayrollNote{plain: note}})
	}
}

// Across returns the entry that speaks for a plain row. That is a former one if it has paid, may have, or is being cancelled.
func (b *Book) Across(row *Entry, formers []string, s Sight) *Entry {
	leading := row
	for _, name := range formers {
		switch former := b.Settled(b.Latest(row.Under(name)), s); {
		case leading.State == Paid:
		case former.State == Paid || former.State == Cancelling || former.Stuck(s):
			leading = former
		case former.State == Cancelled && leading == row:
			// If only the book has the cancel, the payer has answered for it once the row is recorded.
			if cancel, _ := b.LastOutcome(row.Under(name), s); row.Number == 0 || (cancel.Second > row.Undone && !row.State.Live()) {
				leading = row.InState(Cancelled)
			}
		}
	}
	return leading
}

// MoveRows keeps each of the book's open rows under one name: the one that has paid it, or else the plain one once it can pay under no other.
func (b *Book) MoveRows(plain string, placed uint64, formers []string, s Sight) {
	began, _ := b.Began(plain, placed)
	for _, e := range b.OpenEntries(func(e *Entry) bool { return e.Of(plain, placed) && e.Owed() }) {
		if e = b.Settled(e, s); !e.Owed() || e.State.Live() {
			continue
		}
		row := b.Across(b.Settled(b.Latest(e.Under(plain).InState(e.State)), s), formers, s)
		if row.Key != e.Key && (row.State == Paid || (began != 0 && row.In(plain))) {
			b.Write(Page{Withdrawn: []string{e.Key}})
			if row.Number == 0 { // later orders must still raise a doubt
				row = row.InState(row.State)
				row.Number = e.Number
			}
			b.Put(row)
		}
	}
}

// Unstopped returns the former names that may have rows on their way: those that were given, booked or begun.
func (b *Book) Unstopped(formers []string, given string, placed uint64) []string {
	return slices.DeleteFunc(slices.Clone(formers), func(name string) bool {
		rounds := b.Rounds(name, placed)
		open := rounds.Open()
		_, booked := b.Payrolls[name]
		for _, records := range b.InSeries(rounds.SealKey(open).Series) {
			if records[len(records)-1].Meets(placed) {
				return false
			}
		}
		if open == 0 {
			return !booked && name != given
		}
		stop, _ := rounds.Stop(open - 1)
		return rounds.yieldsToPlain(stop) && b.OpenEntries(func(e *Entry) bool { return e.In(name) && e.Round >= open && e.State.Live() }) == nil
	})
}

// Stopped returns the former names that have a stop.
func (b *Book) Stopped(formers []string, placed uint64) []string {
	return slices.DeleteFunc(slices.Clone(formers), func(name string) bool { return b.Rounds(name, placed).Open() == 0 })
}

// NewForward returns the unsigned payment that follows a former name's stop, unless that name has one or no stop.
// The last release takes the stop for a cancel, and the forward for a paid row that its sheet lacks, so it refuses the sheet.
func (r Rounds) NewForward(since uint64) *chain.Payment {
	stop, stopped := r.LastStop(0)
	if _, forwarded := r.b.First(r.forwardOrder().Key(), r.placed); forwarded || !stopped {
		return nil
	}
	return new(r.forwardOrder().Pay(r.b.Payer, 0, forwardReference, max(since, stop.Second+1)))
}

// FeesToEnd counts the stops and forwards that a run must pay for under former names.
func (b *Book) FeesToEnd(formers []string, given string, placed uint64) int {
	unstopped := b.Unstopped(formers, given, placed)
	fees := len(unstopped)
	for _, name := range formers {
		if rounds := b.Rounds(name, placed); rounds.NewForward(0) != nil || (rounds.Open() == 0 && slices.Contains(unstopped, name)) {
			fees++
		}
	}
	return fees
}

// StoppedAgain is that of the plain name's Rounds. It also reports a former name that has yielded, and has been stopped
// anew since the open round's seal. That is a cancel by the last release, which knows no other name.
func (b *Book) StoppedAgain(plain string, placed uint64, formers []string) bool {
	own := b.Rounds(plain, placed)
	seal, sealed := own.Seal(own.Open())
	return own.StoppedAgain() || (sealed && slices.ContainsFunc(formers, func(name string) bool {
		rounds, yielded := b.Rounds(name, placed), false
		for round := range rounds.Open() {
			for _, stop := range b.of(rounds.SealKey(round).Stop()) {
				if yielded && stop.Second > seal.Second {
					return true
				}
				yielded = yielded || rounds.yieldsToPlain(stop)
			}
		}
		return false
	}))
}
