// Package replicatest runs four replicas whose jobs and messages take no time, so that a duty's test can bring
// one to a known point and question it. Faults, and the checks of every promise, are for the simulator.
package replicatest

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
	"harbor.example/kestrel/keys"
)

// Tick is the step of the cluster's clock.
const Tick = 50 * time.Millisecond

// A Cluster has a block a second. Its anchor notes the nodes' starts, and otherwise writes only what the test tells it to.
type Cluster struct {
	*anchortest.Chain
	// Log is the anchor's. Nodes get its entries from ReadAnchor.
	Log   *anchor.Log
	Nodes []*Node
	Now   chain.Time
	// Loses, if set, picks the messages that do not arrive.
	Loses func(from, to *Node, m *wire.Message) bool

	t       testing.TB
	queue   *jobstest.Queue
	opening []byte
	wallet  *keys.Private
	nonce   uint64
}

// New returns a cluster whose nodes are linked and have read the log, but have had no fresh head.
func New(t testing.TB) *Cluster {
	c := &Cluster{Chain: anchortest.New(4, 5, time.Minute), Now: 1_800_000_000_000, t: t, queue: jobstest.New(), wallet: keys.TestWallet("payer", 0)}
	wallets, g := ledger.Wallets([]ledger.Wallet{{Address: c.wallet.Public(), Balance: 1000}}), c.Genesis
	g.Time, g.BlockInterval, g.MaxBatch, g.Fee, g.FeeAccount = c.Now, time.Second, 100, 1, keys.TestWallet("fees", 0).Public()
	g.LedgerRoot = must.Get(ledger.Root(wallets, g.FeeAccount))
	var opening bytes.Buffer
	must.Do(ledger.WriteOpening(&opening, wallets))
	c.ID, c.Log, c.opening = g.ChainID(), anchor.NewLog(g), opening.Bytes()
	c.startEpoch()
	for i := range g.Validators {
		n := &Node{c: c, key: c.Key(i), ID: c.Key(i).Public(), books: disk.NewMemory(), data: disk.NewMemory(), signer: disk.NewMemory(), memory: disk.NewMemory()}
		c.Nodes = append(c.Nodes, n)
		n.open()
	}
	c.ReadAnchor()
	return c
}

// Running returns a cluster that has just committed its second block.
func Running(t testing.TB) *Cluster {
	c := New(t)
	for _, n := range c.Nodes {
		n.ShowHead()
	}
	c.AwaitBlocks(2)
	return c
}

func (c *Cluster) startEpoch() {
	ends := max(c.Now, c.Log.Epoch().Ends).Add(c.Log.NextEpochLength())
	c.Write(c.Log, c.Now, anchor.Entry{Epoch: &anchor.Epoch{Number: c.Log.Epochs(), Ends: ends}, New: c.Log.Len() == 0})
}

// Register writes the first registration of a key in the log.
func (c *Cluster) Register(key int, stake chain.Stake) {
	c.Write(c.Log, c.Now, anchor.Entry{Registration: new(c.Registration(key, stake, 0))})
}

// RaiseFork writes a registration in the log, and epochs until it has missed its deadline.
func (c *Cluster) RaiseFork() {
	fork := c.Log.Fork()
	c.Register(int(fork), 101)
	for c.Log.Fork() == fork {
		c.startEpoch()
	}
}

// ReadAnchor has every node read the log.
func (c *Cluster) ReadAnchor() {
	for _, n := range c.Nodes {
		n.ReadAnchor()
	}
}

// Pay puts the wallet's next payment in a node's pool.
func (c *Cluster) Pay(n *Node) {
	p := chain.Payment{To: c.Genesis.FeeAccount, Amount: 1, Nonce: c.nonce, Expires: c.Now.Seconds() + 60}
	must.Do(n.Pool.Submit(c.Now, &p, p.Sign(c.ID, c.wallet)))
	c.nonce++
}

func (c *Cluster) post(input func()) { c.queue.Beside(func() func() { return input }) }

// Settle steps the nodes until no job or message is left. No time passes.
func (c *Cluster) Settle() {
	for busy := true; busy; busy = c.queue.Len() > 0 {
		c.queue.Drain()
		for _, n := range c.Nodes {
			must.Get(n.Step(c.Now))
		}
	}
}

// Wait lets time pass.
func (c *Cluster) Wait(span time.Duration) {
	for range span / Tick {
		c.Now = c.Now.Add(Tick)
		c.Settle()
	}
}

// Until lets time pass until a condition holds, and fails the test if that takes half a minute.
func (c *Cluster) Until(what string, holds func() bool) {
	c.t.Helper()
	for end := c.Now.Add(30 * time.Second); !holds(); c.Wait(Tick) {
		if c.Now > end {
			c.t.Fatalf("gave up waiting for %s: %+v", what, c.Nodes[0].Status())
		}
	}
}

// AwaitBlocks waits for the first node to publish more blocks.
func (c *Cluster) AwaitBlocks(blocks chain.Height) {
	c.t.Helper()
	goal := c.Nodes[0].Status().Height + blocks
	c.Until("a block", func() bool { return c.Nodes[0].Status().Height >= goal })
}

// Proposer returns the node whose turn a round of the present height is.
func (c *Cluster) Proposer(round chain.Round) *Node {
	key := c.Nodes[0].Height.ProposerOf(round)
	return c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.ID == key })]
}

// Others returns all nodes but one.
func (c *Cluster) Others(but *Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n == but })
}

// LosesVotes is a value for Loses that stops the chain at a step.
func LosesVotes(step chain.Step) func(from, to *Node, m *wire.Message) bool {
	return func(_, _ *Node, m *wire.Message) bool {
		return slices.ContainsFunc(m.Votes, func(v chain.Vote) bool { return v.Step == step })
	}
}
