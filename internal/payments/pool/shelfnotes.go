package pool

import (
	"maps"
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// mostUnopened keys with no account get a note, for each fork. Such keys are free, and the ledger bounds all others.
const mostUnopened = 1 << 23

// shelfNotes say what some shelved orphans hold for each account, in room that does not grow with their payments.
type shelfNotes struct {
	orphans map[chain.Hash]bool
	// senders spans the nonces that have no hash, and payees and stuck the numbers of the orphans in which each gets and pays.
	senders, payees, stuck notes
	// barred goes by the groups that must not pass a payment with a hash.
	barred notes
}

func newShelfNotes() shelfNotes {
	return shelfNotes{map[chain.Hash]bool{}, newNotes(), newNotes(), newNotes(), newNotes()}
}

func sendersOf(all *shelfNotes) notes { return all.senders }
func payeesOf(all *shelfNotes) notes  { return all.payees }
func barredOf(all *shelfNotes) notes  { return all.barred }
func stuckOf(all *shelfNotes) notes   { return all.stuck }

func (all *shelfNotes) absorb(other *shelfNotes) {
	maps.Copy(all.orphans, other.orphans)
	all.senders.absorb(other.senders)
	all.payees.absorb(other.payees)
	all.barred.absorb(other.barred)
	all.stuck.absorb(other.stuck)
}

// A note spans some numbers, until a second.
type note struct {
	first, last uint64
	until       uint32
	// unopened says that it counts toward mostUnopened.
	unopened bool
}

func sentNote(payment *chain.Payment, until uint32) note {
	nonce := slotOf(payment).nonce
	if nonce >= orderSlots {
		return note{first: math.MaxUint64, until: until} // a nonce payment may be what it waits for
	}
	return note{first: nonce, last: nonce, until: until}
}

func (n note) spans(number uint64) bool { return n.first <= number && number <= n.last }

func (n note) with(other note) note {
	return note{min(n.first, other.first), max(n.last, other.last), max(n.until, other.until), n.unopened}
}

// notes go by a hash of the address.
type notes struct {
	byKey    map[uint64]note
	unopened map[chain.Fork]int
}

func newNotes() notes { return notes{map[uint64]note{}, map[chain.Fork]int{}} }

func (n notes) add(key uint64, more note, account chain.Account, fork chain.Fork) {
	more.unopened = account.Nonce == ledger.NoAccount
	n.put(key, more, fork)
}

func (n notes) put(key uint64, more note, room chain.Fork) {
	switch kept, found := n.byKey[key]; {
	case found:
		n.byKey[key] = kept.with(more)
	case !more.unopened:
		n.byKey[key] = more
	case n.unopened[room] < mostUnopened:
		n.byKey[key] = more
		n.unopened[room]++
	}
}

// absorb gives what is left of earlier readings one more fork's room.
func (n notes) absorb(other notes) {
	for key, its := range other.byKey {
		n.put(key, its, ^chain.Fork(0))
	}
}
