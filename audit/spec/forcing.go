package spec

import (
	"fmt"
	"slices"
)

// Forcing is what a forced withdrawal has besides its address, amount and reference.
type Forcing struct {
	From       Hash     `json:"from"`
	Controller Hash     `json:"controller"`
	Order      OrderKey `json:"order"`
	MaxFee     uint64   `json:"max_fee,string"`
	Fork       uint64   `json:"fork"`
	Yields     bool     `json:"yields"`
	HeedsStamp bool     `json:"heeds_stamp"`
	NoPast     bool     `json:"no_past"`
}

// ForceHash is what an account's controller signs, given a proof with so many movements.
func (m Movement) ForceHash(chain Hash, expiry, movements uint64) Hash {
	f := m.Forcing
	return H("kestrel/force/v1", []Hash{chain, f.From, m.To}, m.Amount, m.Reference, f.Order.Series, f.Order.Number, f.MaxFee, expiry, movements)
}

// Transfer is the only one of a forced withdrawal's order.
func (m Movement) Transfer() Transfer {
	transfer := Transfer{To: ExitOf(m.To), Amount: m.Amount}
	copy(transfer.Reference[24:], appendNumber(nil, m.Reference, 8))
	return transfer
}

// IsForced says whether an entry is a forced withdrawal's.
func (p Payment) IsForced() bool {
	return p.Nonce > openingNonce && p.Nonce < openingNonce+changeNumbers
}

// staleByte is the one of an entry's signature that is 1 if its batch was made after a later reset.
const staleByte = len(Signature{}) - 1

func (f Forcing) signature() (s Signature) {
	data := slices.Clone(f.Controller[:])
	for _, field := range [][2]uint64{{f.Order.Series, 4}, {f.Order.Number, 8}, {f.MaxFee, 8}, {f.Fork, 8}, {flag(f.Yields), 1}, {flag(f.HeedsStamp), 1}, {flag(f.NoPast), 1}} {
		data = appendNumber(data, field[0], int(field[1]))
	}
	copy(s[:], data)
	return s
}

// force believes the failure of one that yields, since only a node knows which orphans are still owed.
// The audit's accounts keep their own keys.
func (l *Ledger) force(rules Rules, entry Result, m Movement, stale bool, second uint64) error {
	f := m.Forcing
	f.Order.Payer = f.From
	payer, exists := l.Accounts[f.From]
	record, fee := l.RecordOf(KindOrder, f.Order), rules.Fee+rules.OpeningFee
	stamped := f.HeedsStamp && l.Table.has(f.Order, max(l.Table.Floor, second-min(second, day))+1)
	pays := exists && !stale && !stamped && (!f.NoPast || l.Cutover(f.From) == 0) && f.Controller == f.From && l.Records[record] == nil && fee <= f.MaxFee && payer.Balance >= fee && payer.Balance-fee >= entry.Amount
	if stale && f.HeedsStamp {
		l.Credit(entry.To, 0)
	}
	switch {
	case !entry.Paid && !entry.Opened && (!pays || f.Yields):
		return nil
	case !entry.Paid || !pays || entry.Opened != (rules.OpeningFee > 0):
		return fmt.Errorf("it says paid=%t of a forced withdrawal, and the audit's ledger says otherwise", entry.Paid)
	}
	if l.Cutover(f.From) != Never {
		payer.Nonce |= converted | noPlain
	}
	order := Envelope{Root: (&Transaction{Transfers: []Transfer{m.Transfer()}}).leaf(), Steps: 1, Total: entry.Amount}
	l.Records.set(record, append([]byte{StatePaid}, order.Terms()...))
	l.Accounts[f.From] = Account{payer.Balance - entry.Amount - fee, payer.Nonce}
	l.Credit(entry.To, entry.Amount)
	l.Credit(rules.FeeAccount, fee)
	return nil
}
