package chain

import (
	"cmp"
	"errors"
	"fmt"
	"math"
)

const (
	// DefaultOrderTable is how many orders the ledger remembers unless the rules say otherwise.
	DefaultOrderTable = 1 << 24
	// DefaultNewAccounts is how many accounts may open in a second unless the rules say otherwise.
	DefaultNewAccounts = 1000

	// MaxFee lets a fee and an opening fee add up within 64 bits.
	MaxFee = math.MaxInt64
	// MaxBatchLimit holds two seconds at 500,000 payments a second, and keeps a batch under 170 MB.
	MaxBatchLimit = 1 << 20
	// MaxOrderTable holds 20 minutes at over 800,000 orders a second, in about 30 GB.
	MaxOrderTable = 1 << 30
	// MaxNewAccounts is more than a chain can pay in a second, and so stands for no ration.
	MaxNewAccounts = 1 << 20
)

// LedgerRules are the rules that batches are made under. They change between one batch and the next.
type LedgerRules struct {
	// Fee is what each payment that pays gives to FeeAccount.
	Fee        uint64 `json:"fee,string"`
	FeeAccount Key    `json:"fee_account"`
	// OpeningFee is what a payment gives besides Fee if its payee has no account yet.
	OpeningFee uint64 `json:"opening_fee,string"`
	// NewAccounts is how many accounts may open in a second, over a long time.
	NewAccounts int `json:"new_accounts"`
	// MaxBatch is the most payments that one batch may hold.
	MaxBatch int `json:"max_batch"`
	// OrderTable is how many orders the ledger remembers.
	OrderTable int `json:"order_table"`
}

// LedgerRules returns the rules of the chain's first batch, with the defaults filled in.
func (g *Genesis) LedgerRules() LedgerRules {
	return LedgerRules{
		Fee: g.Fee, FeeAccount: g.FeeAccount, NewAccounts: DefaultNewAccounts,
		MaxBatch: g.MaxBatch, OrderTable: cmp.Or(g.OrderTable, DefaultOrderTable),
	}
}

// Check refuses rules that no chain can run on.
func (r LedgerRules) Check() error {
	var account error
	if r.FeeAccount.Forgeable() {
		account = fmt.Errorf("fee_account is %s, which anyone could spend from; want a wallet's address", r.FeeAccount)
	}
	return errors.Join(
		ruleBetween("fee", r.Fee, 0, MaxFee),
		account,
		ruleBetween("opening_fee", r.OpeningFee, 0, MaxFee),
		ruleBetween("new_accounts", r.NewAccounts, 1, MaxNewAccounts),
		ruleBetween("max_batch", r.MaxBatch, 1, MaxBatchLimit),
		ruleBetween("order_table", r.OrderTable, 1, MaxOrderTable),
	)
}

func ruleBetween[N int | uint64](name string, value, least, most N) error {
	if value < least || value > most {
		return fmt.Errorf("%s is %d; want %d to %d", name, value, least, most)
	}
	return nil
}

// Charge returns all the fees that a payment with some result has paid.
func (r LedgerRules) Charge(result Result) uint64 {
	return [...]uint64{Paid: r.Fee, PaidOpening: r.Fee + r.OpeningFee}[result]
}

// ChargeOf is Charge for any entry of a batch.
func (r LedgerRules) ChargeOf(entry *Payment, result Result) uint64 {
	if kind := entry.Kind(); (kind.Moves() && kind != KindForced) || kind == KindSpare {
		return 0
	}
	return r.Charge(result)
}

// PaysFeesTo reports whether an address is paid fees, which no history lists.
func (r LedgerRules) PaysFeesTo(address Key) bool {
	return address == r.FeeAccount && r.Charge(PaidOpening) > 0
}

// A LedgerChange is a change of the ledger's rules that the anchor's log has enacted.
type LedgerChange struct {
	// Number is at least 1, and rises from each change to the next.
	Number uint64 `json:"number"`
	// Date is the earliest time of the batch that makes the change.
	Date Time `json:"date"`
	// Rules are whole, and not only those that differ.
	Rules LedgerRules `json:"rules"`
}
