package cli

import (
	"errors"
	"fmt"
	"os"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/keys"
)

type walletCommand struct {
	New        walletNewCommand        `cmd:"" group:"Keys:" help:"Make a key file."`
	Address    walletAddressCommand    `cmd:"" group:"Keys:" help:"Print a key file's address."`
	Passphrase walletPassphraseCommand `cmd:"" group:"Keys:" help:"Set, change or remove a key file's passphrase."`
	Migrate    walletMigrateCommand    `cmd:"" group:"Keys:" help:"Move a key on from an earlier release, so that none of its old debts pays again."`

	ID       walletIDCommand       `cmd:"" group:"Paying:" name:"id" help:"Print an ID for a new order. Store it with the debt, and repeats pay once."`
	Pay      walletPayCommand      `cmd:"" group:"Paying:" help:"Pay, and wait for a proven outcome."`
	Checkout walletCheckoutCommand `cmd:"" group:"Paying:" help:"Pay a request's link. Run again, it pays nothing more."`
	Show     walletShowCommand     `cmd:"" group:"Paying:" help:"Show what has become of an order or a payroll."`
	Pending  walletPendingCommand  `cmd:"" group:"Paying:" help:"List the orders whose outcome no command has printed, and the open payrolls."`
	Cancel   walletCancelCommand   `cmd:"" group:"Paying:" help:"Cancel orders, unless they pay first."`
	Rest     walletRestCommand     `cmd:"" group:"Paying:" help:"Correct a payroll: cancel it, and pay the rows of a new sheet that have not paid."`

	Balance walletBalanceCommand `cmd:"" group:"Being paid:" help:"Show an account's final and committed balances."`
	History walletHistoryCommand `cmd:"" group:"Being paid:" help:"List the payments to and from an account, newest first."`
	Receipt walletReceiptCommand `cmd:"" group:"Being paid:" help:"Show a payment's proven outcome."`
	Request walletRequestCommand `cmd:"" group:"Being paid:" help:"Ask for a payment, by a link or a QR code."`
	Await   walletAwaitCommand   `cmd:"" group:"Being paid:" help:"Wait until a request is paid and final. It needs no key."`

	Control walletControlCommand `cmd:"" group:"Shared accounts and grants:" help:"Hand an account over to other keys, such as any 2 of 3. Its address stays."`
	Grant   walletGrantCommand   `cmd:"" group:"Shared accounts and grants:" help:"Make, end and list an account's grants: limits, subscriptions and holds."`
	Sign    walletSignCommand    `cmd:"" group:"Shared accounts and grants:" help:"Read a proposal in words, and approve it. It needs no network."`
	Send    walletSendCommand    `cmd:"" group:"Shared accounts and grants:" help:"Send a proposal that has all its signatures. It needs no key."`
	Pull    walletPullCommand    `cmd:"" group:"Shared accounts and grants:" help:"As a merchant, take a payment under a subscription."`
	Capture walletCaptureCommand `cmd:"" group:"Shared accounts and grants:" help:"As a merchant, take a payment from a hold, and free the rest."`
	Release walletReleaseCommand `cmd:"" group:"Shared accounts and grants:" help:"Give up a hold or another grant that your key has."`

	Withdraw walletWithdrawCommand `cmd:"" group:"Money out:" help:"Take money out of the chain, and have the anchor pay it once that is final."`
	Claim    walletClaimCommand    `cmd:"" group:"Money out:" help:"Have the anchor pay out the final withdrawals to an address, or on a closed chain all of an account."`
}

// walletFlags are those of every wallet command.
type walletFlags struct {
	Key            string `type:"path" default:"wallet.toml" env:"KESTREL_KEY" placeholder:"FILE" help:"The wallet's key file (default wallet.toml)."`
	PassphraseFile string `type:"path" env:"KESTREL_PASSPHRASE_FILE" placeholder:"FILE" help:"Read the key's passphrase from a file's first line, instead of asking."`
	JSON           bool   `help:"Print JSON."`
}

func (f *walletFlags) key() (*keys.Private, error) {
	if _, err := f.public(); err != nil {
		return nil, err
	}
	return keyfile.Open(f.Key, func() (string, error) {
		return readPassphrase(f.PassphraseFile, "--passphrase-file", "Passphrase: ")
	})
}

func (f *walletFlags) openKeys(others []string) (all []client.Key, _ error) {
	signers, err := f.signers(others)
	for _, key := range signers {
		all = append(all, client.Held(key))
	}
	return all, err
}

// signers returns the wallet's own key, and then some others that have the same passphrase or none, or whose own is typed.
func (f *walletFlags) signers(others []string) (all []chain.Signer, _ error) {
	own, err := f.key()
	if err != nil {
		return nil, err
	}
	all = append(all, own)
	for _, path := range others {
		key, err := keyfile.Open(path, func() (string, error) {
			return readPassphrase(f.PassphraseFile, "--passphrase-file", "Passphrase of "+path+": ")
		})
		if err != nil {
			return nil, err
		}
		all = append(all, key)
	}
	return all, nil
}

func (f *walletFlags) public() (chain.Key, error) {
	key, err := keyfile.Public(f.Key)
	if errors.Is(err, os.ErrNotExist) {
		return key, fmt.Errorf("there is no key file %s; name one with --key, or make one with 'kestrel wallet new'", f.Key)
	}
	return key, err
}

// address returns the given one, or else the wallet's own.
func (f *walletFlags) address(given *keys.Address) (chain.Key, error) {
	if given != nil {
		return chain.Key(*given), nil
	}
	return f.public()
}

func (f *walletFlags) printAddress(address chain.Key) error {
	if f.JSON {
		return printJSON(map[string]chain.Key{"address": address})
	}
	_, err := fmt.Println(keys.FormatAddress(address))
	return err
}

type walletNewCommand struct {
	walletFlags
	Passphrase bool    `help:"Ask for a passphrase, and encrypt the key with it. --passphrase-file does so without asking."`
	TestWallet *uint32 `placeholder:"N" help:"Use the key of a devnet's funded wallet N, which anyone can derive."`
}

func (c *walletNewCommand) Run() error {
	key := keys.Generate()
	if c.TestWallet != nil {
		key = keys.TestWallet(keys.DevnetFamily, int(*c.TestWallet))
	}
	var passphrase string
	if c.Passphrase || c.PassphraseFile != "" {
		var err error
		if passphrase, err = readNewPassphrase(c.PassphraseFile, "--passphrase-file"); err != nil {
			return err
		}
	}
	// Claiming the name first means that no key is ever overwritten, not even by a second run at once.
	claim, err := os.OpenFile(c.Key, os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s already exists; name another file with --key", c.Key)
	} else if err != nil {
		return err
	}
	claim.Close()
	if err := writeWalletKey(c.Key, key, passphrase); err != nil {
		return errors.Join(err, os.Remove(c.Key))
	}
	needs := "reads it"
	if passphrase != "" {
		needs = "has it and its passphrase"
	}
	if c.TestWallet != nil {
		fmt.Fprintf(os.Stderr, "Wrote %s. Use it only on a devnet: it is %s.\n", c.Key, testKeyWords)
	} else {
		fmt.Fprintf(os.Stderr, "Wrote %s. Whoever %s can spend the wallet's money, and nobody else can.\n", c.Key, needs)
	}
	return c.printAddress(key.Public())
}

type walletAddressCommand struct{ walletFlags }

func (c *walletAddressCommand) Run() error {
	key, err := c.public()
	if err != nil {
		return err
	} else if os.Getenv("KESTREL_DEVNET") == "" && isTestWallet(key) {
		fmt.Fprintf(os.Stderr, "Give this address out only on a devnet: it is %s.\n", testKeyWords)
	}
	return c.printAddress(key)
}
