package ledger

import (
	"errors"
	"fmt"
	"iter"
	"math/bits"

	"harbor.example/kestrel/chain"
)

// A Wallet is an opening balance.
type Wallet struct {
	Address chain.Key
	Balance uint64
}

// An Opening lists a chain's first accounts in order, and stops at an error.
type Opening = iter.Seq2[Wallet, error]

// Wallets returns some slices, end to end, as an Opening.
func Wallets(lists ...[]Wallet) Opening {
	return func(yield func(Wallet, error) bool) {
		for _, wallets := range lists {
			for _, wallet := range wallets {
				if !yield(wallet, nil) {
					return
				}
			}
		}
	}
}

// Checked passes an opening through, and fails at the first wallet that check refuses.
func Checked(opening Opening, check func(Wallet) error) Opening {
	return func(yield func(Wallet, error) bool) {
		for wallet, err := range opening {
			if err == nil {
				err = check(wallet)
			}
			if !yield(wallet, err) || err != nil {
				return
			}
		}
	}
}

// ForNewChain fails at an account that anyone could spend. A chain that has begun keeps its opening, whatever it holds.
func ForNewChain(opening Opening) Opening {
	return Checked(opening, func(wallet Wallet) error {
		if wallet.Address.Forgeable() {
			return fmt.Errorf("anyone can sign for the address %s, and so spend its balance", wallet.Address)
		}
		return nil
	})
}

// ProgressEvery so many accounts is every few seconds.
const ProgressEvery = 5_000_000

// WithProgress tells how many accounts of a long opening have passed, and ends it if that fails.
func WithProgress(opening Opening, tell func(accounts int) error) Opening {
	count := 0
	return Checked(opening, func(Wallet) error {
		count++
		if count%ProgressEvery != 0 || tell == nil {
			return nil
		}
		return tell(count)
	})
}

// withinLimits fails once an opening has more money or more accounts than a ledger can hold.
func withinLimits(opening Opening) Opening {
	var supply, overflow, count uint64
	return Checked(opening, func(wallet Wallet) error {
		supply, overflow = bits.Add64(supply, wallet.Balance, 0)
		switch count++; {
		case overflow != 0:
			return errors.New("the balances add up to more than 18446744073709551615")
		case count > MaxAccounts:
			return fmt.Errorf("there are more than %d accounts", MaxAccounts)
		}
		return nil
	})
}

// Open returns a trunk with the opening's accounts, named at.
func Open(opening Opening, first chain.LedgerRules, at chain.BatchRef) (*State, error) {
	return new(Loader).Open(opening, first, at)
}

// Open is the package's Open, with a loader that has no runs yet.
func (l *Loader) Open(opening Opening, first chain.LedgerRules, at chain.BatchRef) (*State, error) {
	cut := Runs{Total: MaxAccounts, Size: pageLen} // until the end shows how many there are
	var run []byte
	var runs uint64
	for wallet, err := range withinLimits(opening) {
		if err != nil {
			return nil, err
		}
		if len(run) == pageLen*AccountBytes {
			l.SetRun(cut, runs, run)
			run, runs = run[:0], runs+1
		}
		run = chain.AppendAccount(append(run, wallet.Address[:]...), chain.Account{Balance: wallet.Balance})
	}
	cut.Total = runs*pageLen + uint64(len(run)/AccountBytes)
	if cut.Total == 0 {
		return new(Loader).Load(first, at)
	}
	l.SetRun(cut, runs, run)
	return l.Load(first, at)
}

// Root returns the LedgerRoot for a genesis with this opening and fee account.
// It keeps no account in memory, and so only Open notices one that is listed twice.
func Root(opening Opening, feeAccount chain.Key) (chain.Hash, error) {
	cut := Runs{Size: 1 << 10}
	var run []byte
	var hashes []chain.Hash
	endRun := func() {
		hashes, run = append(hashes, chain.MerkleTop(hashRun(run, nameRun(run)), cut.level())), run[:0]
	}
	add := func(wallet Wallet) {
		if uint64(len(run)) == cut.Size*AccountBytes {
			endRun()
		}
		run = chain.AppendAccount(append(run, wallet.Address[:]...), chain.Account{Balance: wallet.Balance})
		cut.Total++
	}
	hasFeeAccount := false
	for wallet, err := range withinLimits(opening) {
		if err != nil {
			return chain.Hash{}, err
		}
		hasFeeAccount = hasFeeAccount || wallet.Address == feeAccount
		add(wallet)
	}
	if !hasFeeAccount {
		add(Wallet{Address: feeAccount})
	}
	endRun()
	return cut.Root(hashes), nil
}
