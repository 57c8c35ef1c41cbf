package migrate

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
)

// A nonceOrder is in the book of a Go wallet that paid by nonce: formats 3 and 4.
type nonceOrder struct {
	debt
	Number  uint64         `json:"number"`
	Receipt *chain.Receipt `json:"receipt"`
	// AlsoIn names the later payrolls that skipped a row as the same debt, and ReplacedIn those in which another order took over its row.
	AlsoIn        []string          `json:"also_in"`
	ReplacedIn    []string          `json:"replaced_in"`
	RowReferences map[string]uint64 `json:"row_references"`
	CalledOff     bool              `json:"called_off"`
	// Foreign marks a payment that was signed elsewhere, and Recalled a cancel that was to end only the payment.
	Foreign  bool `json:"foreign"`
	Recalled bool `json:"recalled"`
}

func (b *books) readNonceBook(path string) error {
	pages, version, err := readLog[struct {
		Orders    []*nonceOrder `json:"orders"`
		Withdrawn []string      `json:"withdrawn"`
		noncePage
	}](path)
	latest, compared := map[string]*nonceOrder{}, uint64(0)
	for _, p := range pages {
		for _, o := range p.Orders {
			latest[o.ID] = o
		}
		for _, id := range p.Withdrawn {
			delete(latest, id)
		}
		compared = max(compared, b.noteNonces(p.noncePage, version == "4"))
	}
	twins := map[debt]int{}
	for _, o := range slices.SortedFunc(maps.Values(latest), func(a, b *nonceOrder) int { return cmp.Compare(a.Number, b.Number) }) {
		if !o.Foreign {
			b.noteUser(o.Payment, o.Receipt)
			b.noteEnded(&o.debt, compared)
			b.debts = append(b.debts, o.debts(twins)...)
		}
	}
	return err
}

// debts returns the order, unless it is a row, and a row for each payroll that has it.
func (o *nonceOrder) debts(twins map[debt]int) (debts []debt) {
	if o.State == "cancelling" && o.Recalled {
		o.State = "sent"
	} else if o.CalledOff {
		o.State = "cancelled"
	}
	if o.Payroll == "" {
		debts = append(debts, o.debt)
	}
	for _, name := range append([]string{o.Payroll}, o.AlsoIn...) {
		if name == "" || slices.Contains(o.ReplacedIn, name) {
			continue
		}
		row := o.debt
		if reference, differs := o.RowReferences[name]; differs {
			row.Reference = reference
		}
		if name != o.Payroll && o.State != "paid" {
			row.State = "cancelled" // it was skipped for another's order, so it must not become a second one unasked
		}
		equal := debt{Payroll: name, terms: row.terms}
		row.Payroll, row.Twin = name, twins[equal]
		debts, twins[equal] = append(debts, row), twins[equal]+1
	}
	return debts
}

// readPayrollFiles reads format 2, which had a file for each payroll. Its other payments had no IDs, as in format 1.
func (b *books) readPayrollFiles(stem string, files []string) error {
	listed, _, err := readLog[struct{ Name string }](stem + "payrolls")
	if err != nil {
		return err
	}
	names := map[string]string{}
	for _, payroll := range listed {
		sum := sha256.Sum256([]byte(payroll.Name))
		names[fmt.Sprintf("payroll-%x", sum[:12])] = payroll.Name
	}
	for _, file := range files {
		if !strings.HasPrefix(file, "payroll-") {
			continue
		} else if names[file] == "" {
			return fmt.Errorf("%spayrolls does not name the payroll in %s; put a backup in its place, or move both away to do without them", stem, file)
		} else if err := b.readPayrollFile(stem+file, names[file]); err != nil {
			return err
		}
	}
	return nil
}

func (b *books) readPayrollFile(path, name string) error {
	rows, _, err := readLog[struct {
		Twin    int            `json:"twin"`
		Payment chain.Payment  `json:"payment"`
		Receipt *chain.Receipt `json:"receipt"`
	}](path)
	latest := map[row]debt{}
	for _, r := range rows {
		d := debt{Payroll: name, terms: termsOf(&r.Payment), Twin: r.Twin, State: "sent", Payment: &r.Payment}
		if r.Receipt != nil && r.Receipt.Status == chain.StatusFinal {
			d.State = "paid"
		} else if r.Receipt != nil && r.Receipt.Status.Settled() {
			d.State = "lapsed"
		}
		latest[row{d.terms, d.Twin}] = d
		b.noteUser(d.Payment, r.Receipt)
	}
	b.debts = slices.AppendSeq(b.debts, maps.Values(latest))
	return err
}
