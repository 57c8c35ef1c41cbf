package cli

import (
	"errors"
	"strings"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

// knownTestWallets covers those that the manual and a devnet's defaults use.
const knownTestWallets = 1024

// testChainPrefix begins the name of every devnet and testnet.
const testChainPrefix = "kestrel-"

const testKeyWords = "a test wallet's, whose key anyone can derive, so anyone can spend its money"

var errTestPayee = errors.New("nothing was sent, since this is no test chain, and the address is " + testKeyWords + "; to pay it in a rehearsal, add --as-read")

var testWallets = sync.OnceValue(func() map[chain.Key]bool {
	addresses, known := make([]chain.Key, knownTestWallets), map[chain.Key]bool{}
	keys.TestAddresses(keys.DevnetFamily, 0, addresses)
	for _, address := range addresses {
		known[address] = true
	}
	return known
})

func isTestWallet(address chain.Key) bool { return testWallets()[address] }

// notingTestWallets passes opening balances on, and sets found if a test wallet has one. A rehearsal may want that.
func notingTestWallets(wallets ledger.Opening, found *bool) ledger.Opening {
	return func(yield func(ledger.Wallet, error) bool) {
		wallets(func(w ledger.Wallet, err error) bool {
			*found = *found || isTestWallet(w.Address)
			return yield(w, err)
		})
	}
}

// checkNoTestWallet keeps a launched chain's money from a key that is the same on every chain.
func (f *chainFlags) checkNoTestWallet(payee chain.Key, asRead bool) error {
	if cfg, err := f.config(); err == nil && !asRead && !strings.HasPrefix(cfg.Genesis.Name, testChainPrefix) && isTestWallet(payee) {
		return errTestPayee
	}
	return nil
}
