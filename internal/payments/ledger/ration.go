package ledger

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// PaidPerOverdraft is how many payments that pay earn room for one that fails.
const PaidPerOverdraft = 16

// NoRoom is the Openings of a proposer whose ledger fills its memory. No overdrawn ration is as low.
const NoRoom = -1 << 20

// A Ration is how many more payments may fail, and so pay no fee, and how many may open an account.
// It is a proposer's policy for what it takes from one source. A batch is valid without it.
type Ration struct {
	Overdrafts, Openings int
	paid                 int
}

// IsFull reports that it takes no lasting records either.
func (r *Ration) IsFull() bool { return r.Openings <= NoRoom }

// Admits spends the ration on a payment, if it needs any. A nil ration admits all.
func (r *Ration) Admits(pays, opens bool) bool {
	switch {
	case r == nil:
		return true
	case !pays:
		return spend(&r.Overdrafts)
	case opens && !spend(&r.Openings):
		return false
	}
	r.paid++
	if r.paid%PaidPerOverdraft == 0 {
		r.Overdrafts++
	}
	return true
}

func spend(left *int) bool {
	if *left <= 0 {
		return false
	}
	*left--
	return true
}

// Payees counts those that a payment or a transaction names, with any repeats.
func Payees(p *chain.Payment) int {
	if p.Attached == nil {
		return 1
	}
	return len(tx.Of(p).Transfers())
}

// Payee returns one of a transaction's.
func Payee(handle *chain.Payment, i int) *chain.Key { return &tx.Of(handle).Transfers()[i].To }
