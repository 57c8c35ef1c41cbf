package migrate

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

// Shown is what plain payments have done under one ID or name.
type Shown struct {
	// Fate is that of the single order, and Paid what it paid.
	Fate Fate         `json:"fate"`
	Paid *tx.Transfer `json:"paid,omitempty"`
	// IsPayroll says that a payroll of that name has begun.
	IsPayroll bool `json:"is_payroll"`
	// Whole is false if the key has payments that nothing shows or explains, so that Owed proves nothing.
	Whole bool `json:"whole"`
}

// Show signs nothing. placed is the order's date, or 0.
func (m *Migration) Show(ctx context.Context, id string, placed uint64) (Shown, error) {
	p, err := m.gatherNow(ctx)
	if err != nil {
		return Shown{}, err
	}
	var e ending
	for _, spelling := range p.spellings(id) {
		e = e.or(p.byLedger(chain.Order{Payer: p.payer, ID: spelling, Placed: placed}.Key()))
	}
	for i := range p.debts {
		if d := &p.debts[i]; d.Payroll == "" && d.Placed == placed && client.PlainID(d.ID) == client.PlainID(id) {
			e = e.or(p.ofSingle(d))
		}
	}
	shown := Shown{Fate: e.fate, IsPayroll: p.payroll(id, placed).hasBegun(), Whole: p.lacking == 0 && len(p.unowned) == 0}
	if e.fate == Paid {
		shown.Paid = new(e.transfer())
	}
	return shown, nil
}

// spellings returns those that an ID or a name may have been signed under. Format 5 signed what it was given.
func (b *books) spellings(given string) []string {
	plain := client.PlainID(given)
	all := []string{plain, given, strings.TrimSpace(given), norm.NFD.String(plain)}
	for _, d := range b.debts {
		if d.Payroll != "" && !slices.Contains(all, d.Payroll) && client.PlainID(d.Payroll) == plain {
			all = append(all, d.Payroll)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}
