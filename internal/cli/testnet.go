package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

type testnetCommand struct {
	Dir        string   `required:"" type:"path" placeholder:"DIR" help:"Where the homes, the genesis file and testnet.json go."`
	Hosts      []string `required:"" placeholder:"HOST" help:"The nodes' hosts. Node i goes on host i modulo their number."`
	PerHost    uint16   `default:"1" help:"Nodes on each host."`
	Standby    uint16   `help:"How many of the nodes, the last ones, have no stake."`
	AnchorHost []string `placeholder:"HOST" help:"The anchor's host, if not the first of --hosts. Several make a group, with a member on each."`
	Bind       string   `placeholder:"IP" help:"Listen on this address, such as 0.0.0.0, instead of the host's name."`
	AnchorPort uint16   `default:"7100" help:"The anchor's port."`
	APIPort    uint16   `default:"7101" help:"The API port of a host's first node; the others count up."`
	PeerPort   uint16   `default:"7601" help:"The peer port of a host's first node; the others count up."`

	Uneven        bool          `group:"Genesis" help:"Let stakes fall with the square root of their rank."`
	Wallets       int           `group:"Genesis" default:"1000" help:"Funded test wallets. Anyone can derive their keys."`
	Family        string        `group:"Genesis" default:"devnet" help:"Wallet i has the seed SHA-256(kestrel/FAMILY/i)."`
	Epoch         time.Duration `group:"Genesis" default:"10s" help:"The anchor's epoch."`
	BlockInterval time.Duration `group:"Genesis" default:"${block_interval}" help:"The least time between fresh blocks."`
	MaxBatch      int           `group:"Genesis" default:"524288" help:"The most payments in one batch."`
	OrderTable    int           `group:"Genesis" help:"How many orders the ledger remembers (default: 16777216)."`
	MaxValidators int           `group:"Genesis" help:"The largest set. The default is 150, or the number of validators if that is more."`

	Relay         bool   `group:"Nodes" default:"true" negatable:"" help:"Pass the anchor's log between peers."`
	SnapshotEvery int64  `group:"Nodes" placeholder:"N" help:"Seconds between snapshots."`
	Accounts      string `group:"Nodes" type:"path" placeholder:"FILE" help:"Keep the opening balances in this file, outside the homes, and reuse it if it exists."`

	Seed string   `group:"Without copying" help:"Derive all keys from this secret, so that the same flags make the same chain on every machine."`
	Only []string `group:"Without copying" placeholder:"WHAT" help:"Write only these homes: a host, a node's index, or 'anchor'. Needs --seed."`
}

func (c *testnetCommand) Run() error {
	plan, err := c.plan()
	if err != nil {
		return err
	}
	members, nodes, err := c.chosen(plan)
	if err != nil {
		return err
	}
	fmt.Printf("Making a chain with %d wallets in %s.\n", plan.Wallets, c.Dir)
	plan.Progress = os.Stdout
	if err := plan.WriteAccounts(c.Dir, c.Accounts); err != nil {
		return err
	}
	config := home.DefaultConfig()
	config.Anchor.Relay = c.Relay
	config.Storage.SnapshotEvery = cmp.Or(c.SnapshotEvery, config.Storage.SnapshotEvery)
	for _, i := range members {
		if err := plan.WriteMember(c.Dir, i); err != nil {
			return err
		}
		fmt.Printf("On %s: kestrel anchor --home %s\n", hostOf(plan.Anchors()[i]), testnet.MemberHome(c.Dir, i))
	}
	for _, i := range nodes {
		if err := plan.WriteNode(c.Dir, i, config); err != nil {
			return err
		}
		fmt.Printf("On %s: kestrel node --home %s\n", hostOf(plan.Nodes[i].Peers), testnet.NodeHome(c.Dir, i))
	}
	if err := home.WriteGenesis(filepath.Join(c.Dir, home.GenesisFile), plan.Genesis); err != nil {
		return err
	}
	path := filepath.Join(c.Dir, testnet.ManifestFile)
	if err := plan.Manifest(c.Dir).Write(path); err != nil {
		return err
	}
	fmt.Printf("Chain %s. Addresses and the anchor's token are in %s.\n", plan.Genesis.ChainID(), path)
	return nil
}

func (c *testnetCommand) plan() (*testnet.Plan, error) {
	hosts := words(c.Hosts)
	for _, host := range slices.Concat(words(c.AnchorHost), words([]string{c.Bind}), hosts) {
		if !tomlfile.IsHost(host) {
			return nil, fmt.Errorf("%q is not a host's name or IP address; leave out any user, scheme, port or brackets", host)
		}
	}
	if highest := int(max(c.APIPort, c.PeerPort)) + int(c.PerHost) - 1; highest > math.MaxUint16 {
		return nil, fmt.Errorf("the ports would count up to %d, past the last one", highest)
	}
	count := len(hosts) * int(c.PerHost)
	rules := testnet.Rules{
		Seed: c.Seed, Wallets: c.Wallets, Family: c.Family, Epoch: c.Epoch, BlockInterval: c.BlockInterval,
		MaxBatch: c.MaxBatch, OrderTable: c.OrderTable, MaxValidators: c.MaxValidators, Stakes: testnet.Stakes(count-int(c.Standby), c.Uneven),
	}
	if err := rules.Check(count); err != nil {
		return nil, err
	}
	places, err := testnet.OnHosts(hosts, c.Bind, count, int(c.APIPort), int(c.PeerPort))
	if err != nil {
		return nil, err
	}
	anchors := []testnet.Endpoint{testnet.OnHost(hosts[0], c.Bind, int(c.AnchorPort))}
	for i, host := range words(c.AnchorHost) {
		anchors = append(anchors[:i], testnet.OnHost(host, c.Bind, int(c.AnchorPort)))
	}
	plan, err := testnet.NewPlan(rules, anchors[0], places)
	if err == nil {
		plan.MoreAnchors = anchors[1:]
	}
	return plan, err
}

// chosen returns the homes that --only names.
func (c *testnetCommand) chosen(plan *testnet.Plan) (members, nodes []int, err error) {
	only := words(c.Only)
	if len(only) > 0 && c.Seed == "" {
		return nil, nil, errors.New("--only needs --seed, or the other homes' keys would be lost")
	}
	unused := slices.Clone(only)
	named := func(names ...string) bool {
		unused = slices.DeleteFunc(unused, func(word string) bool { return slices.Contains(names, word) })
		return len(only) == 0 || slices.ContainsFunc(only, func(word string) bool { return slices.Contains(names, word) })
	}
	for i, member := range plan.Anchors() {
		if named("anchor", hostOf(member)) {
			members = append(members, i)
		}
	}
	for i, node := range plan.Nodes {
		if named(strconv.Itoa(i), hostOf(node.Peers)) {
			nodes = append(nodes, i)
		}
	}
	if len(unused) > 0 {
		return nil, nil, fmt.Errorf("--only %s is not a host, a node's index or 'anchor'", unused[0])
	}
	return members, nodes, nil
}

// words splits a list flag on spaces and new lines as well as on commas.
func words(list []string) []string { return strings.Fields(strings.Join(list, " ")) }

func hostOf(e testnet.Endpoint) string {
	host, _, _ := net.SplitHostPort(e.Public) // testnet joined them
	return host
}
