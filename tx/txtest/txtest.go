// Package txtest signs transactions for tests. It panics on one that is malformed.
package txtest

import (
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// A Payer signs for its own account, with the longest life and no limit on the fee.
type Payer struct {
	Chain  chain.Hash
	Signer chain.Signer
}

// Envelope returns a lasting order's, for a test to change.
func (p Payer) Envelope(id string, since uint64) tx.Envelope {
	return tx.Envelope{
		Chain: p.Chain, Payer: tx.Authority{Account: p.Signer.Public()}, ID: tx.HashID(id),
		Since: since, Expiry: since + tx.MaxLife, MaxFee: math.MaxUint64,
	}
}

// Pay signs a lasting order.
func (p Payer) Pay(id string, since uint64, transfers ...tx.Transfer) *tx.Signed {
	return p.One(p.Envelope(id, since), tx.Step{Transfers: transfers})
}

// PayMade signs an order with a made ID, whose since is its date.
func (p Payer) PayMade(id string, date uint64, transfers ...tx.Transfer) *tx.Signed {
	e := p.Envelope(id, date)
	e.Date, e.Made = date, true
	return p.One(e, tx.Step{Transfers: transfers})
}

// PayDated signs an order with a caller's ID and a date.
func (p Payer) PayDated(id string, date, since uint64, transfers ...tx.Transfer) *tx.Signed {
	e := p.Envelope(id, since)
	e.Date = date
	return p.One(e, tx.Step{Transfers: transfers})
}

// Cancel signs that of a lasting order.
func (p Payer) Cancel(id string, since uint64) *tx.Signed {
	return p.One(p.Envelope(id, since), tx.Step{Cancel: true})
}

// Payroll signs all the steps of one.
func (p Payer) Payroll(name string, since uint64, rows []tx.Transfer) []*tx.Signed {
	return Sign(p.Envelope(name, since), tx.PayrollSteps(rows), p.Signer)
}

// One signs an order of one step.
func (p Payer) One(e tx.Envelope, step tx.Step) *tx.Signed {
	return Sign(e, []tx.Step{step}, p.Signer)[0]
}

// Sign returns the transaction of each step.
func Sign(e tx.Envelope, steps []tx.Step, signers ...chain.Signer) (all []*tx.Signed) {
	d, err := tx.NewDraft(e, steps...)
	check(err)
	for _, signer := range signers {
		check(d.Sign(signer))
	}
	for i := range steps {
		t, err := d.Step(i)
		check(err)
		all = append(all, t)
	}
	return all
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
