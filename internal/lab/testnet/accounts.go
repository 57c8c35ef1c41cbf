package testnet

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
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
	if p.Genesis.LedgerRoot, err = ledger.Root(p.expected(ledger.ForNewChain(ledger.ReadOpening(file))), p.Genesis.FeeAccount); err != nil {
		return fmt.Errorf("%s: %w", p.accountsPath, err)
	}
	return nil
}

func (p *Plan) writeWallets(w io.Writer) error { return ledger.WriteOpening(w, p.deriveWallets) }

func (p *Plan) wallet(i int) ledger.Wallet {
	return ledger.Wallet{Address: keys.TestWallet(p.Family, i).Public(), Balance: Balance(p.Wallets)}
}

// deriveWallets yields the wallets in order, deriving a chunk at a time on all cores.
func (p *Plan) deriveWallets(yield func(ledger.Wallet, error) bool) {
	const chunkWallets = 1 << 18
	for first := 0; first < p.Wallets; first += chunkWallets {
		chunk := make([]ledger.Wallet, min(chunkWallets, p.Wallets-first))
		cores.Split(len(chunk), func(from, to int) {
			addresses := make([]chain.Key, to-from)
			keys.TestAddresses(p.Family, first+from, addresses)
			for i, address := range addresses {
				chunk[from+i] = ledger.Wallet{Address: address, Balance: Balance(p.Wallets)}
			}
		})
		for _, wallet := range chunk {
			if !yield(wallet, nil) {
				return
			}
		}
		if p.Progress != nil && p.Wallets > chunkWallets {
			fmt.Fprintf(p.Progress, "Derived %d of %d wallets.\n", first+len(chunk), p.Wallets)
		}
	}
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
