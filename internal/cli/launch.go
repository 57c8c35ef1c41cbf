package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/launch"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

type launchCommand struct {
	Apply    launchApply    `cmd:"" help:"1. Each operator makes a home and a key, and signs an application."`
	Assemble launchAssemble `cmd:"" help:"2. The coordinator makes the chain from the applications and the opening balances."`
	Verify   launchVerify   `cmd:"" help:"3. Anyone checks the coordinator's result, and sees its terms and chain ID."`
	Join     launchJoin     `cmd:"" help:"4. Each operator puts the chain that all have agreed on into its home."`
}

type launchApply struct {
	Home      string      `required:"" type:"path" placeholder:"DIR" help:"The folder to make. A validator's key never leaves it."`
	Chain     string      `required:"" placeholder:"NAME" help:"The new chain's name."`
	Stake     chain.Stake `required:"" xor:"role" placeholder:"N" help:"Apply as a validator with this stake."`
	Anchor    bool        `required:"" xor:"role,api,hidden" help:"Apply as the anchor."`
	Listen    string      `placeholder:"HOST:PORT" help:"Where to listen (default 127.0.0.1:7201 for a validator's peers, 127.0.0.1:7100 for the anchor)."`
	Advertise string      `xor:"reach" placeholder:"ADDRESS" help:"Where the others reach it, if not --listen: HOST:PORT for a validator, a URL for the anchor."`
	Hidden    bool        `xor:"hidden,reach" help:"Publish no address, and dial only the sentries that config.toml will name."`
	API       string      `xor:"api" placeholder:"HOST:PORT" help:"Where a validator serves the HTTP API (default 127.0.0.1:7101)."`

	Member  []string `group:"Anchor" placeholder:"URL" help:"Where the anchor's members reach one another, each on its own machine. The first is this home's."`
	Members uint8    `group:"Anchor" placeholder:"N" help:"Without --member: how many members share this host, on every tenth port (default 3). 1 makes a single anchor."`

	TLSCertificate string `group:"Anchor" and:"tls" placeholder:"FILE" help:"Where each member's machine has its certificate, in full or from its home. The anchor then publishes https:// URLs."`
	TLSKey         string `group:"Anchor" and:"tls" placeholder:"FILE" help:"Where it has the certificate's key."`
	TLSPort        uint16 `group:"Anchor" default:"7443" help:"The first member's port for TLS."`
}

func (c *launchApply) Run() (err error) {
	a := &launch.Application{Chain: c.Chain}
	if c.Anchor {
		err = c.applyAsAnchor(a)
	} else if len(c.Member) > 0 || c.Members > 0 || c.TLSKey != "" {
		return errors.New("--member, --members and the flags for TLS are for --anchor")
	} else {
		config := home.DefaultConfig()
		config.Peers.Listen, config.API.Listen = cmp.Or(c.Listen, config.Peers.Listen), cmp.Or(c.API, config.API.Listen)
		config.Peers.Advertise, config.Peers.Hidden = c.Advertise, c.Hidden
		a.Role, a.Stake, a.Address = launch.Validator, c.Stake, config.Peers.Address()
		err = launch.Apply(c.Home, a, &config, func(key *keys.Private) error { return home.CreateNode(c.Home, key, config, nil) })
	}
	if err != nil {
		return err
	}
	fmt.Printf("Made %s for the key %s, at %s.\nSend %s to the coordinator. It holds no secret.\n",
		c.Home, a.Key, cmp.Or(a.Address, "no address"), filepath.Join(c.Home, launch.ApplicationFile))
	return nil
}

func (c *launchApply) applyAsAnchor(a *launch.Application) error {
	config, address, err := launch.AnchorPlan{
		Listen: c.Listen, Advertise: c.Advertise, URLs: words(c.Member), Count: int(c.Members),
		Certificate: c.TLSCertificate, CertificateKey: c.TLSKey, TLSPort: c.TLSPort,
	}.Settle()
	if err != nil {
		return err
	}
	a.Role, a.Address = launch.Anchor, address
	err = launch.Apply(c.Home, a, &config, func(key *keys.Private) error { return home.CreateAnchor(c.Home, key, config, nil, rand.Text()) })
	if err == nil && config.Group != nil && len(c.Member) == 0 {
		fmt.Printf("The anchor's %d members share one host. To outlive a machine, apply again with --member URL for each.\n", len(config.Group.Members))
	}
	return err
}

type launchAssemble struct {
	Applications []string `arg:"" type:"path" help:"The anchor's and the validators' applications, as files or folders."`

	Out        string     `required:"" type:"path" placeholder:"DIR" help:"The folder to make, and then to hand to everyone."`
	Chain      string     `required:"" placeholder:"NAME" help:"The chain's name, as in the applications."`
	Balances   string     `required:"" type:"existingfile" placeholder:"FILE" help:"A spreadsheet saved as CSV, with the columns address and balance."`
	FeeAccount keys.Payee `required:"" placeholder:"ADDRESS" help:"The wallet that gets the fees."`
	AsRead     bool       `help:"Take addresses with no checksum, here and in the balances, since every digit has been checked."`
	Start      time.Time  `placeholder:"TIME" help:"When blocks may begin, such as 2030-01-31T12:00:00Z. By default they begin once a quorum is up."`

	Fee           uint64        `group:"Rules" default:"1" help:"What each payment pays to the fee account."`
	Epoch         time.Duration `group:"Rules" default:"10m" help:"The anchor's epoch."`
	BlockInterval time.Duration `group:"Rules" default:"${block_interval}" help:"The least time between fresh blocks."`
	MaxBatch      int           `group:"Rules" default:"524288" help:"The most payments in one batch."`
	OrderTable    int           `group:"Rules" help:"How many orders the ledger remembers (default: 16777216). Wallets from before orders can't read a genesis that sets it."`
	MaxValidators int           `group:"Rules" default:"150" help:"The largest set."`
}

func (c *launchAssemble) Run() error {
	feeAccount, err := c.FeeAccount.Key(keys.AsRead(c.AsRead))
	if err != nil {
		return fmt.Errorf("--fee-account: %w", adviseOnPayee(err))
	}
	read := launch.ReadBalances
	if c.AsRead {
		read = launch.ReadBalancesAsRead
	}
	wallets, err := readBalances(read, c.Balances)
	if err != nil {
		return err
	}
	if c.Start.IsZero() {
		c.Start = time.Now().Truncate(time.Second)
	}
	hasTestWallet := isTestWallet(feeAccount)
	bundle, err := launch.Assemble(c.Out, chain.Genesis{
		Name: c.Chain, Time: chain.TimeOf(c.Start), Epoch: c.Epoch, BlockInterval: c.BlockInterval,
		Fee: c.Fee, FeeAccount: feeAccount, MaxValidators: c.MaxValidators, MaxBatch: c.MaxBatch, OrderTable: c.OrderTable,
	}, c.Applications, notingTestWallets(wallets, &hasTestWallet), showAccounts)
	if err != nil {
		return err
	} else if hasTestWallet {
		fmt.Fprintf(os.Stderr, "WARNING: Launch this chain only as a rehearsal. Its fee account or an opening balance is %s.\n", testKeyWords)
	}
	printTerms(bundle)
	fmt.Printf("Hand the folder %s to every operator, who checks it with 'kestrel launch verify'.\n", c.Out)
	return nil
}

func readBalances(read func(string, launch.Progress) (ledger.Opening, []string, error), path string) (ledger.Opening, error) {
	// Nearly all the heap is then balances, which cost nothing to scan, and the default would let it double.
	debug.SetGCPercent(20)
	wallets, ignored, err := read(path, showAccounts)
	if len(ignored) > 0 {
		fmt.Fprintf(os.Stderr, "Ignoring the columns %.40q.\n", ignored)
	}
	return wallets, err
}

func showAccounts(done string, accounts int) {
	fmt.Fprintf(os.Stderr, "%s %s accounts.\n", done, number(accounts))
}

type launchVerify struct {
	Bundle   string `arg:"" type:"existingdir" help:"The coordinator's folder."`
	Balances string `type:"existingfile" placeholder:"FILE" help:"Also check that the chain opens with exactly this spreadsheet's balances."`
}

func (c *launchVerify) Run() error {
	bundle, err := launch.Verify(c.Bundle, showAccounts)
	if err != nil {
		return err
	}
	if c.Balances != "" {
		wallets, err := readBalances(launch.ReadBalancesToCompare, c.Balances)
		if err != nil {
			return err
		}
		if same, err := bundle.Opens(wallets, showAccounts); !same {
			return errors.Join(fmt.Errorf("the chain does not open with the balances of %s", c.Balances), err)
		}
	}
	printTerms(bundle)
	fmt.Println("Compare the chain ID with the other operators', and then use 'kestrel launch join'.")
	return nil
}

type launchJoin struct {
	Bundle  string     `arg:"" type:"existingdir" help:"The coordinator's folder."`
	Home    string     `required:"" type:"path" placeholder:"DIR" help:"The folder that 'kestrel launch apply' made."`
	ChainID chain.Hash `required:"" placeholder:"ID" help:"The chain ID that the operators have agreed on."`
}

func (c *launchJoin) Run() error {
	bundle, err := launch.Verify(c.Bundle, showAccounts)
	if err != nil {
		return err
	}
	if id := bundle.Genesis.ChainID(); id != c.ChainID {
		return fmt.Errorf("%s holds the chain %s, not %s", c.Bundle, id, c.ChainID)
	}
	if bundle.Accounts >= ledger.ProgressEvery {
		fmt.Fprintf(os.Stderr, "Writing the chain's files to %s.\n", c.Home)
	}
	role, err := bundle.Join(c.Home)
	if err != nil {
		return err
	}
	if h, err := home.LoadNode(c.Home); err == nil && h.Config.Anchor.URL != bundle.AnchorURL {
		fmt.Printf("Kept anchor.url in %s, which is %s. The anchor publishes %s.\n", h.Path(home.ConfigFile), api.RedactList(h.Config.Anchor.URL), bundle.AnchorURL)
	}
	command := map[string]string{launch.Anchor: "anchor", launch.Validator: "node"}[role]
	fmt.Printf("%s has joined the chain %s.\nStart it: kestrel %s --home %[1]s\n", c.Home, c.ChainID, command)
	if role != launch.Anchor {
		return nil
	}
	others, err := launch.MakeMembers(c.Home)
	for _, m := range others {
		fmt.Printf("Move %s, which holds the anchor's key, to the machine at %s, and start it: kestrel anchor --home %[1]s\n", m.Dir, m.URL)
	}
	return err
}

func printTerms(b *launch.Bundle) {
	g, set := b.Genesis, b.Genesis.Set()
	fmt.Printf("Chain:      %q, from %s\n", g.Name, time.UnixMilli(int64(g.Time)).UTC().Format(time.RFC3339))
	fmt.Printf("Anchor:     %s at %s, with an epoch of %s\n", g.Anchor, b.AnchorURL, g.Epoch)
	fmt.Printf("Blocks:     at least %s apart, with up to %s payments\n", g.BlockInterval, number(g.MaxBatch))
	fmt.Printf("Fee:        %s, to %s\n", number(g.Fee), keys.FormatAddress(g.FeeAccount))
	fmt.Printf("Balances:   %s in %s accounts\n", number(b.Supply), number(b.Accounts))
	fmt.Printf("Validators: %d, of at most %d\n", set.Len(), g.MaxValidators)
	for _, v := range set.Members() {
		fmt.Printf("  %s %15s %5.1f%%  %s\n", v.Key, number(v.Stake), 100*float64(v.Stake)/float64(set.Total()), cmp.Or(v.Address, "hidden"))
	}
	if !set.IsQuorum(set.Total() - set.At(0).Stake) {
		fmt.Println("Warning: the first validator has a third of the stake or more, so blocks stop whenever it is down.")
	}
	fmt.Printf("Chain ID:   %s\n", g.ChainID())
}
