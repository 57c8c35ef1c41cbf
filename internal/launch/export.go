package launch

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// An addressCheck returns what is wrong with any of some addresses.
type addressCheck func([]chain.Key) []error

// readExport reads balances as a database writes them. It takes 40 bytes for each account, where a sheet takes over ten times that.
func readExport(r io.Reader, check addressCheck, progress Progress) (ledger.Opening, error) {
	// Addresses are even in their first byte, so each list is short enough to grow, and is sorted on a core of its own.
	var byFirstByte [256][]ledger.Wallet
	unchecked := make([]chain.Key, 0, 1<<18)
	for wallet, err := range progress.of("Read", ledger.ReadPlain(r)) {
		if err == nil && len(unchecked) == cap(unchecked) {
			err, unchecked = cmp.Or(check(unchecked)...), unchecked[:0]
		}
		if err != nil {
			return nil, err
		}
		unchecked = append(unchecked, wallet.Address)
		byFirstByte[wallet.Address[0]] = append(byFirstByte[wallet.Address[0]], wallet)
	}
	if err := cmp.Or(check(unchecked)...); err != nil {
		return nil, err
	}
	var sorting errgroup.Group
	sorting.SetLimit(runtime.GOMAXPROCS(0))
	var mu sync.Mutex
	sorted := 0
	for _, wallets := range byFirstByte {
		sorting.Go(func() error {
			err := sortDistinct(wallets)
			mu.Lock()
			defer mu.Unlock()
			if sorted += len(wallets); progress != nil && sorted%ledger.ProgressEvery < len(wallets) {
				progress("Sorted", sorted-sorted%ledger.ProgressEvery)
			}
			return err
		})
	}
	return ledger.Wallets(byFirstByte[:]...), sorting.Wait()
}

var errNoChecksum = errors.New("it has no checksum in its capital letters, so a slip would go unnoticed; get it from its holder with them, or check every digit and add --as-read")

// refuseExport goes by a file's first row. An export is all in small letters, and so has no checksums.
func refuseExport(r io.Reader) error {
	for _, notPlain := range ledger.ReadPlain(r) {
		if notPlain == nil {
			return fmt.Errorf("the first address: %w", errNoChecksum)
		}
	}
	return nil
}

func sortDistinct(wallets []ledger.Wallet) error {
	slices.SortFunc(wallets, func(a, b ledger.Wallet) int { return a.Address.Compare(b.Address) })
	for i := 1; i < len(wallets); i++ {
		if wallets[i].Address == wallets[i-1].Address {
			return fmt.Errorf("the address %s is on two lines; give each one row", wallets[i].Address)
		}
	}
	return nil
}

// Progress is told how long work on many accounts goes, as a verb and a count. It may be nil.
type Progress func(done string, accounts int)

func (p Progress) of(done string, opening ledger.Opening) ledger.Opening {
	if p == nil {
		return opening
	}
	return ledger.WithProgress(opening, func(accounts int) error {
		p(done, accounts)
		return nil
	})
}
