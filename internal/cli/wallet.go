package cli

import (
	"errors"
	"fmt"
	"os"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

type walletCommand struct {
	New     walletNewCommand     `cmd:"" help:"Make a key file."`
	Address walletAddressCommand `cmd:"" help:"Print a key file's address."`
	Pay     walletPayCommand     `cmd:"" help:"Pay, and wait for a proven outcome."`
	Balance walletBalanceCommand `cmd:"" help:"Show an account's final and committed balances."`
	Receipt walletReceiptCommand `cmd:"" help:"Show a payment's proven outcome."`
	History walletHistoryCommand `cmd:"" help:"List the payments to and from an account, newest first."`
}

// walletFlags are those of every wallet command.
type walletFlags struct {
	Key  string `type:"path" default:"wallet.toml" env:"KESTREL_KEY" placeholder:"FILE" help:"The wallet's key file (default wallet.toml)."`
	JSON bool   `help:"Print JSON."`
}

func (f *walletFlags) key() (*keys.Private, error) {
	key, err := keyfile.Read(f.Key)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("there is no key file %s; name one with --key, or make one with 'kestrel wallet new'", f.Key)
	}
	return key, err
}

// address returns the given one, or else the wallet's own.
func (f *walletFlags) address(given *chain.Key) (chain.Key, error) {
	if given != nil {
		return *given, nil
	}
	key, err := f.key()
	if err != nil {
		return chain.Key{}, err
	}
	return key.Public(), nil
}

func (f *walletFlags) printAddress(key *keys.Private) error {
	if f.JSON {
		return printJSON(map[string]chain.Key{"address": key.Public()})
	}
	_, err := fmt.Println(key.Public())
	return err
}

type walletNewCommand struct {
	walletFlags
	TestWallet *uint32 `placeholder:"N" help:"Use the key of a devnet's funded wallet N, which anyone can derive."`
}

func (c *walletNewCommand) Run() error {
	key := keys.Generate()
	if c.TestWallet != nil {
		key = keys.TestWallet(keys.DevnetFamily, int(*c.TestWallet))
	}
	// Claiming the name first means that no key is ever overwritten, not even by a second run at once.
	claim, err := os.OpenFile(c.Key, os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s already exists; name another file with --key", c.Key)
	} else if err != nil {
		return err
	}
	claim.Close()
	if err := home.WriteKey(c.Key, key); err != nil {
		return errors.Join(err, os.Remove(c.Key))
	}
	fmt.Fprintf(os.Stderr, "Wrote %s. Whoever reads it can spend the wallet's money, and nobody can without it.\n", c.Key)
	return c.printAddress(key)
}

type walletAddressCommand struct{ walletFlags }

func (c *walletAddressCommand) Run() error {
	key, err := c.key()
	if err != nil {
		return err
	}
	return c.printAddress(key)
}
