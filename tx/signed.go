package tx

import (
	"errors"
	"iter"

	"harbor.example/kestrel/chain"
)

const (
	// MaxBytes is more than any transaction takes.
	MaxBytes = 96 << 10
	// MaxRoom is the most Room of any.
	MaxRoom = MaxOperations + 2*MaxKeyholders*passkeyWeight - 1

	// lengthBytes is the most that a batch or a message spends on a transaction's length.
	lengthBytes = 3
)

// ErrMalformed means that no ledger takes a transaction, whatever its state.
var ErrMalformed = errors.New("the transaction is malformed")

// Signed is a well-formed transaction: an envelope, one of its steps, and signatures that may not have been checked.
// It never changes, and callers must not change what it returns.
type Signed struct {
	bytes    []byte
	envelope Envelope
	// hash is the envelope's, and digest that of all the bytes.
	hash, id, digest chain.Hash
	number           int
	step             Step
	signatures       []Signature
	// key is the order's, and slot the one that its rivals share.
	key, slot chain.OrderKey

	// Most have one of each, and this room spares them as many allocations.
	oneKey       [1]Keyholder
	oneTransfer  [1]Transfer
	oneSignature [1]Signature
}

// ID names the transaction. It depends on the envelope and the step's number, and on no signature.
func (t *Signed) ID() chain.Hash { return t.id }

// Bytes returns what Decode reads.
func (t *Signed) Bytes() []byte { return t.bytes }

// Envelope returns what was signed.
func (t *Signed) Envelope() *Envelope { return &t.envelope }

// Step returns the number of the step, from 0.
func (t *Signed) Step() int { return t.number }

// Operations returns what the step does.
func (t *Signed) Operations() *Step { return &t.step }

// Transfers returns the step's.
func (t *Signed) Transfers() []Transfer { return t.step.Transfers }

// Sum adds the step's transfers up.
func (t *Signed) Sum() uint64 {
	sum, _ := addUp(0, t.step.Transfers) // Parse has seen that it fits
	return sum
}

// Key is the envelope's, and costs nothing.
func (t *Signed) Key() chain.OrderKey { return t.key }

// Payer returns the account whose order it is.
func (t *Signed) Payer() chain.Key { return t.envelope.Payer.Account }

// Sponsor returns the account that pays the fee, if that is not the payer.
func (t *Signed) Sponsor() (chain.Key, bool) {
	if t.envelope.Sponsor == nil {
		return chain.Key{}, false
	}
	return t.envelope.Sponsor.Account, true
}

// Accounts yields each that it can change but the fee account: the payer, the sponsor and the payees. Some may repeat.
func (t *Signed) Accounts() iter.Seq[chain.Key] {
	return func(yield func(chain.Key) bool) {
		for _, a := range t.envelope.authorities() {
			if !yield(a.Account) {
				return
			}
		}
		for i := range t.step.Transfers {
			if !yield(t.step.Transfers[i].To) {
				return
			}
		}
	}
}

// A Slot is what transactions compete for. Of those with one slot only one can enter while the
// ledger remembers it, and those that differ only in Step may exclude each other too.
type Slot struct {
	Payer chain.Key
	// Order is the undated key, unless the ID is made.
	Order chain.OrderKey
	Step  uint16
}

// Slot returns the transaction's.
func (t *Signed) Slot() Slot {
	if t.step.Cancel {
		return Slot{t.Payer(), t.slot, CancelStep}
	}
	return Slot{t.Payer(), t.slot, uint16(t.number)}
}

// Since is the second after which its signer knew nothing of the order.
func (t *Signed) Since() uint64 { return t.envelope.Since }

// NotBefore is the first second in which it may enter a batch.
func (t *Signed) NotBefore() uint64 { return max(t.envelope.Since, t.envelope.Date) }

// Expiry is the last.
func (t *Signed) Expiry() uint64 { return t.envelope.Expiry }

// Timely reports whether a batch dated at may hold it. No other rule reads a batch's time.
func (t *Signed) Timely(at chain.Time) bool {
	return t.NotBefore() <= at.Seconds() && at.Seconds() <= t.Expiry()
}

// Weight is how many times it pays the chain's fee.
func (t *Signed) Weight() int { return t.envelope.weight(&t.step) }

func (e *Envelope) weight(s *Step) int {
	weight := s.Len() - 1
	for _, a := range e.authorities() {
		weight += a.Keyholders.Weight()
	}
	return weight
}

// Room is how many plain payments take as much of a batch, in work, in entries or in bytes.
func (t *Signed) Room() int { return t.Cost().Room }

// Cost returns what it takes of a node.
func (t *Signed) Cost() chain.Cost {
	entries, work, s := t.Entries(), t.Weight(), &t.step
	return chain.Cost{
		Entries: entries, Bytes: entries*chain.EntrySize + chain.AttachedSize(t.bytes), Work: work,
		Openings: len(s.Transfers) + len(s.Imports) + count(s.Grant != nil) + count(t.envelope.Lasting()),
		Room:     max(work, entries, (len(t.bytes)+lengthBytes+chain.PaymentSize-1)/chain.PaymentSize),
	}
}
