package cli

import (
	"errors"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

// knownTestWallets covers those that the manual and a devnet's defaults use.
const knownTestWallets = 1024

// testChainPrefix begins the name of every devnet and testnet.
const testChainPrefix = "kestrel-"

const testKeyWords = "a test wallet's, whose key anyone can derive, so anyone can spend its money"

var errTestPayee = errors.New("nothing was sent, since this is no test chain, and the address is " + testKeyWords)

func isTestWallet(address chain.Key) bool {
	known := make([]chain.Key, knownTestWallets)
	keys.TestAddresses(keys.DevnetFamily, 0, known)
	return slices.Contains(known, address)
}

// checkNoTestWallet keeps a launched chain's money from a key that is the same on every chain.
func (f *chainFlags) checkNoTestWallet(payee chain.Key) error {
	if cfg, err := f.config(); err == nil && !strings.HasPrefix(cfg.Genesis.Name, testChainPrefix) && isTestWallet(payee) {
		return errTestPayee
	}
	return nil
}
