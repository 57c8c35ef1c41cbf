// Package devnettest gives tests a small cluster of real processes, and a way to force a reset on it.
package devnettest

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/cli"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/proxy"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

const asKestrel = "KESTREL_TEST_AS_COMMAND"

// Limit is the longest that a test should wait for any one thing.
const Limit = 90 * time.Second

// Main is the TestMain of a package that calls Start. It lets the test binary act as the command.
func Main(m *testing.M) {
	if os.Getenv(asKestrel) != "" {
		os.Exit(cli.Main(os.Args[1:]))
	}
	os.Setenv(asKestrel, "1")
	os.Exit(m.Run())
}

// Command returns a run of kestrel.
func Command(t *testing.T, args ...string) *exec.Cmd {
	self, err := os.Executable()
	must.Pass(t, err)
	return exec.CommandContext(t.Context(), self, args...)
}

// AllowAlone stands in for the run without --alone that must come before a member's start with it.
func AllowAlone(t *testing.T, dir string) {
	notes, _ := home.OpenNotes() // one folder is enough
	must.Pass(t, notes.NoteRun(must.Get(home.LoadAnchor(dir)), time.Now()))
}

// Eventually waits until done reports true.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(Limit); !done(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("never saw %s", what)
		}
	}
}

// Wallet returns the key of a funded wallet, from 0 to 9.
func Wallet(i int) *keys.Private { return keys.TestWallet(keys.DevnetFamily, i) }

// A Net is a running cluster. Its anchor relay is off, so a lag shows in full.
type Net struct {
	*devnet.Cluster
	Genesis *chain.Genesis
	URLs    []string
	// Context ends a test that hangs. It covers all of the test's steps, builds of old releases too.
	Context context.Context

	t      *testing.T
	plan   *testnet.Plan
	anchor *remote.Client
	links  *proxy.Network
}

// Start runs a cluster until the test ends. It skips a short test run.
func Start(t *testing.T, epoch time.Duration) *Net { return StartWith(t, Setup{Epoch: epoch}) }

// A Setup is a cluster other than the usual one.
type Setup struct {
	Epoch time.Duration
	// BlockInterval is half a second by default.
	BlockInterval time.Duration
	// Stakes are the validators', by default four even ones. The last Absent of them are not started.
	Stakes []chain.Stake
	Absent int
	// Wallets are funded, and never fewer than ten.
	Wallets int
	// OrderTable is how many records the table keeps, if not the default.
	OrderTable int
	// Configure, if not nil, changes every node's config.
	Configure func(*home.Config)
	// Proxied sends the links between nodes through proxies, which CutOff needs. Only Linux allows it.
	Proxied bool
}

// StartWith is Start, for any setup.
func StartWith(t *testing.T, setup Setup) *Net {
	if testing.Short() {
		t.Skip("runs a cluster")
	}
	if setup.Stakes == nil {
		setup.Stakes = testnet.Stakes(4, false)
	}
	anchor, places, links := place(t, setup)
	plan, err := testnet.NewPlan(testnet.Rules{
		Wallets: max(setup.Wallets, 10), Family: keys.DevnetFamily, Epoch: setup.Epoch, BlockInterval: cmp.Or(setup.BlockInterval, 500*time.Millisecond),
		MaxBatch: 1000, OrderTable: setup.OrderTable, Stakes: setup.Stakes,
	}, anchor, places)
	must.Pass(t, err)
	dir, config := t.TempDir(), home.DefaultConfig()
	config.Anchor.Relay = false
	if setup.Configure != nil {
		setup.Configure(&config)
	}
	must.Pass(t, plan.WriteAll(dir, config))
	ctx, cancel := context.WithTimeout(t.Context(), 4*Limit)
	n := &Net{
		Cluster: &devnet.Cluster{Manifest: plan.Manifest(dir), Dir: dir, Binary: Command(t).Path},
		Genesis: plan.Genesis, Context: ctx, t: t, plan: plan, links: links, anchor: remote.NewClient(plan.AnchorURL(), chain.Key{}),
	}
	t.Cleanup(func() {
		cancel()
		if err := n.Failure(); err != nil {
			t.Error(err)
		}
		n.Kill()
	})
	must.Pass(t, n.Manifest.Write(filepath.Join(dir, testnet.ManifestFile)))
	var all []int
	for i, node := range n.Manifest.Nodes[:len(places)-setup.Absent] {
		all, n.URLs = append(all, i), append(n.URLs, node.API)
	}
	must.Pass(t, n.Boot(ctx, all))
	return n
}

// Client returns a client of the given URLs, or else of all the nodes.
func (n *Net) Client(urls ...string) *client.Client {
	if urls == nil {
		urls = n.URLs
	}
	c, err := client.New(client.Config{Genesis: n.Genesis, Anchor: n.Manifest.Anchor.API, Nodes: urls})
	must.Pass(n.t, err)
	n.t.Cleanup(c.Close)
	return c
}

// Plain signs a new order as a plain payment, as an earlier release would.
func (n *Net) Plain(payer chain.Signer, order client.Order) *chain.Payment {
	now := uint64(time.Now().Unix())
	p := chain.Order{Payer: payer.Public(), ID: client.NewID(), Placed: now}.Pay(order.To, order.Amount, order.Reference, now)
	p.Sign(n.Genesis.ChainID(), payer)
	return &p
}

// Hold makes the anchor lose all proofs, so that nothing more becomes final. The given nodes see nothing
// new at the anchor until the next Hold or Release, or for as long as it can lag.
func (n *Net) Hold(lagging ...int) {
	faults := remote.Faults{HoldProofs: true, Lag: map[chain.Key]time.Duration{}}
	for _, i := range lagging {
		faults.Lag[n.Manifest.Nodes[i].Key] = remote.MaxLag
	}
	must.Pass(n.t, n.anchor.SetFaults(n.Context, n.plan.Token, faults))
}

// Release ends all of the anchor's faults.
func (n *Net) Release() {
	must.Pass(n.t, n.anchor.SetFaults(n.Context, n.plan.Token, remote.Faults{}))
}

// Register posts a change of stake. While proofs are held, that brings a reset within two epochs.
func (n *Net) Register() {
	node := n.plan.Nodes[0]
	nonce, err := n.anchor.NextNonce(n.Context, node.Key.Public())
	must.Pass(n.t, err)
	r := chain.Registration{Stake: node.Stake + 10, Address: node.Peers.Public, Nonce: nonce}
	r.Sign(n.Genesis.ChainID(), node.Key)
	_, err = n.anchor.Register(n.Context, r, n.plan.Token)
	must.Pass(n.t, err)
}

// AwaitFork waits until a node, or devnet.Anchor, has reached a fork.
func (n *Net) AwaitFork(node int, fork chain.Fork) {
	must.Pass(n.t, n.Await(n.Context, []int{node}, func(s api.Status) bool { return s.Fork >= fork }))
}
