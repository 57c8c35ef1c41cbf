package tx

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx/trie"
)

// A Kind is one of an account's kinds of lasting record. A record's key is the account's index, its kind, and an order's key.
type Kind uint8

// An account's grants and holds have all the money that it has reserved.
const (
	KindSettings Kind = iota // the one Settings, under the zero key
	KindGrant                // a Granted
	KindHold                 // a Hold, while its order is open
	KindOrder                // an Order
)

// MaxKindBytes caps an account's grants, and its holds, from protocol 9 on. So a wallet can read them all, and one proof can claim them.
const MaxKindBytes = trie.MaxClaimBytes / 2

// RecordKey returns a record's key in the ledger's trie.
func RecordKey(account uint32, kind Kind, order chain.OrderKey) (key trie.Key) {
	appendOrderKey(append(binary.BigEndian.AppendUint32(key[:0], account), byte(kind)), order)
	return key
}

// KindPrefix is the length of the part of a key that an account's records of one kind share.
const KindPrefix = 5

// SplitKey undoes RecordKey.
func SplitKey(key trie.Key) (account uint32, kind Kind, order chain.OrderKey) {
	r := reader{rest: key[:]}
	return uint32(r.u32()), Kind(r.u8()), r.orderKey()
}

// The Read functions below take what a ledger has written. They return the zero value for no record.

// Settings are an account's. Only one that is NoPlain has any.
type Settings struct {
	// Migrated is the second of its migration, or 0.
	Migrated uint64
	// Controller has no keys while the account's address names its controller.
	Controller Keyholders
}

// Append adds the record's value to buf.
func (s Settings) Append(buf []byte) []byte { return s.Controller.append(appendU32(buf, s.Migrated)) }

// ReadSettings reads that.
func ReadSettings(value []byte) Settings {
	r := reader{rest: value}
	return Settings{r.u32(), r.keyholders()}
}

// Cutover returns what the account's lasting orders must name.
func (s Settings) Cutover(account chain.Account) uint64 {
	if account.NoPlain() || account.Nonce&chain.NoPastFlag != 0 || account.Sent() == 0 {
		return s.Migrated
	}
	return Never
}

// Controls reports whether keyholders may do anything with the account at an address.
func (s Settings) Controls(address chain.Key, k Keyholders) bool {
	if s.Controller.Keys == nil {
		return k.Address() == address
	}
	return s.Controller.Equal(k)
}

// ControllersAddress returns that of the keyholders who control the account at an address.
func (s Settings) ControllersAddress(address chain.Key) chain.Key {
	if s.Controller.Keys == nil {
		return address
	}
	return s.Controller.Address()
}

// Equal reports that both need as many of the same keys.
func (k Keyholders) Equal(other Keyholders) bool {
	return k.Need == other.Need && slices.Equal(k.Keys, other.Keys)
}

// Granted is a grant, and what has been spent under it.
type Granted struct {
	Grant
	// Spent is of its hold, or of its limit in the period that begins at Latest times Period.
	Spent, Latest uint64
}

// Held returns what is left of the grant's hold.
func (g Granted) Held() uint64 { return g.Hold() - min(g.Hold(), g.Spent) }

// Left returns what a transaction with some since may still spend under the grant.
func (g Granted) Left(since uint64) uint64 {
	if since > g.End {
		return 0
	}
	return g.Amount - g.At(since).Spent
}

// At returns the grant as a transaction with some since finds it. An earlier period never comes back.
func (g Granted) At(since uint64) Granted {
	if g.Period > 0 && since/g.Period > g.Latest {
		g.Spent, g.Latest = 0, since/g.Period
	}
	return g
}

// Append adds the record's value to buf.
func (g Granted) Append(buf []byte) []byte {
	return appendU32(appendU64(g.append(buf), g.Spent), g.Latest)
}

// ReadGranted reads that.
func ReadGranted(value []byte) (_ Granted, exists bool) {
	r := reader{rest: value}
	return Granted{*r.grant(), r.u64(), r.u32()}, value != nil
}

// A Hold is the part of an open order's total that its steps have yet to pay. It has left the balance.
type Hold uint64

// Append adds the record's value to buf. That is nothing for 0, which has no record.
func (h Hold) Append(buf []byte) []byte {
	if h == 0 {
		return buf
	}
	return appendU64(buf, uint64(h))
}

// ReadHold reads that.
func ReadHold(value []byte) Hold { return Hold(new(reader{rest: value}).u64()) }

// HeldBy returns the money that a record of any kind reserves.
func HeldBy(r trie.Record) uint64 {
	switch _, kind, _ := SplitKey(r.Key); kind {
	case KindHold:
		return uint64(ReadHold(r.Value))
	case KindGrant:
		g, _ := ReadGranted(r.Value)
		return g.Held()
	}
	return 0
}

// A State is how far a lasting order has got.
type State uint8

// Only Unknown and Open can change.
const (
	Unknown State = iota // it has no record
	Open                 // some of its steps have paid, and the rest of its total is held
	Done                 // all its steps have entered
	Cancelled
	Old // plain payments ended it
)

func (s State) String() string {
	if s > Old {
		return fmt.Sprintf("state %d", s)
	}
	return [...]string{"unknown", "open", "paid", "cancelled", "old"}[s]
}

// An Order is a lasting order's record.
type Order struct {
	State State
	// Terms are zero if it was cancelled before any step, or is old and did not pay.
	Terms Terms
	// Steps are those that have entered, if it is open or cancelled.
	Steps Steps
}

// Steps is a set of steps' numbers, with step 0 as the lowest bit of the first byte.
type Steps [MaxSteps / 8]byte

// Has reports whether a step is in the set.
func (s *Steps) Has(step int) bool { return s[step/8]>>(step%8)&1 == 1 }

// Add puts one in.
func (s *Steps) Add(step int) { s[step/8] |= 1 << (step % 8) }

// Len counts them.
func (s *Steps) Len() (n int) {
	for _, some := range s {
		n += bits.OnesCount8(some)
	}
	return n
}

// Append adds the record's value to buf.
func (o Order) Append(buf []byte) []byte {
	return append(append(append(buf, byte(o.State)), o.Terms[:]...), bytes.TrimRight(o.Steps[:], "\x00")...)
}

// ReadOrder reads that.
func ReadOrder(value []byte) Order {
	r := reader{rest: value}
	o := Order{State: State(r.u8()), Terms: r.terms()}
	copy(o.Steps[:], r.rest)
	return o
}
