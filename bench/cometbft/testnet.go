package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"

	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

const settingsFile = "cometbench.json"

// settings are what a home holds beside CometBFT's own files.
type settings struct {
	Rules      rules  `json:"rules"`
	Accounts   string `json:"accounts"`
	Wallets    int    `json:"wallets"`
	APIListen  string `json:"api_listen"`
	PeerListen string `json:"peer_listen"`
	// Nodes holds every node as ID@host:port, and this one is at Index.
	Nodes []string `json:"nodes"`
	Index int      `json:"index"`
}

type testnetCommand struct {
	Dir      string   `required:"" type:"path" placeholder:"DIR" help:"Where the homes and testnet.json go."`
	Hosts    []string `required:"" placeholder:"HOST" help:"The nodes' hosts. Node i goes on host i modulo their number."`
	PerHost  uint16   `default:"1" help:"Nodes on each host."`
	Bind     string   `placeholder:"IP" help:"Listen on this address, such as 0.0.0.0, instead of the host's name."`
	APIPort  uint16   `default:"7101" help:"The API port of a host's first node; the others count up."`
	PeerPort uint16   `default:"7601" help:"The peer port of a host's first node; the others count up."`
	Uneven   bool     `help:"Let stakes fall with the square root of their rank."`
	Wallets  int      `default:"1000" help:"Funded test wallets."`
	Family   string   `default:"devnet" help:"Wallet i has the seed SHA-256(kestrel/FAMILY/i)."`
	Accounts string   `type:"path" placeholder:"FILE" help:"Keep the opening balances in this file, and reuse it if it exists. Kestrel's will do."`
	Seed     string   `required:"" help:"Derive all keys from this, so that the same flags make the same chain on every machine."`
	Only     []string `placeholder:"WHAT" help:"Write only the homes of these hosts or node indexes, or 'none' for just testnet.json."`
}

func (c *testnetCommand) Run() error {
	plan, err := c.plan()
	if err != nil {
		return err
	}
	chosen, err := c.chosen(plan)
	if err != nil {
		return err
	}
	c.Accounts = cmp.Or(c.Accounts, filepath.Join(c.Dir, home.AccountsFile))
	if err := plan.WriteAccounts(c.Dir, c.Accounts); err != nil {
		return err
	}
	s := settings{
		Rules:    rules{ChainID: plan.Genesis.ChainID(), Fee: plan.Genesis.Fee, FeeAccount: plan.Genesis.FeeAccount},
		Accounts: c.Accounts, Wallets: c.Wallets,
	}
	genesis := &types.GenesisDoc{
		GenesisTime: time.Unix(1, 0).UTC(), ChainID: s.Rules.ChainID.String()[:32], InitialHeight: 1,
		ConsensusParams: types.DefaultConsensusParams(),
	}
	// With no limit here the app sees the whole mempool, and can look past nonce gaps.
	genesis.ConsensusParams.Block.MaxBytes = -1
	for _, node := range plan.Nodes {
		public := keyOf(node).PubKey()
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{Address: public.Address(), PubKey: public, Power: int64(node.Stake)})
		s.Nodes = append(s.Nodes, p2p.IDAddressString(p2p.PubKeyToID(public), node.Peers.Public))
	}
	for _, i := range chosen {
		node, dir := plan.Nodes[i], testnet.NodeHome(c.Dir, i)
		s.Index, s.APIListen, s.PeerListen = i, node.API.Listen, node.Peers.Listen
		if err := writeHome(dir, keyOf(node), genesis, &s); err != nil {
			return err
		}
		fmt.Printf("For %s: cometbench node --home %s\n", node.Peers.Public, dir)
	}
	manifest := plan.Manifest(c.Dir)
	manifest.Anchor, manifest.Anchors = testnet.AnchorEntry{}, nil
	return manifest.Write(filepath.Join(c.Dir, testnet.ManifestFile))
}

// plan borrows Kestrel's own, so that keys, stakes, wallets and ports are the same.
func (c *testnetCommand) plan() (*testnet.Plan, error) {
	hosts := strings.Fields(strings.Join(c.Hosts, " "))
	count := len(hosts) * int(c.PerHost)
	rules := testnet.Rules{
		Seed: "cometbft/" + c.Seed, Wallets: c.Wallets, Family: c.Family, Stakes: testnet.Stakes(count, c.Uneven),
		Epoch: time.Minute, BlockInterval: time.Second, MaxBatch: testnet.DefaultMaxBatch, // these reach only the chain's ID
	}
	if err := rules.Check(count); err != nil {
		return nil, err
	}
	places, err := testnet.OnHosts(hosts, c.Bind, count, int(c.APIPort), int(c.PeerPort))
	if err != nil {
		return nil, err
	}
	return testnet.NewPlan(rules, testnet.Endpoint{}, places)
}

func (c *testnetCommand) chosen(plan *testnet.Plan) (chosen []int, err error) {
	for i, node := range plan.Nodes {
		host, _, _ := net.SplitHostPort(node.Peers.Public) // the plan joined them
		if len(c.Only) == 0 || slices.Contains(c.Only, host) || slices.Contains(c.Only, strconv.Itoa(i)) {
			chosen = append(chosen, i)
		}
	}
	if len(chosen) == 0 && !slices.Contains(c.Only, "none") {
		return nil, fmt.Errorf("--only %s names no host or node", strings.Join(c.Only, ","))
	}
	return chosen, nil
}

func keyOf(node testnet.Node) ed25519.PrivKey {
	seed, public := node.Key.Seed(), node.Key.Public()
	return slices.Concat(seed[:], public[:])
}

func writeHome(dir string, key ed25519.PrivKey, genesis *types.GenesisDoc, s *settings) error {
	// A second signing record for the same key could sign twice.
	if err := os.Mkdir(dir, 0o700); err != nil {
		return fmt.Errorf("a home must be new: %w", err)
	}
	for _, sub := range []string{config.DefaultConfigDir, config.DefaultDataDir} {
		if err := os.Mkdir(filepath.Join(dir, sub), 0o700); err != nil {
			return err
		}
	}
	paths := config.DefaultConfig().SetRoot(dir)
	privval.NewFilePV(key, paths.PrivValidatorKeyFile(), paths.PrivValidatorStateFile()).Save()
	if err := genesis.SaveAs(paths.GenesisFile()); err != nil {
		return err
	}
	text, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, settingsFile), text, 0o600)
}

func readSettings(dir string) (*settings, error) {
	path := filepath.Join(dir, settingsFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var s settings
	if err := json.Unmarshal(text, &s); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if s.Index < 0 || s.Index >= len(s.Nodes) {
		return nil, fmt.Errorf("%s: index %d is not one of the %d nodes", path, s.Index, len(s.Nodes))
	}
	return &s, nil
}
