package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

type initCommand struct {
	Home      string    `required:"" type:"path" placeholder:"DIR" help:"The new node's folder."`
	Genesis   string    `required:"" type:"existingfile" placeholder:"FILE" help:"The chain's genesis file."`
	Accounts  string    `type:"path" placeholder:"FILE" help:"Share this file of opening balances, which must stay in place. By default the one beside the genesis file is copied into the home. With none, the node fetches the ledger from its peers."`
	Anchor    string    `required:"" placeholder:"URL" help:"The anchor's HTTP API, or its members' with commas."`
	Listen    string    `placeholder:"HOST:PORT" help:"Where other nodes connect (default 127.0.0.1:7201)."`
	Advertise string    `placeholder:"HOST:PORT" help:"The address that other nodes dial, if not --listen."`
	Seeds     []string  `placeholder:"HOST:PORT" help:"Nodes to ask for a place in the tree of followers, before the validators. They need not be trusted."`
	API       string    `placeholder:"HOST:PORT" help:"Where to serve the HTTP API (default 127.0.0.1:7101)."`
	Signer    string    `and:"signer" placeholder:"HOST:PORT" help:"For a validator's standby or its next node: the signer that has its key."`
	Validator chain.Key `and:"signer" placeholder:"KEY" help:"That key."`
}

func (c *initCommand) Run() error {
	genesis, err := genesis.Read(c.Genesis)
	if err != nil {
		return err
	}
	config := home.DefaultConfig()
	config.Storage.Accounts = cmp.Or(c.Accounts, filepath.Join(filepath.Dir(c.Genesis), home.AccountsFile))
	config.Anchor.URL, config.Peers.Advertise = c.Anchor, c.Advertise
	config.Peers.Listen, config.API.Listen = cmp.Or(c.Listen, config.Peers.Listen), cmp.Or(c.API, config.API.Listen)
	config.Peers.Seeds = c.Seeds
	if c.Signer != "" {
		config.Signer = &home.SignerLink{Address: c.Signer, Key: c.Validator}
	}
	accounts := config.Storage.Accounts
	err = checkAccounts(accounts, genesis)
	bare := c.Accounts == "" && errors.Is(err, os.ErrNotExist)
	if err != nil && !bare {
		return err
	}
	if c.Accounts == "" {
		config.Storage.Accounts = home.AccountsFile
	}
	key := keys.Generate()
	if err := home.CreateNode(c.Home, key, config, genesis); err != nil {
		return err
	}
	if bare {
		fmt.Printf("There is no %s, so the node will fetch the ledger from its peers.\n", accounts)
	} else if c.Accounts == "" {
		// The home stays whole when the download that it came from is cleared away.
		if err := disk.CopyFile(accounts, filepath.Join(c.Home, home.AccountsFile)); err != nil {
			return err
		}
	}
	if c.Signer != "" {
		fmt.Printf(`Made %[1]s, whose own key is %[2]s.
On the signer's machine:  kestrel signer allow %[2]s --home DIR
Then start the node:      kestrel node --home %[1]s
`, c.Home, key.Public())
		return nil
	}
	fmt.Printf(`Made %[1]s for the key %[2]s.
Follow the chain:         kestrel node --home %[1]s
Send the key to the anchor's operator, who makes its token T with 'kestrel admit'.
Once it is ready, join:   kestrel register --home %[1]s --stake N --token T
`, c.Home, key.Public())
	return nil
}

func checkAccounts(path string, genesis *chain.Genesis) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("read the opening balances: %w", err)
	}
	defer file.Close()
	root, err := ledger.Root(ledger.ReadOpening(file), genesis.FeeAccount)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if root != genesis.LedgerRoot {
		return fmt.Errorf("%s holds other balances than the genesis file commits to", path)
	}
	return nil
}
