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

// Wallets returns a slice as an Opening.
func Wallets(wallets []Wallet) Opening {
	return func(yield func(Wallet, error) bool) {
		for _, wallet := range wallets {
			if !yield(wallet, nil) {
				return
			}
		}
	}
}

// Root returns the LedgerRoot for a genesis with this opening and fee account.
func Root(opening Opening, feeAccount chain.Key) (chain.Hash, error) {
	s, err := Open(opening, Rules{FeeAccount: feeAccount}, chain.BatchRef{})
	if err != nil {
		return chain.Hash{}, err
	}
	return s.Root(), nil
}

// Open returns a trunk with the opening's accounts, named at.
func Open(opening Opening, rules Rules, at chain.BatchRef) (*State, error) {
	var loader Loader
	for wallet, err := range opening {
		if err == nil {
			err = loader.add(wallet.Address, chain.Account{Balance: wallet.Balance})
		}
		if err != nil {
			return nil, err
		}
	}
	return loader.Load(rules, at)
}

// A Loader collects a state's accounts in order. The zero value is ready.
type Loader struct {
	addresses column[chain.Key]
	accounts  column[chain.Account]
	supply    uint64
}

func (l *Loader) add(address chain.Key, account chain.Account) error {
	supply, overflow := bits.Add64(l.supply, account.Balance, 0)
	switch {
	case overflow != 0:
		return errors.New("the balances add up to more than 18446744073709551615")
	case l.accounts.len == MaxAccounts:
		return fmt.Errorf("there are more than %d accounts", MaxAccounts)
	}
	l.supply = supply
	l.addresses.push(address)
	l.accounts.push(account)
	return nil
}

// AddRun takes accounts in the form that State.Run gives.
func (l *Loader) AddRun(run []byte) error {
	for ; len(run) >= AccountBytes; run = run[AccountBytes:] {
		if err := l.add(decodeAccount(run)); err != nil {
			return err
		}
	}
	return nil
}

// Load returns the accounts as a trunk named at, and uses the loader up. The fee
// account is opened last if it is not among them.
func (l *Loader) Load(rules Rules, at chain.BatchRef) (*State, error) {
	own := &directory{addresses: l.addresses}
	var err error
	if own.table, err = newTable(&own.addresses, own.addresses.len); err != nil {
		return nil, err
	}
	s := &State{rules: rules, at: at, accounts: l.accounts, shared: &directory{}, own: own}
	if own.find(&rules.FeeAccount) == absent {
		own.add([]chain.Key{rules.FeeAccount})
		s.accounts.push(chain.Account{})
	}
	s.names.resize(s.Len() / chain.LeafAccounts)
	for leaf := range leafCount(s.Len()) {
		s.tree.markDirty(leaf)
	}
	return s, nil
}
