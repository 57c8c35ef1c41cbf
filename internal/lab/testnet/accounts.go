package testnet

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

// WriteAccounts derives the wallets into a file in dir, and completes the genesis
// with their root. If shared is not empty the file goes there, or is reused from
// there, and the homes name it instead of holding it.
func (p *Plan) WriteAccounts(dir, shared string) (err error) {
	if p.accountsPath, p.accountsShared = filepath.Join(dir, home.AccountsFile), shared != ""; p.accountsShared {
		if p.accountsPath, err = filepath.Abs(shared); err != nil {
			return err
		}
	}
	if err := disk.MakeFolder(dir, 0o755); err != nil {
		return err
	}
	if _, err := os.Stat(p.accountsPath); errors.Is(err, os.ErrNotExist) {
		if err := wholefile.Write(p.accountsPath, 0o644, p.writeWallets); err != nil {
			return err
		}
	}
	file, err := os.Open(p.accountsPath)
	if err != nil {
		return err
	}
	defer file.Close()
	opening := ledger.WithProgress(ledger.ReadOpening(file), p.showProgress)
	if p.Genesis.LedgerRoot, err = ledger.Root(p.expected(ledger.ForNewChain(opening)), p.Genesis.FeeAccount); err != nil {
		return fmt.Errorf("%s: %w", p.accountsPath, err)
	}
	return nil
}

// mostListed wallets take 800 MB as text. More are only described in the accounts file, and each node derives them.
const mostListed = 10_000_000

// AccountsBytes is about the size of the accounts file for so many wallets.
func AccountsBytes(wallets int) int {
	if wallets > mostListed {
		return 0
	}
	return 80 * wallets
}

func (p *Plan) writeWallets(w io.Writer) error {
	wallets := ledger.TestWallets{Family: p.Family, Count: p.Wallets, Balance: Balance(p.Wallets)}
	if p.Wallets > mostListed {
		return wallets.Write(w)
	}
	return ledger.WriteOpening(w, wallets.Derive)
}

func (p *Plan) wallet(i int) ledger.Wallet {
	return ledger.Wallet{Address: keys.TestWallet(p.Family, i).Public(), Balance: Balance(p.Wallets)}
}

func (p *Plan) showProgress(wallets int) error {
	if p.Progress != nil {
		fmt.Fprintf(p.Progress, "Hashed %d of %d wallets.\n", wallets, p.Wallets)
	}
	return nil
}

// expected passes an opening through, and fails if it was made for another family or count.
func (p *Plan) expected(opening ledger.Opening) ledger.Opening {
	return func(yield func(ledger.Wallet, error) bool) {
		count, same := 0, true
		for wallet, err := range opening {
			if !yield(wallet, err) || err != nil {
				return
			}
			if count == 0 || count == p.Wallets-1 {
				same = same && wallet == p.wallet(count)
			}
			count++
		}
		if !same || count != p.Wallets {
			yield(ledger.Wallet{}, fmt.Errorf("it does not hold the %d wallets of the family %q; remove it or name another file", p.Wallets, p.Family))
		}
	}
}
