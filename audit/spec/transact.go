package spec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	noPlain = 1 << 50
	noPast  = 1 << 49
	day     = 24 * 60 * 60
	// Never is the cutover of an account that has made plain payments, and has not migrated.
	Never = 1<<32 - 1
)

// The states of a lasting order, as its record's first byte has them.
const (
	StateOpen = 1 + iota
	StatePaid
	StateCancelled
	StateOld
)

// The reasons for which a ledger refuses a transaction that its payer has signed, besides ErrOrderOver.
var (
	ErrIDTaken = errors.New("its ID is taken")
	ErrTooOld  = errors.New("its since is not above the floor")
	ErrFunds   = errors.New("its payer lacks the money")
)

// RecordOf is the key of one of an order's lasting records.
func (l *Ledger) RecordOf(kind byte, order OrderKey) RecordKey {
	return RecordKeyOf(uint64(slices.Index(l.Order, order.Payer)), kind, order)
}

// Count is how much an account has sent.
func (a Account) Count() uint64 { return a.Nonce % noPast }

// Converted says whether it has left nonces for orders.
func (a Account) Converted() bool { return a.Nonce >= converted }

// Cutover is what an account's lasting orders must name.
func (l *Ledger) Cutover(payer Hash) uint64 {
	if settings := l.Records[l.RecordOf(KindSettings, OrderKey{Payer: payer})]; settings != nil {
		return uint64(binary.BigEndian.Uint32(settings))
	}
	account := l.Accounts[payer]
	return Never * flag(account.Count() > 0 && account.Nonce&(noPlain|noPast) == 0)
}

// Closes says why a transaction can enter no later ledger, whatever the time, or returns nil.
func (l *Ledger) Closes(t *Transaction) error {
	record := l.Records[l.RecordOf(KindOrder, t.Key())]
	switch {
	case t.Date != 0 && l.Table.has(t.Key(), t.Since):
		return fmt.Errorf("%w: the table has it", ErrOrderOver)
	case t.Date != 0 || record == nil:
	case record[0] != StateOpen:
		return fmt.Errorf("%w: its record is in state %d", ErrOrderOver, record[0])
	case !t.Cancels() && (!bytes.Equal(record[1:17], t.Terms()) || slices.Contains(StepsIn(record), t.Step)):
		return fmt.Errorf("%w: it has other terms, or this step", ErrOrderOver)
	}
	if t.Since <= l.Table.Floor {
		return ErrTooOld
	}
	return nil
}

// StepsIn lists the steps that an open or a cancelled order's record has.
func StepsIn(record []byte) (steps []uint64) {
	for step := range uint64(8 * (len(record) - 17)) {
		if record[17+step/8]>>(step%8)&1 == 1 {
			steps = append(steps, step)
		}
	}
	return steps
}

func (t *Table) has(key OrderKey, from uint64) bool {
	for r := t.newest; r != nil && r.second >= from; r = r.before {
		if r.Key() == key {
			return true
		}
	}
	return false
}

func (l *Ledger) admit(t *Transaction, second uint64) error {
	if err := l.Closes(t); err != nil {
		return err
	}
	payer, exists := l.Accounts[t.Payer]
	lasts := l.Records[l.RecordOf(KindOrder, t.Undated())] != nil
	switch {
	case !exists || payer.Nonce > 0 && !payer.Converted():
		return errors.New("its payer has no account, or has not converted")
	case second < max(t.Since, t.Date) || second > t.Expiry:
		return fmt.Errorf("second %d is outside its window", second)
	case t.Date == 0 && t.Cutover != l.Cutover(t.Payer):
		return errors.New("it names another cutover")
	case t.Date == 0 && (t.Cutover == Never) != (t.Migration != nil):
		return errors.New("just an account with a past must migrate")
	case t.Migration != nil && t.Migration.Count != payer.Count():
		return errors.New("it migrates at another count")
	case t.Made || t.Date == 0 && lasts:
	case lasts || l.Table.has(t.Undated(), max(l.Table.Floor, t.Since-min(t.Since, day))+1):
		return ErrIDTaken
	}
	return l.authorize(t)
}

// Transact executes a transaction in a batch of some second, and returns its entries. An error means that no batch may hold it here.
// In a replay it believes a claimed fee that has opening fees again.
func (l *Ledger) Transact(rules Rules, t *Transaction, second, claimedFee uint64) ([]Payment, error) {
	if err := l.admit(t, second); err != nil {
		return nil, err
	}
	var sent uint64
	opened := map[Hash]bool{}
	for _, row := range t.Transfers {
		if _, known := l.Accounts[row.To]; !known {
			opened[row.To] = true
		}
		sent += row.Amount
	}
	record, holds, begins := l.advance(t, sent)
	imports := t.Migration != nil && l.Records[l.RecordOf(KindOrder, t.Migration.Old)] == nil
	payer, fee := l.Accounts[t.Payer], rules.Fee*t.Weight()+rules.OpeningFee*(uint64(len(opened))+flag(begins)+flag(imports)+flag(t.Gives != nil))
	for _, row := range t.Transfers {
		if fee < claimedFee && !opened[row.To] && l.opensAgain(row.To) {
			fee, opened[row.To] = fee+rules.OpeningFee, true
		}
	}
	ownFee, orderHold := fee*flag(!t.Sponsored()), holds[1]
	rights, granted, err := l.regrant(t, ownFee+t.Total*flag(begins || t.Date != 0))
	if holds = [2]uint64{holds[0] + granted[0], holds[1] + granted[1]}; err != nil {
		return nil, err
	} else if fee > t.MaxFee || payer.Balance+holds[0] < ownFee+sent+holds[1] || l.Accounts[t.Sponsor].Balance < fee-ownFee {
		return nil, ErrFunds
	}
	for key, value := range rights {
		l.Records.set(key, value)
	}
	if sponsor := l.Accounts[t.Sponsor]; t.Sponsored() {
		l.Accounts[t.Sponsor] = Account{sponsor.Balance - fee, sponsor.Nonce | converted | noPlain}
	}
	if imports {
		l.Records.set(l.RecordOf(KindOrder, t.Migration.Old), append([]byte{StateOld}, make([]byte, 16)...))
	}
	if t.Migration != nil {
		l.Records.set(l.RecordOf(KindSettings, OrderKey{Payer: t.Payer}), append(appendNumber(nil, t.Migration.Second, 4), 0, 0))
	}
	counts := [2]uint64{payer.Count(), payer.Count() + uint64(len(t.Transfers))}
	if t.Date == 0 {
		payer.Nonce |= noPlain
		l.Records.set(l.RecordOf(KindOrder, t.Key()), record)
		l.Records.set(l.RecordOf(KindHold, t.Key()), appendNumber(nil, orderHold, 8)[:8*flag(orderHold > 0)])
	} else {
		payer.Nonce |= noPast * flag(counts[0] == 0 && payer.Nonce&noPlain == 0)
		counts[1] += l.stamp(t, second)
	}
	l.Accounts[t.Payer] = Account{payer.Balance + holds[0] - holds[1] - ownFee - sent, (payer.Nonce | converted) + counts[1] - counts[0]}
	for _, row := range t.Transfers {
		l.Credit(row.To, row.Amount)
	}
	l.Credit(rules.FeeAccount, fee)
	return t.entries(fee, holds, counts), nil
}

// advance returns a lasting order's next record, and its hold before and after.
func (l *Ledger) advance(t *Transaction, sent uint64) (record []byte, holds [2]uint64, begins bool) {
	if t.Date != 0 {
		return nil, holds, false
	}
	record = make([]byte, 17+32)
	if hold := l.Records[l.RecordOf(KindHold, t.Key())]; hold != nil {
		holds[0] = binary.BigEndian.Uint64(hold)
	}
	holds[1], begins = holds[0]-sent, copy(record, l.Records[l.RecordOf(KindOrder, t.Key())]) == 0
	if t.Cancels() {
		record[0], holds[1] = StateCancelled, 0
	} else {
		if record[0] = StateOpen; begins {
			copy(record[1:], t.Terms())
			holds[1] = t.Total - sent
		}
		if record[17+t.Step/8] |= 1 << (t.Step % 8); uint64(len(StepsIn(record))) == t.Steps {
			record[0], record, holds[1] = StatePaid, record[:17], 0
		}
	}
	return record[:17+len(bytes.TrimRight(record[17:], "\x00"))], holds, begins
}

// stamp puts a dated order's records in the table, and counts them.
func (l *Ledger) stamp(t *Transaction, second uint64) uint64 {
	payer := slices.Index(l.Order, t.Payer)
	l.Table.add(Result{Payment: t.Key().Payment(Voids*flag(t.Cancels()), t.Since), Paid: true}, payer, second)
	if t.Made {
		return 1
	}
	l.Table.add(Result{Payment: t.Undated().Payment(Pays, t.Since), Paid: true}, payer, second)
	return 2
}
