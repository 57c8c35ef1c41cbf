package migrate

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/tomlfile"
)

const exportFormat = "kestrel-book-export/1"

// An export is what the TypeScript library's exportBook makes of any of its books.
type export struct {
	Format  string     `json:"format"`
	Chain   chain.Hash `json:"chain"`
	Account chain.Key  `json:"account"`
	Orders  []struct {
		ID string `json:"id"`
		debt
	} `json:"orders"`
	Records []struct {
		Key     struct{ Series, Number wholeNumber } `json:"key"`
		Outcome chain.Outcome                        `json:"outcome"`
	} `json:"records"`
	Nonces []wholeNumber `json:"nonces"`
}

// A wholeNumber may be in quotes.
type wholeNumber uint64

func (n *wholeNumber) UnmarshalJSON(text []byte) error {
	var digits json.Number
	if err := json.Unmarshal(text, &digits); err != nil {
		return err
	}
	value, err := strconv.ParseUint(digits.String(), 10, 64)
	*n = wholeNumber(value)
	return err
}

func (b *books) readExport(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var e export
	if err := json.Unmarshal(tomlfile.Plain(text), &e); err != nil {
		return fmt.Errorf("%s is neither a wallet's folder nor a book that the TypeScript library has exported: %w", path, err)
	} else if e.Format != exportFormat {
		return fmt.Errorf("%s has the format %.40q; want %q, as the TypeScript library exports it", path, e.Format, exportFormat)
	} else if e.Chain != b.chainID || e.Account != b.payer {
		return fmt.Errorf("%s: %w, but one of %s on the chain %s", path, errNoBook, e.Account, e.Chain)
	}
	for _, o := range e.Orders {
		o.debt.ID = o.ID
		b.debts = append(b.debts, o.debt)
	}
	for _, r := range e.Records {
		b.records = append(b.records, chain.OrderRecord{Key: chain.OrderKey{Series: uint32(r.Key.Series), Number: uint64(r.Key.Number)}, Outcome: r.Outcome})
	}
	for _, nonce := range e.Nonces {
		b.nonces[uint64(nonce)] = true
	}
	return nil
}
