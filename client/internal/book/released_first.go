package book

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/sharedlog"
)

// A releasedRow is a line of a payroll's own file, from before wallets had a book. Twin counts the rows on the same terms before it.
type releasedRow struct {
	Twin    int            `json:"twin"`
	Payment chain.Payment  `json:"payment"`
	Receipt *chain.Receipt `json:"receipt"`
}

// readBeforeBooks returns the payrolls of such a wallet as a book's page. Its other payments had no IDs, so no order can ask for them again.
func readBeforeBooks(stem string) ([]releasedPage, error) {
	marks, _, err := sharedlog.New[struct {
		Name string   `json:"name"`
		Rows []uint64 `json:"fingerprints"`
	}](stem + "payrolls").Read()
	if err != nil {
		return nil, err
	}
	names, planned := map[string]string{}, map[string]int{}
	for _, mark := range marks {
		sum := sha256.Sum256([]byte(mark.Name))
		names[fmt.Sprintf("payroll-%x", sum[:12])] = mark.Name
		planned[mark.Name] += len(mark.Rows)
	}
	folder, err := os.ReadDir(filepath.Dir(stem))
	p := releasedPage{Sources: map[string]string{}}
	for _, found := range folder {
		file, ours := strings.CutPrefix(found.Name(), filepath.Base(stem))
		if !ours || !strings.HasPrefix(file, "payroll-") || filepath.Ext(file) != "" {
			continue
		}
		rows, _, err := sharedlog.New[releasedRow](stem + file).Read()
		if err != nil {
			return nil, err
		}
		name := cmp.Or(names[file], file) // one that the list has lost goes by its file's name
		if p.addRows(name, rows) >= planned[name] {
			p.Sources[name] = ""
		}
	}
	return []releasedPage{p}, err
}

// addRows returns how many different terms the rows have.
func (p *releasedPage) addRows(payroll string, rows []releasedRow) int {
	latest, different := map[string]releasedRow{}, map[Terms]bool{}
	for _, row := range rows {
		latest[NewRow(payroll, 0, TermsOf(&row.Payment), row.Twin).Key], different[TermsOf(&row.Payment)] = row, true
	}
	for _, row := range slices.SortedFunc(maps.Values(latest), func(a, b releasedRow) int { return cmp.Compare(a.Payment.Nonce, b.Payment.Nonce) }) {
		state := Sent
		switch r := row.Receipt; {
		case r == nil:
		case r.Status.Paid():
			state = Paid
		case r.Reason == chain.ReasonInsufficientFunds:
			state = Dropped
		default:
			state = Lapsed
		}
		e := NewRow(payroll, 0, TermsOf(&row.Payment), row.Twin).with(state, &row.Payment, row.Receipt)
		e.Number = uint64(len(p.Orders))
		p.Orders = append(p.Orders, &releasedEntry{Entry: *e})
	}
	return len(different)
}
