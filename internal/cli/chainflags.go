package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

// chainFlags say which chain a wallet command believes, and where it asks.
type chainFlags struct {
	Devnet    string        `group:"Chain" env:"KESTREL_DEVNET" placeholder:"DIR" help:"A devnet's or testnet's folder, which gives the next three."`
	Genesis   string        `group:"Chain" env:"KESTREL_GENESIS" placeholder:"FILE" help:"The chain's genesis file."`
	Anchor    string        `group:"Chain" env:"KESTREL_ANCHOR" placeholder:"URL" help:"The anchor's HTTP API, or its members' with commas."`
	Node      []string      `group:"Chain" env:"KESTREL_NODE" placeholder:"URL" help:"The nodes to ask. Name three or more, run by different people."`
	Witnesses int           `group:"Chain" placeholder:"N" help:"How many nodes must agree on a balance or a refusal (default 2, or 1 with one node). If you give 1, a statement believes one node's list."`
	Timeout   time.Duration `group:"Chain" help:"When to give up (default 10s, or 3m for a wait)."`
}

// devnetNodes is how many of a large test chain's nodes a wallet asks.
const devnetNodes = 5

func (f *chainFlags) config() (cfg client.Config, err error) {
	cfg = client.Config{Anchor: f.Anchor, Nodes: words(f.Node), Witnesses: f.Witnesses}
	genesis := f.Genesis
	if f.Devnet != "" {
		manifest, err := readDevnet(f.Devnet)
		if err != nil {
			return cfg, err
		}
		cfg.Anchor = cmp.Or(cfg.Anchor, manifest.AnchorURL())
		if len(cfg.Nodes) == 0 {
			for _, node := range manifest.Nodes[:min(devnetNodes, len(manifest.Nodes))] {
				cfg.Nodes = append(cfg.Nodes, node.API)
			}
		}
		// Every home in the folder has the same genesis file.
		if found, _ := fs.Glob(os.DirFS(f.Devnet), "*/"+home.GenesisFile); genesis == "" && found != nil {
			genesis = filepath.Join(f.Devnet, found[0])
		}
	}
	if genesis == "" || cfg.Anchor == "" || len(cfg.Nodes) == 0 {
		return cfg, errors.New("say which chain: --devnet DIR, or all of --genesis, --anchor and --node")
	}
	cfg.Genesis, err = client.ReadGenesis(genesis)
	return cfg, err
}

func readDevnet(dir string) (*testnet.Manifest, error) {
	manifest, err := testnet.ReadManifest(filepath.Join(dir, testnet.ManifestFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not a devnet's or testnet's folder: %w", dir, err)
	}
	return manifest, nil
}

// use runs f with a client, until the timeout. One that waits for blocks gets longer.
func (f *chainFlags) use(ctx context.Context, waits bool, run func(context.Context, *client.Client) error) error {
	cfg, err := f.config()
	if err != nil {
		return err
	}
	c, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	timeout := cmp.Or(f.Timeout, 10*time.Second)
	if waits {
		timeout = cmp.Or(f.Timeout, 3*time.Minute)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("gave up at the --timeout of %s", timeout))
	defer cancel()
	return printable(run(ctx, c))
}
