package launch

import (
	"bufio"
	"bytes"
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
	"harbor.example/kestrel/keys"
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

// checkChecksums takes a file that readExport has read.
func checkChecksums(path string, export io.Reader) error {
	lines := bufio.NewScanner(export)
	for line := 1; lines.Scan(); line++ {
		var address chain.Key
		if text, _, _ := bytes.Cut(lines.Bytes(), []byte{','}); address.UnmarshalText(text) == nil && !keys.HasChecksum(string(text), address) {
			return fmt.Errorf("%s: line %d: address: %.20q: %w", path, line, text, errNoChecksum)
		}
	}
	return lines.Err()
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
