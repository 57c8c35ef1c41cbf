package spec

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
)

// The kinds of Movement.
const (
	Opening = "opening"
	Deposit = "deposit"
	Claim   = "claim"
	Forced  = "forced"
)

// MaxMovements is the most that one batch makes.
const MaxMovements = 1024

const depositNonce, firstClaimNonce, openingNonce = firstChangeNonce + changeNumbers, firstChangeNonce + 2*changeNumbers, firstChangeNonce + 3*changeNumbers

// Movement is one change of the anchor's escrow.
type Movement struct {
	Kind      string  `json:"kind,omitempty"`
	ID        string  `json:"id,omitempty"`
	To        Hash    `json:"to"`
	Amount    uint64  `json:"amount,string"`
	Reference uint64  `json:"reference,string"`
	Forcing   Forcing `json:"forcing,omitzero"`
}

// EscrowStep is the body of a fact of the escrow.
type EscrowStep struct {
	Movement                   *Movement
	Number, Confirmed, Settled uint64
}

// EscrowStep is zero for any other entry.
func (e Entry) EscrowStep() (step EscrowStep) {
	if e.Fact != nil && e.Fact.Kind == "escrow" {
		_ = json.Unmarshal(e.Fact.Body, &step) // a movement that is misread shows in the batch that makes it
	}
	return step
}

// MaxOutflow is the most that claims may take in an hour.
func (l *Log) MaxOutflow() uint64 {
	return inForce(l, "max_outflow", 0, func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) })
}

// EscrowIsOn says whether the rules let the escrow move.
func (l *Log) EscrowIsOn() bool { return inForce(l, "escrow", false, strconv.ParseBool) }

func keyless(mark byte, name Hash) Hash {
	address := slices.Concat([]byte{mark, mark, mark, mark}, name[:24])
	sum := sha256.Sum256(address)
	return Hash(append(address, sum[:4]...))
}

// ExitOf is the account that a withdrawal to an address pays.
func ExitOf(to Hash) Hash { return keyless(0xee, H("kestrel/exit/v1", []Hash{to})) }

// Entry is the movement with a number, as a batch holds it.
func (m Movement) Entry(number uint64) Payment {
	source := keyless(0xdd, H("kestrel/deposit/v1", []Hash{sha256.Sum256([]byte(m.ID))}))
	p := Payment{From: source, To: source, Amount: m.Amount, Nonce: openingNonce, Expires: math.MaxUint32}
	switch m.Kind {
	case Deposit:
		p.To, p.Nonce, p.Reference = m.To, depositNonce, m.Reference
	case Claim:
		p.From, p.To, p.Nonce = ExitOf(m.To), ExitOf(m.To), firstClaimNonce+number
	case Forced:
		p.From, p.To, p.Nonce, p.Reference, p.Signature = m.Forcing.From, ExitOf(m.To), openingNonce+number, m.Reference, m.Forcing.signature()
	}
	return p
}

// Moves says whether the batch's entries are movements, and no payments.
func (b Batch) Moves() bool {
	return len(b.Payments) > 0 && b.Payments[0].Nonce >= depositNonce && b.Payments[0].Nonce < openingNonce+changeNumbers
}

// Supply is where some movements have left the escrow and the ledger.
type Supply struct {
	Movements uint64 `json:"movements"`
	Hash      Hash   `json:"hash"`
	Total     uint64 `json:"total,string"`
}

// After fails if the total would leave 64 bits.
func (s Supply) After(m Movement) (Supply, error) {
	entry := sha256.Sum256(m.Entry(s.Movements).AppendBytes(nil))
	after := Supply{s.Movements + 1, H("kestrel/movements/v1", []Hash{s.Hash, entry}), s.Total + m.Amount}
	room := math.MaxUint64 - s.Total
	switch m.Kind {
	case Claim:
		after.Total, room = s.Total-m.Amount, s.Total
	case Forced:
		after.Total, room = s.Total, math.MaxUint64
	}
	if m.Amount > room || (m.Kind == Opening) != (s.Movements == 0) {
		return after, fmt.Errorf("no %s of %d can follow %d movements that left %d", m.Kind, m.Amount, s.Movements, s.Total)
	}
	return after, nil
}

func (s Supply) root() Hash {
	if s.Movements == 0 {
		return Hash{}
	}
	return H("kestrel/supply/v1", []Hash{s.Hash}, s.Movements, s.Total)
}

// Move executes one entry of a batch that Moves, given all the log's movements.
func (l *Ledger) Move(rules Rules, entry Result, logged []Movement, second uint64) (err error) {
	number := l.Supply.Movements
	forced := entry.IsForced()
	stale := forced && entry.Signature[staleByte] == 1
	if stale {
		entry.Signature[staleByte] = 0
	}
	if number >= uint64(len(logged)) || entry.Payment != logged[number].Entry(number) || !forced && (!entry.Paid || entry.Opened) {
		return fmt.Errorf("it is not the log's movement %d", number)
	}
	switch exit := l.Accounts[entry.From]; logged[number].Kind {
	case Deposit:
		l.Credit(entry.To, entry.Amount)
	case Claim:
		if exit.Balance < entry.Amount {
			return errors.New("it claims more than its exit holds")
		}
		exit.Balance -= entry.Amount
		l.Accounts[entry.From] = exit
	case Forced:
		if err := l.force(rules, entry, logged[number], stale, second); err != nil {
			return err
		}
	}
	l.Supply, err = l.Supply.After(logged[number])
	return err
}
