package book

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// Forward returns the unsigned payment that takes the place of a former spelling, and so leaves the order to its plain one.
func (e *Entry) Forward(payer chain.Key, since uint64) chain.Payment {
	return e.Order(payer).Pay(payer, 0, forwardReference, since)
}

// Spelled returns a new entry for a single order, under another spelling.
func (e *Entry) Spelled(key string) *Entry {
	return &Entry{Key: key, State: Recorded, Placed: e.Placed, To: e.To, Amount: e.Amount, Reference: e.Reference}
}

// Spellings returns the book's entries for a key, however they are spelled.
func (b *Book) Spellings(key string) (found []*Entry) {
	key = Plain(key)
	for _, spelling := range append(slices.Clip(b.formerKeys[key]), key) {
		if e := b.Order(spelling); e != nil {
			found = append(found, e)
		}
	}
	return found
}

// moveOn keeps an order open under its plain spelling, once a forward has closed a former one.
func (b *Book) moveOn(former *Entry) {
	e := b.Latest(former.Spelled(Plain(former.Key)).InState(Lapsed))
	if former.State == Cancelling {
		e = e.ToBeCancelled()
	}
	b.Put(e)
}
