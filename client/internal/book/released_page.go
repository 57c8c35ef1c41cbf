package book

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// Wallets that paid by nonce kept other files in the same folder. Those are read, and never changed.

// A releasedPage is a line of such a wallet's book.
type releasedPage struct {
	Orders    []*releasedEntry `json:"orders"`
	Withdrawn []string         `json:"withdrawn"`
	Strangers []struct {
		Payment   chain.Payment  `json:"payment"`
		Receipt   *chain.Receipt `json:"receipt"`
		Unrelated bool           `json:"unrelated"`
	} `json:"strangers"`
	Compared  uint64            `json:"compared"`
	Accounted []uint64          `json:"accounted"`
	Sources   map[string]string `json:"sources"`
}

type releasedEntry struct {
	Entry
	// AlsoIn names the later payrolls that skipped a row as the same debt, and ReplacedIn those in which another order took over its row.
	AlsoIn        []string          `json:"also_in"`
	ReplacedIn    []string          `json:"replaced_in"`
	RowReferences map[string]uint64 `json:"row_references"`
	CalledOff     bool              `json:"called_off"`
	// Foreign marks a payment that was signed elsewhere, and Recalled a cancel that was to end only the payment.
	Foreign  bool `json:"foreign"`
	Recalled bool `json:"recalled"`
}

// converted returns the entries that stand for a released order: itself, unless it is a row, and a row for each payroll that has it.
func (r *releasedEntry) converted(twins map[string]int) (entries []*Entry) {
	e := r.Entry
	switch e.Number = 0; {
	case e.State == "held":
		e.State = Recorded
	case e.State == Cancelling && r.Recalled:
		e.State = Sent
	case r.CalledOff:
		e.State = Cancelled
	}
	if e.State.Live() {
		e.Former, e.FormerCancel = e.Payment, e.State == Cancelling
	}
	if e.Payroll == "" {
		entries = append(entries, &e)
	}
	for _, name := range append([]string{e.Payroll}, r.AlsoIn...) {
		if name == "" || slices.Contains(r.ReplacedIn, name) {
			continue
		}
		t := e.Terms()
		if reference, differs := r.RowReferences[name]; differs {
			t.Reference = reference
		}
		first := NewRow(name, 0, t, 0).Key
		row := NewRow(name, 0, t, twins[first]).with(e.State, e.Payment, e.Receipt)
		if row.Former, row.FormerCancel, row.Certified = e.Former, e.FormerCancel, e.Certified; name != e.Payroll && e.State != Paid {
			row.State, row.Certified = Cancelled, nil // it was skipped for another's order, so it must not become a second one unasked
		}
		entries, twins[first] = append(entries, row), twins[first]+1
	}
	return entries
}
