package launch

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/sheet"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

const (
	// leastExportBytes is more rows than a spreadsheet holds.
	leastExportBytes = 128 << 20
	// maxSheetBytes is about 50 million accounts.
	maxSheetBytes = 4 << 30
)

var balanceColumns = []sheet.Column{
	{Names: []string{"address", "account", "wallet", "public key", "key", "to"}},
	{Names: []string{"balance", "opening balance", "opening_balance", "amount"}, Amount: true},
}

type balanceRow struct {
	ledger.Wallet
	line  int
	cells []string
	err   error
}

// ReadBalances reads a file of opening balances. The result is in the order of
// the addresses, so that the order of the rows makes no difference to the chain. Each address needs its checksum.
func ReadBalances(path string, progress Progress) (_ ledger.Opening, ignored []string, err error) {
	return readBalances(path, keys.CheckPayees, false, progress)
}

// ReadBalancesAsRead is ReadBalances for addresses that may have no checksums.
func ReadBalancesAsRead(path string, progress Progress) (_ ledger.Opening, ignored []string, err error) {
	return readBalances(path, keys.CheckPayees, true, progress)
}

// ReadBalancesToCompare is ReadBalances for Opens. It does not check that an export's addresses
// are points of the curve, which is most of the work, and which Assemble's reading has done.
func ReadBalancesToCompare(path string, progress Progress) (_ ledger.Opening, ignored []string, err error) {
	return readBalances(path, func([]chain.Key) []error { return nil }, true, progress)
}

func readBalances(path string, check addressCheck, asRead bool, progress Progress) (_ ledger.Opening, ignored []string, err error) {
	if info, err := os.Stat(path); err == nil && info.Size() >= leastExportBytes {
		file, err := os.Open(path)
		if err != nil {
			return nil, nil, err
		}
		defer file.Close()
		if err := refuseExport(io.NewSectionReader(file, 0, info.Size())); err != nil && !asRead {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		if opening, err := readExport(file, check, progress); err == nil {
			return opening, nil, nil
		} else if !errors.Is(err, ledger.ErrNotPlain) || info.Size() > maxSheetBytes {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	wallets, ignored, err := readSheet(path, asRead)
	return ledger.Wallets(wallets), ignored, err
}

func readSheet(path string, asRead bool) (wallets []ledger.Wallet, ignored []string, err error) {
	table, err := sheet.ReadFile(path, maxSheetBytes, balanceColumns...)
	if err != nil {
		return nil, nil, err
	}
	var problems sheet.Problems
	var rows []balanceRow
	var statedTotal *sheet.Row
	for row, err := range table.Rows() {
		if err != nil {
			problems.Add(err)
		} else if statedTotal == nil && row.IsTotal {
			statedTotal = &row
		} else {
			rows = append(rows, balanceRow{line: row.Line, cells: row.Cells})
		}
	}
	// A total that matches settles every doubt, unless it can be misread as the rows can.
	if statedTotal == nil || slices.ContainsFunc(table.Doubts(), func(doubt sheet.Note) bool { return doubt.Line == statedTotal.Line }) {
		problems.AddDoubts(table)
	}
	// Checking that an address is a point of the curve is most of the work.
	cores.Split(len(rows), func(from, to int) {
		for i := from; i < to; i++ {
			rows[i].parse(asRead)
		}
	})
	rows = slices.DeleteFunc(rows, func(row balanceRow) bool { return problems.Add(row.err) })
	slices.SortFunc(rows, func(a, b balanceRow) int { return cmp.Or(a.Address.Compare(b.Address), a.line-b.line) })
	var total, overflow uint64
	for i, row := range rows {
		if i > 0 && row.Address == rows[i-1].Address {
			problems.Add(fmt.Errorf("line %d: the address is also on line %d; give each one row", row.line, rows[i-1].line))
		}
		total, overflow = bits.Add64(total, row.Balance, 0)
		if overflow != 0 {
			return nil, nil, fmt.Errorf("%s: the balances add up to more than 18,446,744,073,709,551,615", path)
		}
		wallets = append(wallets, row.Wallet)
	}
	if err := problems.Err(path); err != nil {
		return nil, nil, err
	}
	if len(wallets) == 0 {
		return nil, nil, fmt.Errorf("%s has no rows below its header", path)
	}
	if statedTotal != nil {
		if stated, err := sheet.Number(statedTotal.Cells[1]); err != nil || stated != total {
			return nil, nil, fmt.Errorf("%s: line %d gives a total of %.40q, but the rows add up to %d", path, statedTotal.Line, statedTotal.Cells[1], total)
		}
	}
	return wallets, table.Ignored, nil
}

func (r *balanceRow) parse(asRead bool) {
	var holder keys.Payee
	badAddress := holder.UnmarshalText([]byte(r.cells[0]))
	address, unchecked := holder.Key(keys.AsRead(asRead))
	if badAddress == nil && unchecked != nil {
		badAddress = errNoChecksum
	}
	balance, badBalance := sheet.Number(r.cells[1])
	if badAddress != nil {
		r.err = fmt.Errorf("line %d: address: %.20q: %w", r.line, r.cells[0], badAddress)
	} else if badBalance != nil {
		r.err = fmt.Errorf("line %d: balance: %w", r.line, badBalance)
	}
	r.Address, r.Balance, r.cells = address, balance, nil
}
